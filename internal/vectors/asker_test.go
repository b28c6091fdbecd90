package vectors

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// In these stories the verifier's own section asks to merge, and is captured. So the rule for
// merging, which starts from the own section's accepted half, cannot stand in for the one under test.

type merger struct {
	*stage
	asker, sibling chain.Trusted
}

func pledge(s *stage) *merger {
	s.t.Helper()
	m := &merger{s, s.Ask(s.At("000")), s.Accept(s.At("001"))}
	s.show("000 asks, and 001 accepts", accepted, links(since(s.Builder, len(s.Links)-2)...))
	return m
}

func (m *merger) pledges() [2]quorum.Hash { return [2]quorum.Hash{m.asker.Pledge, m.sibling.Pledge} }

// yield returns one of many, which differ in their roots.
func (m *merger) yield(root byte) chain.Link {
	return m.Sign(m.asker, chain.Statement{
		Parent: m.asker.Ref.ID, Kind: chain.Yield, Birth: m.Now, Roots: [2]quorum.Hash{{root}}, Half: &chain.Half{Pledges: m.pledges()},
	})
}

func (m *merger) renewal() chain.Link {
	return m.Sign(m.asker, chain.Statement{Parent: m.asker.Ref.ID, Birth: m.Now})
}

func (m *merger) absorption(of chain.Link) chain.Link {
	return m.Sign(m.sibling, chain.Statement{
		Parent: m.sibling.Ref.ID, Kind: chain.Absorb, Birth: m.Now, Children: []chain.Diff{{Kept: 0b1111}},
		Half: &chain.Half{Pledges: m.pledges(), Yield: of.Digest(m.Network)},
	})
}

func (m *merger) merged(yield, absorption chain.Link) *chain.Ref {
	m.t.Helper()
	key, err := chain.Merged(m.Network, [2]*chain.Key{m.asker.Key, m.sibling.Key}, [2]*chain.Statement{&yield.Statement, &absorption.Statement})
	if err != nil {
		m.t.Fatal(err)
	}
	return new(key.Ref(m.Network))
}

func absorbedYield(s *stage) {
	m := pledge(s)
	yield := m.yield(2)
	absorption := m.absorption(yield)
	s.refuse("a renewal and three yields", fork, links(m.renewal(), m.yield(1), yield, m.yield(3)))
	s.show("the sibling absorbs one of them", fork, links(absorption))
	s.show("the merged key", accepted, m.merged(yield, absorption))
	s.refuse("another yield again", fork, links(m.yield(1)))
	s.reported(m.asker)
}

func absorptionFirst(s *stage) {
	m := pledge(s)
	yield := m.yield(2)
	absorption := m.absorption(yield)
	s.refuse("a renewal and a yield", fork, links(m.renewal(), m.yield(1)))
	s.refuse("the sibling absorbs another yield", accepted, links(absorption))
	s.refuse("the first yield again", missing, links(m.yield(1)))
	s.show("the yield that is absorbed", fork, links(yield))
	s.show("the merged key", accepted, m.merged(yield, absorption))
	s.reported(m.asker)
}

func misledByAsker(s *stage) {
	m := pledge(s)
	yield := m.yield(2)
	absorption := m.absorption(yield)
	s.show("one yield alone", accepted, links(m.yield(1)))
	s.refuse("another, with its absorption", fork, links(yield, absorption))
	s.show("the merged key", missing, m.merged(yield, absorption))
	s.reported(m.asker)
}

// expiredAsker needs only an old quorum of the asker, so an absorption must not revive it.
func expiredAsker(s *stage) {
	m := pledge(s)
	s.Advance(time.Hour)
	m.sibling = s.Renew(m.sibling)
	s.show("the sibling renews its key", accepted, links(s.Last()))
	s.Now = m.asker.Expiry(s.Network)
	yield := m.yield(1)
	absorption := m.absorption(yield)
	s.refuse("a renewal and a yield", fork, links(m.renewal(), yield))
	s.refuse("the sibling's absorption", accepted, links(absorption))
	s.show("the merged key", missing, m.merged(yield, absorption))
}

// unprovedAbsorption has an old quorum of the sibling choose a side.
func unprovedAbsorption(s *stage) {
	m := pledge(s)
	s.Advance(time.Hour)
	m.asker = s.Renew(m.asker)
	s.show("the asker renews its key", accepted, links(s.Last()))
	s.Now = m.sibling.Expiry(s.Network)
	yield := m.yield(1)
	absorption := m.absorption(yield)
	s.refuse("a renewal and a yield", fork, links(m.renewal(), yield))
	s.refuse("an absorption under an expired key", missing, links(yield, absorption))
	s.show("the merged key", missing, m.merged(yield, absorption))
}

func misfitAbsorption(s *stage) {
	m := pledge(s)
	stray := m.yield(1).Statement
	stray.Half.Pledges[1] = quorum.Hash{1}
	yield := s.Sign(m.asker, stray)
	s.refuse("a renewal, and a yield to another pledge", fork, links(m.renewal(), yield))
	s.refuse("the absorption names that yield", accepted, links(m.absorption(yield)))
	s.refuse("which is still not accepted", missing, links(yield))
}

func earlyYield(s *stage) {
	m, now := pledge(s), s.Now
	s.Advance(s.Network.Params.Skew + time.Millisecond)
	yield := m.yield(1)
	s.Now = now
	absorption := m.absorption(yield)
	s.refuse("too early, though it is absorbed", fork, links(m.renewal(), yield, absorption))
	s.Advance(time.Millisecond)
	s.show("just in time", fork, links(yield))
	s.show("the merged key", accepted, m.merged(yield, absorption))
}

// earlierFork pins a limit: the absorption confirms the yield, but not the links behind it.
func earlierFork(s *stage) {
	m := pledge(s)
	forked, renewal := m.asker, m.renewal()
	m.asker = s.Change(forked)
	s.refuse("a renewal and a change", fork, links(renewal, s.Last()))
	yield := m.yield(1)
	absorption := m.absorption(yield)
	s.refuse("a yield after the change, and its absorption", missing, links(yield, absorption))
	s.show("the merged key", missing, m.merged(yield, absorption))
	s.reported(forked)
}
