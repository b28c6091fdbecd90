package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// An old disk looks like any other, so a node that has restarted is unsure of its own, and says so to those who copy from it.
// It catches up until no quorum can hide among the members that it has not heard, those that are unsure too, and a hostile third.
// Whatever a quorum has signed has then reached it from an honest one that remembers. Old disks and hostile members together are taken
// to be at most a minority, or no section would survive a power cut beside one dead member.
// Only the operator can end the wait sooner, since no delay proves a member dead.

// releaseSilences is for how many times the silence a member that is called back waits for its present section to release it.
const releaseSilences = 6

// doubt is what a node knows of its own disk.
type doubt struct {
	// innocent says that it has forgotten nothing of an earlier run: its driver knows that, or it has drawn its address since it started.
	innocent bool
	// current says that it need not catch up under the next key: it has under one that had no successor yet.
	current bool
	// drew says that it has drawn its address in this run.
	drew bool
	// started is when this run began.
	started    time.Time
	without    Without
	attainment attainment
	keyCheck   keyCheck
	// calledFirst and called are when a section began to call it back from a seat in another, and when it last did.
	calledFirst, called time.Time
	// summoned is when each expired key first called it back.
	summoned map[chain.Ref]time.Time
	// loggedAwaited is how many members it waited for when that was last logged.
	loggedAwaited int
}

// Attained returns the generation that is to be kept outside the store, or nil.
func (m *Membership) Attained() *uint64 { return m.attainment.update(m.term, m.Forgot) }

// Listed returns the node's address, if a section lists it there.
func (m *Membership) Listed() (address.Address, bool) {
	return m.Address, m.watching() && m.term.Census != nil
}

// Sure reports whether the node has no doubt of its disk.
func (m *Membership) Sure() bool {
	return !m.Forgot && (m.innocent || m.current) && m.term.qualms == nil && m.keyCheck.passed
}

// condition is what the node says of itself to one that copies from it. To have caught up does not make it sure while it may have signed for a successor.
func (m *Membership) condition() peer.Condition {
	t := m.term
	c := peer.Condition{Unsure: !m.innocent && !m.current || t.qualms != nil, Forgot: m.Forgot, Requested: m.Requested, Sealed: m.Frozen != nil}
	c.Unchecked = !m.keyCheck.passed
	// The word is for that catching up, and not for all that the named may sign later. An innocent node has it from an earlier start.
	if t.survey != nil && !m.innocent {
		c.Without = m.named(t)
	}
	if t.member {
		votes := m.votes(t)
		_, decided := votes.Decision()
		_, linked := m.atlas.Successor(t.Ref.ID)
		c.Round, _ = votes.Round()
		c.Decided = decided || linked || t.link != nil
	}
	return c
}

// votes returns the agreement on the key's successor, as it stands or as the disk has it.
func (m *Membership) votes(t *term) *agreement.Agreement {
	if t.agreement != nil {
		return t.agreement
	}
	return m.savedAgreement(t)
}

// prove adds to a member's answer what has made it say that it knows the key's successor.
func (m *Membership) prove(c *peer.Contents) {
	t := m.term
	if c.Link = t.link; c.Link == nil {
		c.Link, _ = m.atlas.Successor(t.Ref.ID)
	}
	if c.Link == nil {
		c.Decision = m.votes(t).Proof()
	}
}

// proved reports whether an answer shows that a quorum has decided on the key's successor.
func (m *Membership) proved(c *peer.Contents) bool {
	t := m.term
	if link := c.Link; link != nil {
		return link.Parent == t.Ref.ID && m.env.Net.Verify(t.Roster, link.Digest(m.env.Net), &link.Certificate) == nil
	}
	return m.agreementConfig(t).Decides(c.Decision)
}

// survey starts to copy from as many members as it takes to be level with the section.
func (m *Membership) survey(t *term) {
	need := t.Roster.Witnesses() // a reserve signs nothing under this key
	if t.member {
		need = t.Roster.Quorum() - 1 // with this one, they have all that was ever certified, unless they have forgotten it
	}
	back := t.member && !m.innocent
	if back {
		m.repair.Fence()
	}
	t.survey = m.repair.Canvass(need, back, func(s *repair.Survey) bool {
		own := peer.Condition{Unsure: !m.innocent, Forgot: m.Forgot}
		return !m.hides(t, s, own, func(peer.Condition) bool { return false })
	})
}

