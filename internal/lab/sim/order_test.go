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
//
// A hasty sender waits only for a certificate, which is no acceptance. The order is the same, except that a stream which
// is lifted after its certificate may fall behind those that were sent before it was accepted.
func TestRanksKeepOrderThroughFaults(t *testing.T) {
	t.Parallel()
	for _, drain := range []bool{false, true} {
		for _, hasty := range []bool{false, true} {
			t.Run(fmt.Sprint("drain ", drain, " hasty ", hasty), func(t *testing.T) {
				t.Parallel()
				ranksThroughFaults(t, drain, hasty)
			})
		}
	}
}

func ranksThroughFaults(t *testing.T, drain, hasty bool) {
	a := newAges(t, 7, "0", "1")
	a.setup.Ranked = true
	from, to := a.NewApp(Prefix("0")), a.NewApp(Prefix("1"))
	hostile := []*Node{a.ordinary("0")[0], a.ordinary("1")[0]}
	for _, n := range hostile {
		n.machine, n.hostile = hider{n.machine}, true
	}
	var sent, read []mail.Position
	accepted := map[mail.Position][]mail.Position{}                               // when each letter was sent, and the one before it in its stream
	certified, readWith := map[mail.Position]uint64{}, map[mail.Position]uint64{} // ranks
	for round := range 8 {
		down := a.Kill(pick(a.dice, slices.DeleteFunc(a.ordinary(fmt.Sprint(round%2)), func(n *Node) bool { return n.hostile })))
		for turn := range 4 {
			if turn == 1 {
				a.after(a.dice.between(time.Second, 5*time.Second), a.Partition(a.Members(to.Address)...).Heal)
			}
			s := from.Open(to)
			s.Send(2, 100)
			first, second := s.letters[0].position, s.letters[1].position
			sent, accepted[first], accepted[second] = append(sent, first, second), acceptedFor(to), append(acceptedFor(to), first)
			ready := func() bool { return s.promised == 2 || hasty && s.accepted == 2 }
			for end := a.now + Deadline; !ready() && a.now < end && !a.failed(); {
				a.Run(10 * time.Millisecond)
			}
			a.must(ready(), "stream %d of round %d is not accepted", turn, round)
			for _, l := range s.core.Pending() {
				certified[l.Position] = l.Message.Rank
			}
		}
		a.Drain()
		r := &reading{acknowledges: 1, letter: func(l *clientcore.Signed) {
			read, readWith[l.Position] = append(read, l.Position), l.Message.Rank
		}}
		to.startReading(r, drain)
		a.Await("reading", Deadline, func() bool { return len(read) >= len(sent) })
		a.must(hasty || slices.Equal(read, sent), "in round %d the mail was read out of order, or again", round)
		a.must(len(read) == len(sent), "in round %d mail was read again", round)
		for i, position := range sent {
			at := slices.Index(read, position)
			a.must(at >= 0, "in round %d letter %d was not read", round, i)
			for j, earlier := range sent[:i] {
				rank, waited := certified[earlier]
				liftedLate := waited && mail.IsLift(readWith[earlier]) && !mail.IsLift(rank) && !mail.IsRaised(rank)
				excused := liftedLate && !slices.Contains(accepted[position], earlier)
				a.must(excused || slices.Contains(read[:at], earlier), "in round %d letter %d was read before %d", round, i, j)
			}
		}
		flush, flushed := &reading{app: to}, false
		flush.task.Owner, flush.done, to.reading = flush, func(error) { flushed = true }, flush
		to.input(clientcore.Cancel{Task: &r.task}, clientcore.Confirm{Task: &flush.task, Identity: &r.identity})
		a.Await("the flush", Deadline, func() bool { return flushed })
		down.Heal()
		a.Run(3 * time.Second)
	}
	a.finish()
}

// acceptedFor returns the letters to an application whose senders have been told that they are accepted.
func acceptedFor(to *App) (accepted []mail.Position) {
	for _, s := range to.incoming {
		for _, l := range s.letters[:s.promised] {
			accepted = append(accepted, l.position)
		}
	}
	return accepted
}

// liftStaller is a member that ignores a lift's question, if fewer than a third have done so.
type liftStaller struct {
	core.Machine
	node     *Node
	stallers map[*Node]bool
	most     int
}

func (s liftStaller) Step(now time.Time, in core.Input) {
	if c, ok := in.(core.Call); ok {
		question, _ := c.Request.(call.Receipt)
		if question.Absent != 0 && (s.stallers[s.node] || len(s.stallers) < s.most) {
			s.stallers[s.node] = true
			return
		}
	}
	s.Machine.Step(now, in)
}

// The first eight members that the client asks turn out to be the hostile ones.
func TestALiftIsInTimeBesideASilentThird(t *testing.T) {
	t.Parallel()
	w := New(Setup{
		Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 25}}, Anchors: 1,
		Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Resend: true, Options: Options{Ranked: true},
	})
	w.Run(time.Second)
	stallers := map[*Node]bool{}
	for _, n := range w.nodes {
		n.machine = liftStaller{n.machine, n, stallers, 8}
	}
	from, to := w.NewApp(Prefix("*")), w.NewApp(Prefix("*"))
	slow, fast := from.Open(to), from.Open(to)
	otherClient := &clientcore.Identity{Secret: from.identity.Secret, Resend: from.identity.Resend}
	fast.core = from.machine.OpenStream(otherClient, fast.name, nil)
	fast.core.Owner = fast
	slow.Send(1, 100)
	w.Drain()
	fast.core.NextRank(w.Now().Add(time.Minute))
	fast.Send(1, 100)
	w.Drain()
	slow.Send(1, 100)
	if w.Drain(); w.failed() || len(stallers) < 8 {
		t.Errorf("%d members were silent, and the checks say %v", len(stallers), w.violation)
	}
	t.Log("the lifted message took", slow.Slowest())
}
