package lag_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/quorum"
)

func TestCongestionIsSlowerToEndThanToBegin(t *testing.T) {
	var g lag.Gauge
	roster, now := quorum.Roster{{1}, {2}, {3}}, time.Unix(1e9, 0)
	g.Follow(roster)
	for i, step := range []struct {
		late    time.Duration
		seconds int
		want    bool
	}{
		{lag.Congested / 2, 5, false},
		{lag.Congested, 1, true},
		{lag.Congested / 2, 30, true},
		{0, 1, false},
		{lag.Congested / 2, 1, false},
		{lag.Congested, 1, true},
		{lag.Congested / 2, 61, false}, // it may be the links
	} {
		for range step.seconds {
			now = now.Add(time.Second)
			for _, key := range roster {
				g.Took(now, key, lag.Probe, 0) // which keeps its best time
				g.Took(now, key, lag.Probe, step.late)
			}
		}
		if g.Congested(now) != step.want {
			t.Errorf("step %d: congested is not %v", i, step.want)
		}
	}
}
