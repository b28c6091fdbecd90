package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The handover goes without one member's Ready, as it would under a leader that wants it evicted.
func TestOnlyAMembersOwnAnswerToTheRollCallDecidesItsSeat(t *testing.T) {
	t.Parallel()
	for name, keeps := range map[string]bool{"genuine": true, "another's": false, "for the last key": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0)
			victim, other := w.nodes[2], w.nodes[1]
			last := peer.RollCall{Key: w.status(victim).Ref}
			var call peer.RollCall
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				switch m := m.(type) {
				case *peer.Ready:
					return m.Node != victim.Key
				case *peer.RollCall:
					call = *m
				case *peer.Present:
					switch name {
					case "another's":
						m.Signature = w.Sign(other.secret, call.Digest(w.Network))
					case "for the last key":
						m.Signature = w.Sign(from.secret, last.Digest(w.Network))
					}
				}
				return true
			}
			w.turn(w.nodes[3], core.Leave{})
			w.run(15 * time.Minute)
			if call.Key.Generation <= last.Key.Generation {
				t.Fatal("nobody was called under a new key")
			}
			if w.status(w.nodes[0]).Key.Roster.Has(victim.Key) != keeps {
				t.Errorf("it keeps its seat: %v", !keeps)
			}
		})
	}
}

// The member answers every roll call. Some leaders get none of its Readies, whether it or they are to blame.
func TestWhoLosesItsSeatForMissingHandovers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		missed  func(leader int, generation uint64) bool
		evicted bool
	}{
		"only roll calls":                {func(int, uint64) bool { return true }, true},
		"a hostile leader leaves it out": {func(leader int, _ uint64) bool { return leader == 0 }, false},
		"late for all but one in five":   {func(_ int, generation uint64) bool { return generation%5 != 0 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0)
			member, witness, called := w.nodes[2], w.nodes[1], false
			generation := w.status(witness).Ref.Generation
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if prepare, ok := m.(*peer.Prepare); ok {
					generation = prepare.Key.Generation
				}
				called = called || from == member && is[*peer.Present](m)
				leader := slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == to })
				return from != member || !is[*peer.Ready](m) || !c.missed(leader, generation)
			}
			const span = 12 * time.Hour
			seated := time.Duration(0)
			for ; seated < span && w.status(witness).Key.Roster.Has(member.Key); seated += 10 * time.Second {
				w.run(10 * time.Second)
			}
			if evicted := seated < span; evicted != c.evicted || seated < w.Params.Lifetime || !called {
				t.Errorf("evicted: %v, after %v; it has answered a roll call: %v", evicted, seated, called)
			}
		})
	}
}

// A hostile third could otherwise give each leader junk that only this member lacks, and so make it late for every handover.
func TestAMemberThatWasMissedIsReadyWithoutTheSnapshot(t *testing.T) {
	t.Parallel()
	for callers, overAThird := range map[int]bool{1: false, 2: true} {
		w := newNetwork(t, 0)
		member, leader := w.nodes[3], w.nodes[0]
		key := w.status(member).Ref
		for _, caller := range w.nodes[:callers] {
			w.tell(member, caller.Key, &peer.RollCall{Key: key})
		}
		leave := &peer.Leave{Node: w.nodes[1].Key}
		leave.Signature = w.Sign(w.nodes[1].secret, leave.Digest(w.Network, w.nodes[1].Address))
		answers := w.tell(member, leader.Key, leave, &peer.Prepare{Key: key, Snapshot: peer.Tree{Root: quorum.Hash{1}}})
		if ready := len(only[*peer.Ready](answers)) > 0; ready != overAThird {
			t.Errorf("over a third has called: %v, and it is ready: %v", overAThird, ready)
		}
	}
}

// One member keeps its Level from another, which then holds back its Ready while an honest leader goes on without. The hostile member leaves it out of all later handovers.
func TestOneMemberCannotHaveAnHonestOneEvictedByMakingItLate(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 0, func(config *genesis.Config) {
		p := &config.Params
		p.Renewal, p.Lifetime, p.Grace, p.Skew = time.Minute, 2*time.Minute, 20*time.Second, 20*time.Second
	})
	key := w.status(w.nodes[0])
	leaderAt := func(generation uint64) quorum.PublicKey {
		return key.Key.Roster[(&agreement.Config{Generation: generation, Roster: key.Key.Roster}).Leader(0)]
	}
	first := key.Ref.Generation
	hostile, fellow := leaderAt(first+1), leaderAt(first)
	if hostile == fellow || leaderAt(first+2) != hostile {
		t.Fatal("the leaders do not come in the order that the attack needs")
	}
	victim := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key != hostile && n.Key != fellow && n.Key != leaderAt(first+3) })]
	called := false
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if level, ok := m.(*peer.Level); ok && from.Key == hostile && to == victim.Key {
			return level.Stage == peer.Started
		}
		called = called || is[*peer.RollCall](m) && to == victim.Key && w.now.Sub(key.Key.Birth) < 2*w.Params.Renewal
		return from != victim || to != hostile || !is[*peer.Ready](m)
	}
	for range 5 * w.Params.Renewal / time.Second {
		if w.run(time.Second); !w.status(w.nodes[0]).Key.Roster.Has(victim.Key) {
			t.Fatal("the honest member has lost its seat")
		}
	}
	if !called {
		t.Error("the honest leader did not miss the member, so the test would prove nothing")
	}
}
