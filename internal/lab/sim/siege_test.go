package sim_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// Keys change every few seconds and are soon retired, and everyone starts behind on distant sections.
func TestSectionsOutliveASiege(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ready  bool
		things map[attack.Kind][]string
	}{
		"on proofs": {true, map[attack.Kind][]string{
			attack.PlantTrail: {"trails planted"}, attack.SpoilLinks: {"links spoilt"},
		}},
		"on membership": {true, map[attack.Kind][]string{
			attack.RewriteJoin: {"joins rewritten"}, attack.Storm: {"notices of leaving"}, attack.PhantomAck: {"acknowledgements"},
		}},
		"on handovers": {sim.ClosingStateAgreed, map[attack.Kind][]string{
			attack.Withhold:    {"certificates withheld", "forks after the first message", "baits planted"},
			attack.ChooseBirth: {"births chosen"},
		}},
		"on disks": {sim.DisksBounded, map[attack.Kind][]string{attack.Litter: {"forks"}, attack.Silent: {"proposals ignored"}}},
	} {
		t.Run(name, func(t *testing.T) {
			if !c.ready {
				t.Skip("known to fail until its switch in pending.go is turned on")
			}
			t.Parallel()
			setup := network(sim.Full(), scale(10, 25), "00", "01", "10", "11")
			setup.Params.MinSeats, setup.Params.SplitSeats = scale(7, 20), scale(8, 22)
			setup.Params.Renewal, setup.Params.Grace = 20*time.Second, 10*time.Second
			setup.Links, setup.Stale, setup.Resend = 10, true, true
			w := sim.New(setup)
			var kinds []attack.Kind
			for _, kind := range attack.Kinds() {
				if c.things[kind] != nil {
					kinds = append(kinds, kind)
				}
			}
			w.Besiege(kinds...)
			w.Load(8, 3, time.Minute)
			every(w, 5*time.Second, time.Minute, func() { w.Join() })
			w.Run(time.Minute)
			result := w.Outlive()
			check(t, result)
			for kind, things := range c.things {
				fired(t, result, kind, things...)
			}
		})
	}
}

// Applications that have found their sections need no anchor, and neither do members.
func TestMailGoesOnWhenEveryAnchorHasGone(t *testing.T) {
	t.Parallel()
	setup := network(sim.Full(), 25, "0", "1")
	setup.Anchors, setup.Params.Renewal, setup.Params.Grace, setup.Resend = 3, time.Minute, 20*time.Second, true
	w := sim.New(setup)
	streams := both(w, "0", "1")
	chat(w, streams, 2*time.Second, 3*time.Minute)
	w.Run(10 * time.Second)
	for _, n := range w.Nodes() {
		if n.Anchor() {
			n.Crash()
		}
	}
	w.Run(3 * time.Minute)
	finish(t, w)
}
