package gateway

import (
	"cmp"
	"slices"
	"time"
)

// quickFailures is how long a letter's failed calls may take in all, before it waits its turn among the slow.
const quickFailures = time.Second

// retries is the lines whose first letter has failed, and is not with a worker. Lines go in the order in which they
// are due, but quick ones first. So letters on which the program hangs do not stand before one that it has refused.
type retries struct {
	quick, slow []*line   // by when they are due
	restUntil   time.Time // no slow line goes before then
}

// add takes a line whose call has just failed after some time.
func (r *retries) add(l *line, took time.Duration) {
	l.spent += took
	l.pause = min(max(2*l.pause, firstPause), lastPause)
	l.due = time.Now().Add(l.pause)
	queue := &r.slow
	if l.spent < quickFailures {
		queue = &r.quick
	}
	place, _ := slices.BinarySearchFunc(*queue, l, func(a, b *line) int { return cmp.Or(a.due.Compare(b.due), -1) })
	*queue = slices.Insert(*queue, place, l)
}

// rest leaves other letters as much time as a failure took.
func (r *retries) rest(took time.Duration) {
	if until := time.Now().Add(took); until.After(r.restUntil) {
		r.restUntil = until
	}
}

func (r *retries) isEmpty() bool { return len(r.quick)+len(r.slow) == 0 }

// next returns the queue whose first line goes next, and how long that must still wait. There must be a line.
func (r *retries) next() (queue *[]*line, wait time.Duration) {
	if len(r.slow) > 0 {
		queue, wait = &r.slow, max(time.Until(r.slow[0].due), time.Until(r.restUntil), 0)
	}
	if len(r.quick) > 0 && (queue == nil || time.Until(r.quick[0].due) <= wait) {
		return &r.quick, time.Until(r.quick[0].due)
	}
	return queue, wait
}

// take removes the line that goes next.
func (r *retries) take() *line {
	queue, _ := r.next()
	l := (*queue)[0]
	*queue = (*queue)[1:]
	return l
}

func (r *retries) dropEmpty() {
	r.quick, r.slow = slices.DeleteFunc(r.quick, (*line).isEmpty), slices.DeleteFunc(r.slow, (*line).isEmpty)
}
