package sim_test

import (
	"fmt"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/sim"
)

func check(t testing.TB, result sim.Result) {
	t.Helper()
	if result.Violation != nil {
		t.Fatalf("seed %d (%s): %v", result.Seed, result.Mix, result.Violation)
	}
	if !result.Passed() {
		t.Fatalf("seed %d (%s) needed dead nodes raised: %v", result.Seed, result.Mix, result.Raised)
	}
}

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, again := sim.Random(seed, sim.Draw{}), sim.Random(seed, sim.Draw{})
			if first.Frames == 0 || first.Trace != again.Trace {
				t.Errorf("%d frames with trace %x, then %d with %x", first.Frames, first.Trace, again.Frames, again.Trace)
			}
		})
	}
}
