package client_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// The section loses its quorum after any number of a file's parts, and later comes back.
func TestASalvageFinishesAFileThatTheSectionHasBegun(t *testing.T) {
	const parts = 5
	for had := int64(1); had < parts; had++ {
		t.Run(fmt.Sprint(had), func(t *testing.T) {
			inWorld(t, func(w *world) {
				content := noise(parts*mail.PartSize - 7)
				w.receiptOf(w.postFile(w.post(), mail.Envelope{}, content))
				begun, stop := context.WithCancel(w.within(time.Minute))
				defer stop()
				config := client.Config{Secret: bob(), Salvage: true}
				config.Receiving = func(_ client.Identity, _ mail.Envelope, size int64) {
					if size == had*mail.PartSize {
						stop()
					}
				}
				reader := w.connected(config)
				for _, err := range reader.Drain(begun) {
					if err == nil {
						w.Fatal("the file has come too soon")
					}
				}
				restore := w.loseQuorum(func(*call.Run) {})
				letters, _ := w.salvage(reader.Drain(w.within(2 * time.Minute)))
				if len(letters) != 1 || letters[0].Incomplete || !bytes.Equal(letters[0].Payload, content) {
					w.Errorf("the salvage gives %d letters, and not the whole file", len(letters))
				}
				restore()
				w.expect(reader.Drain(w.within(time.Minute)), string(content))
			})
		})
	}
}

// Any one member survives. If the reader follows that one, its call stays open and brings nothing more.
func TestARunningReaderSalvagesWhicheverMemberSurvives(t *testing.T) {
	for survivor := range seats {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			inWorld(t, func(w *world) {
				members := w.members(bob())
				w.do(func() {
					for _, m := range members {
						m.conduct = altering(func(call.Mail) call.Event { return nil })
					}
				})
				reader := w.connected(client.Config{Secret: bob(), Salvage: true})
				time.AfterFunc(time.Minute, func() {
					w.do(func() {
						for seat, m := range members {
							m.dead, m.frozen = seat != survivor && seat%2 == 0, seat != survivor
						}
						members[survivor].conduct = surviving(w, members[survivor], func(*call.Run) {})
					})
					w.hold(w.chainOf(1, 0, nil, "urgent"), 0, 1)
				})
				for letter, err := range first(1, reader.Receive(w.within(150*time.Second))) {
					if string(letter.Payload) != "urgent" {
						w.Errorf("it reads %q: %v", letter.Payload, err)
					}
				}
			})
		})
	}
}
