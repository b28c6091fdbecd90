package bench

import (
	"context"
	"time"
)

const (
	// A timer that is over promptness late shows that the generator is short of CPU.
	promptness = 5 * time.Millisecond
	// longestRest is so that a few stalls of the whole machine cannot use up the time for connecting.
	longestRest = 250 * time.Millisecond
)

// pacer spaces the starts of clients, and slows down while the generator is short of CPU. Clients that start then find
// every member slow, and call all the others, so a generator that made up for lost time would never recover.
type pacer struct {
	gap  time.Duration
	next time.Time
}

// wait returns when the next client may start, and reports whether ctx is still alive.
func (p *pacer) wait(ctx context.Context) bool {
	if p.next.IsZero() {
		p.next = time.Now()
	}
	alive := sleepUntil(ctx, p.next)
	p.next = p.after(time.Now())
	return alive
}

// after returns the turn that follows one which has come at some time.
func (p *pacer) after(now time.Time) time.Time {
	if late := now.Sub(p.next); late > promptness {
		return now.Add(p.gap + min(late, longestRest))
	}
	return p.next.Add(p.gap)
}
