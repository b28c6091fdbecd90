package core_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These tests are of the two things that let an overload feed on itself: work that grows with the backlog, and work for copies.

// hoard has a node vote for so many outboxes, as it would for a coordinator that has since gone.
func (w *network) hoard(n *node, count int) {
	sender, recipient := application("sender", 0), application("recipient", 3)
	var items []peer.Item
	for i := range count {
		s := w.between(sender, recipient, i)
		items = append(items, peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at})
	}
	for chunk := range slices.Chunk(items, peer.MaxItems) {
		w.tell(n, w.nodes[1].Key, &peer.Propose{Key: w.status(n).Ref, Items: chunk})
	}
}

// A member passes each call on once, as it comes, so what is counted for it is all that follows.
func TestWithRepliesFrozenANodeSendsNoMoreForALargerBacklog(t *testing.T) {
	t.Parallel()
	calls := func(w *network, n *node, count int) { w.burst(n, count, 3) }
	for name, c := range map[string]struct {
		seat, hears int // it hears so many of the first nodes
		backlog     func(w *network, n *node, count int)
		restarts    bool // it then cannot catch up, and so claims nothing
	}{
		"calls at a leader that hears nobody":           {0, 0, calls, false},
		"calls at a leader that hears its section":      {0, seats, calls, false},
		"calls at a member that hears nobody":           {2, 0, calls, false},
		"accepted mail at a member that hears nobody":   {2, 0, (*network).hoard, false},
		"accepted mail at a restarted leader, likewise": {0, 0, (*network).hoard, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sent := func(backlog int) map[string]int {
				w := newNetwork(t, 1)
				n, counts := w.nodes[c.seat], map[string]int{}
				w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
					if proposal, ok := m.(*peer.Propose); ok && from == n {
						counts["claims"] += len(proposal.Items)
					}
					if from == n && ofMail(m) {
						counts[fmt.Sprintf("%T", m)]++
					}
					return from == n && to == n.Key || slices.Contains(w.nodes[:c.hears], from) && slices.Contains(w.nodes[:c.hears], w.node(to))
				}
				if c.backlog(w, n, backlog); c.restarts {
					w.start(n)
				}
				delete(counts, "*peer.Forward")
				w.run(time.Minute)
				return counts
			}
			if small, large := sent(1000), sent(10_000); !maps.Equal(small, large) || (small["claims"] == 0) != c.restarts {
				t.Errorf("in a minute it sent %v for 1,000, and %v for 10,000", small, large)
			}
		})
	}
}

// ofMail reports whether a message is one of the message path's. The rest go by the clock, with jitter.
func ofMail(m peer.Message) bool {
	switch m.(type) {
	case *peer.Forward, *peer.Deferred, *peer.Accepted, *peer.Propose, *peer.Vote, *peer.Packet, *peer.Certified, *peer.Release:
		return true
	}
	return false
}

// Its section still certifies whatever it asks, so only its turns limit it.
func TestATurnAtAnyBacklogIsOfBoundedSize(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.down(1)
	w.hoard(member, 1000)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from == member || !is[*peer.Propose](m)
	}
	for range 30 {
		before := w.status(member).Counters
		pass, proposals := w.pass, record[*peer.Propose](w, member)
		w.run(seats * timeout / 2) // one lap
		certified := map[mail.Stream]bool{}
		for _, m := range *proposals {
			for _, item := range m.Items {
				certified[item.Stream] = true
			}
		}
		if offered := w.status(member).Counters.Takeovers - before.Takeovers; offered > 256 || len(certified) > 48 {
			t.Fatalf("in one turn it offered %d outboxes, and had %d certified", offered, len(certified))
		}
		w.pass = pass
	}
}

// What it took up meanwhile would all be proposed at once when the quorum came back.
func TestAMemberTakesNoTurnsWhileItsRoundIsOverdue(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.pass = dropping[*peer.Vote]()
	w.hoard(member, 200)
	if w.run(time.Minute); w.status(member).Counters.Takeovers != 3 {
		t.Errorf("the member took up %d outboxes", w.status(member).Counters.Takeovers)
	}
}

func TestEveryFrameDeliveredThreeTimesMakesNobodySignMore(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	mailing := func(w *network) {
		ids := slices.Concat(w.burst(w.nodes[0], 5, 3), w.burst(w.nodes[2], 5, 3), w.burst(w.nodes[3], 5, 0))
		if w.run(10 * time.Second); having[call.Delivered](w, ids) != len(ids) {
			w.Fatalf("%d calls were served", having[call.Delivered](w, ids))
		}
	}
	for name, act := range map[string]func(w *network){
		"mail": mailing,
		"mail that must be offered": func(w *network) {
			w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !relayed(m) }
			mailing(w)
		},
		"a handover": func(w *network) {
			w.turn(w.nodes[3*seats+1], core.Leave{})
			w.run(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			signed := func(delays ...time.Duration) int {
				w := newNetwork(t, 2).warm()
				w.delays = func(*node, quorum.PublicKey) []time.Duration { return delays }
				signatures := w.countSignatures()
				act(w)
				return *signatures
			}
			once := signed(10 * ms)
			for _, delays := range [][]time.Duration{{10 * ms, 10 * ms, 10 * ms}, {10 * ms, 25 * ms, 2500 * ms}} {
				if thrice := signed(delays...); thrice > once {
					t.Errorf("with copies after %v there were %d signatures, and without them %d", delays, thrice, once)
				}
			}
		})
	}
}
