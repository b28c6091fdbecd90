package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

// brokenByFaults names the kinds of violation that a workload has, on cores that carry it without its faults.
func brokenByFaults(t *testing.T, w *workload.Workload, cores float64) error {
	t.Helper()
	rig := sim.Rig{Options: trial.Options{Patience: 4 * time.Minute}, Cores: cores, CoresFrom: time.Second}
	calm := *w
	calm.Faults = nil
	if !runWorkload(t, &calm, rig).Pass {
		t.Fatal("the machine is too small even without the faults")
	}
	r := runWorkload(t, w, rig)
	return knownbug.If(!r.Pass, "%v", slices.Sorted(maps.Keys(r.ViolationCounts)))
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
