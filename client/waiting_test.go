package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func keepingReceipts() conduct { return altering(func(call.Delivered) call.Event { return nil }) }

func (w *world) inquiriesAt(nodes ...*node) (inquiries int) {
	w.do(func() {
		for _, n := range nodes {
			inquiries += n.inquiries
		}
	})
	return inquiries
}

func TestSeveralSilentMembersCostOneWait(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice()})
		w.delivered(w.send(c, "healthy"), time.Second)
		if n := w.inquiriesAt(members...); n != 0 {
			w.Errorf("a healthy send made %d inquiries", n)
		}
		w.do(func() {
			members[0].conduct, members[1].conduct = answering[call.Request](nil), answering[call.Request](nil)
		})
		w.delivered(w.send(c, "meets both"), members[2].roundTrip+800*time.Millisecond)
		w.delivered(w.send(c, "meets neither"), 2*members[2].roundTrip+acceptTime+deliverTime+time.Millisecond)
	})
}

func TestAMemberThatIsSilentForAMomentIsNotSentTheMessageAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice()})
		w.do(func() {
			members[0].conduct = altering(func(e call.Accepted) call.Event { time.Sleep(1500 * time.Millisecond); return e })
		})
		w.delivered(w.send(c, "hello"), 2*time.Second)
		sends := w.sendsTo(members...)
		knownbug.Expect(w, "K45", "it was sent", knownbug.If(sends != 1, "it was sent %d times", sends))
	})
}

func TestASlowSectionIsNotSentTheMessageAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice()})
		w.do(func() {
			slow := altering(func(e call.Accepted) call.Event { time.Sleep(1500 * time.Millisecond); return e })
			members[0].conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
				if _, ok := request.(call.Send); ok {
					emit(call.Waiting{}) // as the members of a slow section do
				}
				slow(request, emit, honest)
			}
		})
		if w.delivered(w.send(c, "hello"), 2*time.Second); w.sendsTo(members...) != 1 {
			w.Errorf("it was sent %d times", w.sendsTo(members...))
		}
	})
}

func TestAMemberThatLiesWithWaitCostsFiveSecondsOnce(t *testing.T) {
	for name, lie := range map[string]call.Waiting{"slow": {}, "full": {Full: true}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				members := w.members(alice())
				c := w.connected(client.Config{Secret: alice()})
				w.do(func() { members[0].conduct = answering[call.Send](lie) })
				honest := 2*members[1].roundTrip + acceptTime + deliverTime + time.Millisecond
				w.delivered(w.send(c, "meets the liar"), members[0].roundTrip+5*time.Second+honest)
				for range 30 {
					w.delivered(w.send(c, "does not"), honest)
					time.Sleep(10 * time.Second)
				}
				if calls := w.sendsTo(members[0]); calls != 1 {
					w.Errorf("the liar was called %d times", calls)
				}
			})
		})
	}
}

func TestAKeptReceiptIsAskedForEveryThreeSeconds(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice(), Resend: client.Never})
		w.do(func() {
			for _, m := range members {
				m.conduct = keepingReceipts()
			}
		})
		s := w.send(c, "hello")
		time.Sleep(31 * time.Second)
		if n := w.inquiriesAt(members...); n != 2*10 {
			w.Errorf("%d inquiries were made", n)
		}
		w.do(func() {
			for _, m := range members[1:] {
				m.conduct = nil
			}
		})
		if w.delivered(s, 3*time.Second); w.sendsTo(members...) != 1 {
			w.Errorf("it was sent %d times", w.sendsTo(members...))
		}
		w.delivered(w.send(c, "the keeper is remembered"), time.Second)
	})
}

func TestWhoeverForgesAReceiptIsNotAskedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice(), Resend: client.Never})
		w.do(func() {
			for _, m := range members {
				m.conduct = keepingReceipts()
			}
			members[1].conduct = altering(func(e call.Delivered) call.Event { e.Attestation.Position.Hash[0]++; return e })
		})
		s := w.send(c, "hello")
		if _, err := s.Delivered(w.within(5 * time.Minute)); err == nil || w.inquiriesAt(members[1]) != 1 {
			w.Errorf("the forger was asked %d times, and the outcome is %v", w.inquiriesAt(members[1]), err)
		}
	})
}

func TestAReceiptKeptUntilItsKeyRetiredIsSignedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		time.Sleep(time.Hour) // so that the first key has retired
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice(), Resend: client.Never})
		w.do(func() {
			members[0].conduct = keepingReceipts()
			for _, m := range members[1:] {
				m.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					honest(request, func(event call.Event) {
						_, inquiry := request.(call.Receipt)
						if e, ok := event.(call.Delivered); ok && inquiry {
							w.do(func() { event = call.Delivered{Attestation: w.attest(w.chain.Genesis(), seats, e.Attestation.Claim)} })
						}
						emit(event)
					})
				}
			}
		})
		s, grace := w.send(c, "hello"), w.chain.Network.Params.Grace
		if time.Sleep(grace / 4); w.sendsTo(members...) != 1 {
			w.Fatal("a lie made the client send again")
		}
		w.delivered(s, grace)
	})
}

func TestRefusedStreamsAskSeldomAndOldestFirst(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice()})
		w.do(func() { w.refusal = mail.ErrOverloaded })
		var all []*client.Sending
		for i := range 50 {
			s, err := c.Send(w.Context(), client.IdentityOf(quorum.NewSecret([32]byte{byte(i)})), nil)
			if err != nil {
				w.Fatal(err)
			}
			all = append(all, s)
			time.Sleep(200 * time.Millisecond)
		}
		before := w.sendsTo(members...)
		if time.Sleep(time.Minute); w.sendsTo(members...)-before > 60 {
			w.Errorf("it asked %d times in a minute", w.sendsTo(members...)-before)
		}
		w.do(func() { w.refusal = nil })
		if newest := w.delivered(all[len(all)-1], 15*time.Second); !w.delivered(all[0], time.Second).At.Before(newest.At) {
			w.Error("the newest went before the oldest")
		}
	})
}

func TestAReceiptThatIsOwedDoesNotWaitBehindRefusedStreams(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice(), Resend: 5 * time.Second})
		keeping := true
		w.do(func() {
			for _, m := range members {
				m.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					if send, ok := request.(call.Send); ok && send.Messages[0].Stream.Recipient != mail.AddressOf(bob().Public()) {
						time.Sleep(100 * time.Millisecond) // so that the youngest is accepted before there is a queue
						emit(call.Refused{Reason: mail.ErrOverloaded})
						return
					}
					honest(request, func(event call.Event) {
						var kept bool
						w.do(func() { kept = keeping })
						if _, receipt := event.(call.Delivered); !receipt || !kept {
							emit(event)
						}
					})
				}
			}
		})
		for i := range 20 {
			if _, err := c.Send(w.Context(), client.IdentityOf(quorum.NewSecret([32]byte{byte(i)})), nil); err != nil {
				w.Fatal(err)
			}
		}
		time.Sleep(time.Millisecond)
		s := w.send(c, "owed")
		time.Sleep(time.Minute)
		w.do(func() { keeping = false })
		w.delivered(s, 15*time.Second)
	})
}
