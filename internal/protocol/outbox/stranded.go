package outbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Once a section's key has expired, no destination takes its certificates, and it may never have a quorum again. So
// in its turn each member that holds accepted mail asks a neighbour for a provisional certificate, and offers that.
// The member may be unable to prove any live key. It therefore checks neither that certificate nor the receipt.

// strandedRest is how long a member leaves an outbox alone after a receipt that it cannot check. A liar's receipt
// puts off only that member.
const strandedRest = 10 * time.Minute

// stranding is a delivery's part in that.
type stranding struct {
	asked     quorum.PublicKey // the neighbour's member whose answer is awaited
	receipted time.Time
}

// askNeighbours asks for the certificates of as many deliveries as one turn allows. Those for which one member is drawn
// share its round.
func (t *turns) askNeighbours(deliveries []*pendingDelivery) {
	own := t.Atlas.Own().Prefix
	if own.Len() == 0 {
		return
	}
	deliveries = slices.DeleteFunc(deliveries, func(d *pendingDelivery) bool {
		return t.Env.Now.Sub(d.stranding.receipted) < strandedRest || t.destination(d).Overlaps(own)
	})
	bit, lot := t.Env.Rand.IntN(own.Len()), t.Env.Rand.IntN(quorum.MaxSeats*primeStride)
	self, signed := t.OwnContact()
	for _, d := range deliveries[:min(len(deliveries), maxCertified)] {
		beside := d.stream.Owner(mail.Outbox)
		beside[bit/8] ^= 0x80 >> (bit % 8)
		members, _ := t.Trust.Members(beside)
		expired := t.Ledger.Get(mail.Outbox, d.stream).Certificate
		if expired == nil || len(members) == 0 {
			continue
		}
		member := members[lot%len(members)]
		d.stranding.asked = member.Key
		m := &peer.Recertify{From: self, Signed: signed, Stream: d.stream, Position: expired.Position, Expired: expired}
		t.Relay.SendTo(beside, m, member.Contact)
	}
}

// certifyStranded answers that at the neighbour.
func (o *Outbox) certifyStranded(to address.Address, m *peer.Recertify) {
	if o.Serves(to) != nil {
		return
	}
	o.Env.Cause.Wasted += delivery.ResendWork
	if err := o.Atlas.Stranded(m.Expired); err != nil {
		return // this member's clock may be the one that is behind
	}
	o.SignAgain(m, &round.Request{
		Stream: m.Expired.Stream, Position: m.Expired.Position, Stranded: m.Expired, Everyone: true, Takeover: true,
	})
}

// NeighbourCertified takes the neighbour's answer.
func (o *Outbox) NeighbourCertified(from quorum.PublicKey, a *mail.Attestation) {
	entry := o.Ledger.Get(mail.Outbox, a.Stream)
	d, ok := o.pending.bySlot[entry.Slot()]
	if !ok || d.stranding.asked != from || a.Position != entry.Certified {
		return
	}
	d.stranding.asked = quorum.PublicKey{}
	o.Env.Counters.Takeovers++
	o.coordinator.carryWith(d, a)
}
