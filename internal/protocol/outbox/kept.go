package outbox

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/mail"
)

// One round cannot promise that a message arrives. Its certificate is only in the coordinator's memory, and a second may never
// be had: the sender may sign a rival, the voters may have no room, or the section may lose its quorum. So a client hears
// "accepted" only from a receipt or, if that is late, from a second round, in which a quorum stores the certificate and signs that it has.
// The mark that this leaves in the outbox passes through handovers, and whoever holds the certificate carries it, seated or not.

// keepCertificate asks for that second round, if somebody waits for it.
func (o *Outbox) keepCertificate(e *errand) {
	a := e.certificate
	waits := func(s *send) bool { return s.state == accepted && !s.toldKept && s.last <= a.Position.Number }
	if a == nil || a.Provisional || e.keeping || a.Key != o.Atlas.Own().Ref || !slices.ContainsFunc(e.sends, waits) {
		return
	}

	if o.putsOffKeeping(e) {
		return
	}
	if o.Ledger.Certify(a).Certified.Number < a.Position.Number {
		return // it has its receipt, or this node holds another branch
	}
	// It goes with the takeovers, since a sender that has forked can see to it that the round is neither won nor lost.
	e.keeping = true
	o.Rounds.Ask(&round.Request{
		Stream: e.stream, After: a.Position.Number, Position: a.Position, Certificate: a, Probe: !o.Leaders.Leads(), Everyone: true, Takeover: true,
		Done: func(kept *mail.Attestation, err error) {
			if e.keeping = false; err == nil && o.alive(e) {
				o.accept(e, kept)
			}
		},
	})
}

// putsOffKeeping reports whether a receipt is more likely slow than lost, or the leader is about to run the second
// round itself. A round for every late message would add to the load.
func (o *Outbox) putsOffKeeping(e *errand) bool {
	waited, timeout := o.Env.Now.Sub(e.since), o.Env.Timeout()
	if o.onlyLate(e) {
		return true
	}
	if e.state == watched && o.Leaders.AtWorkSince(e.since.Add(timeout)) {
		return waited < o.Deferring(patience*3/4)
	}
	answers := o.Env.Now.Sub(o.breaker.answered[o.destination(e)]) < o.Deferring(timeout)
	return answers && waited < o.Deferring(patience/2)
}

// renew stores a certificate under the present key in place of one from before a handover, which soon stops counting.
func (o *Outbox) renew(a *mail.Attestation) {
	entry := o.Ledger.Get(mail.Outbox, a.Stream)
	further := a.Position != entry.Certified && o.Book.Throttle.Imposed() // the others would have to copy that
	if o.outdated(entry.Certified, entry.Certificate) && a.Key == o.Atlas.Own().Ref && !further && o.Ledger.Wants(entry, a) && o.Atlas.Attested(a) == nil {
		o.Ledger.Certify(a)
	}
}

// outdated reports whether a mark lacks a certificate under the present key.
func (o *Outbox) outdated(mark mail.Position, a *mail.Attestation) bool {
	return mark.Number > 0 && (a == nil || a.Key != o.Atlas.Own().Ref)
}

// renewLarge gets a certificate for a mark that lies beyond the reach of an offer, and so of the rounds for those.
func (o *Outbox) renewLarge(e *errand) {
	entry := o.Ledger.Get(mail.Outbox, e.stream)
	mark := entry.Certified
	if e.keeping || !o.outdated(mark, entry.Certificate) || mark.Number <= o.reach(entry).Number {
		return
	}
	e.keeping = true
	o.Rounds.Ask(&round.Request{
		Stream: e.stream, After: mark.Number, Position: mark, Everyone: true, Takeover: true,
		Done: func(a *mail.Attestation, err error) {
			if e.keeping = false; err == nil {
				o.renew(a)
				o.Env.Mention(o.Atlas.Own().Members, &peer.Accepted{Attestation: *a})
			}
		},
	})
}

// carryKept sends accepted mail on with the certificate on the disk, for when no round
// can be had, and reports whether it could. What is too large for an offer goes by the relays, one outbox in a turn.
func (o *Outbox) carryKept(e *errand) bool {
	a := o.Ledger.Get(mail.Outbox, e.stream).Certificate
	return a != nil && o.Atlas.Counts(a.Key) && o.carryWith(e, a)
}

func (o *Outbox) carryWith(e *errand, a *mail.Attestation) bool {
	switch {
	case a.Position.Number <= o.reach(o.Ledger.Get(mail.Outbox, e.stream)).Number:
		o.offerWith(e, a, nil)
	case o.relayed:
		return false
	default:
		o.forgetParcels(e, func(p *parcel) bool { return !p.offer })
		p := o.newParcel(e, a.Position.Number)
		o.seal(p, a)
		o.relayed, e.relayed = true, 0
		o.relay(e, p)
	}
	return true
}
