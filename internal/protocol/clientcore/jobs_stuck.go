package clientcore

import "time"

// A device with its own key has no dead list, since one under that key would be lost with the device, and open to its
// thief. A job that would die there is stuck instead: it stays in the mailbox, holds up its line, and is lent again
// after each LastBackoff. As no limit can be set, that goes for a job without a group too.

// Deathless is the number of attempts for a queue that has no dead list.
const Deathless = -1

// IsStuck reports whether a job would have died in this run, if its queue had a dead list.
func (j *Job[L]) IsStuck() bool { return j.lending.stuck }

func (q *WorkQueue[L]) isOverdone(j *Job[L]) bool {
	return q.attempts == Deathless && !j.Provisional && j.attempts >= GroupAttempts
}

// spare is schedule's part for a Deathless queue.
func (q *WorkQueue[L]) spare(now time.Time, j *Job[L]) {
	j.state = jobWaiting
	if q.isOverdone(j) && j.reason == interrupted { // its last attempt may be what stopped the process
		j.due = now.Add(LastBackoff)
	}
}

// stick is GiveBack's part for a Deathless queue. It returns what is left of the failure.
func (q *WorkQueue[L]) stick(j *Job[L], f Failure) Failure {
	if !j.IsStuck() && !f.Unattempted && (f.Fatal && !j.Provisional || q.isOverdone(j)) {
		j.lending.stuck = true
		q.stuck++
	}
	if j.IsStuck() && !f.Unattempted {
		f.Delay = max(f.Delay, LastBackoff)
	}
	f.Fatal = false
	return f
}

func (q *WorkQueue[L]) unstick(j *Job[L]) {
	if j.IsStuck() {
		j.lending.stuck = false
		q.stuck--
	}
}

// Drain says that the queue is to stop once it can get no further. It then lends nothing while all its lines are stuck.
func (q *WorkQueue[L]) Drain() { q.draining = true }

func (q *WorkQueue[L]) isWindingUp() bool { return q.draining && q.stuck == len(q.lines) }

// Stuck returns how many stuck jobs keep a drain from getting further. It is zero while any job may yet end.
func (q *WorkQueue[L]) Stuck() int {
	if !q.isWindingUp() || q.turns.busy > 0 {
		return 0
	}
	return q.stuck
}
