package core_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// unharmed fails a test, and not the whole program, if a machine panics.
func unharmed(t *testing.T, what string, do func()) {
	t.Helper()
	defer func() {
		if r := recover(); r != nil {
			t.Errorf("%s: panic: %v", what, r)
		}
	}()
	do()
}

// A node without a place has no term yet, so the zero Ref names its key. That is every newcomer, and every member that has lost its disk.
func TestNodeWithoutAPlaceSurvivesAStrangersRollCall(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	newcomer, wiped := w.add(address.Address{}), w.nodes[2]
	wiped.store = kv.NewMemory()
	for name, n := range map[string]*node{"a member": w.nodes[1], "a newcomer": newcomer, "a member with an empty disk": wiped} {
		w.start(n)
		unharmed(t, name, func() { w.tell(n, secret("stranger").Public(), &peer.RollCall{}) })
	}
}

// seizedSection stands in for all the members of the last section. It signs any link, and answers questions about the key.
type seizedSection struct {
	*network
	key     *chain.Key
	census  *chain.Census
	links   []chain.Link
	members []*node
	honest  []*node
	// also sees the other messages that are sent to the section.
	also func(from, to quorum.PublicKey, m peer.Message)
}

func seizeLastSection(w *network) *seizedSection {
	last := len(w.nodes) - seats
	section := w.genesis.Section(w.nodes[last].Address)
	c := &seizedSection{network: w, key: section.Key, census: section.Census, members: slices.Clone(w.nodes[last:]), honest: slices.Clone(w.nodes[:last])}
	for _, n := range c.members {
		n.machine = nil
	}
	answered := map[time.Time]int{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if !slices.ContainsFunc(c.members, func(n *node) bool { return n.Key == to }) {
			return true
		}
		if ask, ok := m.(*peer.Ask); ok && answered[w.now] < 100 { // frames take no time here, so an exchange must end
			answered[w.now]++
			w.send(to, from.Key, &peer.Tell{ID: ask.ID, Key: c.key.Ref(w.Network), Proof: chain.Proof{Links: c.links}, Census: c.census})
		} else if c.also != nil {
			c.also(from.Key, to, m)
		}
		return false
	}
	return c
}

// sign certifies a statement under the section's key, and tells the honest nodes.
func (c *seizedSection) sign(s chain.Statement, census *chain.Census) bool {
	s.Parent, s.Birth = c.key.ID(c.Network), chain.Millis(c.now)
	children, err := s.Apply(c.Network, c.key)
	if err != nil {
		return false
	}
	link := chain.Link{Statement: s}
	for seat, member := range c.key.Roster {
		if i := slices.IndexFunc(c.members, func(n *node) bool { return n.Key == member }); i >= 0 {
			link.Certificate.Signers = link.Certificate.Signers.With(seat)
			link.Certificate.Signatures = append(link.Certificate.Signatures, c.Sign(c.members[i].secret, s.Digest(c.Network)))
		}
	}
	if c.links = append(c.links, link); len(children) > 0 {
		c.key, c.census = children[len(children)-1], census
	}
	for _, n := range c.honest {
		c.send(c.members[0].Key, n.Key, &peer.Linked{Link: link}, &peer.Hello{Head: c.key.Ref(c.Network)})
	}
	return true
}

// Nothing makes a census agree with its key's roster but the members who sign for it. A captured section is to harm only the mail under its own prefix.
func TestSiblingSurvivesACensusThatDoesNotFitItsRoster(t *testing.T) {
	t.Parallel()
	for name, extra := range map[string][]chain.Node{"a true census": nil, "one member too many": {{Contact: chain.Contact{Key: secret("nobody").Public()}}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			c := seizeLastSection(w)
			census := &chain.Census{Members: slices.Concat(c.census.Members, extra)}
			children := []chain.Diff{{Kept: 1<<seats - 1, Census: census.Hash(w.Network)}}
			c.sign(chain.Statement{Kind: chain.Change, Children: children}, census)
			w.run(5 * time.Second)
			c.sign(chain.Statement{Kind: chain.Ask, Children: children}, census)
			for range c.honest {
				unharmed(t, "when the section asks to merge", func() { w.run(5 * time.Second) })
			}
			for _, n := range c.honest {
				unharmed(t, "after a restart", func() { w.start(n) })
			}
			unharmed(t, "as the members catch up", func() {
				if w.run(10 * time.Second); w.status(c.honest[1]).Stage != call.Member {
					t.Errorf("a member is %s", w.status(c.honest[1]).Stage)
				}
			})
		})
	}
}

// Over a third can stop their section. The honest members must still take turns, or nobody could salvage the mail that they hold.
func TestMembersThatAreLedToTheLastRoundStillTakeTurns(t *testing.T) {
	t.Parallel()
	for name, round := range map[string]uint32{"a late round": math.MaxUint32 / 2, "the last round": math.MaxUint32} {
		w := newNetwork(t, 0)
		honest, hostile := w.nodes[:2], w.nodes[2:]
		ballot := &peer.Ballot{Key: w.status(honest[0]).Ref}
		ballot.Message.Position = agreement.Position{Round: round, Step: agreement.Precommit}
		for _, n := range hostile {
			n.machine = nil
			w.send(n.Key, honest[0].Key, ballot)
			w.send(n.Key, honest[1].Key, ballot)
		}
		done := make(chan struct{})
		go func() {
			defer close(done)
			w.run(time.Minute)
		}()
		select {
		case <-done:
		case <-time.After(time.Minute):
			t.Errorf("%s: a member's turn never ends", name)
		}
	}
}
