package stream

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// This is the ledger's part in guesses and lifts (mail/lift.go).
//
// The invariant: a box that has a mark on the word of an attestation also has that attestation's lift.

// guess is the last message of an outbox whose rank is for the voters to check. It follows from the bodies, so it is
// no part of a record.
type guess struct{ number, rank uint64 }

func (e *Entry) noteGuess(m *mail.Message) {
	if e.Box == mail.Outbox && mail.VotersCheck(m.Rank) && m.Number() >= e.guess.number {
		e.guess = guess{m.Number(), m.Rank}
	}
}

// codeOutboxEnd ends an outbox's entry with the fields that most lack.
func (e *Entry) codeOutboxEnd(c *wire.Coder) {
	guessing := e.guess.number > e.Released.Number
	if c.Reading() && c.Remaining() > 0 || !c.Reading() && (e.Doubt != Sure || guessing) {
		c.Uint(&e.receipted)
	}
	if c.Reading() && c.Remaining() > 0 || !c.Reading() && guessing {
		c.Uint(&e.guess.number)
		c.Uint(&e.guess.rank)
	}
}

// LiftSigned reports whether a lift is that of a box's sender, for a message of the box's stream, or is none.
func (s *Signatures) LiftSigned(e *Entry, lift mail.Lift) bool {
	return lift == e.Lift || lift.In(s.net, e.Stream) && s.TopSigned(e.Stream, lift.SignedRank)
}

// takeLift joins a lift that has been checked, if the box reaches it.
func (s *Summary) takeLift(lift mail.Lift) {
	if lift.Number == 0 || lift.Number > s.Head.Number {
		return
	}
	if s.Lift = s.Lift.Join(lift); s.Box == mail.Outbox {
		s.Top = s.Top.Join(lift.SignedRank)
	}
}

// TakeLift gives a box a lift that has been checked, and returns the box as it then is.
func (l *Ledger) TakeLift(before *Entry, lift mail.Lift) *Entry {
	if before.Lift.Covers(lift) || lift.Number > before.Head.Number {
		return before
	}
	e := l.Versions.edit(before)
	e.takeLift(lift)
	l.save(e.Slot(), before, e)
	return e
}

// Refuted returns the number of a guess that an outbox holds and that no voter should sign for, or 0.
//
// A guess stands if all in its reach is from before the section was refounded, by any honest clock. The section may have
// certified it then, and its sender has gone on since. Readers mark such mail as late.
func (l *Ledger) Refuted(e *Entry, refounded time.Time) uint64 {
	if l.refutes(e, e.guess, refounded) {
		return e.guess.number
	}
	return 0
}

// AwaitedGuess returns the number of an outbox's guess that voters have yet to be sure of, or 0.
func (e *Entry) AwaitedGuess() uint64 {
	if e.guess.number > e.Certain().Number {
		return e.guess.number
	}
	return 0
}

// Drained returns the position of the claim that would clear an outbox's guess. There is none for a stream's first
// message while mail of another stream may be accepted and has no receipt.
//
// The sum leaves out the closed streams, of which the destination knows nothing, and other abandoned guesses, which
// would wait for each other.
func (l *Ledger) Drained(e *Entry) (position mail.Position, settled bool) {
	guess, _ := l.Position(e, e.AwaitedGuess())
	position = mail.DrainedPosition(guess, l.Past(&e.Stream).Sum^e.share())
	if guess.Number > 1 {
		return position, true
	}
	pending := l.Totals.Pending(&e.Stream)
	certified := func(nonce [8]byte) bool { return l.Sibling(&e.Stream, nonce).Certified.Number > 0 }
	return position, len(pending) <= maxAbandoned && !slices.ContainsFunc(pending, certified)
}

// maxAbandoned bounds the outboxes that Drained looks up.
const maxAbandoned = 256

// Clears reports whether an attestation, if it is genuine, shows that an outbox's guess is in order as it stands.
// Either a quorum has certified the guess without a lift, or the recipient has read all the sender's other mail.
func (l *Ledger) Clears(e *Entry, a *mail.Attestation) bool {
	number := e.AwaitedGuess()
	if a == nil || number == 0 || a.Stream != e.Stream {
		return false
	}
	if a.Box == mail.Inbox {
		drained, settled := l.Drained(e)
		return settled && a.Position == drained
	}
	return a.Position.Number >= number && a.Lift.Number != number && !a.Provisional && l.Holds(e, a.Position)
}

// RefutesRun reports whether a client's run brings a guess that would be Refuted. One that the outbox holds already may
// have a certificate at its coordinator.
func (l *Ledger) RefutesRun(e *Entry, run []mail.Message, refounded time.Time) bool {
	first := &run[0] // a guess follows a receipt, and so begins its call
	fresh := mail.IsGuess(first.Rank) && first.Number() > e.Head.Number
	return fresh && l.refutes(e, guess{first.Number(), first.Rank}, refounded)
}

func (l *Ledger) refutes(e *Entry, g guess, refounded time.Time) bool {
	switch {
	case g.number <= e.Certain().Number || g.rank+mail.GuessReach(l.net) < mail.RankAt(refounded.Add(-l.net.Params.Skew)):
		return false
	case e.Lift.Number == g.number && l.Holds(e, e.Lift.Position()):
		return false
	}
	// A lift's body without the lift would let a liar serve the guess.
	return mail.IsLift(g.rank) || l.highestBeside(e)+mail.RankMargin > g.rank
}

// highestBeside returns a rank that none of the sender's other streams to the recipient exceeds, forgotten ones included.
func (l *Ledger) highestBeside(e *Entry) uint64 {
	pending := l.Totals.Pending(&e.Stream)
	if len(pending) > maxCompared {
		return l.Totals.Top(e.Stream.Sender).Rank
	}
	past := l.Past(&e.Stream)
	highest := max(past.beside(e.Stream.Nonce), l.Closure.highestForgotten())
	for _, nonce := range pending {
		if nonce != e.Stream.Nonce {
			highest = max(highest, l.Sibling(&e.Stream, nonce).Top.Rank)
		}
	}
	return highest
}

// highestForgotten bounds the ranks of the outboxes that have been closed, as Date does.
func (c *Closure) highestForgotten() uint64 {
	if since := c.horizon.Since[mail.Outbox]; since > 0 {
		return mail.RankAt((since + mail.WritableEpochs).Start(c.net))
	}
	return 0
}

// Sibling returns the outbox of another stream between the same two.
func (l *Ledger) Sibling(s *mail.Stream, nonce [8]byte) *Entry {
	return l.entries.get(mail.Outbox, mail.Stream{Sender: s.Sender, Recipient: s.Recipient, Nonce: nonce})
}

// Announce raises the highest rank between a stream's sender and recipient, if the ledger has any outbox of theirs
// that counts toward it. A rank that the sender has not signed is ignored.
func (l *Ledger) Announce(s *mail.Stream, top mail.SignedRank) {
	nonces := append([][8]byte{s.Nonce, l.Past(s).owner}, l.Totals.Pending(s)...)
	for _, nonce := range nonces[:min(len(nonces), maxCompared)] {
		before := l.Sibling(s, nonce)
		if !before.past() && !before.pending() {
			continue
		}
		if !before.Top.Covers(top) && l.Signatures.TopSigned(*s, top) {
			e := l.Versions.edit(before)
			e.Top, e.Ends = top, 0
			l.save(e.Slot(), before, e)
		}
		return
	}
}
