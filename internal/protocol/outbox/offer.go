package outbox

import (
	"maps"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// There is one kind of retry. A member offers an attempt straight to one member of its destination, which asks for
// what it lacks. retransmit.go says when the coordinator does so, and turns.go when the other members do.

// offerable reports whether a certificate will do for an offer. A key that has been
// superseded soon stops counting, so its certificates are made again wherever they can be.
func (v *view) offerable(d *pendingDelivery, a *mail.Attestation) bool {
	if a == nil {
		return false
	}
	entry := v.Ledger.Get(mail.Outbox, d.stream)
	reach := v.reach(entry).Number
	if a.Position.Number < min(entry.Certified.Number, reach) {
		return false // while it did for the turns, what is accepted would get no certificate under the present key
	}
	if a.Provisional && entry.Guarantees(a.Position.Number) {
		return false // no second round could make its messages accepted
	}
	useful := a.Position.Number > entry.Released.Number || a.Position == entry.Head
	last := entry.Forked && a.Position.Number > entry.Certain().Number // there will be no other
	// A certificate for a rival branch would never get a receipt with these messages, and would keep the breaker open.
	return useful && v.Ledger.Holds(entry, a.Position) && (last || a.Key == v.Atlas.Own().Ref) && a.Position.Number <= reach
}

// bestCertificate returns the one with which to offer a delivery, or nil.
func (v *view) bestCertificate(d *pendingDelivery) *mail.Attestation {
	switch {
	case v.offerable(d, d.certificate):
		return d.certificate
	case !v.offerable(d, d.shared) || v.Atlas.Attested(d.shared) != nil:
		d.shared = nil
	}
	stored := v.Ledger.Get(mail.Outbox, d.stream).Certificate
	if d.shared == nil && v.offerable(d, stored) && !v.Atlas.FoundersSum(stored) {
		return stored
	}
	return d.shared
}

// offer offers a delivery to a node of its destination, or else to the one whose turn it is.
func (c *coordinator) offer(d *pendingDelivery, to *chain.Contact) {
	c.offerBy(d, func(at *attempt) { c.dispatcher.dispatch(at, to) })
}

// offerBy makes an attempt for an offer, and has the outbox certified again if it must.
func (c *coordinator) offerBy(d *pendingDelivery, dispatch func(*attempt)) {
	c.keepCertificate(d)
	c.renewLarge(d)
	if a := c.bestCertificate(d); a != nil {
		c.publish(d, a)
		dispatch(c.sealed(d, a))
		return
	}
	entry := c.Ledger.Get(mail.Outbox, d.stream)
	// What is accepted goes first and alone. The voters hold that, and may have no room for what has been added here
	// since.
	c.certifyAgain(d, c.reach(entry), entry.Forked || d.kept, dispatch)
}

// sealed starts an attempt that has its certificate.
func (c *coordinator) sealed(d *pendingDelivery, a *mail.Attestation) *attempt {
	at := c.attempts.start(d, a.Position.Number)
	c.attempts.seal(at, a)
	return at
}

// offerPiece offers the first few messages to a node that has said that it cannot take more at once. The usual offers
// go on, since it may be lying.
func (c *coordinator) offerPiece(d *pendingDelivery, to quorum.PublicKey) {
	entry := c.Ledger.Get(mail.Outbox, d.stream)
	c.certifyAgain(d, c.within(entry, delivery.PieceBytes), entry.Forked || d.kept, func(at *attempt) {
		at.piece = true
		c.dispatcher.dispatch(at, &chain.Contact{Key: to})
	})
}

// certifyAgain asks for a round for an outbox up to a target, or only for what is certain of that, unless one is under
// way. It stops before a refuted guess.
func (c *coordinator) certifyAgain(d *pendingDelivery, target mail.Position, onlyCertain bool, dispatch func(*attempt)) {
	if certain := c.Ledger.Get(mail.Outbox, d.stream).Certain(); onlyCertain && certain.Number < target.Number {
		target = certain
	}
	if last := c.beforeRefuted(d); last.Number < target.Number {
		target = last
	}
	if d.rounds == 0 && target.Number > 0 {
		c.certify(d, &round.Request{Stream: d.stream, After: target.Number, Position: target, Everyone: true, Takeover: d.state == standby, Probe: !c.Leaders.Leads() && !d.kept}, dispatch)
	}
}

// publish gives the members a certificate for their turns, so that they need run no round for it.
func (c *coordinator) publish(d *pendingDelivery, a *mail.Attestation) {
	if !c.offerable(d, d.shared) {
		d.shared = a
		c.Env.Mention(c.Atlas.Own().Members, &peer.Accepted{Attestation: *a})
	}
}

// destinationLost waits no longer for what was presented to a node that has gone.
func (c *coordinator) destinationLost(node quorum.PublicKey) {
	var stranded []*pendingDelivery
	for at := range maps.Values(c.attempts.byToken) {
		if !at.offer && at.certificate != nil && at.delivery.state == active && len(at.requests) == 1 && at.requests[0].from == node {
			stranded = append(stranded, at.delivery)
		}
	}
	if len(stranded) == 0 {
		return
	}
	for _, d := range c.pending.inOrder(func(d *pendingDelivery) bool { return slices.Contains(stranded, d) }) {
		c.fallOverdue(d)
		c.offers().Earn(c.Env.Now, 1)
		delete(c.retransmits.offered, c.destination(d))
	}
}
