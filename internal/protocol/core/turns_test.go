package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/restart"
)

// upgrade asks some nodes at once to stop, and starts each again so long after its turn. It returns the longest wait.
func (w *network) upgrade(nodes []*node, down time.Duration) (longest time.Duration) {
	began, stopped, back := w.now, map[*node]time.Time{}, map[*node]bool{}
	for _, n := range nodes {
		w.turn(n, core.Stop{})
	}
	for len(back) < len(nodes) {
		w.run(100 * time.Millisecond)
		for _, n := range nodes {
			switch at, gone := stopped[n]; {
			case back[n]:
			case gone && w.now.Sub(at) >= down:
				w.start(n)
				back[n] = true
			case !gone && (w.turn(n).MayStop || w.now.Sub(began) >= restart.LongestWait):
				n.machine, stopped[n], longest = nil, w.now, w.now.Sub(began)
			}
		}
	}
	return longest
}

func TestPlannedRestarts(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name          string
		seats, dead   int
		down, longest time.Duration
	}{
		{"NobodyWaitsInAWholeSection", 25, 0, time.Minute, time.Second},
		{"NobodyWaitsBesideAFewDead", 25, 4, 3 * time.Second, time.Second},
		{"BesideADeadFifth", 25, 5, 3 * time.Second, restart.LongestWait},
		{"RebootsBesideADeadFifth", 25, 5, time.Minute, restart.LongestWait},
		{"BesideADeadQuarterOfTwenty", 20, 5, 3 * time.Second, restart.LongestWait},
		{"BesideADeadThird", 25, 8, 3 * time.Second, restart.LongestWait},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, c.seats)
			for _, n := range w.nodes[c.seats-c.dead:] {
				n.machine = nil
			}
			waited := w.upgrade(w.nodes[:c.seats-c.dead], c.down)
			if t.Log("the longest wait was", waited); waited >= c.longest {
				t.Errorf("a node waited %v for its turn", waited)
			}
			w.run(30 * time.Second)
			w.must("a letter after the upgrade", w.sendOnce(0))
		})
	}
}

// Seven of 22 die, and the sibling is down. At its floor of 20 the section can neither evict the last five nor merge.
func TestMembersRestartOneAtATimeBesideTheDeadThatStayListed(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 22)
	for _, n := range w.nodes[15:] {
		n.machine = nil
	}
	if waited := w.upgrade(w.nodes[:15], 3*time.Second); waited >= restart.LongestWait {
		t.Errorf("a node waited %v for its turn", waited)
	}
	w.run(30 * time.Second)
	for _, n := range w.nodes[:15] {
		if status := w.status(n); !status.Stage.Ready() || len(status.Key.Roster) != 20 {
			t.Errorf("a node is %s, in a section of %d", status.Stage, len(status.Key.Roster))
		}
	}
}

// However many members are asked to stop for good, and at whatever pace, those that stay keep a quorum.
func TestPlannedStopsLeaveAQuorum(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ seats, stops int }{{5, 2}, {6, 3}, {8, 3}, {9, 4}, {12, 4}, {25, 9}, {25, 13}} {
		for _, gap := range []time.Duration{0, 500 * time.Millisecond, 10 * time.Second} {
			t.Run(fmt.Sprint(c, gap), func(t *testing.T) {
				t.Parallel()
				w := restoringNetwork(t, 0, c.seats)
				w.stopInTurn(w.nodes[c.seats-c.stops:], gap)
				w.run(30 * time.Second)
				w.must("a letter after the stops", w.sendOnce(0))
			})
		}
	}
}

func TestAMemberOfFourWaitsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	params := chain.DefaultParams()
	params.MinSeats = chain.LeastMembers // so that, as by default, it evicts nobody
	w := restoringNetworkWith(t, 0, 4, params)
	w.stopInTurn(w.nodes[3:], 0)
	w.run(10 * time.Second)
	for began := w.now; w.now.Sub(began) < restart.LongestWait; w.run(time.Second) {
		if w.turn(w.nodes[2], core.Stop{}).MayStop {
			t.Fatalf("it took the quorum away after %v", w.now.Sub(began))
		}
	}
	w.must("a letter meanwhile", w.sendOnce(0))
	for _, n := range w.nodes[:2] {
		w.turn(n, core.Stop{})
	}
	began := w.now
	if w.stopInTurn(w.nodes[:3], 0); w.now.Sub(began) > 10*time.Second {
		t.Errorf("the whole section took %v to stop", w.now.Sub(began))
	}
}

// stopInTurn asks some nodes to stop, so far apart, and returns once all have stopped.
func (w *network) stopInTurn(nodes []*node, gap time.Duration) {
	began := w.now
	for slices.ContainsFunc(nodes, func(n *node) bool { return n.machine != nil }) {
		for i, n := range nodes {
			waited := w.now.Sub(began) - time.Duration(i)*gap
			if n.machine == nil || waited < 0 {
				continue
			}
			if w.turn(n, core.Stop{}).MayStop || waited >= restart.LongestWait {
				n.machine = nil
			}
		}
		w.run(100 * time.Millisecond)
	}
}

func TestASectionThatIsStoppedInALoopWaitsForNoEviction(t *testing.T) {
	t.Parallel()
	const gap = 300 * time.Millisecond
	w := restoringNetwork(t, 0, 25)
	began := w.now
	w.stopInTurn(w.nodes, gap)
	if took := w.now.Sub(began); took > 25*gap+3*time.Second {
		t.Errorf("the last member stopped after %v", took)
	}
}
