package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// After freeRefusals, the gap between calls grows with the square of the refusals: to 2 s in gapSteps.
	freeRefusals = 2
	gapStep      = 10 * time.Millisecond
	gapSteps     = 14
	owedWait     = 3 * time.Second
)

// queue spaces a client's calls while its section refuses them for overload,
// and lets the oldest message go first. A refusal costs the section too, so
// the calls must not multiply with the streams that are waiting.
type queue struct {
	mu       sync.Mutex
	refusals int
	streak   bool // the last answer was an acceptance
	last     time.Time
	waiting  []*turn // oldest first
}

type turn struct {
	since time.Time
	wake  chan struct{}
}

func (q *queue) refused() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.refusals, q.streak = min(q.refusals+1, freeRefusals+gapSteps), false
}

func (q *queue) accepted() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.streak {
		q.refusals /= 2
	}
	q.refusals, q.streak = max(q.refusals-2, 0), true
	q.stir()
}

// stir has the first in the queue look at the time again.
func (q *queue) stir() {
	if len(q.waiting) > 0 {
		select {
		case q.waiting[0].wake <- struct{}{}:
		default:
		}
	}
}

// wait returns when a message that has waited since some time may be offered, or when ctx ends.
// A stream that is owed a receipt waits no more than owedWait, since asking for that cannot be refused.
func (q *queue) wait(ctx context.Context, since time.Time, owed func() bool) {
	look := time.NewTicker(owedWait)
	defer look.Stop()
	t := &turn{since, make(chan struct{}, 1)}
	q.mu.Lock()
	defer q.mu.Unlock()
	place, _ := slices.BinarySearchFunc(q.waiting, since, func(t *turn, since time.Time) int { return t.since.Compare(since) })
	q.waiting = slices.Insert(q.waiting, place, t)
	for urgent := false; !urgent && ctx.Err() == nil; {
		var due <-chan time.Time
		if q.waiting[0] == t {
			steps := time.Duration(max(q.refusals-freeRefusals, 0))
			wait := time.Until(q.last.Add(jitter(steps * steps * gapStep)))
			if wait <= 0 {
				break
			}
			due = time.After(wait)
		}
		q.mu.Unlock()
		select {
		case <-due:
		case <-look.C:
			urgent = owed()
		case <-t.wake:
		case <-ctx.Done():
		}
		q.mu.Lock()
	}
	q.waiting, q.last = slices.DeleteFunc(q.waiting, func(other *turn) bool { return other == t }), time.Now()
	q.stir()
}
