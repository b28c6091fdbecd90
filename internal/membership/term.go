package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/agreement"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/repair"
	"github.com/lanternet/lanternet/internal/trust"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// lateAfter is how long a new member tries its parents alone before it also
	// asks its fellows. They have nothing to add unless the parents have gone.
	lateAfter = 1500 * time.Millisecond
	// heralds is how many members tell each reserve of a new key.
	heralds = 3
	// strandedAfter is how long a restarted member waits for a quorum before it sets about serving readers without one.
	strandedAfter = 10 * time.Second
)

// term is the node's time under one key.
type term struct {
	atlas.Section
	began   time.Time
	wanted  time.Time // when it first had a reason for a successor
	member  bool
	follows bool // on another that the node has served under
	synced  bool // a member has activated, or a reserve has caught up
	shed    bool // no streams from beyond the section are left
	goals   []*repair.Goal
	late    env.Timer

	sibling       chain.Ref // whose streams are being synced for a merge
	siblingGoal   *repair.Goal
	siblingSynced bool
	askers        []quorum.PublicKey // who wants this node's Ready, once it is

	agreement *agreement.Agreement
	wake      env.Timer // for the agreement
	review    env.Timer // for seeing whether one is needed
	judged    map[quorum.Hash]bool
	gathering *gathering

	nonce      *quorum.Nonce // for a share of the link
	commitment *quorum.Commitment

	decided   *chain.Statement
	linkVotes map[quorum.PublicKey]*peer.LinkVote // that came before the decision
	tally     *quorum.Tally
	link      *chain.Link
	resend    env.Timer
	voters    quorum.Seats
	impatient bool      // the link no longer waits for shares
	collects  bool      // others send their votes to this node alone, and wait for the link
	shares    env.Timer // for how long the link waits to be joint
}

// begin ends the last term and starts one under a new key.
func (m *Membership) begin(own atlas.Section) {
	last := m.term
	for _, g := range append(last.goals, last.siblingGoal) {
		m.repair.Stop(g)
	}
	for _, timer := range []*env.Timer{&last.late, &last.wake, &last.review, &last.resend, &last.shares} {
		m.env.Stop(timer)
	}
	m.stopGathering()
	t := &term{
		Section: own, began: m.env.Now, member: own.Roster.Has(m.env.Self.Key),
		judged: map[quorum.Hash]bool{}, linkVotes: map[quorum.PublicKey]*peer.LinkVote{},
	}
	m.term = t
	if last.Key != nil && last.Ref != own.Ref {
		m.succeed(last)
	}
	if !t.member {
		m.atlas.Unseat()
	}
	if own.Census == nil {
		return // it is being fetched, and the term begins again with it
	}
	m.roll(own.Census)
	m.admissible() // or one that was admitted, and soon leaves, would be admitted again
	node, present := own.Census.Find(m.env.Self.Key)
	if !present {
		return
	}
	if node.Address != m.Address {
		m.Address = node.Address // the section's word counts, if this disk has an older story
		m.save()
		m.atlas.Move(m.Address, chain.Neighbourhood)
	}
	m.inherited = m.inherited || m.trust.Inherit(own)
	m.sync(t)
}

// succeed notes a change of key, and tells those who took no part in it.
func (m *Membership) succeed(last *term) {
	t, counters := m.term, &m.env.Counters
	if !last.Prefix.Overlaps(t.Prefix) || (!last.member && !last.synced) {
		return
	}
	t.follows = true
	m.env.Log.Info("new section key", "key", t.Ref, "members", len(t.Roster))
	counters.Handovers++
	switch {
	case t.Prefix.Len() > last.Prefix.Len():
		counters.Splits++
	case t.Prefix.Len() < last.Prefix.Len():
		counters.Merges++
	}
	if m.fruitless++; t.Key.Census != last.Key.Census || t.Pledge != last.Pledge || t.Birth.Sub(last.Birth) >= m.env.Net.Params.Renewal {
		m.fruitless = 0
	}
	if t.Pledged() && t.Pledge == last.Pledge {
		t.siblingSynced = last.siblingSynced
	}
	if last.link != nil {
		if _, kept := m.atlas.Successor(last.Ref.ID); !kept {
			// Fakes pushed it out while it awaited a checkpoint, and only this section keeps its history.
			m.atlas.Accept(&chain.Proof{Links: []chain.Link{*last.link}})
		}
		others := slices.DeleteFunc(slices.Concat(last.Nodes(), t.Nodes()), func(node chain.Node) bool {
			told := last.Roster.Has(node.Key) && last.link.Kind != chain.Merge
			return told || trust.Rank(last.Roster, m.env.Self.Key, node.Key) >= heralds
		})
		m.env.SendAll(distinct(others), m.trust.Greeting(false))
	}
}

