package membership

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/quorum"
)

// No copying gives a member back what it has promised: a coordinator may be keeping its vote for later, and nobody else has its lock
// or its seal. So one that knows that it has forgotten signs no mail, and serves no reader, under any key that it may have signed under.
// It catches up as any other does, finds out which key is the newest, asks the members to renew that, and serves under the next.
//
// The others may be too few to renew the key, so it helps them as far as that is safe. It asks to close the key like any member. But it
// reports only once it has copied all the others after they stopped signing, and the agreement has rules for its votes (agreement/wary.go).
// It takes all the others, since any that it has not heard may be the only honest ones among a quorum that has signed.

// maxRenewals is how often in one renewal interval a member is granted a new key. A hostile one could ask without end, and each pauses the mail.
const maxRenewals = 4

// forget notes that the node's disk was an old or an empty one.
func (m *Membership) forget() {
	m.Forgot, m.Newest, m.exposed = true, chain.Ref{}, true
	m.innocent, m.current, m.drew = false, false, false
}

// outlive clears the node's name under a key that was made after it came back.
func (m *Membership) outlive(t *term) {
	if m.Forgot && m.Newest != (chain.Ref{}) && m.Newest.Prefix.Overlaps(t.Prefix) && m.Newest.Generation < t.Generation {
		m.Forgot, m.Newest = false, chain.Ref{}
		m.save()
	}
}

// others returns the members whose word a node needs that has forgotten.
func (m *Membership) others(t *term) (others quorum.Seats) {
	for seat, member := range t.Roster {
		if member != m.env.Self.Key && !slices.Contains(m.without.Under(t.Generation), member) {
			others = others.With(seat)
		}
	}
	return others
}

// told returns those of the others that the inquest has copied in some condition.
func (m *Membership) told(t *term, is func(peer.Condition) bool) (seats quorum.Seats) {
	for seat := range m.others(t).All() {
		if c, heard := t.inquest.Heard(t.Roster[seat]); heard && is(c) {
			seats = seats.With(seat)
		}
	}
	return seats
}

func anyhow(peer.Condition) bool { return true }

// balloting leaves out a member that has strayed. It has no lock to show, and would be wary itself if it came back.
func balloting(c peer.Condition) bool { return !c.Away }

func stopped(c peer.Condition) bool { return c.Sealed || c.Forgot }

// inquire starts to follow all the others, until they have stopped signing mail.
func (m *Membership) inquire(t *term) {
	if t.member {
		m.env.Log.Warn("this node's disk was an old or an empty one, so it signs no mail until its section has a new key")
	}
	t.inquest = m.repair.Canvass(0, false, func(*repair.Survey) bool {
		return m.told(t, stopped) == m.others(t) || !t.member && m.Newest == t.Ref
	})
	m.weighInquest(t)
}

// weighInquest acts on what the others have said so far.
func (m *Membership) weighInquest(t *term) {
	if t.inquest == nil {
		return
	}
	// A successor has a quorum's signatures, and so an honest one among any quorum that remembers, or among all the others.
	remembering := m.told(t, func(c peer.Condition) bool { return !c.Decided && !c.Unsure && !c.Forgot })
	if remembering.Len() >= t.Roster.Quorum() || m.told(t, func(c peer.Condition) bool { return !c.Decided }) == m.others(t) {
		m.noteNewest(t)
	}
	if !t.member {
		return
	}
	if !t.pleading {
		m.plead(t)
	}
	if !t.inquest.Complete() {
		return
	}
	var furthest uint32
	for seat := range m.others(t).All() {
		c, _ := t.inquest.Heard(t.Roster[seat])
		furthest = max(furthest, c.Round)
	}
	t.agreement.Furthest(m.told(t, balloting), furthest)
	if m.stirred = true; t.sealing {
		m.seal(t)
	}
}

// noteNewest records that the key had no successor when the node came back.
func (m *Membership) noteNewest(t *term) {
	if m.current = true; m.Newest != t.Ref {
		m.Newest = t.Ref
		m.save()
	}
}

// token is a value that nobody knew before this run. A member that has forgotten puts it in its Ready.
func (m *Membership) token() quorum.Hash {
	return m.env.Net.Digest("run", new(m.markAt(0, m.run)))
}

// noteDecision takes a decided proposal that has the token for proof that the key had no successor when the node came back.
// That rests on no member's word, so a few that claim to have decided under each key cannot keep the node out until it is evicted.
func (m *Membership) noteDecision(t *term, p *Proposal) {
	if m.Forgot && slices.ContainsFunc(p.Readies, func(r peer.Ready) bool { return slices.Contains(r.Recent, m.token()) }) {
		m.noteNewest(t)
	}
}

// plead asks for a new key, once that can be made and would help.
func (m *Membership) plead(t *term) {
	if t.qualms != nil && t.phase != sealed || t.member && t.inquest != nil && (m.Newest == t.Ref || m.told(t, anyhow) == m.others(t)) {
		t.pleading, t.renewing = true, true
		plea := &peer.Renew{Key: t.Ref, Node: m.env.Self.Key}
		plea.Signature = m.env.Repeat(plea.Digest(m.env.Net))
		m.env.SendAll(t.Members, plea)
		m.consider()
	}
}

// maySeal reports whether the member's state covers all that it may have signed for, and otherwise works towards that.
func (m *Membership) maySeal(t *term) bool {
	if !m.Forgot || t.inquest.Complete() {
		return true
	}
	if !t.sealing {
		t.sealing = true
		m.repair.Hasten(t.inquest)
	}
	return false
}

// Renew takes a member's request for a new key. A few can start a handover, so whoever grants it tells the rest, who count it too.
func (m *Membership) Renew(from quorum.PublicKey, request *peer.Renew) {
	t, f := m.term, m.fellows[request.Node]
	if f == nil || request.Key != t.Ref || !t.member || !t.Roster.Has(from) || !t.Roster.Has(request.Node) || f.pleads == t.Ref {
		return
	}
	f.renewals = slices.DeleteFunc(f.renewals, func(at time.Time) bool { return m.env.Now.Sub(at) >= m.env.Net.Params.Renewal })
	if len(f.renewals) >= maxRenewals {
		return
	}
	if !m.env.Net.Signed(request.Node, request.Digest(m.env.Net), request.Signature) {
		m.env.Reject("request for a new key", errors.New("its signature is false"))
		return
	}
	f.pleads, f.renewals, t.renewing, m.fruitless = t.Ref, append(f.renewals, m.env.Now), true, 0
	m.env.SendAll(t.Members, request) // also if it has been passed on, since an accomplice may have told only a few
	m.consider()
}

// awaitedByInquest returns the members that keep a node that has forgotten from helping to close the key.
func (m *Membership) awaitedByInquest(t *term) quorum.Seats {
	switch round, _ := t.agreement.Round(); {
	case t.inquest.Complete():
		return m.told(t, func(c peer.Condition) bool { return c.Round > round }) | m.told(t, balloting)&m.absentees(t) | t.agreement.Awaited()
	case t.sealing:
		return m.others(t) &^ m.told(t, stopped)
	}
	return m.others(t) &^ m.told(t, anyhow)
}
