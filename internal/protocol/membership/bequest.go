package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// A root lacks mail that has a receipt if too many of those who agreed on it were hostile or had old disks, and then only the evicted have that mail.
// So an evicted member offers its state to its successors, and takes no new place, which would cost it that state, until a quorum of each has all its
// unread mail. They check the evidence as in any repair, so they need not trust it. If that has expired, they ask the mail's source to certify it again.
// A member that keeps its seat through a split does the same with the other half's mail, before it drops that, one that leaves before it goes,
// one for which a merge has no seat while it is a reserve, and one that is called back to another seat from there.
// What a source cannot certify again the node keeps, and does not wait for.
// A member that has seen its key's closing state offers only what that lacks, which is usually nothing.

// estate is an evicted member's side of that.
type estate struct {
	taking  map[chain.Ref]*taking // by the heir's key
	located time.Time             // when it last asked who sits in a distant one
	// remainders are what the closing states of the keys that it sat under lack. A restart forgets them.
	remainders map[chain.Ref]*repair.Remainder
}

// taking is what the members of one heir have answered.
type taking struct {
	takers quorum.Seats
	left   [quorum.MaxSeats][]stream.Slot
	offers load.Repeat
}

// agreed returns the inboxes that a quorum has left alike, having taken all the rest. The receiver may be nil.
func (t *taking) agreed(roster quorum.Roster) (left []stream.Slot, taken bool) {
	if t == nil {
		return nil, false
	}
	for seat := range t.takers.All() {
		if left = t.left[seat]; t.leaving(left).Len() >= roster.Quorum() {
			return left, true
		}
	}
	return nil, false
}