func distinct(nodes []chain.Node) []chain.Node {
	seen := map[quorum.PublicKey]bool{}
	return slices.DeleteFunc(nodes, func(node chain.Node) bool {
		repeat := seen[node.Key]
		seen[node.Key] = true
		return repeat
	})
}

// sync starts whatever the node must merge before it counts under the term's key.
func (m *Membership) sync(t *term) {
	pursue := func(g *repair.Goal) {
		t.goals = append(t.goals, g)
		m.repair.Start(g)
	}
	done := func() { m.activate(t) }
	fellows := &repair.Goal{From: t.Section, Scope: t.Prefix, Need: t.Roster.Witnesses(), Done: done}
	fellows.Handover = t.member && !m.Holds(t.Ref, false)
	parents, known := m.atlas.Parents(t.Key)
	switch {
	case t.member && m.Holds(t.Ref, false):
		// After a restart the disk may be old. A quorum has all that was ever certified.
		fellows.Need = t.Roster.Quorum() - 1
		pursue(fellows)
		m.env.Set(&t.late, strandedAfter, func() {
			pursue(&repair.Goal{From: t.Section, Scope: t.Prefix, Need: t.Roster.Witnesses(), Done: func() { m.witness(t) }})
		})
		return
	case !known || len(parents) == 0, !t.member && (len(parents) > 1 || !m.repair.Reported(parents[0].Ref)):
		pursue(fellows)
		return
	}
	m.env.Set(&t.late, lateAfter+4*m.env.Lag(), func() { pursue(fellows) })
	remaining := len(parents)
	for _, parent := range parents {
		g := &repair.Goal{From: m.atlas.Section(parent), Scope: t.Prefix, Sealed: true, Handover: true, Need: parent.Roster.Quorum()}
		if link, ok := m.atlas.Successor(parent.Ref.ID); ok {
			g.First = link.Certificate.Signers // they are a quorum, and had sealed a moment ago
		}
		if t.Prefix.Covers(parent.Prefix) {
			g.Scope = parent.Prefix
		}
		if !t.member {
			g.Need = parent.Roster.Witnesses() // it signs nothing, and syncs again when it is seated
		} else if parent.Roster.Has(m.env.Self.Key) && m.Holds(parent.Ref, true) {
			g.Need--
		}
		g.Done = func() {
			if remaining--; remaining == 0 {
				done()
			}
		}
		pursue(g)
	}
}

// witness keeps a section readable that has lost its quorum. The node has synced with
// enough members to meet every quorum, though not to be sure that one of those is honest.
func (m *Membership) witness(t *term) {
	if _, sealed := m.savedAgreement(t).Decision(); !sealed && !t.synced && t.link == nil && t.Ref == m.atlas.Own().Ref {
		m.atlas.Witness()
	}
}

func (m *Membership) activate(t *term) {
	if t != m.term || t.synced || t.Ref != m.atlas.Own().Ref {
		return
	}
	t.synced = true
	m.env.Stop(&t.late)
	for _, g := range t.goals {
		m.repair.Stop(g)
	}
	if t.member {
		if !slices.Contains(m.Held, t.Ref) {
			if len(m.Held) == maxHeld {
				oldest := m.Held[0]
				m.forget(func(key chain.Ref) bool { return key == oldest })
			}
			m.Held = append(m.Held, t.Ref)
			m.save()
		}
		m.atlas.Activate()
		m.resumeAgreement(t)
		m.env.Log.Debug("activated", "key", t.Ref, "took", m.env.Now.Sub(t.began))
		// Those who left wait to hear this before they go, so it must be true after a crash too.
		hello := m.trust.Greeting(false)
		hello.Serving = true
		m.env.PromiseAll(m.departed(t), hello)
	}
	m.Changed()
}

