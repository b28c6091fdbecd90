package membership

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// A merge can block, as any atomic commit can, so the section that needs it bears the risk.
//
//	the section that is short           its sibling
//	Ask, and goes on serving     ->     copies the root of the asker's key
//	                             <-     Accept, and goes on serving
//	Yield, and stops             ->     copies the state that was yielded
//	                                    Absorb, with its own roster
//
// The sibling seals only when it holds all that it needs, so nothing that happens to the asker can stop it.

// sibling returns the section with which this one could merge.
func (m *Membership) sibling() (*atlas.Section, bool) {
	for i := range m.atlas.Neighbours() {
		if s := &m.atlas.Neighbours()[i]; s.Prefix == m.term.Prefix.Sibling() {
			return s, true
		}
	}
	return nil, false
}

// partner returns the sibling, once one of the two has asked and the other has accepted.
func (m *Membership) partner() (*atlas.Section, bool) {
	t := m.term
	sibling, ok := m.sibling()
	return sibling, ok && (t.Asking() && sibling.Absorbs || t.Absorbs && sibling.Asking())
}

// guest returns the sibling, if it has asked and this section is the one to take it in.
func (m *Membership) guest() (*atlas.Section, bool) {
	sibling, ok := m.sibling()
	return sibling, ok && sibling.Asking() && (m.term.Absorbs || m.term.Allows(chain.Accept))
}

// bound reports whether a neighbour has asked to merge with the side that this
// section is on, and whether that side has split. If so it must merge first, deepest sections first.
func (m *Membership) bound() (bound, split bool) {
	for _, s := range m.atlas.Neighbours() {
		if s.Asking() && s.Prefix.Sibling().Covers(m.term.Prefix) {
			bound, split = true, split || s.Prefix.Len() < m.term.Prefix.Len()
		}
	}
	return bound, split
}

// mustAsk reports whether the section is to ask, whatever its size, so that a section further up can merge.
func (m *Membership) mustAsk() bool {
	_, split := m.bound()
	return split && chain.Side(m.term.Prefix) == 1
}

// pledges returns the two sides' pledges, as the halves of their merge name them.
func (m *Membership) pledges(t *term, sibling *atlas.Section) (pledges [2]quorum.Hash) {
	side := chain.Side(t.Prefix)
	pledges[side], pledges[1-side] = t.Pledge, sibling.Pledge
	return pledges
}

// yielded returns the link by which the sibling has yielded to this section.
func (m *Membership) yielded(t *term) (*chain.Link, bool) {
	sibling, ok := m.partner()
	if !ok || !t.Absorbs {
		return nil, false
	}
	link, linked := m.atlas.Successor(sibling.Ref.ID)
	return link, linked && link.Kind == chain.Yield && link.Half.Pledges == m.pledges(t, sibling)
}

// mirror keeps the ledger level with the latest state that a sibling which has asked has named.
func (m *Membership) mirror(t *term) {
	sibling, ok := m.guest()
	if !ok || !t.synced() || sibling.Census == nil {
		return
	}
	if t.distant {
		return
	}
	name, root := sibling.Ref.ID, sibling.Root
	if link, ok := m.yielded(t); ok {
		name, root = link.Digest(m.env.Net), link.Roots[0]
	}
	if name == t.mirroring {
		return
	}
	m.repair.Stop(t.mirror)
	// Fellow members are asked as readily, since the sibling may die when only some of them have its state.
	sources := slices.Concat(m.sources(*sibling), m.sources(t.Section))
	m.env.Rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	t.mirroring, t.mirror = name, m.repair.Start(&repair.Copy{
		Purpose: repair.Mirror, Root: root, Scope: sibling.Prefix, Sources: sources,
		Background: name == sibling.Ref.ID || !t.member, // the sibling's mail waits once it has yielded
	})
}

// mirrored returns the sibling's key or yielding statement whose state this node holds, with the sibling's history, or else zero.
func (m *Membership) mirrored(t *term) quorum.Hash {
	if sibling, ok := m.guest(); ok && t.mirror.Complete() && m.trust.Rooted(sibling.Ref) {
		return t.mirroring
	}
	return quorum.Hash{}
}

// mergeStep returns the link of a merge that the section could make now, other than asking.
func (m *Membership) mergeStep(t *term) (chain.Kind, bool) {
	mirrored := m.mirrored(t)
	if link, ok := m.yielded(t); ok {
		return chain.Absorb, mirrored == link.Digest(m.env.Net)
	}
	if _, ok := m.partner(); ok {
		return chain.Yield, t.Asking()
	}
	return chain.Accept, mirrored != quorum.Hash{}
}

// pledge fills in what a proposal says about the sibling.
func (m *Membership) pledge(t *term, p *Proposal) {
	if sibling, ok := m.partner(); ok && p.Kind.Merges() {
		p.Half = &chain.Half{Pledges: m.pledges(t, sibling)}
		if p.Kind == chain.Absorb {
			p.Half.Yield = t.mirroring
			// Newcomers wait for the next link. One of them may be an heir too, and nobody would vote for that.
			p.Heirs, p.Joins = m.heirsOf(t, sibling), nil
		}
	}
}

