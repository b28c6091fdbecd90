package membership

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Members hand each other the pads that go into the masks of their joint signatures: see quorum/pad.go.
// One asks until it has them all, and again with each probe.

// pads returns the node's pads as they should now stand, or nil if it needs none.
// An epoch ends with each key, and when a key expires, since its members may then turn hostile.
func (m *Membership) pads() *quorum.Pads {
	t, pads := m.term, m.env.Net.Pads(m.env.Secret)
	switch {
	case pads == nil:
	case !t.member:
		pads.Keep(0, nil)
		return nil
	case m.atlas.Live(t.Key):
		pads.Keep(2*t.Generation, t.Roster)
	default:
		pads.Keep(2*t.Generation+1, t.Roster)
	}
	return pads
}

// askForPads offers the node's pads to the members whose own it lacks.
func (m *Membership) askForPads() {
	pads := m.pads()
	if pads == nil || m.term.Census == nil {
		return
	}
	for _, member := range m.term.Members {
		if pad, mutual, ok := pads.For(member.Key); ok && !mutual {
			m.env.Send(member.Contact, &peer.Padded{Pad: pad, Wanted: true})
		}
	}
}

// givePad sends a member the node's pad for it.
func (m *Membership) givePad(to chain.Contact, wanted bool) {
	if pads := m.pads(); pads != nil {
		if pad, _, ok := pads.For(to.Key); ok {
			m.env.Send(to, &peer.Padded{Pad: pad, Wanted: wanted})
		}
	}
}

// Padded takes a member's pad.
func (m *Membership) Padded(from quorum.PublicKey, padded *peer.Padded) {
	if pads := m.pads(); pads != nil {
		pads.Take(from, padded.Pad)
	}
	if padded.Wanted {
		m.givePad(chain.Contact{Key: from}, false)
	}
}
