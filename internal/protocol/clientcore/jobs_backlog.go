package clientcore

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A retried job goes to the end of its line as that was at the retry. Its copy comes from the identity itself, and a
// reader keeps no order between senders. While a queue reads as mail comes, the order of arrival is right. The backlog
// at its start comes in any order, so a queue that finds copies there gathers it all, and places those by the clocks.

// Gather keeps a new queue from lending until Gathered.
func (q *WorkQueue[L]) Gather() { q.gathering = true }

// Gathered puts the retried jobs in their places, and lets the lines go. It does nothing a second time.
func (q *WorkQueue[L]) Gathered(now time.Time) {
	if !q.gathering {
		return
	}
	q.gathering = false
	oldestFirst := func(a, b []*Job[L]) int { return cmp.Compare(a[0].serial, b[0].serial) }
	for _, line := range slices.SortedFunc(maps.Values(q.lines), oldestFirst) {
		line = placeRetried(line)
		q.lines[line[0].line()] = line
		q.schedule(now, line[0])
	}
}

// placeRetried merges a line's retried jobs with its others. Each kind keeps its order.
func placeRetried[L any](line []*Job[L]) (placed []*Job[L]) {
	var retried, others []*Job[L]
	for _, j := range line {
		switch {
		case j.state == jobEnded:
		case j.Retried:
			retried = append(retried, j)
		default:
			others = append(others, j)
		}
	}
	for len(retried) > 0 && len(others) > 0 {
		if goesFirst(retried[0], others[0]) {
			placed, retried = append(placed, retried[0]), retried[1:]
		} else {
			placed, others = append(placed, others[0]), others[1:]
		}
	}
	return slices.Concat(placed, others, retried)
}

// goesFirst reports whether a retried job precedes another. A job that an earlier queue has begun stays first.
func goesFirst[L any](retried, other *Job[L]) bool {
	if retried.attempts+other.attempts > 0 {
		return other.attempts == 0
	}
	return !retried.Sent.IsZero() && retried.Sent.Before(other.Sent)
}
