package membership

import (
	"slices"

	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Catching up finds what a quorum has signed, but not a report or a ballot that only liars hold, who may complete its quorum later.
// A member gives neither before a quorum has asked to close the key, and those remember that they have. So one that has restarted
// has qualms until it has heard from enough members that have not asked. Meanwhile it signs no mail, since it may have sealed,
// and is wary in the agreement. If they last, it asks for a new key.
//
// Catching up gives nobody a request back, so here it does not matter who says that it is sure: any minority may be wrong.

// spare is how many members a node with qualms can do without. Together with any minority they are fewer than a quorum.
func (t *term) spare() int { return t.Roster.Quorum() - 1 - (len(t.Roster)-1)/2 }

// consulted returns the members whose word counts for a node with qualms.
func (m *Membership) consulted(t *term) quorum.Seats { return m.others(t) &^ m.excused(t, t.qualms) }

// saying returns those of them that have been heard in some condition.
func (m *Membership) saying(t *term, is func(peer.Condition) bool) (seats quorum.Seats) {
	for seat := range m.consulted(t).All() {
		if c, heard := t.qualms.Heard(t.Roster[seat]); heard && is(c) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// dispel ends a member's qualms if no quorum can have asked to close the key, and reports whether it has.
func (m *Membership) dispel(t *term) bool {
	if (m.consulted(t) &^ m.saying(t, func(c peer.Condition) bool { return !c.Requested })).Len() > t.spare() {
		return false
	}
	m.repair.StopSurvey(t.qualms)
	t.qualms = nil
	return true
}

// weighQualms acts on what the others have said so far.
func (m *Membership) weighQualms(t *term) {
	if t.qualms == nil {
		return
	}
	if m.stirred = true; m.dispel(t) {
		if t.agreement.Reassure(); m.current && t.phase != sealed {
			m.atlas.Activate()
		}
		return
	}
	var rounds []uint32
	for seat := range m.saying(t, anyhow).All() {
		c, _ := t.qualms.Heard(t.Roster[seat])
		rounds = append(rounds, c.Round)
	}
	// No quorum had gone beyond the earliest round that all but the spare had not left.
	if slices.Sort(rounds); len(rounds) >= m.consulted(t).Len()-t.spare() {
		t.agreement.Bound(m.consulted(t), t.spare(), rounds[m.consulted(t).Len()-t.spare()-1])
	}
}

// awaitedByQualms returns the members that keep a node with qualms from helping to close the key.
func (m *Membership) awaitedByQualms(t *term) quorum.Seats {
	if !t.agreement.Wary() {
		return 0
	}
	round, _ := t.agreement.Round()
	if ahead := m.consulted(t) &^ m.saying(t, func(c peer.Condition) bool { return c.Round <= round }); ahead.Len() > t.spare() {
		return ahead
	}
	return t.agreement.Awaited()
}
