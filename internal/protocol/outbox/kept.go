package outbox

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/mail"
)

// One round cannot promise that a message arrives. Its certificate is only in the coordinator's memory, and a second
// may never be had: the sender may sign a rival, the voters may have no room, or the section may lose its quorum. So a
// client hears "accepted" only from a receipt or, if that is late, from a second round, in which a quorum stores the
// certificate and signs that it has. The mark that this leaves in the outbox passes through handovers, and whoever
// holds the certificate carries it, seated or not.

// keepCertificate asks for that second round, if somebody waits for it.
func (c *coordinator) keepCertificate(d *pendingDelivery) {
	a := d.certificate
	waits := func(s *send) bool { return s.state == accepted && !s.toldKept && s.last <= a.Position.Number }
	if a == nil || a.Provisional || d.keeping || a.Key != c.Atlas.Own().Ref || !slices.ContainsFunc(d.sends, waits) {
		return
	}

	if c.putsOffKeeping(d) {
		return
	}
	if c.Ledger.Certify(a).Certified.Number < a.Position.Number {
		return // it has its receipt, or this node holds another branch
	}
	// It goes with the takeovers, since a sender that has forked can see to it that the round is neither won nor lost.
	d.keeping = true
	c.Rounds.Ask(&round.Request{
		Stream: d.stream, After: a.Position.Number, Position: a.Position, Certificate: a, Probe: !c.Leaders.Leads(), Everyone: true, Takeover: true,
		Done: func(kept *mail.Attestation, err error) {
			if d.keeping = false; err == nil && c.pending.alive(d) {
				c.accept(d, kept)
			}
		},
	})
}

// longestSilence is how long a destination may give no receipt at all before load no longer explains that.
const longestSilence = leaderTimeout / 2

// putsOffKeeping reports whether a receipt is more likely slow than lost, or the leader is about to run the second
// round itself. A round for every late message would add to the load. The circuit breaker bounds the mail that is
// accepted for a silent destination.
func (c *coordinator) putsOffKeeping(d *pendingDelivery) bool {
	waited, timeout := c.Env.Now.Sub(d.since), c.Env.Timeout()
	if d.state == standby && c.Leaders.AtWorkSince(d.since.Add(timeout)) {
		return c.onlyLate(d) || waited < c.Deferring(leaderTimeout*3/4)
	}
	silence := c.Env.Now.Sub(c.limits.breaker.answered[c.destination(d)])
	if c.onlyLate(d) && min(waited, silence) < longestSilence {
		return true
	}
	return silence < c.Deferring(timeout) && waited < c.Deferring(leaderTimeout/2)
}

// renew stores a certificate under the present key in place of one from before a handover, which soon stops counting.
func (c *coordinator) renew(a *mail.Attestation) {
	entry := c.Ledger.Get(mail.Outbox, a.Stream)
	further := a.Position != entry.Certified && c.Book.Throttle.Imposed() // the others would have to copy that
	if c.outdated(entry.Certified, entry.Certificate) && a.Key == c.Atlas.Own().Ref && !further && c.Ledger.Wants(entry, a) && c.Atlas.Attested(a) == nil {
		c.Ledger.Certify(a)
	}
}

// outdated reports whether a mark lacks a certificate under the present key.
func (c *coordinator) outdated(mark mail.Position, a *mail.Attestation) bool {
	return mark.Number > 0 && (a == nil || a.Key != c.Atlas.Own().Ref)
}

// renewLarge gets a certificate for a mark that lies beyond the reach of an offer, and so of the rounds for those.
func (c *coordinator) renewLarge(d *pendingDelivery) {
	entry := c.Ledger.Get(mail.Outbox, d.stream)
	mark := entry.Certified
	if d.keeping || !c.outdated(mark, entry.Certificate) || mark.Number <= c.reach(entry).Number {
		return
	}
	d.keeping = true
	c.Rounds.Ask(&round.Request{
		Stream: d.stream, After: mark.Number, Position: mark, Everyone: true, Takeover: true,
		Done: func(a *mail.Attestation, err error) {
			if d.keeping = false; err == nil {
				c.renew(a)
				c.Env.Mention(c.Atlas.Own().Members, &peer.Accepted{Attestation: *a})
			}
		},
	})
}

// carryKept sends accepted mail on with the certificate on the disk, for when no round
// can be had, and reports whether it could. What is too large for an offer goes by the relays, one outbox in a turn.
func (c *coordinator) carryKept(d *pendingDelivery) bool {
	a := c.Ledger.Get(mail.Outbox, d.stream).Certificate
	switch {
	case a == nil || !c.Atlas.Counts(a.Key) || c.Atlas.FoundersSum(a):
		return false
	case a.Position.Number <= c.reach(c.Ledger.Get(mail.Outbox, d.stream)).Number:
		c.dispatcher.dispatch(c.sealed(d, a), nil)
	case c.relayedLarge:
		return false
	default:
		c.attempts.forget(d, func(at *attempt) bool { return !at.offer })
		c.relayedLarge, d.relayed = true, 0
		c.attempts.relay(d, c.sealed(d, a))
	}
	return true
}
