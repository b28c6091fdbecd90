package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxHeld bounds the memory of the jobs that wait. It is about the default size of a mailbox, so while they are
	// still in that, their senders are refused by the time that it is reached.
	maxHeld = 256 << 20
	// siftEvery is how often the section is asked whether jobs have been discarded elsewhere.
	siftEvery = 10 * time.Second
	// deadListTime is how long a queue's first job waits for the dead list to be read.
	deadListTime = 5 * time.Second
	// windUpTime is how long an incomplete drain waits for jobs that need only the network.
	windUpTime = 10 * time.Second
)

var (
	// ErrQueueStopped is returned by Take once Run has returned.
	ErrQueueStopped = errors.New("the work queue has stopped")
	// ErrStuck ends a drain that has only stuck jobs left, and those behind them. On a device with its own key no job
	// dies. After 10 attempts or Bury it stays in the mailbox, holds up its group, and is lent again every 30 s.
	ErrStuck = errors.New("some jobs keep failing, and stay in the mailbox, since a device with its own key has no dead list")

	errSecondQueue = errors.New("a client has only one work queue")
)

// WorkConfig is what a WorkQueue is told. Each field may be zero.
type WorkConfig struct {
	// Workers is how many jobs may be out at once. Zero means 1.
	Workers int
	// Attempts is how often any job is lent before it dies. Zero means 10 for a job with a group, and no limit for others.
	// A device with its own key cannot set it.
	Attempts int
	// Ended is told once of each letter that has left the queue. It must not call the queue.
	Ended func(letter *Letter, died bool)
	// Confirm is called for a finished job that asks for a confirmation, to save one if the sender is to get it. The job
	// can no longer die by then. The call is repeated after an error or a crash, while the job's group waits.
	Confirm func(ctx context.Context, letter *Letter) error
	// Poster returns another client of the same identity, which sends the copies of dead jobs. It is for a program
	// whose own client has Config.Hold or Config.Ended.
	Poster func() (*Client, error)
}

// WorkQueue shares an identity's mail out among workers. It lends one job at a time of each sender's groups, in
// order, and different groups side by side. A sender's letters without a group are one more group.
//
// A job stays in the network until it is finished, or is on the DeadList. The queue acknowledges for its client, and
// keeps its state in the client's directory. A job can come again after a crash, so make workers idempotent by its ID.
type WorkQueue struct {
	c      *Client
	config WorkConfig
	room   int64
	burier burier
	life   context.Context // ends when Run does
	stop   context.CancelCauseFunc
	tasks  sync.WaitGroup
	taking chan struct{} // has an element while a Take waits for jobs, so that a change wakes only that one

	mu      sync.Mutex
	policy  *clientcore.WorkQueue[*entry]
	changed chan struct{} // is closed, and replaced, by each turn
}

type queued = clientcore.Job[*entry]

// entry is the driver's part of a job. The queue's lock guards it.
type entry struct {
	letter *Letter       // has no content once the job has ended
	lent   *Job          // nil unless a worker has it
	buried chan struct{} // nil until it is dying, and closed once it has ended
}

// NewWorkQueue restores a client's queue, which has no jobs until Run or Work is called.
func NewWorkQueue(c *Client, config WorkConfig) (*WorkQueue, error) {
	if c.config.Reader == Onlooker {
		return nil, errOnlooker
	}
	if config.Workers < 0 || config.Attempts < 0 {
		return nil, errors.New("a work queue's workers and attempts cannot be negative")
	}
	if !c.config.Grant.IsZero() {
		if config.Attempts != 0 {
			return nil, fmt.Errorf("attempts cannot be set: %w", ErrNoDeadList)
		}
		config.Attempts = clientcore.Deathless
	}
	saved, err := c.store.load(stateBucket)
	if err != nil {
		return nil, err
	}
	q := &WorkQueue{c: c, config: config, room: maxHeld, taking: make(chan struct{}, 1), changed: make(chan struct{})}
	if q.policy, err = clientcore.NewWorkQueue[*entry](config.Workers, config.Attempts, saved); err != nil {
		return nil, err
	}
	q.burier.c, q.burier.poster = c, config.Poster
	q.life, q.stop = context.WithCancelCause(context.Background())
	if !c.working.CompareAndSwap(nil, q) {
		return nil, errSecondQueue
	}
	return q, nil
}

