package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// Two clients of one identity are open together, and their clocks are behind its ranks. They then have no order
// between them, which is a bug. Each keeps its own, and nothing is lost or repeated.
func TestClientsThatAreOpenTogether(t *testing.T) {
	t.Run("AfterAnEarlierClientsClockWasAhead", func(t *testing.T) {
		inWorld(t, func(w *world) {
			earlier := mail.Stream{Sender: alice().Public(), Recipient: client.IdentityOf(bob()).Address()}
			ahead, _ := mail.NewMessage(w.chain.Network, alice(), earlier, mail.Position{}, []byte("0"))
			ahead.SetRank(w.chain.Network, alice(), mail.RankAt(time.Now().Add(time.Hour)))
			w.do(func() {
				_, _ = w.record([]mail.Message{ahead})
				w.boxes[earlier].delivered++
			})
			members, busy := w.members(alice()), w.connected(client.Config{Secret: alice(), Resend: client.Never})
			var delayed atomic.Bool
			w.do(func() {
				members[0].conduct = altering(func(e call.Delivered) call.Event {
					if !delayed.Swap(true) {
						time.Sleep(4 * time.Second)
					}
					return e
				})
			})
			w.send(busy, "1")
			time.Sleep(500 * time.Millisecond)
			later := w.connected(client.Config{Secret: alice()})
			time.Sleep(time.Second)
			w.delivered(w.send(later, "2"), time.Minute)
			w.delivered(w.send(busy, "3"), time.Minute)
			read := ""
			for letter, err := range w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)) {
				w.must(err)
				read += string(letter.Payload)
			}
			if read != "0123" && read != "0132" {
				w.Errorf("read %s", read)
			}
			knownbug.Expect(w, "KN6", "0132", knownbug.If(read != "0123", "read %s", read))
		})
	})
}
