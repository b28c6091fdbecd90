package gateway

import (
	"cmp"
	"slices"
	"time"
)

// retries is the lines whose first letter has failed, and is not with a worker.
// Of those whose pause is over, the line whose failures have taken the least time goes first.
// So letters on which the program hangs do not stand before one that has failed by chance.
type retries struct {
	pausing []*line // by when they are due
	due     []*line // by the time that they have spent
	// Until restUntil, no line goes that has spent restFor or more.
	restUntil time.Time
	restFor   time.Duration
}

// add takes a line whose call has just failed after some time.
func (r *retries) add(l *line, took time.Duration) {
	l.spent += took
	l.pause = min(max(2*l.pause, firstPause), lastPause)
	l.due = time.Now().Add(l.pause)
	r.pausing = insertLine(r.pausing, l, func(a, b *line) int { return a.due.Compare(b.due) })
}

// rest leaves other letters as much time as a failure took.
func (r *retries) rest(took time.Duration) {
	if until := time.Now().Add(took); until.After(r.restUntil) {
		r.restUntil, r.restFor = until, took
	}
}

// advance ends the pauses that are over. It reports whether a line may go, and if not, gives an alarm for another look.
func (r *retries) advance() (bool, <-chan time.Time) {
	for len(r.pausing) > 0 && time.Until(r.pausing[0].due) <= 0 {
		r.due = insertLine(r.due, r.pausing[0], func(a, b *line) int { return cmp.Compare(a.spent, b.spent) })
		r.pausing = r.pausing[1:]
	}
	var waits []time.Duration
	if len(r.due) > 0 {
		rest := time.Until(r.restUntil)
		if rest <= 0 || r.due[0].spent < r.restFor {
			return true, nil
		}
		waits = append(waits, rest)
	}
	if len(r.pausing) > 0 {
		waits = append(waits, time.Until(r.pausing[0].due))
	}
	if len(waits) == 0 {
		return false, nil
	}
	return false, time.After(slices.Min(waits))
}

// take removes the line that advance has let go.
func (r *retries) take() *line {
	l := r.due[0]
	r.due = r.due[1:]
	return l
}

func (r *retries) dropEmpty() {
	r.pausing, r.due = slices.DeleteFunc(r.pausing, (*line).isEmpty), slices.DeleteFunc(r.due, (*line).isEmpty)
}

// insertLine puts a line into a sorted queue, after its equals.
func insertLine(queue []*line, l *line, compare func(a, b *line) int) []*line {
	place, _ := slices.BinarySearchFunc(queue, l, func(a, b *line) int { return cmp.Or(compare(a, b), -1) })
	return slices.Insert(queue, place, l)
}
