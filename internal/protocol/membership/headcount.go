package membership

import (
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// Down counts the members of a roster that do not answer this node.
func (m *Membership) Down(roster quorum.Roster) (down int) {
	for _, member := range roster {
		if m.overdue(member) {
			down++
		}
	}
	return down
}

// logHeadcount tells the operator whenever the number of members that are down has changed.
func (m *Membership) logHeadcount() {
	if !m.watching() {
		return // a newcomer has no section yet
	}
	roster := m.term.Roster
	down := m.Down(roster)
	if down == m.loggedDown {
		return
	}
	m.loggedDown = down
	if count := (call.Headcount{Up: len(roster) - down, Members: len(roster), Needed: roster.Quorum()}); count.Short() {
		m.env.Log.Error("the section has no quorum, or this node is cut off from it", "members", count)
	} else {
		m.env.Log.Info("the section has a quorum", "members", count)
	}
}
