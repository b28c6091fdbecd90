package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

func TestAFlushCoversWhatWasAcknowledgedBeforeARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2")
		config, members := client.Config{Secret: bob(), Dir: w.TempDir()}, w.members(bob())
		dead := func(dead bool) {
			w.do(func() {
				for _, m := range members {
					m.dead = dead
				}
			})
		}
		reader := w.open(config)
		letters := w.expect(reader.Drain(w.within(time.Minute)), "1", "2")
		dead(true)
		if err := errors.Join(reader.Ack(letters[0]), reader.Close()); err != nil {
			w.Fatal(err)
		}
		time.Sleep(time.Second)
		for _, down := range []bool{false, true} { // what is confirmed needs no section again
			dead(down)
			reader = w.open(config)
			if err := errors.Join(reader.Flush(w.within(time.Minute)), reader.Close()); err != nil {
				w.Fatal(err)
			}
		}
		dead(false)
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "2")
	})
}

// A client that is put back to a snapshot is one that has no memory of the next message of its stream, although that was delivered.
func TestAClientWhoseMemoryIsRolledBackNeitherRepeatsNorForks(t *testing.T) {
	for _, text := range []string{"pay 10", "pay 20"} {
		t.Run(text, func(t *testing.T) {
			inWorld(t, func(w *world) {
				c := w.open(client.Config{Secret: alice(), Raw: true})
				before := w.send(c, "hello")
				w.delivered(before, time.Minute)
				forgotten, _ := mail.NewMessage(w.chain.Network, alice(), before.Message.Stream, before.Position, []byte("pay 10"))
				w.do(func() {
					if b, err := w.record([]mail.Message{forgotten}); err == nil {
						b.delivered++
					}
				})
				reader := w.open(client.Config{Secret: bob()})
				read := func() (texts []string) {
					for letter := range reader.Drain(w.within(time.Minute)) {
						texts = append(texts, string(letter.Payload))
					}
					return texts
				}
				if got := read(); !slices.Equal(got, []string{"hello", "pay 10"}) {
					w.Fatalf("read %q", got)
				}

				_, err := w.send(c, text).Delivered(w.within(time.Minute))
				if err == nil && !slices.Contains(read(), text) {
					err = errors.New("the message has a receipt, and is not in the mailbox")
				}
				if err != nil {
					w.Error(err)
				}
			})
		})
	}
}
