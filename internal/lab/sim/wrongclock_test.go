package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func stageOf(n *sim.Node) call.Stage {
	status, _ := n.Status()
	return status.Stage
}

// Nine members, one after another, each have a clock that is eight hours fast for half a minute.
func TestAMemberServesAgainOnceItsClockIsPutRight(t *testing.T) {
	t.Parallel()
	for name, putRight := range map[string]func(*sim.World, *sim.Node){
		"while it runs": func(w *sim.World, n *sim.Node) { n.Skew(0) },
		"before a restart": func(w *sim.World, n *sim.Node) {
			n.Skew(0)
			w.Run(time.Minute)
			w.Kill(n).Heal()
		},
		"while it is down": func(w *sim.World, n *sim.Node) {
			outage := w.Kill(n)
			n.Skew(0)
			outage.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := sim.New(network(sim.Full(), 25, "*"))
			w.Run(10 * time.Second)
			for _, n := range movable(w, w.Members(first("*")))[:9] {
				n.Skew(8 * time.Hour)
				if w.Run(30 * time.Second); stageOf(n) != call.Expired {
					t.Fatalf("with the wrong clock it is %v", stageOf(n))
				}
				putRight(w, n)
				if w.Run(10 * time.Second); stageOf(n) != call.Member {
					t.Fatalf("with the right clock it is %v", stageOf(n))
				}
			}
			w.NewApp(address.Prefix{}).Open(w.NewApp(address.Prefix{})).Send(1, 1)
			finish(t, w)
		})
	}
}

// The node has watched its key expire, so no clock brings that back.
func TestSettingAClockBackRevivesNoKey(t *testing.T) {
	t.Parallel()
	params := sim.Small()
	params.Renewal, params.Lifetime, params.Skew = time.Minute, 3*time.Minute, time.Second
	for i := range uint64(10) { // a crash loses unsynced writes only at times
		setup := network(params, 5, "*")
		setup.Seed += i
		w := sim.New(setup)
		n := movable(w, w.Members(first("*")))[0]
		w.Partition(n)
		w.Run(4 * time.Minute)
		outage := w.Kill(n)
		n.Skew(-4 * time.Minute)
		outage.Heal()
		w.Run(time.Second)
		restarted := stageOf(n)
		n.Skew(-time.Hour)
		if w.Run(time.Second); restarted != call.Expired || stageOf(n) != call.Expired {
			t.Errorf("seed %d: it is %v, and then %v", setup.Seed, restarted, stageOf(n))
		}
	}
}

func TestAMemberThatAnswersButCannotSignIsEvicted(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Full(), 25, "*"))
	w.Run(10 * time.Second)
	n := movable(w, w.Members(first("*")))[0]
	n.Skew(8 * time.Hour)
	seated := func() bool { return slices.Contains(w.Members(first("*")), n) }
	if w.Run(9 * time.Minute); !seated() {
		t.Fatal("it had no time to recover")
	}
	w.Await("the eviction", 6*time.Minute, func() bool { return !seated() })
	if len(w.Members(first("*"))) != 24 {
		t.Errorf("%d members are left", len(w.Members(first("*"))))
	}
	n.Skew(0)
	finish(t, w)
}

// Its key is live by its own clock, so it says that it can sign. But it refuses the birth of every successor, and nine such would stop the section.
func TestAMemberWhoseClockIsOnlyALittleWrongIsEvicted(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Full(), 25, "*"))
	w.Run(10 * time.Second)
	members := movable(w, w.Members(first("*")))
	fast, tolerated := members[0], members[1]
	fast.Skew(20 * time.Minute)
	tolerated.Skew(w.Network.Params.Skew - time.Minute)
	seated := func(n *sim.Node) bool { return slices.Contains(w.Members(first("*")), n) }
	if w.Run(15 * time.Minute); seated(fast) || !seated(tolerated) {
		t.Errorf("the member beyond the skew is seated: %v, and the one within it: %v", seated(fast), seated(tolerated))
	}
	// It goes on knocking, and is let in once its clock is right.
	fast.Skew(0)
	if w.Run(5 * time.Minute); !seated(fast) {
		t.Error("it has no seat with the right clock")
	}
	finish(t, w)
}

// One member is down, so the section needs all the others, and one of those has a clock that keeps jumping and coming back.
func TestJumpsThatAreUndoneLeaveAClockNoFurtherAhead(t *testing.T) {
	t.Parallel()
	params := sim.Small()
	params.Renewal, params.Skew = 30*time.Second, 4*time.Second
	w := sim.New(network(params, 4, "*"))
	w.Run(time.Minute) // for a new key, whose birth proves nearly all the time that has passed
	members := movable(w, w.Members(first("*")))
	w.Kill(members[0])
	for range 10 {
		outage := members[1].WrongClock(time.Hour)
		w.Run(time.Second)
		outage.Heal()
		w.Run(time.Second)
	}
	before := w.Section(first("*")).Ref
	if w.Run(time.Minute); w.Section(first("*")).Ref == before {
		t.Error("the section cannot hand over")
	}
}

// No step is longer than a node may sleep between two turns, so its wall clock alone cannot tell them from time passing.
func TestAClockThatGoesWrongInSmallStepsIsPutRightToo(t *testing.T) {
	t.Parallel()
	const step = 8 * time.Second
	for name, wrongBy := range map[string]func(i int) time.Duration{
		"always forward": func(i int) time.Duration { return time.Duration(i) * step },
		"to and fro":     func(i int) time.Duration { return time.Duration(i%2) * step },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := sim.New(network(sim.Full(), 25, "*"))
			w.Run(10 * time.Second)
			n := movable(w, w.Members(first("*")))[0]
			for i := range 600 {
				n.Skew(wrongBy(i))
				w.Run(50 * time.Millisecond)
			}
			n.Skew(0)
			if w.Run(15 * time.Minute); !slices.Contains(w.Members(first("*")), n) {
				t.Error("it has lost its seat, though its clock was wrong for only half a minute")
			}
		})
	}
}
