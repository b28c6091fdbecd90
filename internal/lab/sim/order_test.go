package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/mail"
)

// hider is a member that leaves every other stream out of the mail, and answers no question.
type hider struct{ core.Machine }

func (h hider) Step(now time.Time, in core.Input) {
	if c, ok := in.(core.Call); ok {
		if _, question := c.Request.(call.Marks); question {
			return
		}
	}
	h.Machine.Step(now, in)
}

func (h hider) Flush(now time.Time) core.Effects {
	effects := h.Machine.Flush(now)
	for i, reply := range effects.Replies {
		if e, ok := reply.Event.(call.Mail); ok {
			effects.Replies[i].Event = call.Mail{Runs: slices.DeleteFunc(slices.Clone(e.Runs), func(run call.Run) bool { return run.Attestation.Stream.Nonce[0]%2 == 0 })}
		}
	}
	return effects
}

// Each stream is opened once the last is accepted, with no memory of it. Keys change every 20 s, each section has a
// hostile member and one that comes and goes, and the two are sometimes cut apart. Readers without state take turns.
func TestRanksKeepOrderThroughFaults(t *testing.T) {
	t.Parallel()
	for _, drain := range []bool{false, true} {
		t.Run(fmt.Sprint("drain ", drain), func(t *testing.T) {
			t.Parallel()
			a := newAges(t, 7, "0", "1")
			a.setup.Ranked = true
			from, to := a.NewApp(Prefix("0")), a.NewApp(Prefix("1"))
			hostile := []*Node{a.ordinary("0")[0], a.ordinary("1")[0]}
			for _, n := range hostile {
				n.machine, n.hostile = hider{n.machine}, true
			}
			var sent, read []mail.Position
			for round := range 8 {
				down := a.Kill(pick(a.dice, slices.DeleteFunc(a.ordinary(fmt.Sprint(round%2)), func(n *Node) bool { return n.hostile })))
				for turn := range 4 {
					if turn == 1 {
						a.after(a.dice.between(time.Second, 5*time.Second), a.Partition(a.Members(to.Address)...).Heal)
					}
					s := from.Open(to)
					s.Send(2, 100)
					sent = append(sent, s.letters[0].position, s.letters[1].position)
					for end := a.now + Deadline; s.accepted < 2 && a.now < end && !a.failed(); {
						a.Run(10 * time.Millisecond)
					}
					a.must(s.accepted == 2, "stream %d of round %d is not accepted", turn, round)
				}
				a.Drain()
				r := &reading{acknowledges: 1, letter: func(l *clientcore.Signed) { read = append(read, l.Position) }}
				to.startReading(r, drain)
				a.Await("reading", Deadline, func() bool { return len(read) >= len(sent) })
				a.must(slices.Equal(read, sent), "in round %d the mail was read out of order, or again", round)
				flush, flushed := &reading{app: to}, false
				flush.task.Owner, flush.done, to.reading = flush, func(error) { flushed = true }, flush
				to.input(clientcore.Cancel{Task: &r.task}, clientcore.Confirm{Task: &flush.task, Identity: &r.identity})
				a.Await("the flush", Deadline, func() bool { return flushed })
				down.Heal()
				a.Run(3 * time.Second)
			}
			a.finish()
		})
	}
}
