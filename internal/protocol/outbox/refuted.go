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

// clearance returns the certificate that a delivery has for the most of its guesses, and how far that goes, or nil.
func (v *view) clearance(d *pendingDelivery) (best *mail.Attestation, cleared uint64) {
	entry := v.Ledger.Get(mail.Outbox, d.stream)
	for _, a := range []*mail.Attestation{d.certificate, d.shared} {
		if number := v.Ledger.Guesses.Cleared(entry, a, entry.Head); number > cleared {
			best, cleared = a, number
		}
	}
	return best, cleared
}

// refuted returns the number of a delivery's first guess that this node could not have certified, or 0.
func (v *view) refuted(d *pendingDelivery) uint64 {
	entry, refounded := v.Ledger.Get(mail.Outbox, d.stream), v.Atlas.Own().Refounded
	guess := v.Ledger.Guesses.Refuted(entry, refounded)
	if guess == 0 {
		return 0
	}
	if a, cleared := v.clearance(d); a != nil && v.Atlas.Attested(a) == nil {
		return v.Ledger.Guesses.RefutedAfter(entry, cleared, refounded)
	}
	return guess
}

// beforeRefuted returns the position before that guess, or else the outbox's head. For a removed device it returns
// the last that is known to have been certified.
func (v *view) beforeRefuted(d *pendingDelivery) mail.Position {
	entry, guess := v.Ledger.Get(mail.Outbox, d.stream), v.refuted(d)
	if v.Space.Removed(d.stream.Grant) {
		return entry.Certain()
	}
	if guess == 0 {
		return entry.Head
	}
	position, _ := v.Ledger.Position(entry, guess-1)
	return position
}

// refutedFirst returns the number of the first message that an outbox holds, and reports whether that is a refuted guess.
func (v *view) refutedFirst(d *pendingDelivery) (guess uint64, refuted bool) {
	guess = v.Ledger.Get(mail.Outbox, d.stream).Released.Number + 1
	return guess, v.refuted(d) == guess
}

// refuseRefuted refuses the sends that reach a refuted guess. It returns how far the outbox can be certified, and
// reports whether any of that lacks a receipt, or any send still waits.
func (c *coordinator) refuseRefuted(d *pendingDelivery) (last mail.Position, useful bool) {
	entry, last := c.Ledger.Get(mail.Outbox, d.stream), c.beforeRefuted(d)
	if last == entry.Head {
		return last, true
	}
	reason := mail.ErrOutranked
	if c.Space.Removed(d.stream.Grant) {
		reason = mail.ErrRemoved
	}
	c.calls.refuseAll(d, reason, func(s *send) bool { return s.state == taken && s.last > last.Number })
	return last, last.Number > entry.Released.Number || last.Number > 0 && len(d.sends) > 0
}

// seekRefuted asks the destination about an outbox that begins with a refuted guess, and reports whether it does.
// It also reports true for one that holds only what a removed device can never have certified.
func (t *turns) seekRefuted(d *pendingDelivery) bool {
	if t.Space.Removed(d.stream.Grant) {
		return !d.kept
	}
	guess, refuted := t.refutedFirst(d)
	if _, lately := t.sought[d.stream]; refuted && !lately && t.sought.add(t.Env, d.stream) {
		entry := t.Ledger.Get(mail.Outbox, d.stream)
		drained, _ := t.Ledger.Guesses.Drained(entry, guess, entry.Head)
		t.AskAgain(d.stream.Recipient, d.stream, drained)
	}
	return refuted
}

// Drained takes the destination's claim at a DrainedPosition, and has the guesses certified on that.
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
		entry := r.Ledger.Get(mail.Outbox, d.stream)
		if !refuted || r.Ledger.Guesses.Cleared(entry, claim, entry.Head) == 0 {
			return
		}
		request := &round.Request{
			Stream: d.stream, After: guess - 1, Position: entry.Head, Clearance: claim, Everyone: true, Takeover: true,
		}
		r.coordinator.certify(d, request, func(at *attempt) { r.coordinator.dispatcher.dispatch(at, nil) })
	})
}
