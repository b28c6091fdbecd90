package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

// mostDraws is how many seeds in a row must be free of a bug before it counts as gone.
const mostDraws = 6

// brokenByFaults names the kinds of violation that a workload has, on cores that carry it without its faults.
//
// Any change to the protocol redraws the victims. So the next seed is tried after a draw that breaks nothing, and after
// one that ends with over a third of a section faulty. Any other violation is the result.
func brokenByFaults(t *testing.T, w *workload.Workload, cores float64) error {
	t.Helper()
	rig := sim.Rig{Options: trial.Options{Patience: 4 * time.Minute}, Cores: cores, CoresFrom: time.Second}
	passed := 0
	for draw := range mostDraws {
		drawn := *w
		drawn.Seed += int64(draw)
		switch r := runWorkload(t, &drawn, rig); {
		case r.Pass:
			passed++
		case outranAssumptions(r):
		default:
			drawn.Faults = nil
			if !runWorkload(t, &drawn, rig).Pass {
				t.Fatal("the machine is too small even without the faults")
			}
			return fmt.Errorf("%v", slices.Sorted(maps.Keys(r.ViolationCounts)))
		}
	}
	if passed < mostDraws/2 {
		t.Fatalf("only %d of %d draws stayed within the assumptions", passed, mostDraws)
	}
	return nil
}

// outranAssumptions reports whether the simulator ended a run because no promise covers its faults.
func outranAssumptions(r *report.Report) bool {
	return slices.ContainsFunc(r.Violations, func(violation string) bool {
		return strings.Contains(violation, "the simulator's own check: "+string(sim.Assumptions))
	})
}

func TestFullMachines(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	t.Run("ForgersAndJoins", func(t *testing.T) {
		t.Parallel()
		w := workloadtest.Shipped(t, "harsh-attack")
		w.Nodes, w.Rate = w.Nodes/2, w.Rate/2
		knownbug.Expect(t, "LA3", `^\[late\]$`, brokenByFaults(t, w, 1.5))
	})
	t.Run("LiarsOldDisksAndAPartition", func(t *testing.T) {
		t.Parallel()
		knownbug.Expect(t, "AU1", `^\[late\]$`, brokenByFaults(t, workloadtest.Shipped(t, "audit"), 1.2))
	})
	// Without the anchors, the walks alone take these cores well over 30 s, so no draw passes.
	t.Run("StaleSections", func(t *testing.T) {
		t.Parallel()
		w := workloadtest.Shipped(t, "stale-sections")
		w.Nodes, w.Rate, w.Duration, w.Senders.Count, w.Recipients.Count = 240, 3, 20, 60, 60
		rig := sim.Rig{Options: trial.Options{Patience: 10 * time.Minute}, Cores: 0.4, CoresFrom: time.Millisecond}
		current := *w
		current.History.Stale, current.History.StaleSections = 0, 0
		if !runWorkload(t, &current, rig).Pass {
			t.Fatal("the machine is too small even with nobody stale")
		}
		if !runWorkload(t, w, rig).Pass {
			t.Error("it fails with the anchors up")
		}
		w.Faults = []workload.Fault{{Do: workload.Kill, Group: "anchors", Fraction: new(1.0), Where: "anchors"}}
		r := runWorkload(t, w, rig)
		knownbug.Expect(t, "CO4", `^\[late\]$`, knownbug.If(!r.Pass, "%v", slices.Sorted(maps.Keys(r.ViolationCounts))))
	})
	t.Run("OneOffSenders", func(t *testing.T) {
		t.Parallel()
		r := runWorkload(t, workloadtest.Shipped(t, "busy-one-off"), sim.Rig{ClientCores: 2, Until: 150 * time.Second})
		var atCapacity, overloaded int64
		for i := range 3 {
			atCapacity += r.Timeline[7+i].Receipts  // from 70 s
			overloaded += r.Timeline[12+i].Receipts // from 120 s
		}
		if overloaded < atCapacity*9/10 {
			t.Errorf("receipts in 30 s fall from %d to %d", atCapacity, overloaded)
		}
	})
}

// This is busy-partition.json at a fifth of its size. The same backlog comes once as a burst, and once from a partition.
func TestAPartitionsBacklogDrainsLikeABurst(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	t.Parallel()
	const from, until = 20, 45
	w := workloadtest.Shipped(t, "busy-partition")
	w.Nodes, w.Machines, w.Rate, w.Duration, w.History = 54, 1, 15, 60, workload.History{}
	w.Senders.Count, w.Recipients.Count = 500, 70
	w.Faults[0].At, w.Faults[1].At = from, until
	drained := func(w *workload.Workload) (receipts int64) {
		r := runWorkload(t, w, sim.Rig{Cores: 0.7, ClientCores: 4, CoresFrom: time.Second, Until: time.Minute})
		return r.Timeline[4].Receipts + r.Timeline[5].Receipts // from 40 s to 60
	}
	burst := *w
	burst.Faults, burst.Bursts = nil, slices.Concat(w.Bursts, []workload.Burst{
		{At: from, For: until - from - 1, Times: 0.01}, {At: until - 1, For: 1, Times: until - from},
	})
	healed, control := drained(w), drained(&burst)
	knownbug.Expect(t, "CA1", "after the healing", knownbug.If(
		healed < control/2, "%d receipts came in 15 s after the healing, and %d after a burst", healed, control))
}
