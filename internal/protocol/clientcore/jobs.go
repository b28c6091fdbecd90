package clientcore

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An acknowledgement covers all of a sender's earlier letters, but jobs end in any order. So a WorkQueue saves which
// jobs have ended, and acknowledges only each sender's ended prefix. The mailbox holds every other job, and the loss
// of the records only repeats jobs. A dead job ends once its copy has a receipt from the dead list: see jobs_dead.go.
// A sender is an identity here, and not a device's key, because an acknowledgement covers all of the identity's devices.

const (
	// GroupAttempts is how often a job with a group is lent by default. Any other is lent until it is finished.
	GroupAttempts = 10
	// MaxDelay bounds the wait of a job that is given back.
	MaxDelay = 24 * time.Hour
	// Backoff is the Failure.Delay that doubles with each failure.
	Backoff time.Duration = -1
	// FirstBackoff is the shortest of those.
	FirstBackoff = 100 * time.Millisecond
	// LastBackoff is the longest.
	LastBackoff = 30 * time.Second
	// JobOverhead is about what a job takes of memory besides its content.
	JobOverhead = 512

	maxReason   = 255
	interrupted = "the queue stopped during the last attempt"
)

// jobState is how far a job has come. All but the last are saved.
type jobState uint8

const (
	jobWaiting    jobState = iota
	jobDying               // its copy is on its way to the dead list
	jobEnded               // finished, dead or discarded
	jobConfirming          // it is done, and its confirmation has yet to be saved
	jobLent
)

// Job is a letter in a WorkQueue. The driver fills in the exported fields before it adds the job.
type Job[L any] struct {
	Letter   L
	Stream   mail.Stream
	Position mail.Position
	From     quorum.PublicKey // the stream's sender, unless the letter is a copy of a dead job
	Group    string
	Size     int64
	// Provisional is for a letter that may come again in a better form. It has no record, and cannot die.
	Provisional bool
	// Salvaged is for a provisional letter that the section's own copy replaces, if that comes.
	Salvaged bool
	// Retried is for a copy from the dead list. Sent is when the letter was sent, or zero: see jobs_backlog.go.
	Retried bool
	Sent    time.Time

	progress
	serial  uint64 // in the order of arrival
	lending lending
}

// progress is what outlives a queue of one job.
type progress struct {
	state    jobState
	attempts int
	due      time.Time // of the next attempt
	reason   string    // for which the last attempt failed
}

// Attempts counts the times that the job has been lent.
func (p *progress) Attempts() int { return p.attempts }

// Reason says why the job's last attempt failed.
func (p *progress) Reason() string { return p.reason }

// IsDying reports whether the job waits for the receipt of its copy.
func (p *progress) IsDying() bool { return p.state == jobDying }

// IsConfirming reports whether the job is done, and waits for its confirmation to be saved.
func (p *progress) IsConfirming() bool { return p.state == jobConfirming }

// savedJob is a job's record.
type savedJob struct {
	stream mail.Stream
	number uint64
	progress
}

// Code implements the canonical encoding.
func (s *savedJob) Code(c *wire.Coder) {
	s.stream.Code(c)
	c.Uint(&s.number)
	wire.Small(c, &s.state, jobConfirming)
	wire.Small(c, &s.attempts, mail.MaxAttempts)
	c.Time(&s.due)
	c.String(&s.reason, maxReason)
}

// lineKey names the jobs that keep an order. A sender's letters without a group are one more line.
type lineKey struct {
	from  quorum.PublicKey
	group string
}

func (j *Job[L]) line() lineKey { return lineKey{j.From, j.Group} }

// Failure is how an attempt has ended, if not with success.
type Failure struct {
	Reason string
	Delay  time.Duration // before the next attempt, or Backoff
	// Unattempted says that no worker has had the job, so that the attempt does not count.
	Unattempted bool
	// Fatal has the job die, however many attempts it has left.
	Fatal bool
}

// JobEffects are what the driver of a WorkQueue does, in the order of the fields. Its disk keeps that order.
type JobEffects[L any] struct {
	Ended   []*Job[L] // their content is needed no longer, and any worker that has one has lost it
	Acks    []*Job[L] // are acknowledged, each sender's in order
	Records []Record  // are saved, before a worker hears the result of its call
	Dying   []*Job[L] // are copied to the dead list once the records are saved, and then given to Buried
	// Confirming are confirmed once the records are saved, and then given to Confirmed.
	Confirming []*Job[L]
}

