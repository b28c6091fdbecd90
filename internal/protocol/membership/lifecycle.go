package membership

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
)

// A term goes begin, adopt, catchUp, activate. A member signs nothing under a key before it has activated,
// and it activates only when it holds the key's root and has caught up.

// heralds is how many members tell each reserve of a new key.
const heralds = 3

// begin ends the last term and starts one under a new key.
func (m *Membership) begin(own atlas.Section) {
	t, s := m.term, m.standing
	m.repair.Rebase(chain.Ref{})
	m.env.Stop(&m.stranded)
	t.Precopy.Stop()
	last := t.Begin(own)
	m.adoption = nil
	m.Recovery.Begin()
	m.merge.Begin()
	m.taker.Begin()
	m.sweeper.Begin()
	m.Roster.Begin()
	m.Leaver.Begin()
	m.Register.Begin()
	m.Handover.Begin()
	if last.Key != nil && last.Ref != own.Ref {
		m.succeed(last)
	}
	if !t.Member {
		m.atlas.Unseat()
	}
	m.Pads.ask()
	if own.Census == nil {
		return // it is being fetched, and the term begins again with it
	}
	peers := t.Peers()
	m.Health.Follow(peers)
	m.Recovery.Follow(peers)
	m.Roster.Follow(peers)
	node, present := own.Census.Find(m.env.Self.Key)
	if !present {
		return
	}
	m.Recovery.Disk.Outlive()
	m.Handover.Schedule.ResumeWait()
	if node.Address != s.Address {
		m.Recovery.Disk.NoteRollback()
		s.Address = node.Address // the section's word counts, if this disk has an older story
		s.Save()
		m.atlas.Move(s.Address, chain.Neighbourhood)
	}
	m.merge.PruneHeirs()
	m.setDistant(m.farFromSeat())
	based := s.Adopted != (chain.Ref{}) && m.atlas.Table.Based()
	if own.Interim() && s.Adopted != t.Ref && based {
		s.Adopt(t.Ref) // the ledger has grown from this very root, and all its evidence still counts
	}
	if s.Adopted != t.Ref || !m.atlas.Table.Based() {
		m.startAdoption()
	}
	m.catchUp()
}

// succeed notes a change of key, and tells the nodes that took no part in it.
func (m *Membership) succeed(last *term.Term) {
	t, counters := m.term, &m.env.Counters
	if !last.Prefix.Overlaps(t.Prefix) || (!last.Member && !last.Synced()) {
		return
	}
	t.Follows = true
	m.env.Log.Info("new section key", "key", t.Ref, "members", len(t.Roster))
	counters.Handovers++
	switch {
	case t.Prefix.Len() > last.Prefix.Len():
		counters.Splits++
	case t.Prefix.Len() < last.Prefix.Len():
		counters.Merges++
	}
	m.Handover.Schedule.NoteSuccession(last)
	if last.Link == nil {
		return
	}
	if _, kept := m.atlas.Successor(last.Ref.ID); !kept {
		// Fakes pushed the link out while it awaited a checkpoint, and only this section keeps its history.
		m.atlas.Accept(&chain.Proof{Links: []chain.Link{*last.Link}})
	}
	others := slices.DeleteFunc(slices.Concat(last.Nodes(), t.Nodes()), func(node chain.Node) bool {
		told := last.Roster.Has(node.Key) && last.Link.Kind != chain.Yield
		return told || trust.Rank(last.Roster, m.env.Self.Key, node.Key) >= heralds
	})
	m.env.SendAll(term.Distinct(others), m.trust.NewHello(false))
}

// startAdoption starts to fetch as much of the key's root as the node needs.
func (m *Membership) startAdoption() {
	t := m.term
	c := &repair.Copy{Purpose: repair.Adopt, Root: t.Root, Scope: t.Prefix, Sources: t.Sources(t.Section)}
	c.Background = !t.Member
	if t.Distant {
		c.Purpose = repair.AdoptTable
	}
	t.Phase, m.adoption = term.Adopting, m.repair.Copies.Start(c)
}

