package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
)

// These scenarios stop a section in ways for which no cure is known that keeps P2. Each demands a receipt all the same.

// receiptInTime sends one message, and says if it has no receipt by the deadline.
func receiptInTime(w *World, t *testing.T, s *Stream) error {
	t.Helper()
	s.Send(1, 100)
	if w.Run(Deadline); w.failed() && w.violation.Promise != Timely {
		t.Error(w.violation)
	}
	if s.Pending() > 0 {
		return fmt.Errorf("no receipt has come; the nodes are %v", w.stages())
	}
	return nil
}

func TestASectionGoesOnThatHasLostTwelveOfTwentyFive(t *testing.T) {
	t.Parallel()
	w, s := losses["twelve gone"](t)
	w.Run(5 * time.Minute)
	knownbug.Expect(t, "KN11", "no receipt has come", receiptInTime(w, t, s))
}

// To the survivors, the twelve might be only cut off, and signing with liars.
func TestASectionThatHasLostTwelveOfTwentyFiveWaitsForAnOrder(t *testing.T) {
	t.Parallel()
	attempt(t, "without one", func(t *testing.T) {
		w, s := losses["twelve gone"](t)
		w.Run(5 * time.Minute)
		if receiptInTime(w, t, s) == nil {
			t.Error("the survivors have given a receipt")
		}
	})
	attempt(t, "with one", func(t *testing.T) {
		s := newStricken(t, Full(), 25, "0", "1")
		crashAll(s.lose(map[string]int{"1": 12}))
		s.staysStopped(12 * time.Minute)
		s.order(map[survey.Cause]int{survey.NoQuorum: 1}).Deliver()
		s.exchange(3 * time.Minute)
		s.finish()
	})
}

// Eight of 25 answer every probe and roll call, and sign nothing else. Then one honest member crashes.
func TestASectionOutlivesAHostileThirdAndOneCrash(t *testing.T) {
	t.Parallel()
	w, s := sectionsOf25(1, 5, "*", "*", "*")
	members := w.ordinary("*")
	w.Attack(attack.Silent, members[:8]...)
	w.Run(5 * time.Minute)
	if err := receiptInTime(w, t, s); err != nil {
		t.Fatal("before the crash:", err)
	}
	members[8].Crash()
	w.Run(5 * time.Minute)
	knownbug.Expect(t, "K24", "no receipt has come", receiptInTime(w, t, s))
}

// Keys live for ten minutes here. The operator's checkpoint must heal what does not heal by itself.
func TestAnOutageLongerThanAKeysLifeHealsByItself(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*World, ...*Node) *Outage{"a partition": (*World).Partition, "a power cut": (*World).PowerOff} {
		for _, length := range []time.Duration{5 * time.Minute, 15 * time.Minute} {
			attempt(t, fmt.Sprint(name, " of ", length), func(t *testing.T) {
				w := shortLived(1, 1, 1, "0", "1")
				_, far := w.anchor()
				s := w.NewApp(far.Sibling()).Open(w.NewApp(far))
				s.Send(1, 100)
				w.Run(5 * time.Second)
				outage := strike(w, w.Members(far.First())...)
				w.Run(length)
				outage.Heal()
				w.Run(time.Minute)
				err := receiptInTime(w, t, s)
				if length > w.Network.Params.Lifetime {
					knownbug.Expect(t, "K26", "no receipt has come", err)
					w.Revive()
					w.Run(time.Minute)
					err = receiptInTime(w, t, s)
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// Nobody renews the network file, and the nodes run on. A client then starts that has only that file.
func TestANewClientStartsAfterTheNetworkFileHasExpired(t *testing.T) {
	t.Parallel()
	w := shortLived(1, 1, 1, "0", "1")
	publish(w, w.nodes[0], func(terms *chain.Terms) { terms.Expires = chain.Millis(w.Now().Add(5 * time.Minute)) })
	awaitRevision(w, time.Minute)
	start := func() error { return receiptInTime(w, t, w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("1")))) }
	if err := start(); err != nil {
		t.Fatal("before it expires:", err)
	}
	w.Run(20 * time.Minute)
	knownbug.Expect(t, "K27", "no receipt has come", start())
}
