package core_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// explain asks a node about the last message of a stream.
func (w *network) explain(n *node, s *writer) call.Explanation {
	id := w.call(n, call.Explain{Stream: s.stream, Number: s.at.Number, Pass: mail.NewPass(w.Network, s.secret, n.Key, w.now)})
	explanation, _ := w.events[id][0].(call.Explanation)
	return explanation
}

func losing[M peer.Message](_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[M](m) }

func TestAMemberSaysWhereAMessageWaits(t *testing.T) {
	t.Parallel()
	const leader, follower, moment = 0, 1, 100 * time.Millisecond
	for _, c := range []struct {
		pass  func(*node, quorum.PublicKey, peer.Message) bool
		after time.Duration
		seat  int
		step  call.Step
		words string
	}{
		{losing[*peer.Forward], moment, follower, call.Forwarded, "not answered"},
		{losing[*peer.Forward], moment, leader, call.Absent, "no such message"},
		{losing[*peer.Propose], moment, leader, call.Certifying, "round"},
		{losing[*peer.Greeting], moment, leader, call.Relayed, "which has not answered yet"},
		{losing[*peer.Receipt], moment, leader, call.Greeted, "owes the receipt"},
		{losing[*peer.Receipt], moment, follower, call.Held, "retries: 0"},
		{losing[*peer.Receipt], 1500 * time.Millisecond, leader, call.Overdue, "retries: "},
		{losing[*peer.Receipt], 20 * time.Second, leader, call.Overdue, "retries: 8 or more"},
		{nil, moment, follower, call.Receipted, "receipt"},
	} {
		w := newNetwork(t, 1).warm()
		s := w.writer(1)
		w.pass = c.pass
		w.call(w.nodes[follower], call.Send{Messages: s.write(1, 1)})
		w.run(c.after)
		got := w.explain(w.nodes[c.seat], &s)
		refers := c.step == call.Forwarded || c.step == call.Held
		if got.Step != c.step || !strings.Contains(got.Text, c.words) || (got.Leader == w.nodes[leader].Key) != refers {
			t.Errorf("seat %d said %+v, want %s with %q", c.seat, got, c.step, c.words)
		}
	}
}

func TestALeaderSaysWhichLimitHoldsAMessage(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.pass = losing[*peer.Receipt]
	burst, late, forwarded := w.writer(1), w.writer(2), w.writer(3)
	w.call(w.nodes[0], call.Send{Messages: burst.write(200, 1)})
	w.call(w.nodes[0], call.Send{Messages: late.write(1, 1)})
	w.call(w.nodes[1], call.Send{Messages: forwarded.write(1, 1)})
	w.run(700 * time.Millisecond)
	if got, follower := w.explain(w.nodes[0], &late), w.explain(w.nodes[1], &forwarded); got.Step != call.Queued || !strings.Contains(follower.Text, "must wait") {
		t.Errorf("with the window full, the leader said %+v and a follower %+v", got, follower)
	}
	w.run(700 * time.Millisecond)
	if got := w.explain(w.nodes[0], &late); got.Step != call.Blocked {
		t.Errorf("with the burst overdue, the leader said %+v", got)
	}
}

func TestOnlyTheSenderIsToldWhereAMessageIs(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, member := w.writer(1), w.nodes[0]
	w.call(member, call.Send{Messages: s.write(1, 1)})
	forged := mail.NewPass(w.Network, secret("stranger"), member.Key, w.now)
	forged.Holder = s.stream.Sender
	for name, pass := range map[string]mail.Pass{
		"a stranger's":       mail.NewPass(w.Network, secret("stranger"), member.Key, w.now),
		"forged":             forged,
		"for another member": mail.NewPass(w.Network, s.secret, w.nodes[1].Key, w.now),
	} {
		if err := w.outcome(w.call(member, call.Explain{Stream: s.stream, Number: 1, Pass: pass})); !errors.Is(err, mail.ErrSignature) {
			t.Errorf("a pass that is %s: %v", name, err)
		}
	}
}
