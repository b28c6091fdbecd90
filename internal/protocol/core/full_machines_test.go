package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// No turn ever waits here, as none of a follower's does on a machine that is not quite full.
func TestLateMailIsRetriedLessOftenOnlyOnFullCPUs(t *testing.T) {
	t.Parallel()
	offers := func(machine core.Utilized) (count int) {
		w := newNetwork(t, 2).warm()
		w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
			if parcelIn(m) != nil {
				count++
			}
			return parcelIn(m) == nil
		}
		ids := slices.Concat(w.burst(w.nodes[0], 7, 1), w.burst(w.nodes[0], 7, 2), w.burst(w.nodes[0], 7, 3))
		for range 30 {
			w.report(machine, w.nodes...)
			w.run(core.UtilizedEvery)
		}
		w.pass = nil
		w.run(30 * time.Second)
		for _, id := range ids {
			if err := w.outcome(id); err != nil {
				t.Errorf("%+v: a call got %v", machine, err)
			}
		}
		return count
	}
	calm, full := offers(core.Utilized{Busy: 65, CPUs: 65}), offers(core.Utilized{Busy: 90, CPUs: 90})
	if disks := offers(core.Utilized{Busy: 90, CPUs: 10}); full > calm/2 || disks < calm*3/4 {
		t.Errorf("there were %d offers with CPU to spare, %d without, and %d with busy disks", calm, full, disks)
	}
}

func TestFullCPUsAreNoLagWhileFewSectionsAreLate(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	w.down(2)
	w.down(3)
	for i := range 10 {
		w.report(core.Utilized{Busy: 100, CPUs: 100}, w.nodes[:seats]...)
		w.burst(w.nodes[0], 1, byte(i%4))
		w.run(core.UtilizedEvery)
		for _, n := range w.nodes[:seats] {
			if lag := w.status(n).Lag; lag > load.Calm {
				t.Fatalf("the lag is %v", lag)
			}
		}
	}
}

// Its machine is too little busier than its voters' to burden it, and its work waits too briefly for it to resign.
func TestOneSwampedLeaderAfterAnotherGivesWay(t *testing.T) {
	t.Parallel()
	for voters, want := range map[load.Utilization]int{92: 0, 100: seats} {
		w := newNetwork(t, 1)
		w.run(20 * time.Second)
		members := w.warm().nodes[:seats]
		for turn := range 3 {
			leader := w.node(w.status(members[0]).Leader)
			for range 6 {
				w.utilize(voters, members...)
				w.utilize(load.Full, leader)
				w.burst(leader, 1, 1)
				w.runStrained(400*time.Millisecond, time.Second, leader)
			}
			w.runRelieved(time.Second, leader)
			if count := w.followers(members, leader); count != want {
				t.Errorf("with voters at %d%%, %d members follow leader %d", voters, count, turn)
			}
		}
	}
}

func (w *network) report(machine core.Utilized, nodes ...*node) {
	for _, n := range nodes {
		w.turn(n, machine)
	}
}