// WorkQueue shares letters out among workers. It lends only the first job of each line. It does no I/O.
type WorkQueue[L any] struct {
	attempts  int
	lines     map[lineKey][]*Job[L]          // each starts with a job that has not ended
	unacked   map[quorum.PublicKey][]*Job[L] // by the stream's identity, in the order of arrival
	saved     map[quorum.Hash]savedJob       // the records whose letters have yet to come in this run
	gone      map[mail.Stream]uint64         // so far some streams have left the mailbox
	salvaged  map[quorum.Hash]*Job[L]        // that have not ended
	turns     jobTurns[L]
	serial    uint64
	held      int64
	stuck     int // how many lines start with a stuck job
	draining  bool
	gathering bool
	effects   JobEffects[L]
}

// NewWorkQueue restores a queue from an identity's records. It lends to so many workers at once, and each job so
// often. Zero attempts means the defaults that GroupAttempts describes, and Deathless that no job dies.
func NewWorkQueue[L any](workers, attempts int, records []Record) (*WorkQueue[L], error) {
	q := &WorkQueue[L]{
		attempts: attempts, lines: map[lineKey][]*Job[L]{}, unacked: map[quorum.PublicKey][]*Job[L]{},
		saved: map[quorum.Hash]savedJob{}, gone: map[mail.Stream]uint64{}, turns: newJobTurns[L](workers),
		salvaged: map[quorum.Hash]*Job[L]{},
	}
	for r := range inTable(records, tableJob) {
		var id quorum.Hash
		var saved savedJob
		copy(id[:], r.Key[1:])
		if err := wire.Decode(r.Value, &saved); err != nil {
			return nil, err
		}
		q.saved[id] = saved
	}
	return q, nil
}

// Held returns about how much memory the jobs take that have not ended. It is zero once all have.
func (q *WorkQueue[L]) Held() int64 { return q.held }

// NeedsWorkers reports whether the first job of any line is with a worker, or waits for one.
func (q *WorkQueue[L]) NeedsWorkers() bool {
	for _, line := range q.lines {
		if line[0].state == jobWaiting || line[0].state == jobLent {
			return true
		}
	}
	return false
}

// IsLimited reports whether a job has a set number of attempts.
func (q *WorkQueue[L]) IsLimited(j *Job[L]) bool {
	return !j.Provisional && (q.attempts > 0 || j.Group != "")
}

// limit returns after how many attempts a job dies.
func (q *WorkQueue[L]) limit(j *Job[L]) (attempts int, dies bool) {
	return cmp.Or(q.attempts, GroupAttempts), q.attempts != Deathless && q.IsLimited(j)
}

func (q *WorkQueue[L]) isSpent(j *Job[L]) bool {
	limit, dies := q.limit(j)
	return dies && j.attempts >= limit
}

// isSuspect reports whether a job must run alone. A crash counts against every job that is out, so a job that has used
// half of its attempts, the latest in a crash, must show whether it is the cause.
func (q *WorkQueue[L]) isSuspect(j *Job[L]) bool {
	limit, dies := q.limit(j)
	return dies && j.reason == interrupted && j.attempts >= limit-limit/2
}

// Add takes the next letter that the reader has yielded. One that is known to be on the dead list ends at once.
func (q *WorkQueue[L]) Add(now time.Time, j *Job[L], isDead bool) {
	q.serial++
	j.serial, q.held = q.serial, q.held+j.Size+JobOverhead
	q.unacked[j.Stream.From()] = append(q.unacked[j.Stream.From()], j)
	if saved, known := q.saved[j.Position.Hash]; known && !j.Provisional {
		j.progress = saved.progress
		delete(q.saved, j.Position.Hash)
	}
	if latest := now.Add(MaxDelay); j.due.After(latest) { // the clock has been set back
		j.due = latest
	}
	twin := q.twinOf(j)
	if isDead || j.state == jobEnded || q.isGone(j.Stream, j.Position.Number) {
		q.end(now, j)
	} else {
		q.enter(now, j, twin)
	}
	if twin != nil {
		q.replace(now, twin)
	}
}

// enter puts a job in its line.
func (q *WorkQueue[L]) enter(now time.Time, j, twin *Job[L]) {
	if j.Salvaged {
		q.salvaged[j.Position.Hash] = j
	}
	line := q.lines[j.line()]
	line = slices.Insert(line, placeBehind(twin, line), j)
	q.lines[j.line()] = line
	if len(line) == 1 {
		q.schedule(now, j)
	}
}

