package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// hidingRanks is what a member says that lacks or hides the sender's ranks. An honest one stores an announcement.
func (w *world) hidingRanks(honest bool) func(*call.Word) bool {
	return func(word *call.Word) bool {
		if top := word.Past.Top; !honest || !mail.IsLift(top.Rank) && !w.isAnnounced(top) {
			word.Past.Top = mail.SignedRank{}
		}
		return true
	}
}

// Two clients of one identity are open together, and their clocks are behind its ranks.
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
			if read != "0123" {
				w.Errorf("read %s", read)
			}
		})
	})
	// The member that is called refuses nothing, as a liar would not, and all but three lack or hide the higher rank.
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("BesideAFasterClockAndLiars/Restart=", restart), func(t *testing.T) {
			inWorld(t, func(w *world) {
				config := client.Config{Secret: alice(), Dir: w.TempDir()}
				slow := w.connected(config)
				w.delivered(w.send(slow, "1"), time.Minute)
				other := mail.Stream{Sender: alice().Public(), Recipient: client.IdentityOf(bob()).Address()}
				ahead, _ := mail.NewMessage(w.chain.Network, alice(), other, mail.Position{}, []byte("2"))
				ahead.SetRank(w.chain.Network, alice(), mail.RankAt(time.Now().Add(time.Minute)))
				members := w.members(alice())
				w.do(func() {
					_, _ = w.record([]mail.Message{ahead})
					w.boxes[other].delivered++
					for i, n := range members[:4] {
						n.says = w.hidingRanks(i >= 2)
					}
				})
				w.send(slow, "3")
				if w.send(slow, "4"); restart {
					w.must(slow.Close())
					slow = w.open(config)
				}
				w.delivered(w.send(slow, "5"), time.Minute)
				read := ""
				for letter, err := range w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)) {
					w.must(err)
					read += string(letter.Payload)
				}
				if read != "12345" {
					w.Errorf("read %s", read)
				}
			})
		})
	}
}