func (t *taking) leaving(left []stream.Slot) (seats quorum.Seats) {
	for seat := range t.takers.All() {
		if slices.Equal(t.left[seat], left) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// bequest is a member's copy of what has been offered.
type bequest struct {
	from  quorum.PublicKey
	since time.Time
	copy  *repair.Copy
	owed  *peer.Bequest // the answer, until it has been sent
}

// heir is a section that has yet to take mail that the node came by under a key.
type heir struct {
	chain.Trusted
	sat chain.Ref
}

// sat returns the keys under which the node has been a member, and whose mail it may have yet to hand on. The latest comes first.
// It did so before it drew its address, but not if it was called back to that.
func (m *Membership) sat() []chain.Ref {
	keys := append(slices.Clone(m.Held), m.Adopted)
	slices.Reverse(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key chain.Ref) bool {
		return !key.Prefix.Contains(m.Address) && m.hasDrawn() || !m.satUnder(key)
	})
}

// satUnder reports whether the node was a member under a key. A founder holds its first key even as a reserve, but nobody takes a reserve's offer.
func (m *Membership) satUnder(ref chain.Ref) bool {
	if key, known := m.atlas.Lookup(ref.ID); known {
		return key.Roster.Has(m.env.Self.Key)
	}
	return slices.Contains(m.Held, ref)
}

// successors returns the sections that have yet to take that mail. Nobody copies from a reserve, so they may include its own.
func (m *Membership) successors() (heirs []heir) {
	if !m.Placed || m.Unused {
		return nil
	}
	met := map[chain.Ref]bool{}
	for _, sat := range m.sat() {
		for _, head := range m.atlas.Heads(sat.Prefix) {
			_, taken := m.taking[head.Ref].agreed(head.Roster)
			seated := m.atlas.Settled() && head.Ref == m.atlas.Own().Ref && head.Roster.Has(m.env.Self.Key)
			if !met[head.Ref] && !taken && !seated && head.Generation > sat.Generation && m.owes(sat, head.Prefix) {
				heirs = append(heirs, heir{head, sat})
			}
			met[head.Ref] = true
		}
	}
	return heirs
}

func (m *Membership) owes(sat chain.Ref, scope address.Prefix) bool {
	return m.repair.Owes(m.remainders[sat], scope)
}

// noteRemainder records which of the member's mail the decided closing state lacks.
func (m *Membership) noteRemainder(t *term, closing quorum.Hash) {
	if m.remainders == nil {
		m.remainders = map[chain.Ref]*repair.Remainder{}
	}
	maps.DeleteFunc(m.remainders, func(key chain.Ref, _ *repair.Remainder) bool { return !slices.Contains(m.Held, key) })
	switch {
	case t.review.own.Complete() && t.review.state.Root == closing:
		m.remainders[t.Ref] = new(repair.Remainder)
	case t.phase == sealed:
		m.remainders[t.Ref] = m.repair.Remainder(*m.Frozen, closing, t.Prefix)
	}
}

// isHeir reports whether a node sits in one of those sections.
func (m *Membership) isHeir(node quorum.PublicKey) bool {
	return slices.ContainsFunc(m.successors(), func(head heir) bool { return head.Roster.Has(node) })
}

// bequeath offers the node's mail to those sections, and reports whether there are any.
func (m *Membership) bequeath() bool {
	heirs := m.successors()
	if m.taking == nil {
		m.taking = map[chain.Ref]*taking{}
	}
	maps.DeleteFunc(m.taking, func(key chain.Ref, _ *taking) bool {
		return m.atlas.Head(key.Prefix.First()).Generation > key.Generation
	})
	for _, head := range heirs {
		if m.taking[head.Ref] == nil {
			m.taking[head.Ref] = new(taking)
		}
		t := m.taking[head.Ref]
		members, listed := m.trust.Members(head.Prefix.First())
		members = slices.DeleteFunc(slices.Clone(members), func(member chain.Node) bool {
			seat := head.Roster.Seat(member.Key)
			return seat >= 0 && t.takers.Has(seat) && len(t.left[seat]) == 0
		})
		if len(members) > 0 && !t.offers.Due(m.env.Now, m.env.Timeout(), m.tickEvery()) {
			continue
		}
		if root, err := m.repair.Estate(m.remainders[head.sat], head.Prefix); err == nil {
			m.env.SendAll(members, &peer.Bequest{Sat: head.sat, Heir: head.Ref, Root: root})
		}
		if m.env.Now.Sub(listed) > m.tickEvery() && m.env.Now.Sub(m.located) > m.tickEvery() { // it is no neighbour
			m.located = m.env.Now
			m.trust.Locate(head.Prefix.First(), func() {})
		}
		if !head.Prefix.Contains(m.Address) {
			m.trust.Poll(head.Prefix.First(), nil)
		}
	}
	return len(heirs) > 0
}

// awaitedByEstate returns the members of its old section that have yet to take an evicted node's mail.
func (m *Membership) awaitedByEstate() (members []quorum.PublicKey) {
	for _, head := range m.successors() {
		for seat, member := range head.Roster {
			if t := m.taking[head.Ref]; t == nil || !t.takers.Has(seat) {
				members = append(members, member)
			}
		}
	}
	return members
}

// Bequest takes an offer, or the answer to one.
func (m *Membership) Bequest(from quorum.PublicKey, offer *peer.Bequest) {
	if offer.Taken {
		m.taken(from, offer)
		return
	}
	t := m.term
	if !t.member || !t.synced() || offer.Heir != t.Ref {
		return
	}
	sat, ok := m.atlas.Lookup(offer.Sat.ID)
	if !ok || !sat.Roster.Has(from) || !sat.Prefix.Overlaps(t.Prefix) {
		return
	}
	room := 2 * quorum.MaxSeats
	if !m.atlas.Live(sat.Key) {
		room /= 2 // so that all who have ever sat here cannot crowd out those who just have
	}
	same := func(b *bequest) bool { return b.from == from }
	crowded := len(t.bequests) >= room && !slices.ContainsFunc(t.bequests, same)
	// A copy that is running, or that has the mail of this very offer, is never made again. Any other is after a tick.
	t.bequests = slices.DeleteFunc(t.bequests, func(b *bequest) bool {
		useful := b.copy.Running() || b.copy.HasTheMail() && b.copy.Root == offer.Root && len(b.copy.Left()) == 0
		over := m.env.Now.Sub(b.since) > m.tickEvery() && (crowded || same(b) && !useful)
		if over {
			m.repair.Stop(b.copy)
		}
		return over
	})
	i := slices.IndexFunc(t.bequests, same)
	if i < 0 && len(t.bequests) >= room {
		return
	}
	if i < 0 {
		c := &repair.Copy{Purpose: repair.Mend, Stale: true, Root: offer.Root, Scope: t.Prefix, Sources: []chain.Contact{{Key: from}}}
		c.Background = true
		i, t.bequests = len(t.bequests), append(t.bequests, &bequest{from: from, since: m.env.Now, copy: m.repair.Start(c)})
	}
	t.bequests[i].owed = &peer.Bequest{Sat: offer.Sat, Heir: t.Ref, Root: t.bequests[i].copy.Root, Taken: true}
	m.answerBequests(t)
}

// answerBequests tells those whose mail this member now holds. One that has sealed has reported without it.
func (m *Membership) answerBequests(t *term) {
	for _, b := range t.bequests {
		if b.owed != nil && b.copy.HasTheMail() && t.phase != sealed {
			b.owed.Left = b.copy.Left()
			m.env.Promise(chain.Contact{Key: b.from}, b.owed)
			b.owed = nil
		}
	}
}

// taken counts a successor's member that holds the node's mail.
func (m *Membership) taken(from quorum.PublicKey, answer *peer.Bequest) {
	heirs := m.successors()
	i := slices.IndexFunc(heirs, func(head heir) bool { return head.Ref == answer.Heir })
	t := m.taking[answer.Heir]
	if i < 0 || t == nil || answer.Sat != heirs[i].sat || !heirs[i].Roster.Has(from) {
		return
	}
	seat := heirs[i].Roster.Seat(from)
	t.takers, t.left[seat] = t.takers.With(seat), answer.Left
	if left, taken := t.agreed(heirs[i].Roster); taken {
		m.repair.Bequeathed(heirs[i].Prefix, left)
	}
	switch {
	case len(m.successors()) > 0:
	case m.atlas.Settled():
		m.shed() // by the next tick an heir may have a new key, and have to answer again
	case m.leaving:
		m.outside()
	default:
		m.env.Set(&m.knock, 0, m.step)
	}
}
