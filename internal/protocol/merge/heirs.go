package merge

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// An heir is a node of the section that yields, which the merged section lists as a reserve. A section can list any
// key at any address, so each heir must itself show that it holds its key and its ticket.

// AskForPlace asks for a place in the section that is to absorb this node's section.
func (m *Merge) AskForPlace() {
	sibling, ok := m.sibling()
	if !ok || !m.term.Asking() || m.standing.Leaving {
		return
	}
	if _, held, ok := m.applicant.Entry(); ok {
		m.env.SendAll(sibling.Members, m.standing.JoinRequest(held, m.term.Pledge))
	}
}

// AddHeir takes such a request, from the node or from a member.
func (m *Merge) AddHeir(from quorum.PublicKey, join *peer.Join) {
	sibling, ok := m.guest()
	if !ok || !brings(sibling, join) {
		return
	}
	heir := join.Contact.Key
	known := m.heirs[heir]
	// Only the node itself can replace a request that is still good, since a member might pass on an older request.
	if from != heir && (!m.term.Roster.Has(from) || brings(sibling, &known) && m.ticketed(&known)) {
		return
	}
	if !known.Equal(join) && m.ticketed(join) && join.Signed(m.env.Net) {
		m.heirs[heir] = *join
	}
}

// PruneHeirs drops the requests, unless the section is still Hosting.
func (m *Merge) PruneHeirs() {
	if !m.Hosting() {
		clear(m.heirs)
	}
}

// Heirs returns those of the sibling's nodes that have asked for a place, in the sibling's order.
func (m *Merge) Heirs(sibling *atlas.Section) (heirs []peer.Join) {
	for _, node := range term.Distinct(sibling.Nodes()) {
		heir, asked := m.heirs[node.Key]
		if _, present := m.term.Find(node.Key); !asked || present {
			continue
		}
		if brings(sibling, &heir) && sibling.Prefix.Contains(node.Address) && m.ticketed(&heir) {
			heirs = append(heirs, heir)
		}
	}
	return heirs[:min(len(heirs), successor.MaxReserves)]
}

// PassOnHeirs gives a leader the requests that this member will demand of it. They are fixed at the member's first
// Ready for the absorption. Otherwise a node of the sibling could spoil each turn by asking some members late.
func (m *Merge) PassOnHeirs(leader chain.Contact) {
	if step, ready := m.Step(); step == chain.Absorb && ready && m.passedOn == nil {
		sibling, _ := m.Partner()
		m.passedOn = m.Heirs(sibling)
	}
	for i := range m.passedOn {
		m.env.Send(leader, &m.passedOn[i])
	}
}

// demanded returns the requests that were passed on, and whose tickets no honest leader's clock can show as expired.
func (m *Merge) demanded() []peer.Join {
	latest := timer.Later(m.env.Now.Add(m.env.Net.Params.Skew), m.term.Birth)
	expired := func(heir peer.Join) bool { return m.door.Check(latest, &heir) != nil }
	return slices.DeleteFunc(slices.Clone(m.passedOn), expired)
}

func (m *Merge) ticketed(join *peer.Join) bool { return m.term.Ticketed(m.door, join) }

// brings reports whether the sibling lists an heir, whose request is for this merge.
// It checks neither signature nor ticket.
func brings(sibling *atlas.Section, heir *peer.Join) bool {
	node, listed := sibling.Find(heir.Contact.Key)
	return listed && node.Address == heir.Address && heir.Pledge == sibling.Pledge
}

// fairTo reports whether some heirs are in the sibling's order, and include those demanded as far as there is room.
func fairTo(sibling *atlas.Section, demanded, heirs []peer.Join) bool {
	listed := 0
	for _, node := range sibling.Nodes() {
		same := func(heir peer.Join) bool { return heir.Contact.Key == node.Key }
		room := listed < successor.MaxReserves
		if listed < len(heirs) && same(heirs[listed]) {
			listed++
		} else if room && slices.ContainsFunc(demanded, same) && !slices.ContainsFunc(heirs[:listed], same) {
			return false
		}
	}
	return listed == len(heirs)
}