// schedule is for a job that has become the first of its line.
func (q *WorkQueue[L]) schedule(now time.Time, j *Job[L]) {
	if q.gathering {
		return
	}
	if j.state == jobConfirming {
		q.effects.Confirming = append(q.effects.Confirming, j)
		return
	}
	if q.attempts == Deathless {
		q.spare(now, j)
	}
	switch {
	case j.state == jobDying || q.isSpent(j):
		q.kill(j)
	case q.isSuspect(j):
		q.turns.suspects = append(q.turns.suspects, j)
	default:
		q.turns.add(now, j)
	}
}

// Lend returns the next job, or else nil and when to ask again unless something else happens first. That may be never.
func (q *WorkQueue[L]) Lend(now time.Time) (j *Job[L], again time.Time) {
	if q.isWindingUp() {
		return nil, time.Time{}
	}
	if j, again = q.turns.take(now); j == nil {
		return nil, again
	}
	// The attempt is saved as a failure, since it may be this job that stops the process.
	j.attempts, j.due, j.reason = min(j.attempts, mail.MaxAttempts-1)+1, time.Time{}, interrupted
	q.save(j)
	j.state = jobLent
	return j, time.Time{}
}

// Finish ends a job that is lent.
func (q *WorkQueue[L]) Finish(now time.Time, j *Job[L]) {
	j.mustBe(jobLent)
	q.end(now, j)
}

// Succeed is Finish for a job that is to be confirmed. From now on it neither dies nor is lent, also after a crash.
func (q *WorkQueue[L]) Succeed(now time.Time, j *Job[L]) {
	j.mustBe(jobLent)
	q.turns.release(j)
	q.unstick(j)
	j.state, j.reason = jobConfirming, ""
	q.save(j)
	q.schedule(now, j)
}

// Confirmed says that a job's confirmation is saved. The job may have been discarded meanwhile.
func (q *WorkQueue[L]) Confirmed(now time.Time, j *Job[L]) {
	if j.state != jobEnded {
		j.mustBe(jobConfirming)
		q.end(now, j)
	}
}

// GiveBack is for a job that is lent. The later jobs of its line go on waiting.
func (q *WorkQueue[L]) GiveBack(now time.Time, j *Job[L], f Failure) {
	j.mustBe(jobLent)
	if j.lending.replaced {
		q.end(now, j)
		return
	}
	j.state, j.reason = jobWaiting, mail.ShortReason(f.Reason)
	if f.Unattempted {
		j.attempts--
	}
	q.turns.release(j)
	if q.attempts == Deathless {
		f = q.stick(j, f)
	}
	if f.Fatal && !j.Provisional || q.isSpent(j) {
		q.kill(j)
		return
	}
	q.turns.addFailed(now, j, f.Delay)
	q.save(j)
}

func (q *WorkQueue[L]) kill(j *Job[L]) {
	j.state, q.effects.Dying = jobDying, append(q.effects.Dying, j)
	q.save(j)
}

// Buried says that the copy of a dying job has its receipt. The job may have been discarded meanwhile.
func (q *WorkQueue[L]) Buried(now time.Time, j *Job[L]) {
	if j.state != jobEnded {
		j.mustBe(jobDying)
		q.end(now, j)
	}
}

func (j *Job[L]) mustBe(state jobState) {
	if j.state != state {
		panic("clientcore: a job is not in the state that its driver thinks")
	}
}

func (q *WorkQueue[L]) end(now time.Time, j *Job[L]) {
	q.markEnded(j)
	if !q.acknowledge(j.Stream.From(), j) {
		q.save(j)
	}
	q.advance(now, j.line())
}

func (q *WorkQueue[L]) markEnded(j *Job[L]) {
	if j.state == jobLent {
		q.turns.release(j)
	}
	q.unstick(j)
	if j.Salvaged {
		delete(q.salvaged, j.Position.Hash)
	}
	j.state, j.reason, q.held = jobEnded, "", q.held-j.Size-JobOverhead
	q.effects.Ended = append(q.effects.Ended, j)
}

// advance drops the ended jobs from the front of a line.
func (q *WorkQueue[L]) advance(now time.Time, key lineKey) {
	line := q.lines[key]
	switch ended := endedPrefix(line); ended {
	case 0:
	case len(line):
		delete(q.lines, key)
	default:
		clear(line[:ended])
		q.lines[key] = line[ended:]
		q.schedule(now, line[ended])
	}
}