// fitsSibling checks a proposed step of a merge against what this node knows of the sibling.
func (m *Membership) fitsSibling(t *term, p *Proposal) error {
	if p.Kind == chain.Accept {
		if _, ok := m.guest(); !ok {
			return errors.New("the sibling has not asked")
		}
		return nil
	}
	sibling, ok := m.partner()
	if !ok || p.Half.Pledges != m.pledges(t, sibling) {
		return errors.New("the sibling has made no such pledge")
	}
	if step, ready := m.mergeStep(t); p.Kind != step || !ready || (step == chain.Absorb && p.Half.Yield != t.mirroring) {
		return errors.New("this node does not hold what the sibling has yielded")
	}
	for _, heir := range p.Heirs {
		if !brings(sibling, &heir) {
			return errors.New("the sibling does not list a node that it is said to bring, or that node has not asked in this merge")
		}
	}
	if p.Kind == chain.Absorb && !fairTo(sibling, m.demanded(t), p.Heirs) {
		return errors.New("the sibling's nodes are out of order, or one is left out")
	}
	return nil
}

// fairTo reports whether some heirs are in the sibling's order, and include some others as far as there is room.
func fairTo(sibling *atlas.Section, demanded, heirs []peer.Join) bool {
	listed := 0
	for _, node := range sibling.Nodes() {
		same := func(heir peer.Join) bool { return heir.Contact.Key == node.Key }
		if listed < len(heirs) && same(heirs[listed]) {
			listed++
		} else if listed < maxReserves && slices.ContainsFunc(demanded, same) && !slices.ContainsFunc(heirs[:listed], same) {
			return false
		}
	}
	return listed == len(heirs)
}

// passOnHeirs gives a leader the requests that this member will demand of it. Those are fixed at its first
// Ready for the absorption, or a node of the sibling could spoil each turn by asking some members late.
func (m *Membership) passOnHeirs(t *term, leader chain.Contact) {
	if step, ready := m.mergeStep(t); step == chain.Absorb && ready && t.passedOn == nil {
		sibling, _ := m.partner()
		t.passedOn = m.heirsOf(t, sibling)
	}
	for i := range t.passedOn {
		m.env.Send(leader, &t.passedOn[i])
	}
}

// demanded returns those of them whose tickets no honest leader's clock can show to have expired.
func (m *Membership) demanded(t *term) []peer.Join {
	latest := timer.Later(m.env.Now.Add(m.env.Net.Params.Skew), t.Birth)
	return slices.DeleteFunc(slices.Clone(t.passedOn), func(heir peer.Join) bool { return m.door.Check(latest, &heir) != nil })
}

// brings reports whether the sibling lists an heir, whose request is for this merge. It checks neither signature nor ticket.
func brings(sibling *atlas.Section, heir *peer.Join) bool {
	node, listed := sibling.Find(heir.Contact.Key)
	return listed && node.Address == heir.Address && heir.Pledge == sibling.Pledge
}

// knockNextDoor asks for a place in the section that is to absorb this node's. A section can
// list any key at any address, so each of its nodes must show that it holds its own, and its ticket.
func (m *Membership) knockNextDoor(t *term) {
	sibling, ok := m.sibling()
	if !ok || !t.Asking() || m.leaving {
		return
	}
	if _, held, ok := m.applicant.Entry(); ok {
		m.env.SendAll(sibling.Members, m.signedJoin(held, t.Pledge))
	}
}

// welcome takes such a request, from the node or from a member.
func (m *Membership) welcome(from quorum.PublicKey, join *peer.Join) {
	sibling, ok := m.guest()
	if !ok || !brings(sibling, join) {
		return
	}
	heir := join.Contact.Key
	known := m.heirs[heir]
	// Only the node itself can replace a request that is still good, since a member might pass on an older one.
	if from != heir && (!m.term.Roster.Has(from) || brings(sibling, &known) && m.ticketed(&known)) {
		return
	}
	if !known.Equal(join) && m.ticketed(join) && join.Signed(m.env.Net) {
		m.heirs[heir] = *join
	}
}

// heirsOf returns those of the sibling's nodes that have asked for a place, in the sibling's order.
func (m *Membership) heirsOf(t *term, sibling *atlas.Section) (heirs []peer.Join) {
	for _, node := range distinct(sibling.Nodes()) {
		heir, asked := m.heirs[node.Key]
		_, present := t.Find(node.Key)
		if asked && !present && brings(sibling, &heir) && sibling.Prefix.Contains(node.Address) && m.ticketed(&heir) {
			heirs = append(heirs, heir)
		}
	}
	return heirs[:min(len(heirs), maxReserves)]
}
