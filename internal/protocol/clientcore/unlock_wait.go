package clientcore

import (
	"fmt"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A letter is delivered only once its recipient's devices can open it. So a receipt that names a lock is recorded only
// once the unlock has ended. Until then its letters are pending in every way, as if the receipt were still on the line.
// If the client stops meanwhile, the next one gets that receipt again.

// ErrNotUnlocked ends a message that its recipient's section has recorded, and whose key the sender cannot give.
var ErrNotUnlocked error = notUnlocked{}

type notUnlocked struct{}

func (notUnlocked) Error() string {
	return "its recipient's section has it, but that identity's devices can open it only after `lanternet devices --unlock`"
}

// Unwrap makes it a conflict too, which applications already take as "may have arrived".
func (notUnlocked) Unwrap() error { return mail.ErrConflict }

// unlocking is a courier's receipts that wait for unlocks.
type unlocking struct {
	receipts int
	upTo     uint64 // the last message that any of them covers
}

// answered returns the last message whose receipt the courier has had.
func (k *courier) answered() uint64 { return max(k.delivered.Number, k.unlocking.upTo) }

// lastProved returns the last queued message of a stream that the receipt proves, or else the last that is delivered.
func (v *verified) lastProved(s *Stream) uint64 {
	if position := v.answer.Attestation.Position; s.signed(position) {
		return position.Number
	}
	if v.recount == nil || v.answer.Attestation.Position.Number <= s.delivered.Number {
		return s.delivered.Number
	}
	return s.delivered.Number + uint64(v.recount.arrived(s.delivered.Number, s.queue))
}

// awaitsUnlock takes a verified attestation if that is a receipt which must wait, and reports whether.
func (k *courier) awaitsUnlock(v *verified) bool {
	a, wait := &v.answer.Attestation, &k.unlocking
	if v.box != mail.Inbox || a.Lock.IsZero() && wait.receipts == 0 {
		return false
	}
	last := v.lastProved(k.Stream)
	if last == k.delivered.Number || wait.receipts == 0 && !asksForUnlock(k.m.network, k.name, a) {
		return false
	}
	if last > k.answered() && asksForUnlock(k.m.network, k.name, a) {
		k.oweUnlocks(a.Lock, k.between(k.answered(), last))
	}
	if last > k.accepted && k.signed(a.Position) {
		k.accepted, k.refusal, k.trouble = last, nil, nil
		k.m.report(Certified{k.Stream, a})
	}
	wait.receipts, wait.upTo = wait.receipts+1, max(wait.upTo, last)
	k.m.sender.release(k) // the unlock needs a place in the window
	unlockerOf(k.m, k.identity, k.name.Recipient).await(&k.scope, func(failure error) {
		if wait.receipts--; wait.receipts == 0 {
			wait.upTo = 0
		}
		v.locked = stillLocked(k.between(k.delivered.Number, last), failure)
		k.nudge()
		k.record(v)
	})
	return true
}

// stillLocked returns the numbers of those among some messages that no device can open, once their unlocks have ended.
// A new message without a secret is raw. A restored one may be from a release that saved none.
func stillLocked(messages []queued, failure error) (numbers []uint64) {
	for i := range messages {
		q := &messages[i]
		_, encrypted := secrecy.Encapsulated(q.Message.Payload)
		keyless := q.Secret == quorum.Hash{} && q.rewrite == nil
		if encrypted && (keyless || failure != nil) {
			numbers = append(numbers, q.Position.Number)
		}
	}
	return numbers
}

// trouble returns why the first message to a recipient waits for its unlock, or nil if it does not.
func (w unlocking) trouble(id *Identity, to address.Address) error {
	if w.receipts == 0 {
		return nil
	}
	for _, u := range id.allUnlockers() {
		if u.to == to && u.stream != nil && u.stream.Trouble() != nil {
			return fmt.Errorf("%w: %v", errUnlocking, u.stream.Trouble()) //nolint:errorlint // it is not this stream's refusal
		}
	}
	return errUnlocking
}
