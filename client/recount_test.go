package client_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// forget delivers messages after one of a client's, of which that knows nothing.
func (w *world) forget(after *client.Sending, texts ...string) {
	at := after.Position
	for _, text := range texts {
		var m mail.Message
		sealed := client.SealWithSeed(w.chain.Network, quorum.Hash{1}, client.IdentityOf(bob()), after.Message.Stream, at, []byte(text))
		m, at = mail.NewMessage(w.chain.Network, alice(), after.Message.Stream, at, sealed)
		w.do(func() {
			if b, err := w.record([]mail.Message{m}); err == nil {
				b.delivered++
			}
		})
	}
}

// Of the seven members, the two nearest lie, and only the furthest still has the hashes.
func TestOneMemberThatRemembersIsEnoughToMoveMessages(t *testing.T) {
	inWorld(t, func(w *world) {
		config := client.Config{Secret: alice(), Dir: w.TempDir()}
		c := w.open(config)
		before := w.send(c, "1")
		w.delivered(before, time.Minute)
		w.forget(before, "2", "3")
		for i, n := range w.members(alice())[:seats-1] {
			w.do(func() {
				if n.forgetful = i >= 2; i < 2 {
					n.conduct = altering(func(e call.Delivered) call.Event {
						if len(e.Recounted) > 0 {
							e.Recounted[0] = quorum.Hash{}
						}
						return e
					})
				}
			})
		}
		for i, s := range []*client.Sending{w.send(c, "4"), w.send(c, "5"), w.send(c, "6")} {
			delivery, err := s.Delivered(w.within(time.Minute))
			outcome := client.Outcome{Message: delivery.Message, Delivery: delivery, Err: err}
			if _, err := outcome.Dossier(w.chain.Network, alice(), client.IdentityOf(bob()), []byte{'4' + byte(i)}); err != nil {
				w.Fatal(err)
			}
		}
		w.send(c, "7")
		_ = c.Close()
		c = w.open(config)
		if last := w.send(c, "8"); last.Number != 6 {
			w.Errorf("the sixth message that it knows of is counted as %d", last.Number)
		} else {
			w.delivered(last, time.Minute)
		}
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "1", "2", "3", "4", "5", "6", "7", "8")
	})
}

// The message has arrived. If the liars' recount were believed, it would be sent again.
func TestNobodyCanHaveADeliveredMessageMoved(t *testing.T) {
	inWorld(t, func(w *world) {
		c, members := w.connected(client.Config{Secret: alice()}), w.members(alice())
		w.delivered(w.send(c, "1"), time.Minute)
		for _, n := range members[:2] {
			w.do(func() {
				n.conduct = altering(func(e call.Delivered) call.Event {
					if len(e.Recounted) > 0 {
						e.Recounted[0] = quorum.Hash{}
					}
					return e
				})
			})
		}
		s := w.send(c, "2")
		w.do(func() { _, _ = w.record([]mail.Message{s.Message}); w.boxes[s.Message.Stream].delivered++ })
		w.forget(s, "3")
		w.delivered(s, time.Minute)
		w.delivered(w.send(c, "4"), time.Minute)
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "1", "2", "3", "4")
	})
}

func TestACopyThatNobodyCanTellSaysThatItsMessageMayHaveArrived(t *testing.T) {
	inWorld(t, func(w *world) {
		config, backup := client.Config{Secret: alice(), Dir: w.TempDir()}, w.TempDir()
		c := w.open(config)
		if err := errors.Join(w.send(c, "1").Save(), os.CopyFS(backup, os.DirFS(config.Dir))); err != nil {
			w.Fatal(err)
		}
		w.delivered(w.send(c, "2"), time.Minute)
		for i, n := range w.members(alice()) {
			w.do(func() { n.forgetful, n.frozen = true, i < 2 })
		}
		config.Dir = backup
		copied := w.open(config)
		if _, err := copied.Pending()[0].Delivered(w.within(2 * time.Minute)); !errors.Is(err, mail.ErrConflict) {
			w.Errorf("it ended with %v", err)
		}
		w.delivered(w.send(copied, "3"), time.Minute)
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "1", "2", "3")
	})
}
