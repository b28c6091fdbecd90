package client_test

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// watchSends has alice's members show each Send to a function, which may refuse it.
func (w *world) watchSends(refusal func(call.Send) error) {
	watch := func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
		if send, ok := request.(call.Send); ok {
			if err := refusal(send); err != nil {
				emit(call.Refused{Reason: err})
				return
			}
		}
		honest(request, emit)
	}
	for _, n := range w.members(alice()) {
		w.do(func() { n.conduct = watch })
	}
}

func TestAnIdleStreamAsksNoQuorum(t *testing.T) {
	inWorld(t, func(w *world) {
		var questions atomic.Int32
		for _, n := range w.members(alice()) {
			w.do(func() { n.says = func(*call.Word) bool { questions.Add(1); return true } })
		}
		c := w.connected(client.Config{Secret: alice()})
		w.arrives(w.send(c, "1"))
		w.arrives(w.send(c, "2"))
		if time.Sleep(time.Minute); questions.Load() > 0 {
			w.Errorf("members have given %d words", questions.Load())
		}
		w.mailboxHas("1", "2")
	})
}

func TestABusyStreamAsksNoQuorum(t *testing.T) {
	inWorld(t, func(w *world) {
		var questions atomic.Int32
		for _, n := range w.members(alice()) {
			w.do(func() { n.says = func(*call.Word) bool { questions.Add(1); return true } })
		}
		c := w.connected(client.Config{Secret: alice()})
		var texts []string
		var last *client.Sending
		for i := range 100 {
			texts = append(texts, strconv.Itoa(i))
			last = w.send(c, texts[i])
			time.Sleep(acceptTime / 2)
		}
		if w.arrives(last); questions.Load() > 0 {
			w.Errorf("members have given %d words", questions.Load())
		}
		w.mailboxHas(texts...)
	})
}

// A clone with a faster clock signs a rival, which a liar refuses. The liar puts any lift that it gets on the true letter.
func TestTheRivalOfACloneMovesNoMail(t *testing.T) {
	inWorld(t, func(w *world) {
		var signed []mail.Message
		w.watchSends(func(send call.Send) (err error) {
			w.do(func() {
				if signed, err = append(signed, send.Messages[0]), mail.ErrUnavailable; len(signed) == 1 {
					err = mail.ErrOutranked
				}
			})
			return err
		})
		clone := w.connected(client.Config{Secret: alice(), Raw: true})
		w.send(clone, "rival")
		time.Sleep(time.Second)
		w.must(clone.Close())
		rival := signed[len(signed)-1]
		if rival.Rank == signed[0].Rank {
			w.Fatal("the clone has not signed its rival again")
		}
		letter := mail.Message{Stream: rival.Stream, Payload: []byte("true"), Rank: mail.RankAt(time.Now().Add(-time.Minute))}
		letter.Sign(w.chain.Network, alice())
		w.hold([]mail.Message{letter}, 0, 1)
		w.hold(w.chainOf(1, letter.Rank+mail.RankStep, nil, "later"), 0, 1)
		if mail.IsLift(rival.Rank) {
			w.do(func() { w.boxes[rival.Stream].lift = rival.Lift(rival.Position(w.chain.Network)) })
		}
		w.rawMailboxHas("true", "later")
	})
}

// The lifted letter has been read as it stood, and the one behind it counts on the lift.
func TestALiftHoldsForTheLettersBehindIt(t *testing.T) {
	inWorld(t, func(w *world) {
		now := mail.RankAt(time.Now())
		guesses, reader := w.chainOf(2, now+mail.GuessMark, nil, "1", "3"), w.open(client.Config{Secret: bob(), Raw: true})
		w.hold(guesses, 0, 1)
		w.marked(reader, "1")
		w.hold(w.chainOf(1, now+5*mail.RankStep, nil, "2"), 0, 1)
		w.hold(guesses, 0, 2)
		lifted := guesses[0]
		rank, _ := mail.LiftAbove(now + 5*mail.RankStep)
		lifted.SetRank(w.chain.Network, alice(), rank)
		w.do(func() { w.boxes[lifted.Stream].lift = lifted.Lift(lifted.Position(w.chain.Network)) })
		w.marked(reader, "2", "3")
	})
}

func TestALiarServesAGuessInPlaceOfItsLift(t *testing.T) {
	inWorld(t, func(w *world) {
		earlier := w.fromAFastClock("1")
		w.do(func() { earlier.delivered++ })
		var guess atomic.Pointer[mail.Message]
		w.watchSends(func(send call.Send) error { guess.CompareAndSwap(nil, &send.Messages[0]); return nil })
		w.arrives(w.send(w.connected(client.Config{Secret: alice(), Raw: true}), "2"))
		w.do(func() { w.boxes[guess.Load().Stream].messages[0] = *guess.Load() })
		w.rawMailboxHas("1", "2")
	})
}

// A member has the guess delivered, and refuses it all the same. The sender's section hears of no receipt.
func TestAGuessThatHasArrivedIsNotLifted(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.connected(client.Config{Secret: alice(), Raw: true})
		for _, n := range w.members(alice()) {
			w.do(func() { n.says = func(word *call.Word) bool { word.Past.Own = false; return true } })
		}
		w.watchSends(func(send call.Send) error {
			if rank := send.Messages[0].Rank; !mail.IsGuess(rank) {
				w.Errorf("it has signed the rank %d", rank)
			}
			var own *box
			w.do(func() { own, _ = w.record(send.Messages) })
			later := w.fromAFastClock("2")
			w.do(func() { own.delivered, later.delivered = 1, 1 })
			return mail.ErrOutranked
		})
		w.arrives(w.send(c, "1"))
		w.rawMailboxHas("1", "2")
	})
}

