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

// stranding is an errand's part in that.
type stranding struct {
	asked     quorum.PublicKey // the neighbour's member whose answer is awaited
	receipted time.Time
}

// stranded reports whether the section's key has expired.
func (o *Outbox) stranded() bool { return !o.Atlas.Live(o.Atlas.Own().Key) }

// askNeighbours asks for the certificates of as many errands as one turn allows. Those for which one member is drawn
// share its round.
func (o *Outbox) askNeighbours(errands []*errand) {
	own := o.Atlas.Own().Prefix
	if own.Len() == 0 {
		return
	}
	errands = slices.DeleteFunc(errands, func(e *errand) bool {
		return o.Env.Now.Sub(e.stranding.receipted) < strandedRest || o.destination(e).Overlaps(own)
	})
	bit, lot := o.Env.Rand.IntN(own.Len()), o.Env.Rand.IntN(quorum.MaxSeats*primeStride)
	self, signed := o.OwnContact()
	for _, e := range errands[:min(len(errands), maxCertified)] {
		beside := e.stream.Owner(mail.Outbox)
		beside[bit/8] ^= 0x80 >> (bit % 8)
		members, _ := o.Trust.Members(beside)
		expired := o.Ledger.Get(mail.Outbox, e.stream).Certificate
		if expired == nil || len(members) == 0 {
			continue
		}
		member := members[lot%len(members)]
		e.stranding.asked = member.Key
		m := &peer.Recertify{From: self, Signed: signed, Stream: e.stream, Position: expired.Position, Expired: expired}
		o.Relay.SendTo(beside, m, member.Contact)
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
	e, ok := o.errands[entry.Slot()]
	if !ok || e.stranding.asked != from || a.Position != entry.Certified {
		return
	}
	e.stranding.asked = quorum.PublicKey{}
	o.Env.Counters.Takeovers++
	o.carryWith(e, a)
}
