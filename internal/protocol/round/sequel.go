package round

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// considerOwn is consider for a certificate that the destination makes itself (inbox/sequel.go), which stores nothing.
// The item's attestation is the source's certificate for the same message. Mail that a later sequel has passed needs
// none, since its source may have forgotten its hash. That is believed on its sender's signature.
func (r *Rounds) considerOwn(key chain.Trusted, item *peer.Item) (o peer.Objection, objects bool) {
	o.Ground = peer.Unfit
	plain := mail.Claim{Stream: item.Stream, Position: item.Position, Provisional: true, Lift: item.Lift}
	if item.Claim() != plain || item.Position.Number == 0 || !key.Prefix.Contains(item.Stream.Recipient) {
		return o, true
	}
	e := r.ledger.Get(mail.Inbox, item.Stream)
	if !e.Open() && !r.mayOpen(key, item) {
		return o, true
	}
	if !item.Lift.Covers(ownLift(r.ledger, e, item)) || !r.ledger.Signatures.LiftSigned(e, item.Lift) {
		return o, true
	}
	held := item.Position.Number <= e.Witnessed().Number && r.ledger.Holds(e, item.Position)
	if r.ledger.Sequels.Passed(item.Stream, item.Position) || held && item.Stream.IsSequel() {
		return o, false
	}
	a := item.Attestation
	if !item.Stream.IsSequel() || !isOutboxOf(a, item.Stream.Original()) {
		return o, true
	}
	verdict := r.atlas.Storable(a)
	if atlas.Missing(verdict) {
		o.Ground = peer.Unproved
	}
	return o, verdict != nil || item.Stream.OwnPosition(a.Position) != item.Position
}

// ownLift returns the lift that such a certificate must have: the inboxes', or that of the source's certificate.
func ownLift(ledger *stream.Ledger, e *stream.Entry, item *peer.Item) mail.Lift {
	lift := ledger.Carried(e, item.Position.Number)
	if a := item.Attestation; a != nil {
		lift = lift.Join(a.Lift.UpTo(&item.Stream, item.Position.Number))
	}
	return lift
}

// mayOpen reports whether an item's sequel may begin. The item's certificate shows that it has begun already, or is the
// source's word that a message has had its receipt, at the base or beyond. This node must lack that message.
//
// A voter sees the word before it looks at its inboxes, so the receipt is older than its vote. Unless their disks have
// gone back, an honest signer of that receipt is in every quorum, and objects.
func (r *Rounds) mayOpen(key chain.Trusted, item *peer.Item) bool {
	sequels, name, a := &r.ledger.Sequels, item.Stream, item.Certificate
	switch {
	case sequels.Passed(name, item.Position) && !sequels.Has(name, name.Base.Number):
		return true
	case isOutboxOf(a, name):
		return r.atlas.Storable(a) == nil
	case !isOutboxOf(a, name.Original()) || r.env.Now.Before(key.HandInEnds(r.env.Net)):
		return false
	}
	number, released := a.Position.Released()
	lost := released && number >= name.Base.Number && !sequels.Has(name, number)
	return lost && r.atlas.Attested(a) == nil
}

func isOutboxOf(a *mail.Attestation, name mail.Stream) bool {
	return a != nil && a.Box == mail.Outbox && a.Stream == name
}

// ownItem is itemFor for such a certificate.
func (r *Rounds) ownItem(request *Request) (item peer.Item, err error) {
	item.Stream, item.Position, item.Provisional, item.ByDestination = request.Stream, request.Position, true, true
	item.Attestation, item.Certificate = request.Evidence, request.Opening
	item.Lift = ownLift(r.ledger, r.ledger.Get(mail.Inbox, item.Stream), &item)
	if _, objects := r.considerOwn(r.atlas.Own().Trusted, &item); objects {
		return item, mail.ErrUnavailable
	}
	return item, nil
}
