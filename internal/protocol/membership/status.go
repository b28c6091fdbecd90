package membership

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// Listed returns the node's address, if a section lists it there.
func (m *Membership) Listed() (address.Address, bool) {
	return m.standing.Address, m.standing.Listed() && m.term.Census != nil
}

// Stage says how far the node has come.
func (m *Membership) Stage() call.Stage {
	t, s := m.term, m.standing
	_, linked := m.atlas.Successor(t.Ref.ID)
	_, _, entitled := m.applicant.Entry()
	switch {
	case m.Leaver.Left():
		return call.Left
	case s.Leaving:
		return call.Leaving
	case !entitled && !s.Listed():
		return call.Applying
	case !s.Placed || m.joiner.Scouting():
		return call.Seeking
	case !m.atlas.Settled():
		return call.Knocking
	case !m.atlas.Live(m.atlas.Own().Key):
		return call.Expired
	case !t.Member:
		return call.Reserve
	case !t.Synced() || s.RolledBack || m.checkingVotes():
		return call.CatchingUp
	case t.Phase == term.Sealed || linked || !m.Recovery.Disk.Current():
		return call.Sealed
	}
	return call.Member
}

// checkingVotes reports whether it is the check of its votes, and not a handover, that keeps a member from serving.
func (m *Membership) checkingVotes() bool {
	check := m.Recovery.VoteCheck
	if !check.Pending() || !m.Recovery.Disk.Current() {
		return false
	}
	return m.term.Phase != term.Sealed || check.Awaited() != 0
}

// Lacks says what a node that is listed has yet to copy from its section.
func (m *Membership) Lacks() call.Lack {
	switch t := m.term; {
	case !m.atlas.Settled():
	case !t.Synced() || m.repair.Refilling():
		return call.LacksMail
	case !t.Distant && !m.trust.Rooted(t.Ref):
		return call.LacksHistory
	}
	return ""
}

// Obstacle says what keeps a node that is leaving, and is otherwise empty.
func (m *Membership) Obstacle() string { return m.Leaver.Obstacle(m.Health) }

// Awaited returns the members that the node cannot go on without: to propose, to recover or to hand off its mail.
func (m *Membership) Awaited() []quorum.PublicKey {
	t, r := m.term, m.Recovery
	switch {
	case m.Handover.Contested() && t.Decided == nil:
		return m.Handover.Unreported()
	case t.Member && r.Rollback.Started():
		return t.Roster.Members(r.Rollback.Awaited())
	case r.VoteCheck.Pending():
		return t.Roster.Members(r.VoteCheck.Awaited())
	case !m.standing.Listed():
		return m.giver.Awaited()
	case t.Phase == term.CatchingUp:
		if seats := r.CatchUp.Awaited(r.Condition()); seats != 0 {
			return t.Roster.Members(seats)
		}
	}
	return nil
}

// logAwaited tells the operator whom the node waits for, once that has taken a while, and whenever their number
// changes.
func (m *Membership) logAwaited() {
	awaited := m.Awaited()
	if m.env.Now.Sub(m.term.Began) < recovery.StrandedAfter || len(awaited) == m.loggedAwaited {
		return
	}
	m.loggedAwaited = len(awaited)
	switch log := m.env.Log; {
	case len(awaited) == 0:
		log.Info("this node no longer waits for any member")
	case !m.standing.Listed():
		log.Warn("this node has lost its seat with unread mail, and goes on once its section has taken that back",
			"members", awaited)
	case m.Handover.Contested():
		log.Warn("the handover may need the reports of more members", "members", awaited)
	default:
		log.Warn("this node's disk may be an old one, so it waits for members that may hold what it lacks; "+
			"see `lanternet status`", "members", awaited)
	}
}
