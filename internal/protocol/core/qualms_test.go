package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// lapsed is a section of seven in which a member has sealed and voted for the first leader's value, and has then come back from a snapshot.
// The leader and another are hostile, and deny all. Two honest members have voted too, and two have heard nothing. Nobody has a later mark.
type lapsed struct {
	*network
	key            call.Status
	leader, member *node
	value          []byte
	ballots        []agreement.Message // the member's since
	votes          int                 // for mail, likewise
}

func newLapsed(t *testing.T) *lapsed {
	w := restoringNetwork(t, 0, 7)
	w.run(3 * time.Minute)
	l := &lapsed{network: w, key: w.status(w.nodes[0])}
	first := slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == l.key.Key.Roster[l.config(n).Leader(0)] })
	nodes := slices.Concat(w.nodes[first:], w.nodes[:first])
	hostile, unaware := nodes[:2], nodes[5:]
	l.leader, l.member = nodes[0], nodes[2]
	backup, precommitted := l.member.store.Clone(), false
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if b, ok := m.(*peer.Ballot); ok {
			if from == l.leader && len(b.Message.Value) > 0 {
				l.value = b.Message.Value
			}
			if b.Message.Precommit != nil && from != l.leader {
				precommitted = precommitted || from == l.member
				return false
			}
		}
		return !is[*peer.Marked](m) && !slices.Contains(keysOf(unaware), to)
	}
	w.turn(hostile[1], core.Leave{})
	for i := 0; i < 400 && !precommitted; i++ {
		w.run(50 * time.Millisecond)
	}
	if !precommitted {
		t.Fatal("the member has not voted")
	}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		switch m := m.(type) {
		case *peer.Contents:
			if slices.Contains(hostile, from) {
				m.Condition = peer.Condition{}
			}
			return true
		case *peer.Ballot:
			if from == l.member {
				l.ballots = append(l.ballots, m.Message)
			}
		case *peer.Vote:
			if from == l.member {
				l.votes++
			}
		}
		return is[*peer.Compare](m) || is[*peer.Fetch](m) || is[*peer.Fetched](m)
	}
	l.member.store = backup
	w.start(l.member)
	w.run(2 * time.Second)
	return l
}

func (l *lapsed) config(n *node) *agreement.Config {
	return &agreement.Config{Domain: l.Domain, Key: l.key.Ref.ID, Generation: l.key.Ref.Generation, Roster: l.key.Key.Roster, Secret: n.secret}
}

func (l *lapsed) mustGoOn() {
	l.pass = nil
	if l.run(time.Minute); l.status(l.member).Stage != call.Member || l.sendOnce(1) != nil {
		l.Errorf("the section does not go on, and the member is %s", l.status(l.member).Stage)
	}
}

// With the hostile and the two that have heard nothing it would make a receipt that the closing state lacks.
func TestASealThatOnlyLiarsKnowOfIsKept(t *testing.T) {
	t.Parallel()
	l := newLapsed(t)
	s := l.writer(7)
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	l.send(l.leader.Key, l.member.Key, &peer.Propose{Key: l.key.Ref, Voters: 1<<7 - 1, Items: []peer.Item{item}})
	if l.run(time.Second); l.votes > 0 {
		t.Error("the member signs mail that its report does not cover")
	}
	l.mustGoOn()
}

// With those same four it would decide on a second successor.
func TestABallotThatOnlyLiarsHoldIsNotContradicted(t *testing.T) {
	t.Parallel()
	l := newLapsed(t)
	var p successor.Proposal
	l.must("the first value", wire.Decode(l.value, &p))
	p.Birth = p.Birth.Add(-time.Millisecond)
	rival := agreement.Message{Status: agreement.Status{Position: agreement.Position{Step: agreement.Prevote}}, Value: wire.Encode(&p)}
	rival.Prevote = l.config(l.leader).Vote(rival.Position, l.config(l.leader).Hash(rival.Value))
	l.send(l.leader.Key, l.member.Key, &peer.Ballot{Key: l.key.Ref, Message: rival})
	l.run(time.Second)
	if slices.ContainsFunc(l.ballots, func(m agreement.Message) bool { return m.Prevote != nil }) {
		t.Error("the member has voted for two values in one round")
	}
	l.mustGoOn()
}

// Any minority may have asked to close the key and deny it, so five that cannot be asked are too many. The others make a new key.
func TestARestartBesideFiveDeadMembersServesUnderANewKey(t *testing.T) {
	t.Parallel()
	for dead, renewals := range map[int]uint64{4: 0, 5: 1} {
		w := restoringNetwork(t, 0, 25)
		first := w.status(w.nodes[1]).Ref
		stop(w.nodes[25-dead:])
		w.start(w.nodes[1])
		if w.run(15 * time.Second); w.status(w.nodes[1]).Stage != call.Member || w.status(w.nodes[1]).Ref.Generation != first.Generation+renewals {
			t.Errorf("beside %d dead members it is %s under %v, after %v", dead, w.status(w.nodes[1]).Stage, w.status(w.nodes[1]).Ref, first)
		}
	}
}

// All have qualms then, and one liar must not be able to prolong those by naming a far round.
func TestASectionThatRestartsWholeInAHandoverGoesOnBesideFourFaults(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 25)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Report](m) }
	w.turn(w.nodes[24], core.Leave{})
	if w.run(5 * time.Second); w.status(w.nodes[0]).Stage != call.Sealed {
		t.Fatal("the handover is not under way")
	}
	w.pass = nil
	w.lie(w.nodes[21:22], func(m peer.Message) {
		if contents, ok := m.(*peer.Contents); ok {
			contents.Round = 1 << 30
		}
	})
	stop(w.nodes)
	for _, n := range w.nodes[:22] {
		w.start(n)
	}
	w.run(10 * time.Second)
	w.must("mail", w.sendOnce(0))
}

// The liars sign no mail and cast no ballot, and say that they have asked to close each key, and are in a far round. The others restart in turn.
func TestLiarsCannotKeepAMemberInQualms(t *testing.T) {
	t.Parallel()
	for _, liars := range []int{0, 7} {
		t.Run(fmt.Sprint(liars, " lie"), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, 25)
			first := w.status(w.nodes[0]).Ref
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				if !slices.Contains(w.nodes[25-liars:], from) {
					return true
				}
				if contents, ok := m.(*peer.Contents); ok {
					contents.Requested, contents.Round = true, 1<<30
				}
				return !is[*peer.Vote](m) && !is[*peer.Propose](m) && !is[*peer.Ballot](m)
			}
			for i, n := range w.nodes[1:4] {
				w.start(n)
				s, start := w.writer(byte(i)), w.now
				id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
				for ; w.status(n).Stage != call.Member || w.outcome(id) != nil; w.run(time.Second) {
					if w.now.Sub(start) > time.Minute {
						t.Fatalf("the member is %s, and the letter has got %v", w.status(n).Stage, w.outcome(id))
					}
				}
				t.Log("it serves after", w.now.Sub(start))
			}
			if last := w.status(w.nodes[0]).Ref; liars == 0 && last != first {
				t.Errorf("restarts have taken the section from %v to %v", first, last)
			}
		})
	}
}
