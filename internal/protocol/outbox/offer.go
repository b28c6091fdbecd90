package outbox

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// There is one kind of retry. A member offers a parcel straight to one member of its destination, which asks for
// what it lacks. retransmit.go says when the coordinator does so, and turns.go when the other members do.

// offerable reports whether a certificate will do for an offer. A key that has been
// superseded soon stops counting, so its certificates are made again wherever they can be.
func (o *Outbox) offerable(e *errand, a *mail.Attestation) bool {
	if a == nil {
		return false
	}
	entry := o.Ledger.Get(mail.Outbox, e.stream)
	reach := o.reach(entry).Number
	if a.Position.Number < min(entry.Certified.Number, reach) {
		return false // while it did for the turns, what is accepted would get no certificate under the present key
	}
	if a.Provisional && entry.Guarantees(a.Position.Number) {
		return false // no second round could make its messages accepted
	}
	useful := a.Position.Number > entry.Released.Number || a.Position == entry.Head
	last := entry.Forked && a.Position.Number > entry.Certain().Number // there will be no other
	// A certificate for a rival branch would never get a receipt with these messages, and would keep the breaker open.
	return useful && o.Ledger.Holds(entry, a.Position) && (last || a.Key == o.Atlas.Own().Ref) && a.Position.Number <= reach
}

// bestCertificate returns the one with which to offer an errand, or nil.
func (o *Outbox) bestCertificate(e *errand) *mail.Attestation {
	switch {
	case o.offerable(e, e.certificate):
		return e.certificate
	case !o.offerable(e, e.shared) || o.Atlas.Attested(e.shared) != nil:
		e.shared = nil
	}
	if stored := o.Ledger.Get(mail.Outbox, e.stream).Certificate; e.shared == nil && o.offerable(e, stored) {
		return stored
	}
	return e.shared
}

// offer offers an errand to a node of its destination, or else to the one whose turn it is. It has the outbox certified again if it must.
func (o *Outbox) offer(e *errand, to *chain.Contact) {
	o.keepCertificate(e)
	o.renewLarge(e)
	if a := o.bestCertificate(e); a != nil {
		o.publish(e, a)
		o.offerWith(e, a, to)
		return
	}
	entry := o.Ledger.Get(mail.Outbox, e.stream)
	// What is accepted goes first and alone. The voters hold that, and may have no room for what has been added here since.
	o.certifyAgain(e, o.reach(entry), entry.Forked || e.kept, func(p *parcel) { o.dispatch(p, to) })
}

func (o *Outbox) offerWith(e *errand, a *mail.Attestation, to *chain.Contact) {
	p := o.newParcel(e, a.Position.Number)
	o.seal(p, a)
	o.dispatch(p, to)
}

// offerPiece offers the first few messages to a node that has said that it cannot take more at once. The usual offers go on, since it may be lying.
func (o *Outbox) offerPiece(e *errand, to quorum.PublicKey) {
	entry := o.Ledger.Get(mail.Outbox, e.stream)
	o.certifyAgain(e, o.within(entry, delivery.PieceBytes), entry.Forked || e.kept, func(p *parcel) {
		p.piece = true
		o.dispatch(p, &chain.Contact{Key: to})
	})
}

// certifyAgain asks for a round for an outbox up to a target, or only for what is certain of that, unless one is under way.
func (o *Outbox) certifyAgain(e *errand, target mail.Position, onlyCertain bool, dispatch func(*parcel)) {
	if certain := o.Ledger.Get(mail.Outbox, e.stream).Certain(); onlyCertain && certain.Number < target.Number {
		target = certain
	}
	if e.rounds == 0 && target.Number > 0 {
		o.certify(e, &round.Request{Stream: e.stream, After: target.Number, Position: target, Everyone: true, Takeover: e.state == watched, Probe: !o.Leaders.Leads() && !e.kept}, dispatch)
	}
}

