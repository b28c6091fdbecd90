package clientcore

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// quickFailures is how long a job's failed attempts may take in all, before it waits its turn among the slow.
const quickFailures = time.Second

// lending is what one run of a queue knows of a job's attempts.
type lending struct {
	began    time.Time     // the latest
	pause    time.Duration // the latest backoff; zero until the job has failed
	spent    time.Duration // on failures
	stuck    bool          // see jobs_stuck.go
	replaced bool          // see jobs_salvaged.go
}

// jobTurns decides which of the lines' first jobs goes next. Senders take turns, each with its oldest job.
//
// A job that fails holds up only its own line, whose sender may be anyone. A failure may be slow, so jobs that have
// failed get at most half of the workers. They go in the order in which they are due, but quick ones first. A single
// worker tries no slow one again until the others have had as much time as the last failure took.
//
// A suspect of a crash goes before all others, and alone.
//
// A job that ends while it waits here is dropped when its turn comes.
type jobTurns[L any] struct {
	workers, busy, retrying int

	senders []quorum.PublicKey // that have fresh jobs, in turn
	fresh   map[quorum.PublicKey]*oldestFirst[L]

	quick, slow []*Job[L] // have failed; by when they are due
	restUntil   time.Time // no slow job goes before then
	retriedLast bool      // fresh and failed jobs alternate

	suspects []*Job[L]
	alone    bool // a suspect has a worker
}

func newJobTurns[L any](workers int) jobTurns[L] {
	return jobTurns[L]{workers: max(workers, 1), fresh: map[quorum.PublicKey]*oldestFirst[L]{}}
}

// add takes a job that has not failed in this run.
func (t *jobTurns[L]) add(now time.Time, j *Job[L]) {
	if j.due.After(now) {
		j.lending.pause, t.quick = FirstBackoff, insertByDue(t.quick, j)
		return
	}
	if t.fresh[j.From] == nil {
		t.fresh[j.From], t.senders = new(oldestFirst[L]), append(t.senders, j.From)
	}
	heap.Push(t.fresh[j.From], j)
}

// release frees a job's worker.
func (t *jobTurns[L]) release(j *Job[L]) {
	t.busy, t.alone = t.busy-1, false
	if j.lending.pause > 0 {
		t.retrying--
	}
}

// addFailed takes a job that has just been released, and says when it is due.
func (t *jobTurns[L]) addFailed(now time.Time, j *Job[L], delay time.Duration) {
	took := min(now.Sub(j.lending.began), LastBackoff) // its worker may have been told to wait
	j.lending.spent += took
	j.lending.pause = min(max(2*j.lending.pause, FirstBackoff), LastBackoff)
	if delay == Backoff {
		delay = j.lending.pause
	}
	j.due = now.Add(min(delay, MaxDelay))
	if j.lending.spent < quickFailures {
		t.quick = insertByDue(t.quick, j)
	} else {
		t.slow = insertByDue(t.slow, j)
	}
	if until := now.Add(took); t.workers == 1 && until.After(t.restUntil) {
		t.restUntil = until
	}
}

func insertByDue[L any](jobs []*Job[L], j *Job[L]) []*Job[L] {
	place, _ := slices.BinarySearchFunc(jobs, j, func(a, b *Job[L]) int { return cmp.Or(a.due.Compare(b.due), -1) })
	return slices.Insert(jobs, place, j)
}

// take gives the next job a worker. If there is none, it says when a failed one is due.
func (t *jobTurns[L]) take(now time.Time) (j *Job[L], again time.Time) {
	for t.busy < t.workers && !t.alone {
		failed, due := t.nextFailed(now)
		isDue := failed != nil && !due.After(now)
		isSuspect := len(t.suspects) > 0
		switch {
		case isSuspect && t.busy > 0 && t.suspects[0].state != jobEnded:
			return nil, time.Time{}
		case isSuspect:
			j, t.suspects = t.suspects[0], t.suspects[1:]
		case len(t.senders) > 0 && (!isDue || t.retriedLast):
			j = t.takeFresh()
		case isDue:
			j, (*failed)[0] = (*failed)[0], nil
			*failed = (*failed)[1:]
		default:
			return nil, due
		}
		if j.state == jobEnded {
			continue
		}
		t.busy, t.alone = t.busy+1, isSuspect
		j.lending.began, t.retriedLast = now, j.lending.pause > 0
		if t.retriedLast {
			t.retrying++
		}
		return j, time.Time{}
	}
	return nil, time.Time{}
}

// nextFailed returns the list whose first job goes next, and when. It is nil if no failed job may have a worker.
func (t *jobTurns[L]) nextFailed(now time.Time) (failed *[]*Job[L], due time.Time) {
	if t.retrying >= max(t.workers/2, 1) {
		return nil, time.Time{}
	}
	if len(t.slow) > 0 {
		failed, due = &t.slow, slices.MaxFunc([]time.Time{t.slow[0].due, t.restUntil, now}, time.Time.Compare)
	}
	if len(t.quick) > 0 && (failed == nil || !t.quick[0].due.After(due)) {
		return &t.quick, t.quick[0].due
	}
	return failed, due
}

func (t *jobTurns[L]) takeFresh() *Job[L] {
	sender := t.senders[0]
	t.senders = t.senders[1:]
	j := heap.Pop(t.fresh[sender]).(*Job[L])
	if t.fresh[sender].Len() > 0 {
		t.senders = append(t.senders, sender)
	} else {
		delete(t.fresh, sender)
	}
	return j
}

// oldestFirst is a heap of jobs.
type oldestFirst[L any] []*Job[L]

func (h *oldestFirst[L]) Len() int           { return len(*h) }
func (h *oldestFirst[L]) Less(a, b int) bool { return (*h)[a].serial < (*h)[b].serial }
func (h *oldestFirst[L]) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *oldestFirst[L]) Push(j any)         { *h = append(*h, j.(*Job[L])) }

func (h *oldestFirst[L]) Pop() any {
	last := len(*h) - 1
	j := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return j
}
