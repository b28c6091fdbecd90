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
// A node first catches up once in each run, since only that shows whether its disk is an old one.
func (m *Membership) farFromSeat(t *term) bool {
	if !m.current || m.Forgot || m.Adopted == t.Ref {
		return false
	}
	place := slices.IndexFunc(t.Nodes(), func(node chain.Node) bool { return node.Key == m.env.Self.Key })
	wish, _ := m.wish()
	return place >= m.env.Net.Params.MaxSeats+NearReserves && wish != chain.Split
}

func (m *Membership) setDistant(t *term, distant bool) { t.distant, m.atlas.Distant = distant, distant }

// startAdoption starts to fetch as much of the key's root as the node needs.
func (m *Membership) startAdoption(t *term) {
	c := &repair.Copy{Purpose: repair.Adopt, Root: t.Root, Scope: t.Prefix, Sources: m.sources(t.Section)}
	if c.Background = !t.member; t.distant {
		c.Purpose = repair.AdoptTable
	}
	t.phase, t.adoption = adopting, m.repair.Start(c)
}

// approachSeat has a reserve adopt the whole root at full speed, if a leader has sent it a snapshot.
// A reserve that the leader does not expect to seat is sent only the root's name.
func (m *Membership) approachSeat(t *term, snapshot *peer.Tree) {
	if snapshot.Root == t.Root && snapshot.Base != t.Root {
		return
	}
	if t.distant {
		m.setDistant(t, false)
		m.repair.Stop(t.adoption)
		m.startAdoption(t)
		m.catchUp(t)
	}
	if t.adoption != nil {
		t.adoption.Background = false
	}
}
