package load

import (
	"testing"
	"time"
)

func TestOnlySyncsThatAreSlowInARowCountInFull(t *testing.T) {
	var g Gauge
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		after  time.Duration
		inFull bool
	}{{time.Hour, false}, {time.Hour, false}, {time.Minute, true}} {
		now = now.Add(step.after)
		g.Synced(now, time.Minute)
		if wait := g.Disk(now); (wait > SlowestDisk) != step.inFull {
			t.Errorf("a sync of a minute, %v after the last, adds %v", step.after, wait)
		}
	}
}