// dispatch sends a parcel as an offer.
func (o *Outbox) dispatch(p *parcel, to *chain.Contact) {
	e := p.errand
	p.offer = true
	surplus := -maxOffers
	for _, other := range e.parcels {
		if other.offer {
			surplus++
		}
	}
	if surplus > 0 {
		oldest := e.parcels[slices.IndexFunc(e.parcels, func(p *parcel) bool { return p.offer })]
		o.forgetParcels(e, func(p *parcel) bool { return p == oldest })
	}
	o.sendOffer(e, p, to)
}

// sendOffer sends an offer to a node, or else to those of its destination's members whose turn it is.
func (o *Outbox) sendOffer(e *errand, p *parcel, to *chain.Contact) {
	recipient := e.stream.Recipient
	switch members, listed := o.Trust.Members(recipient); {
	case to != nil:
		p.to = []chain.Contact{*to}
		o.Relay.SendTo(recipient, o.label(p), p.to...)
	case len(members) > 0:
		p.to = o.addressees(e, members)
		o.Relay.SendTo(recipient, o.label(p), p.to...)
		o.searchAgain(e, listed)
	default:
		o.offerUnlisted(p)
	}
}

// addressees returns the members of its destination to which an errand is offered now.
func (o *Outbox) addressees(e *errand, members []chain.Node) (to []chain.Contact) {
	// On loaded machines offers are kept few, and promise no time.
	if roster := o.Atlas.Own().Roster; e.offered && roster.Has(o.Env.Self.Key) && !o.Env.Lagging() {
		for _, member := range facing(members, roster.Seat(o.Env.Self.Key), len(roster)) {
			to = append(to, member.Contact)
		}
		// After a lap that may not be enough, since fewer may hold the outbox, or the list of members may be out of date.
		if o.Env.Now.Sub(e.since) < o.neglectedAfter()+o.step*time.Duration(len(roster)) && o.Atlas.Seated() {
			return to
		}
	}
	if next := o.untried(e, members); !slices.Contains(to, next) {
		to = append(to, next)
	}
	return to
}

// facing returns those of a section's members that face one seat of another, if both stood in rows of the same length.
// So any share of the seats faces at least that share of the members.
func facing(members []chain.Node, seat, seats int) []chain.Node {
	return members[seat*len(members)/seats : ((seat+1)*len(members)+seats-1)/seats]
}

// untried returns a member that has not had this node's offer of an errand yet, or else starts again. It goes
// by the clock, so that all of a node's offers to a section share a connection, and a round there.
func (o *Outbox) untried(e *errand, members []chain.Node) chain.Contact {
	turn := uint64(o.Env.Now.UnixNano()/int64(load.Timeout(0)))*primeStride + uint64(o.Env.Self.Key[0])
	if e.tried.Len() >= len(members) {
		e.tried = 0
	}
	seat := int(turn % uint64(len(members)))
	for e.tried.Has(seat) {
		seat = (seat + 1) % len(members)
	}
	e.tried = e.tried.With(seat)
	return members[seat].Contact
}

// primeStride is larger than any section, so steps of it visit every seat, and not in their order.
const primeStride = 211

// publish gives the members a certificate for their turns, so that they need run no round for it.
func (o *Outbox) publish(e *errand, a *mail.Attestation) {
	if !o.offerable(e, e.shared) {
		e.shared = a
		o.Env.Mention(o.Atlas.Own().Members, &peer.Accepted{Attestation: *a})
	}
}

// destinationLost waits no longer for what was presented to a node that has gone.
func (o *Outbox) destinationLost(node quorum.PublicKey) {
	var stranded []*errand
	for p := range maps.Values(o.parcels) {
		if !p.offer && p.certificate != nil && p.errand.state == carried && len(p.greetings) == 1 && p.greetings[0].from == node {
			stranded = append(stranded, p.errand)
		}
	}
	if len(stranded) == 0 {
		return
	}
	for _, e := range o.inOrder(func(e *errand) bool { return slices.Contains(stranded, e) }) {
		o.fallOverdue(e)
		o.offers().Earn(o.Env.Now, 1)
		delete(o.retransmits.offered, o.destination(e))
	}
}
