package clientcore_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// trackedJob is a letter, and what has truly become of it.
type trackedJob struct {
	stream   mail.Stream
	position mail.Position
	group    string
	conduct  jobConduct

	succeeded, confirmed, dead, discarded, acked bool
}

type jobConduct int

const (
	works jobConduct = iota
	fails
	crashes // the process, unless it is salvaged
)

func (l *trackedJob) hasEnded() bool { return l.succeeded || l.dead || l.discarded }

type historyJob = clientcore.Job[*trackedJob]

// jobHistory drives one identity's queues through crashes, salvages and discards, with a disk that loses nothing.
type jobHistory struct {
	*testing.T
	dice              *rand.Rand
	now               time.Time
	workers, attempts int
	letters           []*trackedJob
	disk              map[string][]byte

	queue                  *clientcore.WorkQueue[*trackedJob]
	unread                 []*historyJob
	out, dying, confirming []*historyJob
}

// A job is charged only for its own failures, runs once at a time and in order, and is never both confirmed and dead.
// An acknowledgement covers only jobs that have ended, whichever of an identity's devices has sent them.
func TestAQueueKeepsItsRulesThroughRandomHistories(t *testing.T) {
	for seed := range uint64(500) {
		h := &jobHistory{T: t, dice: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), disk: map[string][]byte{}}
		h.workers, h.attempts = 1+h.dice.IntN(5), 2+h.dice.IntN(5)
		h.write(20)
		h.start()
		for steps := 0; slices.ContainsFunc(h.letters, func(l *trackedJob) bool { return !l.acked }); steps++ {
			if h.step(); t.Failed() || steps > 100_000 {
				t.Fatalf("seed %d, after %d steps", seed, steps)
			}
		}
	}
}

func (h *jobHistory) write(count int) {
	numbers := map[mail.Stream]uint64{}
	for i := range count {
		terms := mail.GrantTerms{Identity: quorum.PublicKey{byte(h.dice.IntN(2))}, Since: 1}
		terms.Device = quorum.PublicKey{terms.Identity[0], byte(1 + h.dice.IntN(2))}
		stream := mail.Stream{Sender: terms.Device, Grant: terms.Grant()}
		numbers[stream]++
		h.letters = append(h.letters, &trackedJob{
			stream: stream, position: mail.Position{Number: numbers[stream], Hash: quorum.Hash{byte(i)}},
			group: "abc"[h.dice.IntN(3):][:1], conduct: []jobConduct{works, works, works, fails, crashes}[h.dice.IntN(5)],
		})
	}
}

// start has a new queue read what the mailbox holds, perhaps after a salvage of some of that.
func (h *jobHistory) start() {
	var records []clientcore.Record
	for _, key := range slices.Sorted(maps.Keys(h.disk)) {
		records = append(records, clientcore.Record{Key: []byte(key), Value: h.disk[key]})
	}
	var err error
	if h.queue, err = clientcore.NewWorkQueue[*trackedJob](h.workers, h.attempts, records); err != nil {
		h.Fatal(err)
	}
	h.unread, h.out, h.dying, h.confirming = nil, nil, nil, nil
	for _, salvaged := range []bool{true, false}[min(h.dice.IntN(4), 1):] {
		for _, l := range h.letters {
			if l.acked = l.acked || l.discarded; l.acked || salvaged && h.dice.IntN(4) == 0 {
				continue
			}
			h.unread = append(h.unread, &historyJob{
				Letter: l, Stream: l.stream, Position: l.position, From: l.stream.From(), Group: l.group,
				Provisional: salvaged, Salvaged: salvaged,
			})
		}
	}
}

func (h *jobHistory) takeAny(jobs *[]*historyJob) *historyJob {
	i := h.dice.IntN(len(*jobs))
	j := (*jobs)[i]
	*jobs = slices.Delete(*jobs, i, i+1)
	return j
}

func (h *jobHistory) step() {
	h.now = h.now.Add(time.Second)
	switch choice := h.dice.IntN(100); {
	case choice < 40 && len(h.unread) > 0:
		h.queue.Add(h.now, h.unread[0], false)
		h.unread = h.unread[1:]
	case choice < 70 && len(h.out) > 0:
		h.settle(h.takeAny(&h.out))
	case choice < 85 && len(h.dying) > 0:
		j := h.takeAny(&h.dying)
		if j.Letter.dead = true; j.Letter.conduct == works || j.Letter.confirmed {
			h.Errorf("%+v dies of %q", j.Letter, j.Reason())
		}
		h.queue.Buried(h.now, j)
	case choice < 99 && len(h.confirming) > 0:
		j := h.takeAny(&h.confirming)
		if j.Letter.confirmed = true; len(h.out) == 0 && h.dice.IntN(3) == 0 {
			h.start() // before the queue has heard
			return
		}
		h.queue.Confirmed(h.now, j)
	case choice == 99:
		h.discard(h.letters[h.dice.IntN(len(h.letters))])
	}
	h.turn()
}

