// Package merge is a node's part in the merge of its section with the sibling.
//
// A merge can block, as any atomic commit can, so the section that needs the merge bears the risk.
// Each step is a link, which package handover makes.
//
//	the section that is short           its sibling
//	Ask, and goes on serving     ->     copies the root of the asker's key
//	                             <-     Accept, and goes on serving
//	Yield, and stops             ->     copies the state that was yielded
//	                                    Absorb, with its own roster
//
// The sibling seals only when it holds all that it needs, so nothing that happens to the asker can stop the sibling.
package merge

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// Merge follows the sibling's pledges, mirrors its state, and keeps its nodes' requests for a place.
type Merge struct {
	env       *env.Env
	atlas     *atlas.Atlas
	trust     *trust.Trust
	repair    *repair.Repair
	door      *admission.Door
	applicant *admission.Applicant
	standing  *term.Standing
	term      *term.Term

	heirs map[quorum.PublicKey]peer.Join // the requests of the sibling's nodes, which outlast a term

	mirror    *repair.Copy // of the sibling's state
	mirroring quorum.Hash  // the sibling's key or yielding statement that names that state
	askedAt   chain.Ref    // the last of the sibling's keys under which the node has asked for a place
	passedOn  []peer.Join  // to each leader, so an absorption must list them
}

// New returns a node's part in merges. The applicant holds the node's ticket.
func New(p term.Parts, applicant *admission.Applicant) *Merge {
	return &Merge{
		env: p.Env, atlas: p.Atlas, trust: p.Trust, repair: p.Repair, door: p.Door, applicant: applicant,
		standing: p.Standing, term: p.Term, heirs: map[quorum.PublicKey]peer.Join{},
	}
}

// Begin drops what belonged to the last term.
func (m *Merge) Begin() {
	m.mirror, m.mirroring, m.askedAt, m.passedOn = nil, quorum.Hash{}, chain.Ref{}, nil
}

// Changed follows the sibling to its latest key.
func (m *Merge) Changed() {
	if sibling, ok := m.Partner(); ok && m.askedAt != sibling.Ref {
		m.askedAt = sibling.Ref
		m.AskForPlace()
	}
	m.updateMirror()
}

// sibling returns the section with which this one could merge.
func (m *Merge) sibling() (*atlas.Section, bool) {
	for i := range m.atlas.Neighbours() {
		if s := &m.atlas.Neighbours()[i]; s.Prefix == m.term.Prefix.Sibling() {
			return s, true
		}
	}
	return nil, false
}

// Partner returns the sibling, once one of the two sections has asked and the other has accepted.
func (m *Merge) Partner() (*atlas.Section, bool) {
	t := m.term
	sibling, ok := m.sibling()
	return sibling, ok && (t.Asking() && sibling.Absorbs || t.Absorbs && sibling.Asking())
}

// guest returns the sibling, if it has asked and this section is the one to take it in.
func (m *Merge) guest() (*atlas.Section, bool) {
	sibling, ok := m.sibling()
	return sibling, ok && sibling.Asking() && (m.term.Absorbs || m.term.Allows(chain.Accept))
}

// Hosting reports whether the sibling has asked, and this section is the one to take it in.
func (m *Merge) Hosting() bool {
	_, hosting := m.guest()
	return hosting
}

// Bound reports whether a neighbour has asked to merge with the side that this section is on, and whether that side
// has split. A side that has split must merge first, deepest sections first.
func (m *Merge) Bound() (bound, split bool) {
	for _, s := range m.atlas.Neighbours() {
		if s.Asking() && s.Prefix.Sibling().Covers(m.term.Prefix) {
			bound, split = true, split || s.Prefix.Len() < m.term.Prefix.Len()
		}
	}
	return bound, split
}

// MustAsk reports whether the section is to ask, whatever its size, so that a section further up can merge.
func (m *Merge) MustAsk() bool {
	_, split := m.Bound()
	return split && chain.Side(m.term.Prefix) == 1
}

// pledges returns the two sides' pledges, as the halves of their merge name them.
func (m *Merge) pledges(sibling *atlas.Section) (pledges [2]quorum.Hash) {
	side := chain.Side(m.term.Prefix)
	pledges[side], pledges[1-side] = m.term.Pledge, sibling.Pledge
	return pledges
}

