package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// jobRun is a run in which one user reads through a clientcore.WorkQueue, as client.WorkQueue drives it. The others
// send it jobs, some of which always fail. It is judged by what the workers are given.
type jobRun struct {
	*users
	consumer, deadList *user
	producers          []*user
	workers, attempts  int
	finished           map[*userLetter]bool
	copies             map[*userLetter][]*userLetter // that have set out for the dead list
}

// isBad reports whether a job fails each time.
func isBad(l *userLetter) bool { return l.id%11 == 0 }

// hire is live for a run of jobs.
func (us *users) hire(rate float64, end time.Duration, deathless bool) *jobRun {
	r := &jobRun{
		users: us, consumer: us.add(), deadList: us.add(), producers: []*user{us.add(), us.add()},
		workers: pick(us.dice, []int{1, 3, 8}), attempts: pick(us.dice, []int{1, 2, 4}),
		finished: map[*userLetter]bool{}, copies: map[*userLetter][]*userLetter{},
	}
	if deathless {
		r.attempts = clientcore.Deathless
	}
	us.started = func(s *session) {
		if s.device.user == r.consumer {
			r.startQueue(s)
		}
	}
	for _, u := range append([]*user{r.consumer}, r.producers...) {
		u.addDevice()
	}
	for at := time.Duration(0); at < end; at += time.Duration(us.dice.ExpFloat64() / rate * float64(time.Second)) {
		us.w.at(at, func() {
			s := pick(us.dice, pick(us.dice, r.producers).present()).session
			size, group := pick(us.dice, []int{8, 8, 8, 8, 8, 100, 100, 70_000}), pick(us.dice, []string{"", "a", "b", "c", "d"})
			s.do(func() { s.sender.writeLetter(r.consumer, size, &mail.Envelope{Size: int64(size), Group: group}) })
		})
	}
	return r
}

func (r *jobRun) isDead(l *userLetter) bool {
	return slices.ContainsFunc(r.copies[l], func(c *userLetter) bool { return c.receipt })
}

func (r *jobRun) hasEnded(l *userLetter) bool { return r.finished[l] || r.isDead(l) }

// settle demands that every job is finished or dead, and that the dead can be read.
func (r *jobRun) settle() {
	r.settling = true
	r.w.Run(20 * time.Second)
	for _, d := range r.devices() {
		d.session.disk.failing = false
	}
	r.demand((*session).unfinished)
	consumer := r.consumer.present()[0].session
	consumer.do(consumer.removeLost) // and discards nothing, since every job is owed its end
	r.demand(func(s *session) string {
		for _, l := range r.consumer.inbound {
			if l.receipt && l.spared() && !r.hasEnded(l) {
				return fmt.Sprintf("waits for the end of %v", l)
			}
		}
		if s.queue != nil && s.queue.policy.Held() > 0 {
			return "holds jobs"
		}
		return s.unsent()
	})
	auditor := r.deadList.addDevice().session
	r.demand(func(*session) string {
		if !auditor.reader.drained && !auditor.reader.reading() {
			auditor.do(func() { auditor.reader.read(true, 1, 0) })
		}
		for _, l := range r.deadList.inbound {
			if l.receipt && l.spared() && !auditor.reader.had[l] {
				return fmt.Sprintf("waits for the dead list to show %v", l)
			}
		}
		return ""
	})
}

// sessionQueue is the driver of one session's queue, and its workers.
type sessionQueue struct {
	*jobRun
	s      *session
	policy *clientcore.WorkQueue[unackedLetter]
	out    map[*simJob]bool
	wakeAt time.Time
}

type simJob = clientcore.Job[unackedLetter]

func (r *jobRun) startQueue(s *session) {
	var saved []clientcore.Record
	for _, key := range slices.Sorted(maps.Keys(s.disk.store.records)) {
		saved = append(saved, clientcore.Record{Key: []byte(key), Value: s.disk.store.records[key]})
	}
	policy := must(clientcore.NewWorkQueue[unackedLetter](r.workers, r.attempts, saved))
	s.queue = &sessionQueue{jobRun: r, s: s, policy: policy, out: map[*simJob]bool{}}
	s.queue.keepReading()
}

// keepReading starts again after a reading has been refused, since the device has then been added.
func (q *sessionQueue) keepReading() {
	q.s.do(func() {
		if !slices.ContainsFunc(q.s.tasks, func(t *sessionTask) bool { return !t.over && t.what != "connect" }) {
			q.s.reader.read(false, 0, 0)
		}
		q.w.after(time.Second, q.keepReading)
	})
}

