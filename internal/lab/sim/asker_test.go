package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The section that asked dies when 13 of its sibling's 25 have copied its state. Those are enough
// to want the next step of the merge and too few to take it, so the other 12 must copy from them.
func TestAnAskerThatDiesWhenHalfOfItsSiblingHasItsState(t *testing.T) {
	t.Parallel()
	for _, kind := range []chain.Kind{chain.Ask, chain.Yield} {
		t.Run(kind.String(), func(t *testing.T) {
			t.Parallel()
			w, s := sectionsOf25(1, 5, "0", "0", "0", "1")
			asker, sibling := w.Members(Prefix("0").First()), w.Members(Prefix("1").First())
			asking := w.Section(Prefix("0").First()).Roster
			due, starved := kind == chain.Ask, false
			for _, n := range sibling[:12] {
				n.machine = &mole{Machine: n.machine, swallow: func(from quorum.PublicKey, m peer.Message) bool {
					if linked, ok := m.(*peer.Linked); ok && linked.Kind == kind {
						due = true
					}
					_, answer := m.(*peer.Fetched)
					lost := due && answer && asking.Has(from)
					starved = starved || lost
					return lost
				}}
			}
			for _, n := range w.ordinary("0")[:6] {
				n.Leave()
			}
			w.Await("the request", 2*time.Minute, func() bool { return w.Section(Prefix("0").First()).Pledged() })
			s.Send(1, 100) // so that what is yielded differs from what was first copied
			w.Await("a lost answer", 2*time.Minute, func() bool { return starved })
			w.Run(time.Second)
			for _, n := range asker {
				n.Crash()
			}
			before := w.Section(Prefix("1").First())
			w.Run(5 * time.Minute)
			after := w.Section(Prefix("1").First())
			if w.failed() || after.Generation > before.Generation+12 {
				t.Errorf("in five minutes the sibling went from %v to %v; the checks say %v", before.Ref, after.Ref, w.violation)
			}
			if kind == chain.Yield && after.Prefix.Len() > 0 {
				t.Error("the sibling has not absorbed what was yielded, though 13 of its members hold that")
			}
		})
	}
}

// The sibling is cut off from just before the yield until the keys of both have expired (seed 178).
func TestAYieldThatOutlivesItsKeyIsAbsorbedAfterACheckpoint(t *testing.T) {
	t.Parallel()
	params := Small()
	params.Renewal, params.Lifetime, params.Grace, params.Skew = 30*time.Second, 2*time.Minute, 15*time.Second, 4*time.Second
	w := New(Setup{Seed: 1, Params: params, Sections: []Section{{Prefix("0"), 5}, {Prefix("1"), 5}}, Anchors: 1, Latency: 50 * time.Millisecond})
	s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("0")))
	s.Send(5, 100)
	w.Drain()
	asker := w.Members(Prefix("0").First())
	for _, n := range w.ordinary("0")[:2] {
		n.Leave()
	}
	for end := w.now + time.Minute; w.now < end; w.Run(5 * time.Millisecond) {
		if status, _ := asker[len(asker)-1].Status(); status.Key.Asking() && status.Stage == call.Sealed {
			break
		}
	}
	outage := w.Partition(asker...)
	w.Run(5 * time.Minute)
	if status, _ := asker[len(asker)-1].Status(); !status.Key.Asking() || len(w.Sections()) != 2 {
		t.Fatalf("the nodes are %v, so the test would prove nothing", w.stages())
	}
	outage.Heal()
	if mustRecover(t, w, s); len(w.Sections()) != 1 {
		t.Errorf("the nodes are %v", w.stages())
	}
}
