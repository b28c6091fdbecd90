package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// The liars poll the others twice, before and after the earlier stream has its receipt, and pass the later words on first.
func TestWordsOutOfOrderGiveNoLowRank(t *testing.T) {
	inWorld(t, func(w *world) {
		c, members := w.open(client.Config{Secret: alice()}), w.members(alice())
		earlier := mail.Stream{Sender: alice().Public(), Recipient: client.IdentityOf(bob()).Address()}
		accepted, _ := mail.NewMessage(w.chain.Network, alice(), earlier, mail.Position{}, []byte("1"))
		accepted.SetRank(w.chain.Network, alice(), mail.RankAt(time.Now().Add(time.Hour)))
		var before call.Event
		replayed := make(chan struct{})
		w.do(func() {
			_, _ = w.record([]mail.Message{accepted})
			calls := 0
			for seat, n := range members {
				if seat < 2 {
					n.says = func(word *call.Word) bool { *word = call.Word{}; return true }
				}
				n.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					question, ok := request.(call.Marks)
					if !ok || seat >= 2 {
						if ok {
							<-replayed // or the client would have to draw a liar next
							time.Sleep(time.Second)
						}
						honest(request, emit)
						return
					}
					var event call.Event
					w.do(func() {
						switch calls++; calls {
						case 1:
							before = n.marks(question)
							slices.Reverse(before.(call.Marked).Answers) // so the liars' words complete the quorum
							w.boxes[earlier].delivered++
							event = n.marks(question, members[2:5]...)
						case 2:
							close(replayed)
							fallthrough
						default:
							event = before
						}
					})
					emit(event)
				}
			}
		})
		if rank := w.delivered(w.send(c, "2"), time.Minute); w.boxes[rank.Message.Stream].messages[0].Rank <= accepted.Rank {
			w.Error("the later stream is not ranked after the earlier one")
		}
	})
}

// The liars first give words that are too high. After that they are quick with the truth, so every poll
// ends without the furthest member. That one is slow to gather, too.
func TestLiarsThatChangeTheirWordsCannotHoldUpAReader(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1")
		c, members := w.connected(client.Config{Secret: bob()}), w.members(bob())
		w.do(func() {
			for seat, n := range members {
				lied := false
				if n.conduct = n.gathering(members[0], members[1], members[2], members[3], members[max(seat, 4)]); seat < 2 {
					n.says = func(word *call.Word) bool {
						if !lied && len(word.Acknowledged) > 0 {
							lied, word.Acknowledged[0] = true, 99
						}
						return true
					}
				}
			}
			members[seats-1].conduct = answering[call.Marks](nil)
		})
		w.expect(first(1, c.Receive(w.within(5*time.Second))), "1")
	})
}
