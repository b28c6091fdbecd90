package node

import (
	"testing"
	"time"
)

func TestHeapKeepsToItsBudgetUnlessCollectingIsConstant(t *testing.T) {
	const mib = 1 << 20
	var p pacer
	now := time.Unix(1, 0)
	for _, step := range []struct {
		times      int
		gap        time.Duration
		live, want int // MiB
	}{
		{100, calmGap, 5, 14},
		{100, calmGap, 10, 19},
		{100, calmGap, 15, 21},
		{100, calmGap, 30, 40},
		{burst - 1, time.Millisecond, 5, 14},
		{1000, time.Millisecond, 5, 30},
		{1, time.Millisecond, 22, 30},
		{1, time.Millisecond, 50, 84},
		{1, 2 * time.Minute, 5, 14},
	} {
		var goal int
		for range step.times {
			now = now.Add(step.gap)
			goal = p.goal(now, step.live*mib)
		}
		if got := (goal + mib/2) / mib; got != step.want {
			t.Errorf("%+v: the heap may grow to %d MiB", step, got)
		}
	}
}
