package membership

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Catching up finds what a quorum has signed, but not a report or a ballot that only liars hold, who may complete its quorum later.
// A member gives neither before a quorum has asked to close the key, and those remember that they have. So one that has restarted
// has qualms until it has heard from enough members that have not asked. Meanwhile it signs no mail, since it may have sealed,
// and is wary in the agreement. If they last, it asks for a new key.
//
// Catching up gives nobody a request back, so a member that is sure may have forgotten one, and about those any minority may be wrong.
// But its qualms ended only because it could not have voted for a value, or gone beyond lapsedRound. So about locks and later rounds
// only a hostile third and the unsure may be wrong, and a member that could catch up can also help to make the next key.

// lapsedRound is the last round that a member which is sure may have forgotten. To enter it takes no quorum beyond the first, which is 0.
const lapsedRound = 1

// spares reports whether it can do without some members in the agreement: also if they, the unsure, a hostile third and itself are fewer than a quorum.
func (m *Membership) spares(t *term, seats quorum.Seats) bool {
	unsure := m.saying(t, func(c peer.Condition) bool { return c.Unsure || c.Forgot }) | t.unsure&m.consulted(t)
	return seats.Len() <= t.Roster.Spare() || (seats|unsure).Len()+t.Roster.Witnesses() < t.Roster.Quorum()
}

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

// dispel ends a member's qualms if no quorum can have asked to close the key or left the first round, and reports whether it has.
func (m *Membership) dispel(t *term) bool {
	if (m.consulted(t) &^ m.saying(t, func(c peer.Condition) bool { return !c.Requested && c.Round == 0 })).Len() > t.Roster.Spare() {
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
		rounds = append(rounds, max(c.Round, lapsedRound))
	}
	// No quorum had gone beyond the earliest round that only those had left whom it can spare.
	slices.Sort(rounds)
	if i := slices.IndexFunc(rounds, func(round uint32) bool { return m.spares(t, m.beyond(t, round)) }); i >= 0 {
		t.agreement.Bound(m.consulted(t), func(seats quorum.Seats) bool { return m.spares(t, seats) }, rounds[i])
	}
}

// beyond returns the members that may have left a round when the node came back.
func (m *Membership) beyond(t *term, round uint32) quorum.Seats {
	return m.consulted(t) &^ m.saying(t, func(c peer.Condition) bool { return c.Round <= round })
}

// wanting returns the members whose word a wary node lacks or cannot expect, unless it can spare them.
func (m *Membership) wanting(t *term) quorum.Seats {
	round, _ := t.agreement.Round()
	wanting := m.beyond(t, round)
	for seat := range m.consulted(t).All() {
		if key := t.Roster[seat]; t.phase != sealed && (m.absent(key) || m.fellows[key].heard.Before(t.sounded)) {
			wanting = wanting.With(seat)
		}
	}
	if m.spares(t, wanting) {
		return 0
	}
	return wanting
}

// mayRequest reports whether a member may ask to close the key, and otherwise works towards that. One with qualms does so only if it will be able
// to vote. If the quorum needs its Ready it needs its vote too, and a key that is sealed serves no reader. If not, the others close the key by themselves.
func (m *Membership) mayRequest(t *term) bool {
	if t.qualms == nil || t.phase == sealed || !t.agreement.Wary() {
		return true
	}
	if t.sounded.IsZero() {
		t.sounded = m.env.Now
		for seat := range m.consulted(t).All() {
			m.probe(m.fellows[t.Roster[seat]]) // a power cut breaks no connection
		}
	}
	return m.wanting(t) == 0
}

// awaitedByQualms returns the members that keep a node with qualms from helping to close the key.
func (m *Membership) awaitedByQualms(t *term) quorum.Seats {
	if !t.agreement.Wary() {
		return 0
	}
	if wanting := m.wanting(t); wanting != 0 {
		return wanting
	}
	return t.agreement.Awaited()
}