func (q *WorkQueue) hasDeadList() bool { return q.config.Attempts != clientcore.Deathless }

// Work is Run with a function for workers, which it calls for up to WorkConfig.Workers jobs at once. A result of nil
// finishes the job, and an error gives it back with Backoff, unless do has ended the job itself.
// Work returns once all calls have.
func (q *WorkQueue) Work(ctx context.Context, letters iter.Seq2[Letter, error], do func(*Job) error) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() {
		for q.life.Err() == nil {
			jobs, _ := q.Take(q.life, max(q.config.Workers, 1)) // it fails only as Run ends
			for _, job := range jobs {
				workers.Go(func() { job.conclude(do(job)) })
			}
		}
	})
	return q.Run(ctx, letters)
}

// Run makes jobs of the letters of the client's Receive or Drain, to which it must be given the same ctx. It returns
// when that fails, or when a drain is complete and all its jobs have ended, or with ErrStuck. After an
// ErrIncomplete it first works off the jobs that it has. A queue runs only once.
// A letter that is filtered out of letters is acknowledged with its sender's later ones.
func (q *WorkQueue) Run(ctx context.Context, letters iter.Seq2[Letter, error]) (err error) {
	if q.life.Err() != nil {
		return ErrQueueStopped
	}
	defer func() {
		q.mu.Lock()
		q.stop(ErrQueueStopped)
		q.mu.Unlock()
		q.tasks.Wait()
		err = errors.Join(err, q.c.sync())
	}()
	q.tasks.Go(q.keepSifting)
	if err := q.read(ctx, letters); errors.Is(err, ErrIncomplete) {
		return q.windUp(ctx, err)
	} else if err != nil {
		return err
	}
	return q.awaitHeld(ctx, 1, true)
}

func (q *WorkQueue) read(ctx context.Context, letters iter.Seq2[Letter, error]) error {
	deaths := sync.OnceValue(func() map[quorum.Hash]int { return q.readDeaths(ctx) })
	var backlog gathering
	defer backlog.end()
	isFirst := true
	for letter, err := range letters {
		if err != nil {
			return err
		}
		hasQuorum := letter.Proof == BySection && !letter.Unchecked
		if isFirst && hasQuorum && q.hasDeadList() {
			var listing sync.WaitGroup
			var unread map[Identity]uint64
			listing.Go(func() { unread = listBacklog(ctx, q.c) })
			deaths() // meanwhile
			listing.Wait()
			backlog.begin(q, unread)
		}
		isFirst = false
		read := letter
		q.add(&letter, deaths)
		backlog.count(&read)
		if err := q.awaitHeld(ctx, q.room, read.drained); err != nil {
			return err
		}
	}
	return nil
}

// windUp ends an incomplete drain. Burials and confirmations may need the quorum that the drain has lacked, so it gives
// up once only those are left, and none has ended for a while.
func (q *WorkQueue) windUp(ctx context.Context, incomplete error) error {
	for before := int64(-1); ; {
		q.mu.Lock()
		held, needsWorkers := q.policy.Held(), q.policy.NeedsWorkers()
		q.mu.Unlock()
		if !needsWorkers && held == before {
			return incomplete
		}
		if before = held; needsWorkers {
			before = -1
		}
		waiting, cancel := context.WithTimeoutCause(ctx, windUpTime, incomplete)
		err := q.awaitHeld(waiting, 1, true)
		cancel()
		if !errors.Is(err, incomplete) || ctx.Err() != nil {
			return incomplete
		}
	}
}

// readDeaths keeps a dead job from being lent again, if the queue's state was lost before the job was acknowledged.
func (q *WorkQueue) readDeaths(ctx context.Context) map[quorum.Hash]int {
	ctx, cancel := context.WithTimeout(ctx, deadListTime)
	defer cancel()
	deaths, err := DeadListOf(q.c).deaths(ctx)
	if err != nil {
		q.c.config.Log.Warn("the dead list was not read to its end, so a job on it may be lent again", "reason", err)
	}
	return deaths
}

