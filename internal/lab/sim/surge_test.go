package sim_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// An eighth is cut off under the target's load. Some mail is for it, and some would have passed through it.
func TestAPartitionCausesNoSurgeOfFrames(t *testing.T) {
	t.Parallel()
	load := sim.Load{Seed: *seed, Nodes: scale(280, 1250), Warm: 10 * time.Second, Span: 15 * time.Second, Renewal: time.Hour, Far: 0.4}
	quiet := sim.Measure(load)
	load.Cut, load.CutBits = 12*time.Second, 3
	cut := sim.Measure(load)
	if quiet.Violation != nil || cut.Violation != nil {
		t.Fatal(quiet.Violation, cut.Violation)
	}
	if t.Logf("%.0f frames a message, against %.0f", cut.PerMessage.Frames, quiet.PerMessage.Frames); cut.PerMessage.Frames > 1.6*quiet.PerMessage.Frames {
		t.Error("that is a surge")
	}
}

// The coordinator has offered its mail in vain throughout a partition, and then it dies.
// Nobody resends, and after the heal only a wide packet gets past the black holes.
func TestMailGetsPastBlackHolesThoughItsCoordinatorHasGone(t *testing.T) {
	t.Parallel()
	t.Run("a new sender", func(t *testing.T) { pastBlackHoles(t, false) })
	t.Run("a sender that knows its section", func(t *testing.T) { pastBlackHoles(t, true) })
}

// A sender that does not know its section cannot find it during the partition, so then there is no coordinator to die.
func pastBlackHoles(t *testing.T, known bool) {
	t.Parallel()
	const depth = 5
	setup := network(sim.Full(), scale(13, 25), lopsided(depth)...)
	setup.Params.MinSeats, setup.Params.SplitSeats = scale(7, 20), scale(9, 22)
	w := sim.New(setup)
	turn(w, attack.BlackHole, func(members int) int { return underAThird(members) - 1 })
	w.Run(30 * time.Second)
	sender := w.NewApp(sim.Prefix(strings.Repeat("0", depth)))
	mortal := func(n *sim.Node) bool { return n != nil && !n.Hostile() && !n.Anchor() }
	for tries := 0; known && !mortal(sender.Coordinator()) && tries < 20; tries++ {
		sender = w.NewApp(sim.Prefix(strings.Repeat("0", depth)))
		sender.Open(sender).Send(1, 100)
		w.Drain()
	}
	cut := w.Partition(slices.DeleteFunc(w.Nodes(), func(n *sim.Node) bool { return slices.Contains(w.Members(sender.Address), n) })...)
	for i := range 8 {
		sender.Open(w.NewApp(sim.Prefix(strings.Repeat("1", depth-i%3)))).Send(1, 100)
	}
	w.Run(20 * time.Second)
	// Black holes claim the best scores, so the coordinator is often one of them. Then the honest member that has offered most dies too.
	offers := func(n *sim.Node) uint64 {
		status, _ := n.Status()
		return status.Counters.Retries + status.Counters.Takeovers
	}
	members := w.Members(sender.Address)
	slices.SortStableFunc(members, func(a, b *sim.Node) int { return cmp.Compare(offers(b), offers(a)) })
	coordinator, honest := members[0], members[slices.IndexFunc(members, mortal)]
	if known && offers(honest) == 0 {
		t.Fatal("no honest member has offered anything, so the test would prove nothing")
	}
	if honest.Crash(); coordinator.Hostile() {
		coordinator.Crash()
	}
	cut.Heal()
	start := w.Now()
	w.Drain()
	t.Logf("the backlog took %v", w.Now().Sub(start))
	check(t, w.Result())
}
