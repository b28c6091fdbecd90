package client_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// recountable is how many of a stream's last hashes a member keeps.
const recountable = 256

// A backup has a pending letter. The original goes on with files that have more parts than members keep hashes.
func TestLaterFilesLeaveARestoredLetterItsReceipt(t *testing.T) {
	for _, parts := range []int{recountable + 1, recountable / 2, 20, 3} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(parts, restarts), func(t *testing.T) {
				inWorld(t, func(w *world) {
					config, backup := client.Config{Secret: alice(), Dir: w.TempDir()}, w.TempDir()
					c, texts := w.open(config), []string{"1"}
					first := w.send(c, "1")
					w.must(os.CopyFS(backup, os.DirFS(config.Dir)))
					for sent := 0; sent <= recountable; sent += parts {
						if restarts {
							w.delivered(first, time.Minute)
							c = w.reopen(c, config)
						}
						content := noise(parts * mail.PartSize)
						w.receiptOf(w.postFile(c, mail.Envelope{}, content))
						texts = append(texts, string(content))
					}
					config.Dir = backup
					w.delivered(w.open(config).Pending()[0], time.Minute)
					w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), texts...)
				})
			})
		}
	}
}

// A backup has a letter and a file, which the original delivers. The restored client withdraws the file.
func TestMailGoesOnAfterARestoredFileIsWithdrawn(t *testing.T) {
	for _, parts := range []int{1, 3, 40} {
		t.Run(fmt.Sprint(parts), func(t *testing.T) {
			inWorld(t, func(w *world) {
				config, backup := client.Config{Secret: alice(), Dir: w.TempDir(), Hold: true}, w.TempDir()
				c, content := w.open(config), noise(parts*mail.PartSize)
				first, file := w.send(c, "1"), w.postFile(c, mail.Envelope{}, content)
				w.must(os.CopyFS(backup, os.DirFS(config.Dir)))
				first.Release()
				file.Release()
				w.receiptOf(file)

				config.Dir = backup
				c = w.open(config)
				_, err := c.Pending()[1].Withdraw()
				w.must(err)
				w.send(c, "2")
				pending := c.Pending()
				for _, s := range pending {
					s.Release()
				}
				for _, s := range pending {
					w.delivered(s, time.Minute)
				}
				w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "1", string(content), "2")
			})
		})
	}
}
