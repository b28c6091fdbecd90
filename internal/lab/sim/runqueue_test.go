package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/cost"
)

// Five busy nodes and one that mostly sleeps share a core. The busy ones have equal shares whatever the
// size of their jobs, and the sleeper waits for little more than the slice that is under way.
func TestASleeperRunsSoonAndTheBusyGetEqualShares(t *testing.T) {
	t.Parallel()
	const unit, span = 100 * time.Microsecond, 10 * time.Second
	setup := smallSetup("*")
	setup.Hosts = Hosts{Count: 1, Cores: 1, Prices: &cost.Table{Node: cost.Prices{cost.Dial: float64(unit)}}}
	w := New(setup)
	for _, n := range w.nodes {
		w.Pause(n) // so that they have no jobs but these
	}
	// Each asks again a moment after its job has ended, and so falls asleep in between.
	repeat := func(n *Node, units int64, rest time.Duration) (waits *[]time.Duration) {
		waits = new([]time.Duration)
		var ask func()
		ask = func() {
			asked := w.now
			n.run(func(work *cost.Work) func() {
				work[cost.Dial], *waits = units, append(*waits, w.now-asked)
				return func() { w.After(rest, ask) }
			})
		}
		ask()
		return waits
	}
	busy := w.nodes[:5]
	for i, n := range busy {
		repeat(n, []int64{20, 25, 30, 60, 90}[i], time.Microsecond)
	}
	waits := repeat(w.nodes[5], 1, 50*time.Millisecond)
	w.Run(span)
	for _, n := range busy {
		if share := n.used.CPU.Seconds() / span.Seconds(); share < 0.18 || share > 0.22 {
			t.Errorf("%v had %.2f of the core", n, share)
		}
	}
	var total time.Duration
	for _, wait := range *waits {
		total += wait
	}
	if mean := total / time.Duration(len(*waits)); mean > timeSlice {
		t.Errorf("the sleeper waited %v on average", mean)
	}
}
