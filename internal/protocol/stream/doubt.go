package stream

import (
	"github.com/lanternet/lanternet/mail"
)

// Doubt says whether an outbox may be out of step with its inbox. Receipts under a key that has expired cannot be
// told from forged ones, so a section may lack a true one, or hold a false one. It then cannot know which message has
// a number, and leaves that to the inbox: its certificates are provisional, and it calls nothing accepted.
type Doubt uint8

// The values are stored.
const (
	// Sure is an outbox that knows of all that its section has ever certified beyond its release.
	Sure Doubt = iota
	// Unconfirmed is a root's doubt. All members share it, so the stream counts in its sender's Past.
	Unconfirmed
	// Suspected is one member's doubt, from catching up. The next root has it, or shows it to be needless.
	Suspected
)

// Covers reports whether a doubt is at least as strong as another.
func (d Doubt) Covers(other Doubt) bool { return d == other || d == Unconfirmed || other == Sure }

// Join returns the stronger of two doubts.
func (d Doubt) Join(other Doubt) Doubt {
	if d.Covers(other) {
		return d
	}
	return other
}

// Guarantees reports whether an outbox knows that no rival of its message with some number has been certified.
func (s *Summary) Guarantees(number uint64) bool {
	return s.Doubt == Sure || s.Released.Number < number && number <= s.Certified.Number
}

// Receipted returns the number up to which this member knows that an outbox's messages have had a true receipt.
// A root keeps a receipt that may be forged only with messages behind it, which only a fork or a true receipt removes.
func (e *Entry) Receipted() uint64 {
	bare := e.Held() == 0 && !e.Forked
	if !e.Unverified && (e.Doubt == Sure || bare) {
		return e.Released.Number
	}
	return min(e.receipted, e.Released.Number)
}

// Suspect puts a stream's outbox in doubt.
func (l *Ledger) Suspect(name mail.Stream) {
	if before := l.entries.get(mail.Outbox, name); before.Doubt == Sure && l.Closure.Refuses(before) == nil {
		e := l.Versions.edit(before)
		e.Doubt = Suspected
		l.save(e.Slot(), before, e)
	}
}

// Confirm ends an outbox's doubt, if a receipt is for its release. The caller has found that receipt to be final.
func (l *Ledger) Confirm(receipt *mail.Attestation) {
	if before := l.entries.get(mail.Outbox, receipt.Stream); before.Doubt != Sure && before.Released == receipt.Position {
		e := l.Versions.edit(before)
		e.Doubt, e.Attestation = Sure, receipt
		l.save(e.Slot(), before, e)
	}
}
