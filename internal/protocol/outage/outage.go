// Package outage finds where the route to a destination is cut, and proves that to the members of the source.
//
// Each member that holds accepted mail offers it in its turn, in case the leader is hostile. A leader that keeps mail
// back looks just like one whose route is cut, so without proof an outage would cost a search and a connection for each
// member and destination. The proof is a peer.Darkness, and one covers all the destinations behind a cut.
//
//	Prober    the source's leader routes a probe in each timeout, with the nonces of the members whose turns are near
//	Witness   the relay before the cut has its section ping the dark neighbour, and sign for the probe
//	Auditor   a member that is shown its nonce under that signature skips its turn, unless it finds a way round
//
// The proof only saves work. If none can be had, the members take their turns.
package outage

import (
	"math/bits"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// maxCuts are remembered by a node.
const maxCuts = 64

// cut is a hop from a section to a neighbour that is dark.
type cut struct{ from, to address.Prefix }

func cutsOf(m *peer.Darkness) (cuts []cut) {
	for _, dark := range m.Dark {
		cuts = append(cuts, cut{m.Key.Prefix, dark})
	}
	return cuts
}

// view is the node as a member. It has no state of its own.
type view struct{ *delivery.Member }

// firstCut returns the first hop on the route to an address that a test picks.
// The route corrects the highest wrong bit at each hop, as the relays do while no section is dark.
func (v view) firstCut(to address.Address, picks func(cut) bool) (cut, bool) {
	from := v.Atlas.Own().Prefix
	for !from.Contains(to) {
		bit, next := bits.LeadingZeros64(from.Distance(to.Prefix(address.MaxLen))), from.Fill(to)
		next[bit/8] ^= 0x80 >> (bit % 8)
		hop := cut{from, v.Atlas.Head(next).Prefix}
		if picks(hop) {
			return hop, true
		}
		from = hop.to
	}
	return cut{}, false
}

// verify runs then if a darkness is genuine, once its key is known. The hint may hold that key.
func (v view) verify(m *peer.Darkness, hint quorum.PublicKey, then func()) {
	v.Trust.Await(m.Key, hint, func() {
		key, err := v.Atlas.Key(v.Env.Now, m.Key)
		if err == nil {
			err = m.Verify(v.Env.Net, key.Roster)
		}
		if err != nil {
			v.Env.Reject("darkness", err)
			return
		}
		then()
	})
}

func (v view) drawNonce() (nonce peer.Nonce) {
	for i := range nonce {
		nonce[i] = byte(v.Env.Rand.Uint32())
	}
	return nonce
}