// named returns the seats of the members that the node's operator has told it not to wait for.
func (m *Membership) named(t *term) (seats quorum.Seats) {
	for seat, member := range t.Roster {
		if slices.Contains(m.without.Under(t.Generation), member) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// GoWithout adds to the members that the node does not wait for under its present key, on a word given at some time.
func (m *Membership) GoWithout(members []quorum.PublicKey, told time.Time) {
	if m.without.add(members, m.atlas.Own().Generation) {
		m.repair.GoWithout(m.without.Members, timer.Later(told, m.started))
	}
}

// excused adds those that over a third of the members have been told so of, and so an honest one.
func (m *Membership) excused(t *term, s *repair.Survey) quorum.Seats {
	seats, words := m.named(t), [quorum.MaxSeats]int{}
	for _, member := range t.Roster {
		c, _ := s.Heard(member)
		for seat := range c.Without.All() {
			if words[seat]++; words[seat] >= t.Roster.Witnesses() {
				seats = seats.With(seat)
			}
		}
	}
	return seats
}

// hides reports whether a quorum may have signed something that no member has shown to a survey. Some conditions show nothing.
func (m *Membership) hides(t *term, s *repair.Survey, own peer.Condition, void func(peer.Condition) bool) bool {
	unheard, unsure, forgetful, hostile := 0, 0, 0, 0
	if !m.innocent {
		hostile = t.Roster.Witnesses() - 1 // they may deny what they have signed with this very node
	}
	excused := m.excused(t, s)
	for seat, member := range t.Roster {
		c, heard := s.Heard(member)
		if member == m.env.Self.Key {
			c, heard = own, true
		}
		switch {
		case excused.Has(seat):
		case !heard || void(c):
			unheard++
		case c.Unsure && c.Forgot:
			unsure, forgetful = unsure+1, forgetful+1
		case c.Unsure:
			unsure++
		}
	}
	minority := (len(t.Roster) - 1) / 2
	return unheard+max(min(hostile+unsure, minority), forgetful) >= t.Roster.Quorum()
}

// assure is for a node that has just caught up. If a quorum may have decided on the key's
// successor, the node may have signed under that one too, so it stays unsure, signs no mail, and will have to catch up again.
func (m *Membership) assure(t *term) {
	m.current = m.current || m.innocent || !m.hides(t, t.survey, m.condition(), func(c peer.Condition) bool { return c.Decided })
}

// checkKey begins the check of a key with which the node has just caught up.
func (m *Membership) checkKey(t *term) {
	vouchers := 0
	for _, member := range t.Roster {
		if t.survey == nil {
			break
		}
		if c, heard := t.survey.Heard(member); heard && !c.Unchecked {
			vouchers++
		}
	}
	if slices.Contains(m.without.Under(t.Generation), m.env.Self.Key) {
		vouchers = len(t.Roster)
	}
	m.keyCheck.begin(vouchers, func() { m.stirred = true })
}

// Tell takes a neighbour's word on the section's latest key.
func (m *Membership) Tell(from quorum.PublicKey, answer *peer.Tell) {
	if m.keyCheck.answered(from, answer) {
		m.stirred = true
	}
}

// Awaited returns the members that keep the node from catching up: those that it has not heard or, if it has heard all, those that have lost their disks.
// For one that has been evicted, they are those that have yet to take its mail. For a leader that has found evidence in doubt, they are those whose reports it lacks.
func (m *Membership) Awaited() []quorum.PublicKey {
	t := m.term
	switch {
	case t.reports.thorough && t.decided == nil:
		return t.reports.lacking(t.Roster)
	case t.member && t.inquest != nil:
		return t.Roster.Members(m.awaitedByInquest(t))
	case t.qualms != nil:
		return t.Roster.Members(m.awaitedByQualms(t))
	case !m.watching():
		return m.awaitedByEstate()
	case t.phase != catchingUp:
		return nil
	}
	var unheard, forgetful []quorum.PublicKey
	excused := m.excused(t, t.survey)
	for seat, member := range t.Roster {
		c, heard := t.survey.Heard(member)
		if member == m.env.Self.Key {
			c, heard = m.condition(), true
		}
		switch {
		case excused.Has(seat):
		case !heard:
			unheard = append(unheard, member)
		case c.Unsure && c.Forgot:
			forgetful = append(forgetful, member)
		}
	}
	if len(unheard) > 0 {
		return unheard
	}
	return forgetful
}

// logAwaited tells the operator whom the node waits for, once that has taken a while, and whenever their number has changed.
func (m *Membership) logAwaited() {
	awaited := m.Awaited()
	if m.env.Now.Sub(m.term.began) < strandedAfter || len(awaited) == m.loggedAwaited {
		return
	}
	if m.loggedAwaited = len(awaited); len(awaited) > 0 && !m.watching() {
		m.env.Log.Warn("this node has lost its seat with unread mail, and goes on once its section has taken that back", "members", awaited)
	} else if len(awaited) > 0 && m.term.reports.thorough {
		m.env.Log.Warn("the handover may need the reports of more members", "members", awaited)
	} else if len(awaited) > 0 {
		m.env.Log.Warn("this node's disk may be an old one, so it waits for members that may hold what it lacks; see `lanternet status`", "members", awaited)
	} else {
		m.env.Log.Info("this node no longer waits for any member")
	}
}

// Disown answers for a seat of which the node's disk can know nothing, and reports whether it has. Members there that have forgotten
// need the word of all the others. A node that has strayed has as little to tell them from where it is as it would if it went back.
func (m *Membership) Disown(from quorum.PublicKey, compare *peer.Compare) bool {
	if !m.watching() || m.Roamed || compare.Key.Prefix.Contains(m.Address) {
		return false
	}
	away := peer.Condition{Unsure: true, Forgot: true, Away: true, Unchecked: true}
	m.env.Send(chain.Contact{Key: from}, &peer.Contents{Session: compare.Session, Condition: away})
	return true
}

// calledBack returns a node to a seat of which its disk knows nothing, when a fellow probes it. Otherwise its section would
// lose it, and with over a third of its members its quorum. One that has been admitted elsewhere meanwhile
// goes back only if it should have been evicted by now, and only to a key that is about as old as its new address.
// It takes along any mail that it has yet to hand on, and offers that from there: the heirs may have no quorum until it is back.
func (m *Membership) calledBack(from quorum.PublicKey, hello *peer.Hello) {
	params, self := &m.env.Net.Params, m.env.Self.Key
	astray := func() bool {
		going := m.leaving && (m.watching() || m.search.over && len(m.successors()) == 0)
		if going || m.Placed && hello.Head.Prefix.Contains(m.Address) {
			return false
		}
		return !m.watching() || m.hasDrawn() && m.env.Now.Sub(m.Drawn) >= 2*params.Silence && slices.Contains(hello.Missing, self)
	}
	if !hello.Answer || hello.Stamp == 0 || !astray() {
		return
	}
	m.trust.Await(hello.Head, from, func() {
		key := m.atlas.Head(hello.Head.Prefix.First())
		seated := key.Ref == hello.Head && key.Roster.Has(self) && key.Roster.Has(from)
		if seated && astray() && (!m.watching() || key.Birth.Before(m.Drawn.Add(params.Skew+2*params.Silence))) {
			if m.awaitsSuccessor(key) || m.awaitsRelease() {
				return
			}
			m.env.Log.Info("going back to the section in which it still has a seat", "key", key.Ref)
			m.move(key.Prefix.First()) // the census has the rest of its address
			m.forget()
			m.Drawn = time.Time{} // so that the section which it has just left does not call it back in its turn
			m.useAddress()
		}
	})
}

// awaitsSuccessor reports whether to put off the call of a key that has expired. Its section may be unable to make a live one without the node.
// But the key may as well be an old one whose secrets have been stolen, so the node first looks for a later one, and gives its true section time to call.
// If it is misled all the same, it signs no mail there, and is free again once it has the present key, which is also what a seat under an expired key has to wait for.
func (m *Membership) awaitsSuccessor(key chain.Trusted) bool {
	if m.atlas.Live(key.Key) {
		return false
	}
	if m.summoned[key.Ref].IsZero() {
		m.summoned[key.Ref] = m.env.Now
	}
	m.trust.Poll(key.Prefix.First(), nil)
	return m.env.Now.Sub(m.summoned[key.Ref]).Abs() < m.env.Net.Params.Silence || m.watching() && !m.atlas.Live(m.atlas.Own().Key)
}

// awaitsRelease has a member that is called back leave its present section in good order, since that one may need its word too.
// It reports whether to wait for that. A section that cannot shrink, or has stopped, must not keep it from the other.
func (m *Membership) awaitsRelease() bool {
	if !m.watching() || !m.term.member || !m.mayShrink() {
		return false
	}
	if !m.beingCalled() {
		m.calledFirst = m.env.Now
	}
	m.called = m.env.Now
	m.giveNotice()
	return m.env.Now.Sub(m.calledFirst) < releaseSilences*m.env.Net.Params.Silence
}

// beingCalled reports whether a section's probes have lately called the node back from a seat in another.
func (m *Membership) beingCalled() bool {
	return m.env.Now.Sub(m.called).Abs() < m.env.Net.Params.Silence
}
