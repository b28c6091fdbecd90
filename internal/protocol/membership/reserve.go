package membership

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
)

// Members hold nearly all of a closing state before the handover, but a reserve must fetch all the mail since the last
// root. So a reserve that is far from a seat is distant: it takes only the table of keys from each root, and its ledger
// goes stale. It copies history slowly. It adopts the whole root once it nears a seat, or is sent a snapshot.

// NearReserves is how many of the first reserves, beyond those for free seats, hold the mail of each key's root.
const NearReserves = repair.Following + 1

// farFromSeat reports whether the node is to be distant under a new key.
// A node first catches up once in each run, since only that shows whether its disk was rolled back.
func (m *Membership) farFromSeat() bool {
	t := m.term
	if !m.Recovery.Disk.Current() || m.standing.RolledBack || m.standing.Adopted == t.Ref {
		return false
	}
	place := slices.IndexFunc(t.Nodes(), func(node chain.Node) bool { return node.Key == m.env.Self.Key })
	wish, _ := m.Roster.Wish()
	return place >= m.env.Net.Params.MaxSeats+NearReserves && wish != chain.Split
}

func (m *Membership) setDistant(distant bool) { m.term.Distant, m.atlas.Distant = distant, distant }

// ApproachSeat has a reserve adopt the whole root at full speed, if a leader has sent it a snapshot.
// A reserve that the leader does not expect to seat is sent only the root's name.
func (m *Membership) ApproachSeat(snapshot *peer.Tree) {
	t := m.term
	if snapshot.Root == t.Root && snapshot.Base != t.Root {
		return
	}
	adoption := m.adoption
	if t.Distant {
		m.setDistant(false)
		m.repair.Copies.Stop(adoption)
		m.startAdoption()
		adoption = m.adoption
		m.catchUp() // which may begin another term
	}
	if adoption != nil {
		adoption.Background = false
	}
}
