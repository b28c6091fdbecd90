package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A merge is held up at its first step, by losing some of what passes between the siblings. Both must go on serving.
func TestMergeStopsNeitherSideWhileItWaits(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(m peer.Message) (arrives bool){
		"for the sibling to accept": func(peer.Message) bool { return false },
		"for the asker's mail": func(m peer.Message) bool {
			if answer, ok := m.(*peer.Fetched); ok {
				answer.Pieces = nil
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			sibling, asker, s := w.nodes[:seats], w.nodes[seats:], w.writer(1)
			w.call(sibling[0], call.Send{Messages: s.write(1, 1000)})
			w.run(5 * time.Second)
			asks := func(key quorum.PublicKey) bool {
				return slices.ContainsFunc(asker, func(n *node) bool { return n.Key == key })
			}
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				return asks(from.Key) == asks(to) || spoil(m)
			}
			w.turn(asker[2], core.Leave{})
			w.turn(asker[3], core.Leave{})
			w.run(time.Minute)
			for _, n := range []*node{asker[0], sibling[0]} {
				if status := w.status(n); status.Stage != call.Member || status.Key.Asking() != asks(n.Key) || status.Key.Absorbs {
					t.Errorf("%s is %s at %v, which has asked: %v, and accepted: %v", n.Endpoint, status.Stage, status.Ref, status.Key.Asking(), status.Key.Absorbs)
				}
			}
			w.pass = nil
			w.run(3 * time.Minute)
			if status := w.status(sibling[0]); status.Ref.Prefix.Len() > 0 || status.Stage != call.Member || status.Bytes < 1000 {
				t.Errorf("in the end the sibling's member is %s at %v, with %d bytes", status.Stage, status.Ref, status.Bytes)
			}
		})
	}
}

func TestMergeCannotBeAskedForWithoutNeed(t *testing.T) {
	t.Parallel()
	for kind, allowed := range map[chain.Kind]bool{chain.Renew: true, chain.Ask: false} {
		c := closingIn(newNetwork(t, 1))
		c.seal()
		f, state := c.showing(c.item.Update)
		p := renewal(state)
		if p.Kind = kind; c.prevotes(c.victim, f, p) != allowed {
			t.Errorf("the member votes for a link of the kind %v: %v", kind, !allowed)
		}
	}
}

// The side that has yielded is stopped until its sibling's leader knows (seed 4609).
func TestEachMemberThatYieldsTellsAllOfTheSibling(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	sibling, asker := w.nodes[:seats], w.nodes[seats:]
	told := map[quorum.PublicKey]bool{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		linked, ok := m.(*peer.Linked)
		if ok && linked.Kind == chain.Yield && from == asker[0] && w.now.Equal(linked.Birth) {
			told[to] = true
		}
		return true
	}
	w.turn(asker[2], core.Leave{})
	w.turn(asker[3], core.Leave{})
	w.run(time.Minute)
	for _, n := range sibling {
		if !told[n.Key] {
			t.Errorf("%s was not told", n.Endpoint)
		}
	}
}

func TestMergeListsTheAskersNodesThatStayInTheLinkThatAbsorbsThem(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	asker := w.nodes[seats:]
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		// Once the merge is over, they could also get in as newcomers.
		return !is[*peer.Join](m) || w.status(w.nodes[0]).Ref.Prefix.Len() > 0
	}
	w.turn(asker[2], core.Leave{})
	w.turn(asker[3], core.Leave{})
	w.run(time.Minute)
	status := w.status(w.nodes[0])
	for i, n := range asker {
		if _, listed := status.Census.Find(n.Key); listed != (i < 2) || status.Ref.Prefix.Len() > 0 {
			t.Errorf("%v lists %s: %v", status.Ref, n.Endpoint, listed)
		}
	}
}

// The second section merges into the first. As it yields, one of its nodes also knocks at the first as a newcomer, and goes on knocking.
func TestAnHeirThatAlsoKnocksStopsNoMerge(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size int
		heir bool
	}{"control, a stranger knocks": {seats, false}, "an heir knocks": {seats, true}, "one heir of 25 knocks": {realSeats, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			if c.size == realSeats {
				w = newRealNetwork(t, 1, 1)
			}
			absorber, asker, knocker := w.nodes[:c.size], w.nodes[c.size:], secret("stranger")
			if c.heir {
				knocker = asker[0].secret
			}
			key, yielded := w.status(absorber[0]).Ref, false
			knock := func() {
				join := &peer.Join{Contact: chain.Contact{Key: knocker.Public(), Endpoint: "knocker:1"}, Address: key.Prefix.Last()}
				join.Signature = w.Sign(knocker, join.Digest(w.Network))
				for _, n := range absorber {
					w.send(knocker.Public(), n.Key, join)
				}
			}
			w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
				if linked, ok := m.(*peer.Linked); ok && linked.Kind == chain.Yield && !yielded {
					yielded = true
					knock()
				}
				return true
			}
			for _, n := range asker[w.Params.MinSeats-1:] {
				w.turn(n, core.Leave{})
			}
			for range 120 {
				if w.run(5 * time.Second); yielded && w.status(absorber[0]).Ref.Prefix.Len() > 0 {
					knock()
				}
			}
			if !yielded {
				t.Fatal("the section has not yielded, so the test would prove nothing")
			}
			id := w.post(absorber[1])
			w.run(5 * time.Second)
			if one, other := w.status(absorber[1]), w.status(asker[1]); one.Ref.Prefix.Len() > 0 || w.outcome(id) != nil {
				t.Errorf("after ten minutes the absorber is %s at %v, the asker is %s at %v, and a sender gets: %v", one.Stage, one.Ref, other.Stage, other.Ref, w.outcome(id))
			}
		})
	}
}