// Yielded returns the link by which the sibling has yielded to this section.
func (m *Merge) Yielded() (*chain.Link, bool) {
	sibling, ok := m.Partner()
	if !ok || !m.term.Absorbs {
		return nil, false
	}
	link, linked := m.atlas.Successor(sibling.Ref.ID)
	return link, linked && link.Kind == chain.Yield && link.Half.Pledges == m.pledges(sibling)
}

// updateMirror keeps the ledger in sync with the latest state that a sibling which has asked has named.
func (m *Merge) updateMirror() {
	t := m.term
	sibling, ok := m.guest()
	if !ok || !t.Synced() || sibling.Census == nil {
		return
	}
	if t.Distant {
		return
	}
	name, root := sibling.Ref.ID, sibling.Root
	if link, ok := m.Yielded(); ok {
		name, root = link.Digest(m.env.Net), link.Roots[0]
	}
	if name == m.mirroring {
		return
	}
	m.repair.Copies.Stop(m.mirror)
	// This section's members are asked as readily, since the sibling may die when only some of them have its state.
	sources := slices.Concat(t.Sources(*sibling), t.Sources(t.Section))
	m.env.Rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	m.mirroring, m.mirror = name, m.repair.Copies.Start(&repair.Copy{
		Purpose: repair.Mirror, Root: root, Scope: sibling.Prefix, Sources: sources,
		Background: name == sibling.Ref.ID || !t.Member, // the sibling's mail waits once it has yielded
	})
}

// MirrorRoot returns the root of the sibling's state that the node has begun to copy in this term, if any.
func (m *Merge) MirrorRoot() (root quorum.Hash, ok bool) {
	if m.mirror == nil {
		return root, false
	}
	return m.mirror.Root, true
}

// Mirrored returns the sibling's key or yielding statement whose state this node holds, together with the sibling's
// history. Otherwise it returns zero.
func (m *Merge) Mirrored() quorum.Hash {
	if sibling, ok := m.guest(); ok && m.mirror.Complete() && m.trust.Rooted(sibling.Ref) {
		return m.mirroring
	}
	return quorum.Hash{}
}

// Step returns the next link of a merge, other than asking, and whether the section could make it now.
func (m *Merge) Step() (chain.Kind, bool) {
	mirrored := m.Mirrored()
	if link, ok := m.Yielded(); ok {
		// A captured sibling may have registered another successor, and the anchors would then refuse the absorption.
		enterable := m.term.YieldHeld || !m.env.Net.Bound(m.env.Now, m.term.Key)
		return chain.Absorb, enterable && mirrored == link.Digest(m.env.Net)
	}
	if _, ok := m.Partner(); ok {
		return chain.Yield, m.term.Asking()
	}
	return chain.Accept, mirrored != quorum.Hash{}
}

// Fill fills in what a proposal says about the sibling.
func (m *Merge) Fill(p *successor.Proposal) {
	if sibling, ok := m.Partner(); ok && p.Kind.Merges() {
		p.Half = &chain.Half{Pledges: m.pledges(sibling)}
		if p.Kind == chain.Absorb {
			p.Half.Yield = m.mirroring
			// Newcomers wait for the next link. One of them may be an heir too, and nobody would vote for that.
			p.Heirs, p.Joins = m.Heirs(sibling), nil
		}
	}
}

// Check compares a proposed step of a merge with what this node knows of the sibling.
func (m *Merge) Check(p *successor.Proposal) error {
	if p.Kind == chain.Accept {
		if !m.Hosting() {
			return errors.New("the sibling has not asked")
		}
		return nil
	}
	sibling, ok := m.Partner()
	if !ok || p.Half.Pledges != m.pledges(sibling) {
		return errors.New("the sibling has made no such pledge")
	}
	if step, ready := m.Step(); p.Kind != step || !ready || (step == chain.Absorb && p.Half.Yield != m.mirroring) {
		return errors.New("this node does not hold what the sibling has yielded")
	}
	for _, heir := range p.Heirs {
		if !brings(sibling, &heir) {
			return errors.New(
				"the sibling does not list a node that it is said to bring, or that node has not asked in this merge")
		}
	}
	if p.Kind == chain.Absorb && !fairTo(sibling, m.demanded(), p.Heirs) {
		return errors.New("the sibling's nodes are out of order, or one is left out")
	}
	return nil
}
