package lag

import (
	"testing"
	"time"
)

// waitFor has ten turns a second wait so long, for some time, and returns when that ends.
func waitFor(g *Gauge, now time.Time, wait, span time.Duration) time.Time {
	for end := now.Add(span); now.Before(end); {
		now = now.Add(100 * time.Millisecond)
		g.Waited(now, wait)
	}
	return now
}

func TestTheBackoffGrowsOnlyWhileTheMachineIsSwamped(t *testing.T) {
	var g Gauge
	now := waitFor(&g, time.Unix(1e9, 0), 2*Busy, time.Minute)
	if got := g.Backoff(now); got != 0 {
		t.Errorf("after a minute at a lag that batches take up, it is %v", got)
	}
	now = waitFor(&g, now, 4*Busy, 10*time.Second)
	now = waitFor(&g, now, Busy*3/2, 20*time.Second)
	if got := g.Backoff(now); got < 25*time.Second || got > 30*time.Second {
		t.Errorf("30 s after the machine was swamped, and still busy, it is %v", got)
	}
	now = waitFor(&g, now, time.Second, 5*time.Minute)
	if got := g.Backoff(now); got != longestBackoff {
		t.Errorf("after five minutes it is %v", got)
	}
}

func TestTheBackoffEndsSoonAfterTheLoad(t *testing.T) {
	for wait, within := range map[time.Duration]time.Duration{0: 20 * time.Second, Busy / 3: 3 * time.Minute} {
		var g Gauge
		now := waitFor(&g, time.Unix(1e9, 0), time.Second, 5*time.Minute)
		if now = waitFor(&g, now, wait, within); g.Backoff(now) > time.Second {
			t.Errorf("after %v at a lag of %v it is still %v", within, wait, g.Backoff(now))
		}
	}
}

func TestOnePauseStartsNoBackoff(t *testing.T) {
	var g Gauge
	now := waitFor(&g, time.Unix(1e9, 0), time.Millisecond, time.Minute).Add(time.Minute)
	g.Waited(now, time.Minute)
	if now = waitFor(&g, now, time.Millisecond, time.Second); g.Backoff(now) > time.Second {
		t.Errorf("it is %v", g.Backoff(now))
	}
}
