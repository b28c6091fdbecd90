package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

const (
	// Backoff is the delay that doubles with each of a job's failures, from 0.1 s up to 30 s.
	Backoff = clientcore.Backoff
	// MaxDelay is the longest delay of a job that is given back.
	MaxDelay = clientcore.MaxDelay
)

var (
	// ErrJobEnded refuses a call for a job that its worker no longer has. It may have been discarded.
	ErrJobEnded = errors.New("the job is no longer with this worker")
	// ErrNotAttempted keeps an attempt from being counted, if the reason for which a job is given back wraps it.
	ErrNotAttempted = errors.New("the attempt does not count")
	// ErrCannotDie refuses to bury a salvaged letter or an incomplete file, either of which may yet come whole.
	ErrCannotDie = errors.New("a salvaged message or an incomplete file cannot go to the dead list")
)

// Job is a letter that one worker has. Pass its Letter to Confirm and Reply, and never to Ack.
// A job that is retried from the DeadList has its first sender, ID and envelope, and an Origin.
type Job struct {
	Letter
	// Attempt is 1 when the job is first lent, or first after a retry from the DeadList.
	Attempt int

	q      *WorkQueue
	queued *queued
	mark   uint64 // of the store's writes that Take waits for, if the job is the last that it returns
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// Context ends once the worker no longer has the job, or the queue has stopped.
func (j *Job) Context() context.Context { return j.ctx }

// end is called under the queue's lock.
func (j *Job) end() {
	j.queued.Letter.lent = nil
	j.cancel(ErrJobEnded)
}

// settle takes the job from its worker, and returns once the change is saved.
func (j *Job) settle(change func(now time.Time)) error {
	err := ErrJobEnded
	j.q.turn(func(now time.Time) {
		if j.queued.Letter.lent == j {
			err = nil
			j.end()
			change(now)
		}
	})
	if err != nil {
		return err
	}
	return j.q.c.sync()
}

// Finish says that the job is done, so that the next of its group may be lent. It returns once that is saved.
// The network drops the job once its sender's earlier ones have ended too.
func (j *Job) Finish() error {
	finish := j.q.policy.Finish
	if j.Confirm && j.q.config.Confirm != nil {
		finish = j.q.policy.Succeed
	}
	return j.settle(func(now time.Time) { finish(now, j.queued) })
}

// GiveBack has the job lent again after a delay, which may be Backoff. The rest of its group waits.
// After its last attempt the job dies instead, and the DeadList shows the reason, which may be nil.
// On a device with its own key it is stuck instead: see ErrStuck.
func (j *Job) GiveBack(delay time.Duration, reason error) error {
	if delay != Backoff && (delay < 0 || delay > MaxDelay) {
		return fmt.Errorf("a job's delay is 0 to %v, and not %v", MaxDelay, delay)
	}
	return j.fail(clientcore.Failure{Delay: delay, Unattempted: errors.Is(reason, ErrNotAttempted)}, reason)
}

func (j *Job) fail(f clientcore.Failure, reason error) error {
	if reason != nil {
		f.Reason = reason.Error()
	}
	var stuck bool
	err := j.settle(func(now time.Time) {
		j.q.policy.GiveBack(now, j.queued, f)
		stuck = j.queued.IsStuck() && !f.Unattempted
	})
	if stuck {
		j.q.c.config.Log.Warn("a job is stuck, as a device with its own key has no dead list: it stays in the mailbox, and its group waits",
			"id", j.ID(), "from", j.From, "attempts", j.Attempt, "again_in", max(f.Delay, clientcore.LastBackoff), "reason", f.Reason)
	}
	return err
}

// Bury has the job die at once, and waits until the DeadList has it. If ctx ends first, the job still goes there.
// On a device with its own key it gives the job back as stuck, and returns ErrNoDeadList.
func (j *Job) Bury(ctx context.Context, reason error) error {
	if j.queued.Provisional {
		return ErrCannotDie
	}
	if err := j.fail(clientcore.Failure{Fatal: true}, reason); err != nil {
		return err
	}
	if !j.q.hasDeadList() {
		return ErrNoDeadList
	}
	select {
	case <-j.queued.Letter.buried: // which was set under the lock that fail has taken, and never changes
		return j.q.c.Flush(ctx)
	case <-j.q.life.Done():
		return ErrQueueStopped
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// conclude takes the result of Work's function. A failure of the disk stops the client, and so the queue.
func (j *Job) conclude(result error) {
	switch {
	case result == nil:
		_ = j.Finish()
	case j.q.life.Err() != nil:
		_ = j.GiveBack(0, ErrNotAttempted)
	default:
		_ = j.GiveBack(Backoff, result)
	}
}
