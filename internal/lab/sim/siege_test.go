package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// outlive runs a siege by some attackers, each of which must have done some things.
// Keys change every few seconds and are soon retired, and everyone starts behind on distant sections.
func outlive(t *testing.T, seed uint64, things map[attack.Kind][]string) {
	t.Helper()
	setup := network(sim.Full(), scale(10, 25), "00", "01", "10", "11")
	setup.Params.MinSeats, setup.Params.SplitSeats = scale(7, 20), scale(8, 22)
	setup.Params.Renewal, setup.Params.Grace, setup.Params.Lifetime, setup.Params.Skew = 20*time.Second, 10*time.Second, 5*time.Minute, 25*time.Second
	setup.Seed, setup.Links, setup.Stale, setup.Resend = seed, 10, true, true
	w := sim.New(setup)
	w.Besiege(slices.Sorted(maps.Keys(things))...)
	w.Load(8, 3, time.Minute)
	every(w, 5*time.Second, time.Minute, func() { w.Join() })
	w.Run(time.Minute)
	result := w.Outlive()
	check(t, result)
	for kind, done := range things {
		fired(t, result, kind, done...)
	}
}

func TestSectionsOutliveASiegeOfTheirProofs(t *testing.T) {
	t.Parallel()
	outlive(t, *seed, map[attack.Kind][]string{attack.PlantTrail: {"trails planted"}, attack.SpoilLinks: {"links spoilt"}})
}

func TestSectionsOutliveASiegeOfTheirRosters(t *testing.T) {
	t.Parallel()
	outlive(t, *seed, map[attack.Kind][]string{
		attack.RewriteJoin: {"joins rewritten"}, attack.Storm: {"notices of leaving"}, attack.PhantomAck: {"acknowledgements"},
	})
}

// The withholder needs some luck, so it gets several tries.
func TestSectionsOutliveASiegeOfTheirHandovers(t *testing.T) {
	t.Parallel()
	for try := range uint64(4) {
		outlive(t, *seed+try, map[attack.Kind][]string{
			attack.Withhold:    {"certificates withheld", "forks after the first message", "baits planted"},
			attack.ChooseBirth: {"births chosen"},
		})
	}
}

func TestSectionsOutliveASiegeOfTheirDisks(t *testing.T) {
	t.Parallel()
	outlive(t, *seed, map[attack.Kind][]string{attack.Litter: {"forks"}, attack.Silent: {"proposals ignored"}})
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
	crashAnchors(w)
	w.Run(3 * time.Minute)
	finish(t, w)
}

// An application sleeps through its section's merge, and wakes while the key that it holds is still live.
// After a history of ten links its key of the sibling has expired, and the merged section has no vouch for that half.
func TestAnApplicationFollowsAMergeWithoutTheAnchors(t *testing.T) {
	t.Parallel()
	for name, links := range map[string]int{"with a live key of the sibling": 0, "with an expired one": 10} {
		t.Run(name, func(t *testing.T) {
			setup := network(sim.Small(), 5, "00", "01", "1")
			setup.Links, setup.Resend = links, true
			w := sim.New(setup)
			app := w.NewApp(sim.Prefix("00"))
			s := app.Open(app)
			s.Send(1, 100)
			w.Run(10 * time.Second)
			crashAnchors(w)
			w.Run(2 * time.Minute)
			starve(w, "00")
			w.Await("the merge", 2*time.Minute, func() bool { return layout(w) == "0 1" })
			w.Run(2 * setup.Params.Grace)
			s.Send(1, 100)
			w.Drain()
			check(t, w.Result())
		})
	}
}

func crashAnchors(w *sim.World) {
	for _, n := range w.Nodes() {
		if n.Anchor() {
			n.Crash()
		}
	}
}

// Its section's key is old, after an outage, and expires while it is cut off. Only a neighbour's vouch can prove the next one.
func TestALeaverThatMissesItsLinkExitsWithoutTheAnchors(t *testing.T) {
	t.Parallel()
	setup := network(sim.Small(), 6, "0", "1")
	setup.Params.Renewal, setup.Params.Lifetime, setup.Params.Grace, setup.Params.Skew = 30*time.Second, 2*time.Minute, 15*time.Second, 4*time.Second
	w := sim.New(setup)
	crashAnchors(w)
	w.Run(time.Minute)
	members := w.Members(first("1"))
	leaver, outage := members[0], w.Pause(members[1:]...)
	w.Run(70 * time.Second)
	cut := w.Partition(leaver)
	leaver.Leave()
	outage.Heal()
	w.Run(55 * time.Second)
	cut.Heal()
	w.Await("the exit", time.Minute, func() bool { return !leaver.Up() })
	check(t, w.Result())
}

// After an outage that was too long to heal by itself, a section renews its key in the last seconds of its life, and only one member of
// its neighbour hears of that in time. One cannot vouch, so the operator must come although some node next door has a live key.
func TestACheckpointHealsARenewalThatMostOfTheNeighbourMissed(t *testing.T) {
	t.Parallel()
	setup := network(sim.Small(), 6, "0", "1")
	setup.Params.Renewal, setup.Params.Lifetime, setup.Params.Grace, setup.Params.Skew = 30*time.Second, 2*time.Minute, 15*time.Second, 4*time.Second
	w := sim.New(setup)
	streams := both(w, "0", "1")
	chat(w, streams, time.Second, 5*time.Second)
	w.Run(10 * time.Second)
	crashAnchors(w)
	w.Run(time.Minute)
	outage := w.Pause(w.Members(first("1"))...)
	w.Run(w.Section(first("1")).Expiry(w.Network).Sub(w.Now()) - 10*time.Second)
	hearer := movable(w, w.Members(first("0")))[0]
	cut := w.Partition(append(w.Members(first("1")), hearer)...)
	outage.Heal()
	w.Run(20 * time.Second)
	cut.Heal()
	chat(w, streams, time.Second, 5*time.Second)
	if result := finish(t, w); result.Faults["revival"] == 0 {
		t.Error("no operator came")
	}
}
