package relay

import (
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A source finds out that its parcel was lost only after a timeout, and must then find its destination through the same relays.
// The relay before a failed hop finds out within a round trip or two. So it holds on to what it gives a hop while that owes it
// a confirmation, and routes it once more if the hop becomes suspected instead. Nothing is held for a hop that is
// suspected, so only the start of an outage costs this.

// maxUnconfirmed bounds the bytes of the packets that are held so.
const maxUnconfirmed = 1 << 20

// unconfirmed is what a hop has been given since it was asked for a confirmation.
type unconfirmed struct {
	packets []*Arrival // as they came to this node
	timer   env.Timer
}

// hold keeps a packet that has been handed to a hop, if that is about to confirm or become suspected.
func (r *Relay) hold(f *flight, packet *peer.Packet, hop quorum.PublicKey) {
	wait := r.leaders.Awaits(hop)
	if f.wide || wait == 0 || r.held+packet.Size() > maxUnconfirmed {
		return
	}
	u, ok := r.unconfirmed[hop]
	if !ok {
		u = new(unconfirmed)
		r.unconfirmed[hop] = u
		r.env.Set(&u.timer, wait, func() { r.Review(hop) })
	}
	u.packets, r.held = append(u.packets, &Arrival{packet, r, f}), r.held+packet.Size()
}

// Review follows a hop's confirmation or the loss of its connection, once the leaders have been told of that.
func (r *Relay) Review(hop quorum.PublicKey) {
	u, ok := r.unconfirmed[hop]
	if !ok {
		return
	}
	if wait := r.leaders.Awaits(hop); wait > 0 { // the timeout has grown
		r.env.Set(&u.timer, wait, func() { r.Review(hop) })
		return
	}
	r.env.Stop(&u.timer)
	delete(r.unconfirmed, hop)
	for _, a := range u.packets {
		if r.held -= a.Size(); r.leaders.Suspected(hop) && a.Fresh() && !a.flight.detoured {
			a.flight.detoured = true
			r.route(a.flight, a.Packet)
		}
	}
}