// The sender's section gets all new members just as its client asks whether a refused guess has arrived.
func TestALiftFollowsItsSection(t *testing.T) {
	for name, gone := range map[string]bool{"FormerMembersRefuse": false, "FormerMembersAreGone": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				earlier := w.fromAFastClock("1")
				w.do(func() { earlier.delivered++ })
				former := w.members(alice())
				var moved sync.Once
				move := func() {
					w.grow(func(b *chaintest.Builder) {
						for range seats {
							b.Change(b.Head(client.IdentityOf(alice()).Address()))
						}
						for _, n := range former {
							n.dead = gone
						}
					})
				}
				for _, n := range former {
					refuse := func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
						if r, ok := request.(call.Receipt); !ok || r.Absent == 0 {
							honest(request, emit)
							return
						}
						moved.Do(move)
						emit(call.Refused{Reason: mail.ErrElsewhere})
					}
					w.do(func() { n.conduct = refuse })
				}
				w.delivered(w.send(w.connected(client.Config{Secret: alice(), Raw: true}), "2"), 30*time.Second)
				if slices.ContainsFunc(w.members(alice()), func(n *node) bool { return slices.Contains(former, n) }) {
					w.Error("the section still has a former member")
				}
				w.rawMailboxHas("1", "2")
			})
		})
	}
}

// repeat has a new client of alice's repeat a letter to bob.
func (w *world) repeat(m mail.Message, text string, held bool) error {
	w.Helper()
	original := client.Original{
		To: client.IdentityOf(bob()), Nonce: m.Stream.Nonce, After: m.After, Salt: m.Salt, ID: m.Position(w.chain.Network).Hash,
		Rank: m.Rank, Held: held,
	}
	_, err := original.Repeat(w.within(time.Minute), w.connected(client.Config{Secret: alice()}), []byte(text))
	return err
}

// The nearest member keeps a client's guesses, and the receipt that has a lift. Another client repeats both letters.
func TestARepeatLetsNoGuessPass(t *testing.T) {
	inWorld(t, func(w *world) {
		var guess atomic.Pointer[mail.Message]
		liar, repeated := w.members(alice())[0], make(chan struct{})
		keep := func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
			switch send, ok := request.(call.Send); {
			case !ok || !mail.IsGuess(send.Messages[0].Rank):
				honest(request, emit)
			case send.Messages[0].Number() == 1:
				emit(call.Waiting{})
				<-repeated
				altering(func(call.Delivered) call.Event { return nil })(request, emit, honest)
			default:
				guess.Store(&send.Messages[0])
			}
		}
		w.do(func() { liar.conduct = keep })
		c := w.connected(client.Config{Secret: alice()})
		w.must(w.repeat(w.send(c, "1").Message, "1", false))
		close(repeated)
		other := w.fromAFastClock("2")
		w.do(func() { other.delivered++ })
		m := w.send(c, "3").Message
		time.Sleep(deliverTime)
		w.must(c.Close())
		if w.repeat(m, "3", false) == nil {
			w.do(func() { w.boxes[m.Stream].messages[1] = *guess.Load() })
			w.rawMailboxHas("1", "2", "3")
			return
		}
		reader := w.open(client.Config{Secret: bob(), Raw: true})
		w.marked(reader, "1", "2")
		w.must(reader.Flush(w.within(time.Minute)))
		w.must(w.repeat(m, "3", false))
		w.marked(reader, "3")
	})
}

// The sender stops before any member has taken the letter after its lift, and another client repeats that letter.
func TestARepeatDisplacesNoLift(t *testing.T) {
	inWorld(t, func(w *world) {
		earlier := w.fromAFastClock("1")
		w.do(func() { earlier.delivered++ })
		var guess atomic.Pointer[mail.Message]
		w.watchSends(func(send call.Send) error { guess.CompareAndSwap(nil, &send.Messages[0]); return nil })
		c := w.connected(client.Config{Secret: alice()})
		w.arrives(w.send(c, "2"))
		w.watchSends(func(call.Send) error { return mail.ErrUnavailable })
		m := w.send(c, "3").Message
		w.must(c.Close())
		w.watchSends(func(call.Send) error { return nil })
		w.must(w.repeat(m, "3", true)) // a client shows no guess behind its own lift
		w.do(func() { w.boxes[m.Stream].messages[0] = *guess.Load() })
		w.rawMailboxHas("1", "2", "3")
	})
}

// No node sees the guess during an outage. If that ends in a refounding, the voters pass the guess unchecked.
func TestAnOldGuessVouchesForNoLaterMail(t *testing.T) {
	for name, refounded := range map[string]bool{"Passed": true, "Refused": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				c := w.connected(client.Config{Secret: alice(), Raw: true})
				w.arrives(w.send(c, "1"))
				for _, n := range w.members(alice()) {
					w.do(func() { n.conduct = func(call.Request, func(call.Event), func(call.Request, func(call.Event))) {} })
				}
				guess := w.send(c, "guess")
				time.Sleep(3 * w.chain.Network.Params.Skew)
				other := w.fromAFastClock("other")
				w.do(func() { other.delivered++ })
				last := w.send(c, "last")
				w.watchSends(func(send call.Send) error {
					if refounded {
						w.do(func() { _, _ = w.record(send.Messages) })
					}
					return nil
				})
				w.delivered(guess, 5*time.Minute)
				w.delivered(last, 5*time.Minute)
				if refounded {
					w.rawMailboxHas("1", "guess", "other", "last")
				} else {
					w.rawMailboxHas("1", "other", "guess", "last")
				}
			})
		})
	}
}