func (q *WorkQueue) add(letter *Letter, deaths func() map[quorum.Hash]int) {
	letter.Message.Payload = nil // the letter has it too, decrypted
	err := letter.standForOrigin(q.c)
	if err != nil {
		q.c.halt(err)
		return
	}
	j := &queued{
		Letter: &entry{letter: letter}, Stream: letter.Message.Stream, Position: letter.Position,
		From: quorum.PublicKey(letter.From), Group: letter.Group, Size: letter.Content().Size(),
		Provisional: letter.Incomplete || letter.Proof != BySection, Salvaged: letter.Proof != BySection,
		Retried: letter.isCopy, Sent: letter.sentAt(),
	}
	if ends := letter.beforeGaps; len(ends) > 0 { // its last part may have been acknowledged already
		j.Stream, j.Position.Number = ends[0].Stream, ends[0].Position.Number
	}
	isDead := q.hasDeadList() && !j.Provisional && deaths()[letter.ID()] > letter.Origin.Deaths
	q.turn(func(now time.Time) { q.policy.Add(now, j, isDead) })
}

// awaitHeld returns once the jobs that have not ended take less than some bytes. A drain does not wait for stuck ones.
func (q *WorkQueue) awaitHeld(ctx context.Context, limit int64, draining bool) error {
	for {
		q.mu.Lock()
		if draining {
			q.policy.Drain()
		}
		held, stuck, changed := q.policy.Held(), q.policy.Stuck(), q.changed
		q.mu.Unlock()
		if held < limit {
			return nil
		}
		if stuck > 0 {
			return fmt.Errorf("%w (stuck: %d)", ErrStuck, stuck)
		}
		if err := q.c.await(ctx, changed); err != nil {
			return err
		}
	}
}

// turn changes the policy's state, and carries out the effects. It does not wait for the disk.
func (q *WorkQueue) turn(change func(now time.Time)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	change(time.Now())
	q.flush()
}

func (q *WorkQueue) flush() {
	effects := q.policy.Flush()
	for _, j := range effects.Ended {
		q.ended(j.Letter)
	}
	acks := make([]Letter, len(effects.Acks))
	for i, j := range effects.Acks {
		acks[i] = *j.Letter.letter
	}
	if len(acks) > 0 {
		if err := q.c.incoming.beginAck(acks, false); err != nil {
			q.c.halt(err) // Run was given letters that are not this client's
			return
		}
	}
	if q.c.config.Dir != "" && len(effects.Records) > 0 {
		q.c.store.addApart(effects.Records)
	}
	for _, j := range effects.Dying {
		if !j.IsDying() {
			continue // it was discarded in the same turn
		}
		j.Letter.buried = make(chan struct{})
		if q.life.Err() == nil { // otherwise the next queue buries it
			letter, attempts, reason := j.Letter.letter, j.Attempts(), j.Reason()
			q.tasks.Go(func() { q.bury(j, letter, attempts, reason) })
		}
	}
	for _, j := range effects.Confirming {
		if letter := j.Letter.letter; j.IsConfirming() && q.life.Err() == nil { // otherwise the next queue confirms it
			q.tasks.Go(func() { q.confirm(j, letter) })
		}
	}
	close(q.changed)
	q.changed = make(chan struct{})
}

func (q *WorkQueue) ended(e *entry) {
	if e.lent != nil {
		e.lent.end()
	}
	if e.buried != nil {
		close(e.buried)
	}
	if q.config.Ended != nil {
		q.config.Ended(e.letter, e.buried != nil)
	}
	rest := *e.letter
	rest.Payload, rest.spooled, rest.Envelope = nil, nil, mail.Envelope{}
	e.letter = &rest
}

// bury sends a copy of a job to the dead list, until one has its receipt.
func (q *WorkQueue) bury(j *queued, letter *Letter, attempts int, reason string) {
	q.c.config.Log.Warn("a job goes to the dead list",
		"id", letter.ID(), "from", letter.From, "attempts", attempts, "reason", reason)
	send := func() error { return q.burier.bury(q.life, letter, attempts, reason) }
	q.endAfter(letter, send, "the dead list has not taken a job", func(now time.Time) { q.policy.Buried(now, j) })
}

func (q *WorkQueue) confirm(j *queued, letter *Letter) {
	save := func() error {
		if q.config.Confirm == nil { // an earlier queue had one
			return nil
		}
		return q.config.Confirm(q.life, letter)
	}
	q.endAfter(letter, save, "a job's confirmation is not saved", func(now time.Time) { q.policy.Confirmed(now, j) })
}