func (h *jobHistory) settle(j *historyJob) {
	switch l := j.Letter; {
	case l.conduct == works && j.Salvaged:
		h.queue.Finish(h.now, j)
	case l.conduct == works:
		l.succeeded = true
		[]func(time.Time, *historyJob){h.queue.Finish, h.queue.Succeed}[l.position.Number%2](h.now, j)
	case l.conduct == fails || j.Salvaged:
		h.queue.GiveBack(h.now, j, clientcore.Failure{Reason: "no", Delay: clientcore.Backoff})
	default:
		h.start()
	}
}

func (h *jobHistory) discard(last *trackedJob) {
	for _, l := range h.letters {
		l.discarded = l.discarded || l.stream == last.stream && l.position.Number <= last.position.Number
	}
	h.queue.Forget(h.now, map[mail.Stream]uint64{last.stream: last.position.Number})
}

// turn lends what it can, and carries out the effects.
func (h *jobHistory) turn() {
	h.out = slices.DeleteFunc(h.out, func(j *historyJob) bool { return j.Letter.discarded })
	for j, _ := h.queue.Lend(h.now); j != nil; j, _ = h.queue.Lend(h.now) {
		h.judge(j)
		h.out = append(h.out, j)
	}
	effects := h.queue.Flush()
	for _, j := range effects.Acks {
		if !j.Salvaged {
			h.acknowledge(j.Letter)
		}
	}
	for _, r := range effects.Records {
		if h.disk[string(r.Key)] = r.Value; r.Value == nil {
			delete(h.disk, string(r.Key))
		}
	}
	h.dying, h.confirming = append(h.dying, effects.Dying...), append(h.confirming, effects.Confirming...)
}

func (h *jobHistory) judge(j *historyJob) {
	inLine := func(l *trackedJob) bool { return l.stream.From() == j.From && l.group == j.Group }
	if len(h.out) >= h.workers || slices.ContainsFunc(h.out, func(other *historyJob) bool { return inLine(other.Letter) }) {
		h.Errorf("%+v is lent beside another of its group, or to one worker too many", j.Letter)
	}
	if j.Salvaged {
		return
	}
	if j.Letter.hasEnded() || j.Attempts() > h.attempts {
		h.Errorf("%+v is lent for attempt %d", j.Letter, j.Attempts())
	}
	for _, before := range h.letters[:slices.Index(h.letters, j.Letter)] {
		if inLine(before) && !before.hasEnded() {
			h.Errorf("%+v is lent before the end of %+v", j.Letter, before)
		}
	}
}

func (h *jobHistory) acknowledge(last *trackedJob) {
	for _, l := range h.letters[:slices.Index(h.letters, last)+1] {
		if l.stream.From() != last.stream.From() {
			continue
		}
		owesConfirmation := l.succeeded && l.position.Number%2 == 1 && !l.confirmed && !l.discarded
		if l.acked = true; !l.hasEnded() || owesConfirmation {
			h.Errorf("%+v is acknowledged", l)
		}
	}
}

func TestASalvagedJobMakesWayForItsProvedTwin(t *testing.T) {
	now := time.Unix(1e9, 0)
	q, _ := clientcore.NewWorkQueue[string](1, 1, nil)
	add := func(letter string, salvaged bool) {
		position := mail.Position{Number: uint64(letter[0]), Hash: quorum.Hash{letter[0]}}
		q.Add(now, &clientcore.Job[string]{Letter: letter, Position: position, Provisional: salvaged, Salvaged: salvaged}, false)
	}
	add("a, salvaged", true)
	add("b, salvaged", true)
	j, _ := q.Lend(now)
	add("a", false)
	q.GiveBack(now, j, clientcore.Failure{})
	add("b", false)
	for _, want := range []string{"a", "b"} {
		if j, _ = q.Lend(now); j == nil || j.Letter != want {
			t.Fatalf("%+v is lent in place of %s", j, want)
		}
		q.Finish(now, j)
	}
}

// The second job is sent after the retry of the first, by a clock that is a minute behind.
func TestARetriedJobKeepsItsPlaceThoughClocksDiffer(t *testing.T) {
	now := time.Unix(1e9, 0)
	q, _ := clientcore.NewWorkQueue[string](1, 0, nil)
	q.Gather()
	q.Add(now, &clientcore.Job[string]{Letter: "later", Position: mail.Position{Hash: quorum.Hash{1}}, Sent: now.Add(-time.Minute)}, false)
	q.Add(now, &clientcore.Job[string]{Letter: "retried", Retried: true, Sent: now}, false)
	q.Gathered(now)
	j, _ := q.Lend(now)
	knownbug.Expect(t, "WX38", "goes first", knownbug.If(j.Letter != "retried", "the %s job goes first", j.Letter))
}

// A reader that has fallen behind gets the copy's stream first.
func TestARetriedJobKeepsItsPlaceInAQueueThatIsBehind(t *testing.T) {
	now := time.Unix(1e9, 0)
	q, _ := clientcore.NewWorkQueue[string](1, 0, nil)
	q.Add(now, &clientcore.Job[string]{Letter: "retried", Retried: true, Sent: now}, false)
	q.Add(now, &clientcore.Job[string]{Letter: "earlier", Position: mail.Position{Hash: quorum.Hash{1}}, Sent: now.Add(-time.Second)}, false)
	j, _ := q.Lend(now)
	knownbug.Expect(t, "RY3", "goes first", knownbug.If(j.Letter != "earlier", "the %s job goes first", j.Letter))
}
