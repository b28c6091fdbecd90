package trust

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A long chain is dear to send, and a routed answer passes through the leaders, who have the least time. So on full machines a section
// fetches it once. One member, the scout, asks the far section, and gives the chain to as many fellows as must sign for the table.
// It is trusted with nothing. If it fails the next in rank takes its place, and when there is time to spare each member asks for itself.

const (
	// scoutPatience is how many times the usual patience a long chain may take to come from a fellow, which all the others ask too.
	scoutPatience = 3
	// furtherSigners more members are asked each time that a petition is pressed again. So all are by the fourth time.
	furtherSigners = 3
)

// lapsed reports whether a head is a distant section's and has expired, so that its chain may have any length.
func (t *Trust) lapsed(head chain.Trusted) bool {
	return !t.atlas.Live(head.Key) && !t.follows(head.Prefix)
}

// scout returns the member that is to ask the section at some key after so many others have failed, unless this node should.
func (t *Trust) scout(key chain.Trusted, failed int) (chain.Contact, bool) {
	own := t.atlas.Own()
	if !t.env.Lagging() || !t.atlas.Settled() || !t.atlas.TrustsTable() || t.follows(key.Prefix) {
		return chain.Contact{}, false
	}
	if failed > 0 && !t.env.Busy() {
		return chain.Contact{}, false
	}
	lot := t.lot(key)
	i := slices.IndexFunc(own.Members, func(member chain.Node) bool { return Rank(own.Roster, member.Key, lot) == failed })
	if i < 0 || Rank(own.Roster, t.env.Self.Key, lot) <= failed {
		return chain.Contact{}, false
	}
	return own.Members[i].Contact, true
}

// lot ranks the members for the section at some key. Nobody knew it when it chose its own key.
func (t *Trust) lot(key chain.Trusted) quorum.PublicKey {
	return quorum.PublicKey(wire.Sum(t.atlas.Own().Ref.ID[:], &key.Prefix))
}

// spared reports whether a member is not asked to sign for a petition yet. Each that is asked walks the chain, so on
// full machines those are at first only a quorum and one more.
func (t *Trust) spared(p *petition, member quorum.PublicKey) bool {
	roster := t.atlas.Own().Roster
	return t.env.Lagging() && p.pressed > 0 && Rank(roster, member, t.lot(p.keys[0])) > roster.Quorum()+(p.pressed-1)*furtherSigners
}

// enlist leaves to a scout an attempt that would have been routed, if that is for a long chain or for a first list of members.
func (t *Trust) enlist(f *fetch) {
	head := t.atlas.Head(f.asking.place)
	members, _ := t.Members(f.asking.place)
	f.scouting = false
	if f.source != nil || !t.lapsed(head) && (!f.asking.census || len(members) > 0 || f.scouts > 0) {
		return
	}
	if scout, other := t.scout(head, f.scouts); other {
		f.source, f.scouting, f.scouts = &scout, true, f.scouts+1
	}
}

// overdue ends an attempt that has had no answer. But for as long as the machine is full, a fellow has longer for a long chain.
func (t *Trust) overdue(f *fetch, times int) {
	if f.source != nil && t.fellow(f.source.Key) && times < scoutPatience && t.env.Busy() && t.lapsed(t.atlas.Head(f.asking.place)) {
		place := f.asking.place
		t.env.Set(&f.timer, t.patienceAt(place), func() { t.overdue(f, times+1) })
	} else {
		t.conclude(f)
	}
}

// scoutFor answers a fellow that has left a question to this node. All such questions wait for one fetch, and then
// for the certificate, which spares a walk to those who have not been asked to sign.
func (t *Trust) scoutFor(from quorum.PublicKey, m *peer.Ask) {
	m.Forward = false
	asked := t.env.Now
	admit := func() { t.Admit(t.atlas.Head(m.Address).Ref, Nobody, func() { t.answer(from, m, asked) }) }
	switch head := t.atlas.Head(m.Address); {
	case t.lapsed(head):
		t.Poll(m.Address, admit)
	case m.Census && !atlas.Lacks(m.Known, head.Ref) && !t.follows(head.Prefix) && t.listed(head).census == nil:
		t.Locate(m.Address, func() { t.answer(from, m, asked) })
	default:
		admit()
	}
}