func endedPrefix[L any](jobs []*Job[L]) (count int) {
	for count < len(jobs) && jobs[count].state == jobEnded {
		count++
	}
	return count
}

// acknowledge lets go of a sender's ended prefix, and reports whether that has a given job.
func (q *WorkQueue[L]) acknowledge(sender quorum.PublicKey, given *Job[L]) (covered bool) {
	jobs := q.unacked[sender]
	ended := endedPrefix(jobs)
	for _, j := range jobs[:ended] {
		covered, q.effects.Acks = covered || j == given, append(q.effects.Acks, j)
		if !j.Provisional {
			q.record(j.Position.Hash, nil)
		}
	}
	clear(jobs[:ended])
	q.unacked[sender] = jobs[ended:]
	if ended == len(jobs) {
		delete(q.unacked, sender)
	}
	return covered
}

func (q *WorkQueue[L]) save(j *Job[L]) {
	if !j.Provisional {
		q.record(j.Position.Hash, wire.Encode(&savedJob{j.Stream, j.Position.Number, j.progress}))
	}
}

func (q *WorkQueue[L]) record(id quorum.Hash, value []byte) {
	q.effects.Records = append(q.effects.Records, Record{Key: kv.Key(tableJob, id[:]), Value: value})
}

func (q *WorkQueue[L]) isGone(stream mail.Stream, number uint64) bool {
	last, known := q.gone[stream]
	return known && number <= last
}

// Forget says up to which number some streams have left the mailbox. Their jobs end, also those that come later.
func (q *WorkQueue[L]) Forget(now time.Time, numbers map[mail.Stream]uint64) (ended int) {
	senders := map[quorum.PublicKey]bool{}
	for stream, number := range numbers {
		if number > q.gone[stream] {
			q.gone[stream], senders[stream.From()] = number, true
		}
	}
	byBytes := func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }
	for _, sender := range slices.SortedFunc(maps.Keys(senders), func(a, b quorum.PublicKey) int { return byBytes(a, b) }) {
		var lines []lineKey
		for _, j := range q.unacked[sender] {
			if j.state != jobEnded && q.isGone(j.Stream, j.Position.Number) {
				q.markEnded(j)
				lines = append(lines, j.line())
			}
		}
		q.acknowledge(sender, nil)
		for _, line := range lines {
			q.advance(now, line)
		}
		ended += len(lines)
	}
	for _, id := range slices.SortedFunc(maps.Keys(q.saved), func(a, b quorum.Hash) int { return byBytes(a, b) }) {
		if saved := q.saved[id]; q.isGone(saved.stream, saved.number) {
			delete(q.saved, id)
			q.record(id, nil)
		}
	}
	return ended
}

// Sift is Forget for numbers that may be only the queue's own acknowledgements. It does not remember those, since after
// a rollback other letters can have the same numbers.
func (q *WorkQueue[L]) Sift(now time.Time, numbers map[mail.Stream]uint64) (ended int) {
	gone := map[mail.Stream]uint64{}
	for stream, number := range q.pending(true) {
		if number <= numbers[stream] {
			gone[stream] = numbers[stream]
		}
	}
	return q.Forget(now, gone)
}

// Streams returns those of which the queue has records, or jobs that have not ended. Salvaged jobs count only if that
// is asked for, since their section had no quorum to ask.
func (q *WorkQueue[L]) Streams(salvaged bool) []mail.Stream {
	return slices.SortedFunc(maps.Keys(maps.Collect(q.pending(salvaged))), compareStreams)
}

// pending yields the stream and the number of each such record and job, in any order.
func (q *WorkQueue[L]) pending(salvaged bool) iter.Seq2[mail.Stream, uint64] {
	return func(yield func(mail.Stream, uint64) bool) {
		for _, jobs := range q.unacked {
			for _, j := range jobs {
				counts := j.state != jobEnded && (salvaged || !j.Salvaged)
				if counts && !yield(j.Stream, j.Position.Number) {
					return
				}
			}
		}
		for _, saved := range q.saved {
			if !yield(saved.stream, saved.number) {
				return
			}
		}
	}
}

// Flush ends a turn.
func (q *WorkQueue[L]) Flush() JobEffects[L] {
	effects := q.effects
	q.effects = JobEffects[L]{}
	return effects
}
