package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// fromAFastClock puts a message of Alice's in its outbox, as a client would whose clock is some minutes ahead.
func (w *world) fromAFastClock(text string) (b *box) {
	stream := mail.Stream{Sender: alice().Public(), Recipient: client.IdentityOf(bob()).Address()}
	message, _ := mail.NewMessage(w.chain.Network, alice(), stream, mail.Position{}, []byte(text))
	message.SetRank(w.chain.Network, alice(), mail.RankAt(time.Now().Add(4*time.Minute)))
	w.do(func() { b, _ = w.record([]mail.Message{message}) })
	return b
}

func (w *world) rawMailboxHas(want ...string) {
	w.Helper()
	var got []string
	for letter := range w.open(client.Config{Secret: bob(), Raw: true}).Drain(w.within(time.Minute)) {
		got = append(got, string(letter.Payload))
	}
	if !slices.Equal(got, want) {
		w.Errorf("read %q, want %q", got, want)
	}
}

// Two liars and two members that were left out know of nothing, and are the nearest. The honest two store an announcement.
func TestAClientThatStartsIsReadAfterAnEarlierOneWithAFasterClock(t *testing.T) {
	for name, after := range map[string]struct{ receipt, send time.Duration }{
		"Delivered": {0, time.Second}, "OnlyAccepted": {10 * time.Second, time.Second}, "BeforeItsHistoryHasCome": {},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				earlier := w.fromAFastClock("1")
				time.AfterFunc(after.receipt, func() { w.do(func() { earlier.delivered++ }) })
				for i, n := range w.members(alice())[:4] {
					says := func(word *call.Word) bool {
						if honest := i >= 2; !honest || !mail.IsLift(word.Past.Top.Rank) {
							*word = call.Word{Sent: new(call.Sent), Heads: word.Heads}
						}
						return true
					}
					w.do(func() { n.says = says })
				}
				nearest := w.members(alice())[0]
				w.do(func() {
					nearest.conduct = altering(func(e call.Marked) call.Event { // it speaks for the others too
						for i := range e.Answers {
							e.Answers[i].Word = e.Answers[0].Word
						}
						return e
					})
				})
				c := w.connected(client.Config{Secret: alice(), Raw: true})
				time.Sleep(after.send)
				w.send(c, "2")
				w.delivered(w.send(c, "3"), time.Minute)
				w.rawMailboxHas("1", "2", "3")
			})
		})
	}
}

// refusingClocks is the conduct of a member that calls every rank from a clock too low.
func refusingClocks(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
	if send, ok := request.(call.Send); ok && send.Messages[0].MayBeOutranked() {
		emit(call.Refused{Reason: mail.ErrOutranked})
		return
	}
	honest(request, emit)
}

func TestAClientThatIsOutranked(t *testing.T) {
	t.Run("AsksAndIsReadInOrder", func(t *testing.T) {
		inWorld(t, func(w *world) {
			c, nearest := w.connected(client.Config{Secret: alice(), Raw: true}), w.members(alice())[0]
			w.delivered(w.send(c, "1"), time.Minute)
			other := w.fromAFastClock("2")
			w.do(func() { other.delivered, nearest.conduct = 1, refusingClocks })
			w.delivered(w.send(c, "3"), time.Second)
			w.rawMailboxHas("1", "2", "3")
		})
	})
	t.Run("OnlyByALiarLeavesThat", func(t *testing.T) {
		inWorld(t, func(w *world) {
			c, nearest := w.post("1"), w.members(alice())[0]
			w.do(func() { nearest.conduct = refusingClocks })
			before := w.sendsTo(nearest)
			w.delivered(w.send(c, "2"), time.Second)
			w.delivered(w.send(c, "3"), time.Second)
			if calls := w.sendsTo(nearest) - before; calls > 1 {
				w.Errorf("the liar has had %d calls", calls)
			}
			w.mailboxHas("1", "2", "3")
		})
	})
}

// No rank is in the way here, so only the client's history says that it must wait.
func TestAClientThatStartsWaitsForMailThatAnEarlierOneLeftAccepted(t *testing.T) {
	inWorld(t, func(w *world) {
		stream := mail.Stream{Sender: alice().Public(), Recipient: client.IdentityOf(bob()).Address()}
		message, _ := mail.NewMessage(w.chain.Network, alice(), stream, mail.Position{}, []byte("1"))
		message.SetRank(w.chain.Network, alice(), mail.RankAt(time.Now().Add(-time.Minute)))
		var earlier *box
		w.do(func() { earlier, _ = w.record([]mail.Message{message}) })
		time.AfterFunc(10*time.Second, func() { w.do(func() { earlier.delivered++ }) })
		c := w.connected(client.Config{Secret: alice(), Raw: true, Hold: true}) // so it asks, and does not guess
		for _, to := range []client.Identity{{1}, client.IdentityOf(bob())} {   // The first question brings the history.
			sending, err := c.Send(w.Context(), to, []byte("2"))
			w.must(err)
			sending.Release()
			w.delivered(sending, time.Minute)
		}
		w.rawMailboxHas("1", "2")
	})
}
