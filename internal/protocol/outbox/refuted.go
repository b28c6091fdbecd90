package outbox

import (
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An outbox may hold a refuted guess (mail/lift.go) whose sender will never lift it. The sender has gone, or the guess
// has been handed back after a rollback. Members then ask the destination in their turns. It answers with the receipt,
// if the guess was delivered before it was outranked. Otherwise it says when its recipient has read all the sender's
// other mail, after which the guess can be out of order with nothing.

// clearance returns a certificate that a delivery has for its guess, or nil.
func (v *view) clearance(d *pendingDelivery) *mail.Attestation {
	entry := v.Ledger.Get(mail.Outbox, d.stream)
	for _, a := range []*mail.Attestation{d.certificate, d.shared} {
		if v.Ledger.Clears(entry, a) {
			return a
		}
	}
	return nil
}

// refuted returns the number of a delivery's guess that this node could not have certified, or 0.
func (v *view) refuted(d *pendingDelivery) uint64 {
	guess := v.Ledger.Refuted(v.Ledger.Get(mail.Outbox, d.stream), v.Atlas.Own().Refounded)
	if a := v.clearance(d); guess > 0 && a != nil && v.Atlas.Attested(a) == nil {
		return 0
	}
	return guess
}

// beforeRefuted returns the position before that guess, or else the outbox's head.
func (v *view) beforeRefuted(d *pendingDelivery) mail.Position {
	entry, guess := v.Ledger.Get(mail.Outbox, d.stream), v.refuted(d)
	if guess == 0 {
		return entry.Head
	}
	position, _ := v.Ledger.Position(entry, guess-1)
	return position
}

// refutedFirst returns the first message that an outbox holds, and reports whether that is a refuted guess.
func (v *view) refutedFirst(d *pendingDelivery) (guess mail.Position, refuted bool) {
	entry := v.Ledger.Get(mail.Outbox, d.stream)
	if v.refuted(d) != entry.Released.Number+1 {
		return guess, false
	}
	return v.Ledger.Position(entry, entry.Released.Number+1)
}

// seekRefuted asks the destination about an outbox that begins with a refuted guess, and reports whether it does.
func (t *turns) seekRefuted(d *pendingDelivery) bool {
	_, refuted := t.refutedFirst(d)
	if _, lately := t.sought[d.stream]; refuted && !lately && t.sought.add(t.Env, d.stream) {
		drained, _ := t.Ledger.Drained(t.Ledger.Get(mail.Outbox, d.stream))
		t.AskAgain(d.stream.Recipient, d.stream, drained)
	}
	return refuted
}

// Drained takes the destination's claim at a DrainedPosition, and has the guess certified on that.
func (r *Receipts) Drained(from quorum.PublicKey, claim *mail.Attestation) {
	if _, asked := r.turns.sought[claim.Stream]; !asked {
		return
	}
	r.Trust.Admit(claim.Key, r.Prover(claim.Key, from), func() {
		d := r.pending.bySlot[stream.SlotOf(mail.Outbox, claim.Stream)]
		if d == nil || d.rounds > 0 {
			return
		}
		guess, refuted := r.refutedFirst(d)
		if !refuted || !r.Ledger.Clears(r.Ledger.Get(mail.Outbox, d.stream), claim) {
			return
		}
		request := &round.Request{
			Stream: d.stream, After: guess.Number - 1, Position: guess, Clearance: claim, Everyone: true, Takeover: true,
		}
		r.coordinator.certify(d, request, func(at *attempt) { r.coordinator.dispatcher.dispatch(at, nil) })
	})
}
