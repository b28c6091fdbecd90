package stream

import "github.com/lanternet/lanternet/mail"

// Backfill puts a run of any length on the disk, from a certified position down to an inbox's head. Each body is known
// by its hash to be genuine before it is written. The box does not change until Apply is given the certificate.
//
// An inbox has at most one Backfill. Sweeps spare its bodies until it is closed.
type Backfill struct {
	ledger *Ledger
	name   mail.Stream
	next   mail.Position // the latest that is not yet on the disk
}

// Backfill begins one at a position whose certificate the caller has checked.
func (l *Ledger) Backfill(name mail.Stream, certified mail.Position) *Backfill {
	l.Versions.filling[SlotOf(mail.Inbox, name)] = true
	return &Backfill{l, name, certified}
}

// Whole reports whether no body is lacking.
func (b *Backfill) Whole() bool { return b.next.Number <= b.ledger.Get(mail.Inbox, b.name).Head.Number }

// Add writes a message, if it is the latest that is lacking, and reports whether it has.
func (b *Backfill) Add(m *mail.Message) bool {
	if m.Number() != b.next.Number || b.Whole() {
		return false
	}
	if position, err := b.ledger.Signatures.Check(m); err != nil || position != b.next {
		return false
	}
	slot, bodies := SlotOf(mail.Inbox, b.name), &b.ledger.Bodies
	if _, hash, _ := bodies.get(slot, b.next.Number); hash != b.next.Hash {
		bodies.evict(slot, b.next.Number) // one of another branch, which a tree may name
		bodies.restore(slot, b.next, m)
		bodies.loosen(slot, b.next)
	}
	b.next = m.After
	return true
}

// Close leaves the bodies that the inbox has not taken to the next sweep.
func (b *Backfill) Close() { delete(b.ledger.Versions.filling, SlotOf(mail.Inbox, b.name)) }
