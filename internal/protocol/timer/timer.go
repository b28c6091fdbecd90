// Package timer keeps the timers of a state machine, which reads no clock: its
// driver tells it the time, and asks when it next wants a turn.
package timer

import (
	"container/heap"
	"time"
)

// Timer runs a function at a set time. The zero Timer is stopped.
type Timer struct {
	at    time.Time
	order uint64 // breaks ties, so that a replay is exact
	place int    // in the heap, counted from 1
	run   func()
}

// Running reports whether the timer is set.
func (t *Timer) Running() bool { return t.place != 0 }

// Queue holds the timers that are set. The zero Queue is empty.
type Queue struct {
	timers   timerHeap
	sequence uint64
}

// Set starts a timer, or moves it.
func (q *Queue) Set(t *Timer, at time.Time, run func()) {
	q.Stop(t)
	q.sequence++
	t.at, t.order, t.run = at, q.sequence, run
	heap.Push(&q.timers, t)
}

// Stop cancels a timer. A cancelled timer costs no wake-up.
func (q *Queue) Stop(t *Timer) {
	if t.Running() {
		heap.Remove(&q.timers, t.place-1)
	}
}

// Next returns when the first timer is due, or the zero time if none is set.
func (q *Queue) Next() time.Time {
	if len(q.timers) == 0 {
		return time.Time{}
	}
	return q.timers[0].at
}

// Due reports whether a timer is.
func (q *Queue) Due(now time.Time) bool { return len(q.timers) > 0 && !q.timers[0].at.After(now) }

// First returns the first timer's function.
func (q *Queue) First() func() { return q.timers[0].run }

// RunFirst stops the first timer, and runs its function.
func (q *Queue) RunFirst() { heap.Pop(&q.timers).(*Timer).run() }

type timerHeap []*Timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	order := h[i].at.Compare(h[j].at)
	return order < 0 || (order == 0 && h[i].order < h[j].order)
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timerHeap) Push(x any) {
	*h = append(*h, x.(*Timer))
	x.(*Timer).place = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.place = nil, (*h)[:last], 0
	return t
}

// Earlier returns the earlier of two times.
func Earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Later returns the later of two times.
func Later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