// endAfter waits until a job's fate is on disk, tries its last step until that works, and ends the job.
func (q *WorkQueue) endAfter(letter *Letter, step func() error, trouble string, end func(now time.Time)) {
	for q.c.sync() == nil {
		err := step()
		if err == nil {
			q.turn(end)
			_ = q.c.sync() // which stops the client if it fails
			return
		}
		if q.life.Err() == nil {
			q.c.config.Log.Warn(trouble+", so its group waits", "id", letter.ID(), "from", letter.From, "reason", err)
		}
		select {
		case <-q.life.Done():
			return
		case <-time.After(siftEvery):
		}
	}
}

// Take waits for a job, and adds those that are ready too, up to a limit. It takes ready ones even if ctx has ended.
// Each must be finished, given back or buried.
func (q *WorkQueue) Take(ctx context.Context, limit int) ([]*Job, error) {
	jobs, _, _ := q.lend(limit)
	if len(jobs) == 0 {
		var err error
		if jobs, err = q.awaitJobs(ctx, limit); err != nil {
			return nil, err
		}
	}
	if err := q.c.store.syncTo(jobs[len(jobs)-1].mark); err != nil {
		q.c.halt(err)
		return nil, err
	}
	return jobs, nil
}

func (q *WorkQueue) awaitJobs(ctx context.Context, limit int) ([]*Job, error) {
	select {
	case q.taking <- struct{}{}:
		defer func() { <-q.taking }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for {
		jobs, again, changed := q.lend(limit)
		if len(jobs) > 0 {
			return jobs, nil
		}
		var due <-chan time.Time
		if !again.IsZero() {
			due = time.After(time.Until(again))
		}
		select {
		case <-changed:
		case <-due:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-q.life.Done():
			return nil, ErrQueueStopped
		}
	}
}

func (q *WorkQueue) lend(limit int) (jobs []*Job, again time.Time, changed <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for now := time.Now(); len(jobs) < max(limit, 1) && q.life.Err() == nil; {
		var j *queued
		if j, again = q.policy.Lend(now); j == nil {
			break
		}
		job := &Job{Letter: *j.Letter.letter, Attempt: j.Attempts(), q: q, queued: j}
		job.ctx, job.cancel = context.WithCancelCause(q.life)
		j.Letter.lent, jobs = job, append(jobs, job)
	}
	if len(jobs) == 0 {
		return nil, again, q.changed
	}
	// The end of the job before is on disk first. So is an attempt that counts against a limit, since the job may end
	// the process.
	last := jobs[len(jobs)-1]
	last.mark = q.c.store.mark()
	q.flush()
	if slices.ContainsFunc(jobs, func(j *Job) bool { return q.policy.IsLimited(j.queued) }) {
		last.mark = q.c.store.mark()
	}
	return jobs, again, q.changed
}

// keepSifting finds the discards that are made elsewhere, and drops the records of jobs that left the mailbox while no
// queue ran.
func (q *WorkQueue) keepSifting() {
	for {
		select {
		case <-q.life.Done():
			return
		case <-time.After(siftEvery):
		}
		q.mu.Lock()
		streams, full := q.policy.Streams(false), q.policy.Held() >= q.room
		q.mu.Unlock()
		if full {
			q.c.config.Log.Warn("no more mail is read until workers finish some jobs, or their senders are blocked")
		}
		ctx, cancel := context.WithTimeout(q.life, siftEvery)
		numbers, _ := q.c.Acknowledged(ctx, streams) // the next round asks again about the rest
		cancel()
		q.turn(func(now time.Time) { q.warnOfGone(q.policy.Sift(now, numbers)) })
	}
}

// sift lets go of the jobs in some streams that have left the mailbox.
func (q *WorkQueue) sift(ctx context.Context, chosen func(mail.Stream) bool) error {
	q.mu.Lock()
	streams := q.policy.Streams(true)
	q.mu.Unlock()
	numbers, err := q.c.Acknowledged(ctx, slices.DeleteFunc(streams, func(s mail.Stream) bool { return !chosen(s) }))
	q.forget(numbers)
	return err
}

func (q *WorkQueue) forget(numbers map[mail.Stream]uint64) {
	q.turn(func(now time.Time) { q.warnOfGone(q.policy.Forget(now, numbers)) })
}

func (q *WorkQueue) warnOfGone(count int) {
	if count > 0 {
		q.c.config.Log.Warn("jobs that no worker has finished were discarded or acknowledged elsewhere", "count", count)
	}
}
