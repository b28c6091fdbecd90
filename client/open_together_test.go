package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/mail"
)

// disorder returns an error unless Bob reads his letters in the order of their texts.
func (w *world) disorder() error {
	var read []string
	for letter, err := range w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)) {
		if err != nil {
			w.Fatal(err)
		}
		read = append(read, string(letter.Payload))
	}
	return knownbug.If(!slices.IsSorted(read), "read %v", read)
}

// Two clients of one identity are open together. Their clocks agree.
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
			knownbug.Expect(w, "OR3", "1 3 2", w.disorder())
		})
	})
}
