package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A long chain is dear to send, and a routed answer passes through the leaders, who have the least time. So on full
// machines a section fetches it once. One member, the delegate, asks the far section, and gives the chain to as many
// members as must sign for the table. It is trusted with nothing. If it fails the next in rank takes its place, and
// when there is time to spare each member asks for itself.

const (
	// delegateTimeouts is how many times the usual timeout a long chain may take to come from a member, which all the
	// others ask too.
	delegateTimeouts = 3
	// furtherSigners more members are asked each time that a petition is pressed again. So all are by the fourth time.
	furtherSigners = 3
)

// delegate returns the member that is to ask the section at some key after so many others have failed, unless this node
// should.
func (v *view) delegate(key chain.Trusted, failed int) (chain.Contact, bool) {
	own := v.atlas.Own()
	if !v.env.Lagging() || !v.atlas.Settled() || !v.atlas.TrustsTable() || v.follows(key.Prefix) {
		return chain.Contact{}, false
	}
	if failed > 0 && !v.overloaded() {
		return chain.Contact{}, false
	}
	lot := v.lot(key)
	i := slices.IndexFunc(own.Members, func(member chain.Node) bool { return Rank(own.Roster, member.Key, lot) == failed })
	if i < 0 || Rank(own.Roster, v.env.Self.Key, lot) <= failed {
		return chain.Contact{}, false
	}
	return own.Members[i].Contact, true
}

// overloaded reports whether the machine is full now. A delegate that gives no answer is then more likely slow than gone.
func (v *view) overloaded() bool { return v.env.Busy() || v.env.Gauge.Crowded(v.env.Now) }

// lot ranks the members for the section at some key. Nobody knew it when it chose its own key.
func (v *view) lot(key chain.Trusted) quorum.PublicKey {
	return quorum.PublicKey(wire.Sum(v.atlas.Own().Ref.ID[:], &key.Prefix))
}

// spared reports whether a member is not asked to sign for a petition yet. Each that is asked walks the chain, so on
// full machines those are at first only a quorum and one more.
func (t *Table) spared(p *petition, member quorum.PublicKey) bool {
	roster := t.atlas.Own().Roster
	return t.env.Lagging() && p.pressed > 0 && Rank(roster, member, t.lot(p.keys[0])) > roster.Quorum()+(p.pressed-1)*furtherSigners
}

// leaveToDelegate returns how long this node leaves the petition for a key to another member. An anchor has no leap to
// pass on, so every signer of its petition would walk the chain. It therefore asks another member to petition.
func (t *Table) leaveToDelegate(key chain.Trusted) time.Duration {
	if other, found := t.leaper(key); found {
		if _, asked := t.petitions[key.Ref.ID]; !asked {
			t.env.Send(other, &peer.Ask{
				Address: key.Prefix.First(), Known: t.atlas.Known(key.Prefix), Revision: t.env.Net.LatestID(),
				Brief: true, Forward: true,
			})
		}
		return 2 * t.petitionTurn() // It has yet to fetch the key.
	}
	if _, other := t.delegate(key, 0); other {
		return t.petitionTurn()
	}
	return 0
}

// leaper returns the first member by lot that is no anchor, if this node is one and the table is a leap behind a key.
func (t *Table) leaper(key chain.Trusted) (chain.Contact, bool) {
	entry, listed := t.atlas.Table.At(key.Prefix.First())
	if !t.atlas.Anchor() || !listed || key.Generation <= entry.Generation+chain.MinLeap {
		return chain.Contact{}, false
	}
	own, lot := t.atlas.Own(), t.lot(key)
	others := slices.DeleteFunc(slices.Clone(own.Members), func(member chain.Node) bool {
		_, anchor := t.env.Net.Latest().AnchorAt(member.Key)
		return anchor || member.Key == t.env.Self.Key
	})
	if len(others) == 0 || t.follows(key.Prefix) {
		return chain.Contact{}, false
	}
	byLot := func(a, b chain.Node) int { return Rank(own.Roster, a.Key, lot) - Rank(own.Roster, b.Key, lot) }
	return slices.MinFunc(others, byLot).Contact, true
}

// enlist leaves to a delegate an attempt that would have been routed, if that is for a long chain or for a first list
// of members.
func (fr *fetcher) enlist(f *fetch) {
	head := fr.atlas.Head(f.asking.place)
	members, _ := fr.censuses.members(f.asking.place)
	f.delegated = false
	if f.source != nil || !fr.lapsed(head) && (!f.asking.census || len(members) > 0 || f.delegates > 0) {
		return
	}
	if delegate, other := fr.delegate(head, f.delegates); other {
		f.source, f.delegated, f.delegates = &delegate, true, f.delegates+1
	}
}

// timedOut ends an attempt that has had no answer. But for as long as the machine is full, a member has longer for a
// long chain.
func (fr *fetcher) timedOut(f *fetch, times int) {
	if f.source != nil && fr.inRoster(f.source.Key) && times < delegateTimeouts && fr.overloaded() && fr.lapsed(fr.atlas.Head(f.asking.place)) {
		place := f.asking.place
		fr.env.Set(&f.timer, fr.answerTimeoutAt(place), func() { fr.timedOut(f, times+1) })
	} else {
		fr.conclude(f)
	}
}

// fetchFor answers a member that has left a question to this node. All such questions wait for one fetch, and then
// for the certificate, which spares a walk to those who have not been asked to sign.
func (s *Server) fetchFor(from quorum.PublicKey, m *peer.Ask) {
	m.Forward = false
	asked := s.env.Now
	admit := func() { s.table.admit(s.atlas.Head(m.Address).Ref, Nobody, func() { s.answer(from, m, asked) }) }
	switch head := s.atlas.Head(m.Address); {
	case s.lapsed(head):
		s.fetcher.poll(m.Address, admit)
	case m.Census && !atlas.Lacks(m.Known, head.Ref) && !s.follows(head.Prefix) && s.censuses.listed(head).census == nil:
		s.fetcher.search(m.Address, func() { s.answer(from, m, asked) })
	default:
		admit()
	}
}
