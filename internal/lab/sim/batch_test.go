package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/sim"
)

// batching returns a section whose changes wait from five to ten minutes for a handover, and its first generation.
func batching(nodes int) (*sim.World, uint64) {
	params := sim.Full()
	params.Batch = 10 * time.Minute
	w := sim.New(network(params, nodes, "*"))
	w.Run(10 * time.Second)
	return w, w.Section(first("*")).Generation
}

func TestJoinsAndOneEvictionShareAHandover(t *testing.T) {
	t.Parallel()
	w, before := batching(25)
	dead := movable(w, w.Members(first("*")))[0]
	dead.Crash()
	var newcomers []*sim.Node
	for range 3 {
		newcomers = append(newcomers, w.Join())
		w.Run(90 * time.Second)
	}
	if w.Section(first("*")).Generation != before {
		t.Fatal("the section did not wait")
	}
	w.Await("the handover", 7*time.Minute, func() bool { return w.Section(first("*")).Generation > before })
	w.Run(10 * time.Second)
	status, _ := w.Members(first("*"))[0].Status()
	if len(status.Census.Reserves) != len(newcomers) || slices.Contains(w.Members(first("*")), dead) {
		t.Errorf("%d members and %d reserves", len(status.Census.Members), len(status.Census.Reserves))
	}
	check(t, w.Result())
}

// They are put off only for as long as the section's margin allows, which is far less than the wait for a batch.
func TestEvictionsThatWeakenASectionDoNotWaitToShareAHandover(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ nodes, dead int }{"two of 25": {25, 2}, "one that leaves 19": {20, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, before := batching(c.nodes)
			for _, member := range movable(w, w.Members(first("*")))[:c.dead] {
				member.Crash()
			}
			w.Await("a handover", 3*time.Minute, func() bool { return w.Section(first("*")).Generation > before })
			check(t, w.Result())
		})
	}
}

func TestWhatIsUrgentDoesNotWaitToShareAHandover(t *testing.T) {
	t.Parallel()
	crash := func(count int) func(*sim.World, []*sim.Node) {
		return func(_ *sim.World, members []*sim.Node) {
			for _, member := range members[:count] {
				member.Crash()
			}
		}
	}
	for name, c := range map[string]struct {
		nodes int
		event func(w *sim.World, members []*sim.Node)
	}{
		"three evictions of 25": {25, crash(3)},
		"three evictions of 20": {20, crash(3)},
		"a leaver":              {25, func(_ *sim.World, members []*sim.Node) { members[0].Leave() }},
		"a join under strength": {12, func(w *sim.World, _ []*sim.Node) { w.Join() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, before := batching(c.nodes)
			c.event(w, movable(w, w.Members(first("*"))))
			w.Await("a handover", time.Minute, func() bool { return w.Section(first("*")).Generation > before })
			check(t, w.Result())
		})
	}
}
