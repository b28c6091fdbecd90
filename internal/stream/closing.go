package stream

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// This file is what the ledger needs to know of closing times. Package ending has the whole rule.

var (
	// ErrClosed is for a new message of a closed stream. Only a member that is serving may tell a client that this is final.
	ErrClosed = fmt.Errorf("%w: the stream has closed", mail.ErrUnavailable)
	// ErrClosesLate is for a stream that would stay open for too long.
	ErrClosesLate = fmt.Errorf("%w: the stream's closing time is too far ahead, so check the clock", mail.ErrTooLarge)
)

// TurnTo says when the present key of the node's section was born.
func (l *Ledger) TurnTo(birth time.Time) { l.birth = birth }

// Closed reports whether a stream closed before the section's key was born. Its
// outbox then stays as that key's root has it, but for the receipts that it is owed.
func (l *Ledger) Closed(s *mail.Stream) bool { return s.ClosedAt(l.birth) }

// ReachesTooFar reports whether a record is of an outbox or a mark whose time is too late.
func (l *Ledger) ReachesTooFar(r *Record) bool {
	return r.Box == mail.Outbox && l.TooLate(uint64(r.Stream.Closes)) || r.IsMark() && l.TooLate(r.Head.Number)
}

// IsMark reports whether s is of a sender's mark, which is kept as an inbox that has been acknowledged up to its head.
func (s *Summary) IsMark() bool { return s.Box == mail.Inbox && s.Stream.IsMark() }

// TooLate reports whether a time is beyond any that a sender can have chosen while the section's key was live, with a lifetime to spare.
func (l *Ledger) TooLate(closes uint64) bool {
	return !l.birth.IsZero() && closes > uint64(mail.Latest(l.net, l.birth.Add(2*l.net.Params.Lifetime)))
}

// Finished reports whether an outbox will offer nothing more of what it has: all has its receipt, or it is forked.
func (s *Summary) Finished() bool { return s.Forked || s.Held() == 0 }

// Mark takes a sender's mark that is later than the last, and reports whether it was good.
func (l *Ledger) Mark(ack *mail.Ack) bool {
	if l.TooLate(ack.Position.Number) || ack.Check(l.net) != nil {
		return false
	}
	r := &Record{Summary{Box: mail.Inbox, Stream: ack.Stream, Head: ack.Position, Released: ack.Position}, ack}
	l.Set(r.Slot(), r)
	return true
}

// forgetHashes deletes what an outbox remembers of its delivered messages.
func (l *Ledger) forgetHashes(slot Slot, e *Entry) {
	for number := e.Released.Number; number > 0 && number+remembered > e.Released.Number; number-- {
		l.store.Delete(bodyKey(slot, number))
	}
}