func (q *sessionQueue) add(letter unackedLetter, opened *clientcore.Letter) {
	stream := opened.Message.Stream
	q.policy.Add(q.w.Now(), &simJob{
		Letter: letter, Stream: stream, Position: opened.Position, From: stream.Sender, Group: opened.Envelope.Group,
		Provisional: opened.Incomplete,
	}, q.isDead(letter.letter) && q.dice.chance(0.8)) // the list may be out of reach
	q.turn()
}

// turn lends all that it can, and carries out the effects.
func (q *sessionQueue) turn() {
	s := q.s
	var lent []*simJob
	j, again := q.policy.Lend(q.w.Now())
	for ; j != nil; j, again = q.policy.Lend(q.w.Now()) {
		lent = append(lent, j)
	}
	if !again.IsZero() && !again.Equal(q.wakeAt) {
		q.wakeAt = again
		q.w.after(again.Sub(q.w.Now()), func() { s.do(q.turn) })
	}
	effects := q.policy.Flush()
	for _, j := range effects.Acks {
		if l := j.Letter.letter; !q.hasEnded(l) && !j.Provisional {
			q.w.fail(Durable, "%v is acknowledged, and is neither finished nor dead", l)
		}
		s.device.acked[j.Letter.letter] = true
		s.step(j.Letter.acks...)
	}
	s.disk.attached = append(s.disk.attached, func(store *clientStore) {
		for _, r := range effects.Records {
			if store.records[string(r.Key)] = r.Value; r.Value == nil {
				delete(store.records, string(r.Key))
			}
		}
		for _, j := range effects.Ended {
			store.ended[j.Letter.letter] = !j.Provisional
		}
		for _, j := range lent {
			store.attempts[j.Letter.letter]++
		}
	})
	s.save(func() {
		for _, j := range effects.Dying {
			q.bury(j)
		}
		for _, j := range lent {
			q.work(j)
		}
	})
}

// work is a worker's attempt.
func (q *sessionQueue) work(j *simJob) {
	l := j.Letter.letter
	q.w.log.Info("sim: lent", "device", q.s.device.name, "letter", l.id, "group", j.Group, "attempt", j.Attempts())
	if complaint := q.judge(j); complaint != "" && !j.Provisional && q.disasters == 0 {
		q.w.fail(Durable, "%v is lent %s", l, complaint)
	}
	q.out[j] = true
	q.w.after(q.dice.between(0, pick(q.dice, []time.Duration{10 * time.Millisecond, 300 * time.Millisecond})), func() {
		q.s.do(func() {
			delete(q.out, j)
			mended := q.attempts == clientcore.Deathless && q.settling // or a stuck job would never end
			if j.Provisional || mended || !isBad(l) && q.dice.chance(0.9) {
				q.finished[l] = q.finished[l] || !j.Provisional || !q.s.device.owes(l)
				q.policy.Finish(q.w.Now(), j)
			} else {
				delay := pick(q.dice, []time.Duration{clientcore.Backoff, 0, 2 * time.Second})
				q.policy.GiveBack(q.w.Now(), j, clientcore.Failure{Delay: delay, Fatal: q.dice.chance(0.1)})
			}
			q.turn()
		})
	})
}

// judge says what is wrong with a job's lending.
func (q *sessionQueue) judge(j *simJob) string {
	l, store := j.Letter.letter, q.s.disk.store
	switch {
	case store.ended[l]:
		return "after its end was saved"
	case store.attempts[l] > q.attempts && q.attempts != clientcore.Deathless:
		return "too often"
	case len(q.out) >= q.workers:
		return "to one worker too many"
	}
	for other := range q.out {
		if other.From == j.From && other.Group == j.Group {
			return "beside another of its group"
		}
	}
	for before := l.follows; before != nil && !l.from.restored; before = before.follows {
		isDue := before.saved && before.given == nil && before.envelope.Group == j.Group
		if isDue && !q.hasEnded(before) {
			return "before the end of " + before.String()
		}
	}
	return ""
}

// bury sends a letter in the copy's place, and another if that is given up.
func (q *sessionQueue) bury(j *simJob) {
	l := j.Letter.letter
	if q.attempts == clientcore.Deathless {
		q.w.fail(Durable, "%v dies, with no dead list to take it", l)
	}
	q.w.note("job dies", "letter", l.id)
	q.s.sender.write(q.deadList, l.size, true)
	sent := q.letters[len(q.letters)-1]
	q.copies[l] = append(q.copies[l], sent)
	var look func()
	look = func() {
		switch {
		case sent.receipt:
			q.policy.Buried(q.w.Now(), j)
			q.turn()
		case sent.given != nil:
			q.bury(j)
		default:
			q.w.after(50*time.Millisecond, func() { q.s.do(look) })
		}
	}
	look()
}
