package sim_test

import (
	"math"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

// These counts move by under 0.5% when only a run's timing changes. More is a change in the protocol or the client.
// Whoever makes it must write the new figure here, and say why in the commit.
func TestTheWorkForAMessage(t *testing.T) {
	t.Parallel()
	const tolerance = 0.03
	w := workloadtest.Shipped(t, "steady").Scale(0, 200)
	w.Duration, w.Churn = 40, nil
	w.Stretches = []workload.Stretch{{Name: "warm", At: 10}, {Name: "end", At: 40}}
	r := runWorkload(t, w, sim.Rig{})
	if !r.Pass {
		t.Fatal("the run failed")
	}
	// No work may move to the start unseen.
	const opening = 62_300.0
	if got := float64(r.Startup[report.Frames]); got > opening*(1+tolerance) {
		t.Errorf("the start takes %v frames, and took %v", got, opening)
	}
	warm := r.Stretches[0]
	for name, want := range map[string]float64{
		report.Frames: 50.8, report.Rounds: 1.026, report.Syncs: 19.65, report.Checks: 132.4, report.Calls: 2.31,
	} {
		if got := float64(warm.Counts[name]) / float64(warm.Receipts); math.Abs(got/want-1) > tolerance {
			t.Errorf("a message takes %.4g %s, and took %v", got, name, want)
		}
	}
}