// catchUp takes a node that is listed through the phases before it serves.
func (m *Membership) catchUp() {
	t := m.term
	if t.Census == nil || !m.atlas.Settled() {
		return
	}
	if t.Phase == term.Adopting && (m.adoption.Complete() || m.adoption == nil) {
		m.adopt()
	}
	if t.Phase != term.CatchingUp {
		return
	}
	if m.Recovery.CatchUp.Complete() {
		m.activate()
	} else if !m.stranded.Running() {
		m.witness()
	}
}

// adopt notes that the ledger covers the key's root or, at a distant reserve, that it has grown from none.
func (m *Membership) adopt() {
	t := m.term
	adopted := t.Ref
	if t.Distant {
		adopted = chain.Ref{}
		m.atlas.Rebase()
	}
	if m.standing.Adopted != adopted {
		m.standing.Adopt(adopted)
		m.ledger.Versions.Retain(false)
		m.ledger.ConfirmOutboxes()
	}
	t.Phase = term.CatchingUp
	m.repair.Rebase(adopted)
	if m.Recovery.Disk.Current() || t.Distant {
		return
	}
	m.Recovery.Start()
	m.env.Set(&m.stranded, recovery.StrandedAfter, m.catchUp)
}

// witness keeps a section readable that has lost its quorum. The node and those that it has copied meet
// every quorum, though not to be sure that one of those is honest and remembers. It signs toward no receipt.
func (m *Membership) witness() {
	t := m.term
	enough := t.Member && 1+m.Recovery.CatchUp.Copied() >= t.Roster.Witnesses()
	open := !m.standing.RolledBack && m.standing.Frozen == nil && t.Link == nil
	if enough && open && !m.atlas.Witnessing() {
		m.atlas.Witness()
	}
}

// activate has a node that has caught up serve under its key.
func (m *Membership) activate() {
	t := m.term
	late := !m.Recovery.CatchUp.Started() && m.atlas.Age(t.Key) > term.Tick(m.env)
	m.Recovery.CaughtUp()
	t.Phase = term.Serving
	m.env.Stop(&m.stranded)
	if t.Member {
		m.takeSeat()
	} else {
		m.atlas.StandBy()
	}
	if m.standing.RolledBack {
		m.Recovery.Rollback.Start()
		m.updateRollback()
	}
	if late {
		m.repair.Nudge() // the others have been storing mail since that root
	}
	m.Changed()
}

// takeSeat lets a member sign mail, unless it is still recovering, and starts its part in the next handover.
func (m *Membership) takeSeat() {
	t, r := m.term, m.Recovery
	m.standing.Hold(t.Ref)
	r.CheckVotes()
	if m.standing.RolledBack {
		m.atlas.Seal() // it only helps to close the key
	} else {
		m.atlas.Activate()
		if !r.Disk.Current() || r.VoteCheck.Pending() {
			m.atlas.Seal() // the key has been decided or is being closed, and the seal may be what it has forgotten
		}
	}
	if r.VoteCheck.Pending() {
		// Mail may be waiting for this member. So once the others have had time to answer, the chores ask for a new key.
		m.env.Set(&m.chore, term.Tick(m.env)/4, m.tick)
	}
	m.repair.Fence.Announce()
	m.Handover.Activate()
	m.env.Log.Debug("activated", "key", t.Ref, "took", m.env.Now.Sub(t.Began))
	// Those who left wait to hear this before they go, so it must be true after a crash too.
	hello := m.trust.NewHello(false)
	hello.Serving = true
	m.env.PromiseAll(m.departed(), hello)
}

// departed returns those who hold state that they may drop once a quorum has activated: the
// parents' members who are no longer in the section or, after a split, all of them.
func (m *Membership) departed() (nodes []chain.Node) {
	t := m.term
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
