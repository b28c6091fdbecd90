package clientcore_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// deathless is a queue without a dead list, of one sender's jobs.
type deathless struct {
	*testing.T
	*clientcore.WorkQueue[string]
	now     time.Time
	records []clientcore.Record
}

// start restores the queue. Each job's group is its first letter, unless that is "-".
func (q *deathless) start(jobs ...string) {
	var err error
	if q.WorkQueue, err = clientcore.NewWorkQueue[string](4, clientcore.Deathless, q.records); err != nil {
		q.Fatal(err)
	}
	for i, name := range jobs {
		j := &clientcore.Job[string]{Letter: name, Position: mail.Position{Number: uint64(i + 1), Hash: quorum.Hash{byte(i)}}}
		if name[0] != '-' {
			j.Group = name[:1]
		}
		q.Add(q.now, j, false)
	}
}

// lends demands which job goes next and after how long, and that none has left the mailbox.
func (q *deathless) lends(want string, after time.Duration) *clientcore.Job[string] {
	q.Helper()
	began := q.now
	j, again := q.Lend(q.now)
	if j == nil && !again.IsZero() {
		q.now = again
		j, _ = q.Lend(q.now)
	}
	effects := q.Flush()
	if len(effects.Dying)+len(effects.Acks) > 0 {
		q.Fatalf("%d jobs die, and %d are acknowledged", len(effects.Dying), len(effects.Acks))
	}
	if j == nil || j.Letter != want || q.now.Sub(began) != after {
		q.Fatalf("%+v is lent after %v, want %s after %v", j, q.now.Sub(began), want, after)
	}
	q.records = append(q.records, effects.Records...)
	return j
}

func TestWithoutADeadListASpentJobIsLentAfterTheLongestBackoff(t *testing.T) {
	for _, name := range []string{"a1", "-1"} {
		q := &deathless{T: t, now: time.Unix(1e9, 0)}
		q.start(name, name+" later")
		for range clientcore.GroupAttempts {
			q.GiveBack(q.now, q.lends(name, 0), clientcore.Failure{})
		}
		q.GiveBack(q.now, q.lends(name, clientcore.LastBackoff), clientcore.Failure{Delay: time.Hour})
		q.lends(name, time.Hour)

		q.start(name, name+" later") // the attempt has stopped the process
		q.Finish(q.now, q.lends(name, clientcore.LastBackoff))
		if acks := q.Flush().Acks; len(acks) != 1 {
			t.Fatalf("%d jobs are acknowledged", len(acks))
		}
		q.lends(name+" later", 0)
	}
}

func TestADrainEndsOnceAllItsLinesAreStuck(t *testing.T) {
	q := &deathless{T: t, now: time.Unix(1e9, 0)}
	stuck := func(want int) {
		t.Helper()
		if got := q.Stuck(); got != want {
			t.Fatalf("%d jobs are stuck, want %d", got, want)
		}
	}
	bad := clientcore.Failure{Fatal: true}
	q.start("a1", "a2", "b1", "b2")
	q.GiveBack(q.now, q.lends("a1", 0), bad)
	q.Drain()
	b1 := q.lends("b1", 0)
	stuck(0)
	a1 := q.lends("a1", clientcore.LastBackoff)
	q.GiveBack(q.now, b1, bad)
	stuck(0) // a1 may yet succeed
	q.GiveBack(q.now, a1, clientcore.Failure{})
	stuck(2)
	if j, again := q.Lend(q.now.Add(time.Hour)); j != nil || !again.IsZero() {
		t.Fatalf("the drain goes on with %+v at %v", j, again)
	}

	q.Forget(q.now, map[mail.Stream]uint64{{}: 1})
	q.Flush()
	stuck(0)
	q.Finish(q.now, q.lends("a2", 0))
	stuck(1)
}