// departed returns those who hold state that they may drop once a quorum has activated: the
// parents' members who are no longer in the section or, after a split, all of them.
func (m *Membership) departed(t *term) (nodes []chain.Node) {
	parents, _ := m.atlas.Parents(t.Key)
	for _, parent := range parents {
		for _, node := range m.atlas.Section(parent).Members {
			if _, stays := t.Find(node.Key); !stays || !t.Prefix.Covers(parent.Prefix) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// partner returns the sibling, once both sides have committed to merge.
func (m *Membership) partner() (*atlas.Section, bool) {
	for i := range m.atlas.Neighbours() {
		if s := &m.atlas.Neighbours()[i]; s.Prefix == m.term.Prefix.Sibling() && s.Pledged() && m.term.Pledged() {
			return s, true
		}
	}
	return nil, false
}

// bound reports whether a neighbour has committed to merge with the side that
// this section is on. All sections there must then merge, deepest first.
func (m *Membership) bound() bool {
	return slices.ContainsFunc(m.atlas.Neighbours(), func(s atlas.Section) bool {
		return s.Pledged() && s.Prefix.Sibling().Covers(m.term.Prefix)
	})
}

// approachSibling syncs the other side of a merge while both still serve, so that the pause is short.
func (m *Membership) approachSibling() {
	t := m.term
	sibling, ok := m.partner()
	if !ok || !t.synced || t.siblingSynced || sibling.Census == nil || sibling.Ref == t.sibling || !m.trust.Rooted(sibling.Ref) {
		return
	}
	m.repair.Stop(t.siblingGoal)
	t.sibling = sibling.Ref
	t.siblingGoal = &repair.Goal{From: *sibling, Scope: sibling.Prefix, Need: sibling.Roster.Witnesses(), Done: func() {
		t.siblingSynced, m.fruitless = true, 0
		m.consider()
	}}
	m.repair.Start(t.siblingGoal)
	m.trust.Inherit(*sibling)
}

// Prepare answers a leader with this node's Ready, now or once it has synced.
func (m *Membership) Prepare(from quorum.PublicKey, p *peer.Prepare) {
	t := m.term
	if m.early(from, p.Key, func() { m.Prepare(from, p) }) || !t.Roster.Has(from) {
		return
	}
	if !slices.Contains(t.askers, from) {
		t.askers = append(t.askers, from)
	}
	m.answerAskers()
}

func (m *Membership) answerAskers() {
	t := m.term
	if !t.synced || len(t.askers) == 0 || (!t.member && !m.trust.Rooted(t.Ref)) {
		return
	}
	ready := &peer.Ready{Node: m.env.Self.Key, Sibling: t.siblingSynced}
	if t.member {
		ready.Silent, ready.Recent, ready.Commitment = m.silent(), m.recentJoins(), m.commit(t)
	}
	ready.Signature = m.env.Sign(ready.Digest(m.env.Net, t.Ref.ID))
	for _, asker := range t.askers {
		m.env.Send(chain.Contact{Key: asker}, ready)
	}
	t.askers = nil
}

// early reports whether a message is not for the present term. One for a later
// term waits for it, and the sender of one for an earlier term is told.
func (m *Membership) early(from quorum.PublicKey, key chain.Ref, again func()) bool {
	t := m.term
	switch {
	case !m.Placed || !key.Prefix.Contains(m.Address):
	case key == t.Ref && t.Census != nil:
		return false
	case key.Generation < t.Ref.Generation:
		m.env.Mention([]chain.Node{{Contact: chain.Contact{Key: from}}}, m.trust.Greeting(false))
	default:
		m.atlas.Await(again)
		if key != t.Ref && key != m.atlas.Own().Ref {
			m.trust.Await(key, from, func() {})
		}
	}
	return true
}
