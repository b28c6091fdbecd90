package stream

import (
	"cmp"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// This is the ledger's part in guesses and lifts (mail/lift.go).
//
// The invariant: a box that has a mark on the word of an attestation also has that attestation's lift.

// guessSpan sums up the messages of an outbox whose ranks are for the voters to check. It follows from the bodies, so it is
// no part of a record.
type guessSpan struct {
	first  uint64 // the latest that its sender has signed after receipts for all before it, which thus need no check
	last   uint64
	lowest uint64 // is at most the rank of any guess between the two, and 0 if one of them counts on a lift
}

// noteGuess takes the messages in any order.
func (e *Entry) noteGuess(m *mail.Message) {
	if e.Box != mail.Outbox || !mail.VotersCheck(m.Rank) {
		return
	}
	g, number, rank := &e.guesses, m.Number(), m.Rank
	opens := rank%mail.RankStep == mail.GuessMark || mail.IsLift(rank)
	if !mail.IsGuess(rank) {
		rank = 0
	}
	if opens {
		g.first = max(g.first, number)
	}
	if number > g.last && (opens || g.last <= e.Released.Number) {
		g.lowest = rank
	}
	g.last, g.lowest = max(g.last, number), min(g.lowest, rank)
}

// pruneGuesses forgets those that the outbox holds no longer.
func (e *Entry) pruneGuesses() {
	g := &e.guesses
	if g.last = min(g.last, e.Head.Number); g.last <= e.Released.Number || g.last < g.first {
		*g = guessSpan{}
	}
}

// codeOutboxEnd ends an outbox's entry with the fields that most lack.
func (e *Entry) codeOutboxEnd(c *wire.Coder) {
	g := &e.guesses
	guessing := g.last > e.Released.Number
	follows := func(needed bool) bool { return c.Reading() && c.Remaining() > 0 || !c.Reading() && needed }
	if follows(e.Doubt != Sure || guessing) {
		c.Uint(&e.receipted)
	}
	if follows(guessing) {
		c.Uint(&g.first)
		c.Uint(&g.lowest)
	}
	if follows(guessing && g.last != g.first) {
		c.Uint(&g.last)
	} else if c.Reading() {
		g.last = g.first
	}
}

// LiftSigned reports whether a lift is that of a box's sender, for a message of the box's stream, or is none.
func (s *Signatures) LiftSigned(e *Entry, lift mail.Lift) bool {
	return lift == e.Lift || lift.In(s.net, e.Stream) && s.TopSigned(e.Stream, lift.SignedRank)
}

// takeLift joins a lift that has been checked, if the box reaches it.
func (s *Summary) takeLift(lift mail.Lift) {
	if lift.Number == 0 || !lift.ReachedBy(&s.Stream, s.Head.Number) {
		return
	}
	if s.Lift = s.Lift.Join(lift); s.Box == mail.Outbox {
		s.Top = s.Top.Join(lift.SignedRank)
	}
}

// TakeLift gives a box a lift that has been checked, and returns the box as it then is.
func (l *Ledger) TakeLift(before *Entry, lift mail.Lift) *Entry {
	if before.Lift.Covers(lift) || !lift.ReachedBy(&before.Stream, before.Head.Number) {
		return before
	}
	e := l.Versions.edit(before)
	e.takeLift(lift)
	l.save(e.Slot(), before, e)
	return e
}

// Carried returns the lift that a claim for a box up to a number must have. A stream's inboxes share theirs.
func (l *Ledger) Carried(e *Entry, number uint64) mail.Lift {
	lift := e.Lift
	if e.Box == mail.Inbox && len(l.Sequels.bases[e.Stream.Original()]) > 0 {
		for _, inbox := range l.Sequels.inboxes(e.Stream) {
			lift = lift.Join(inbox.Lift)
		}
	}
	return lift.UpTo(&e.Stream, number)
}

// Guesses judges the guesses in a ledger's outboxes.
type Guesses struct{ ledger *Ledger }

// Refuted returns the number of the first guess that an outbox holds and that no voter should sign for, or 0.
func (gs Guesses) Refuted(e *Entry, refounded time.Time) uint64 {
	return gs.RefutedAfter(e, 0, refounded)
}

// RefutedAfter is Refuted for the guesses after a number.
func (gs Guesses) RefutedAfter(e *Entry, cleared uint64, refounded time.Time) uint64 {
	g := e.guesses
	from := max(cleared+1, e.Certain().Number+1, g.first)
	if from > g.last {
		return 0
	}
	least := gs.highestBeside(e) + mail.RankMargin
	if mail.IsGuess(g.lowest) && g.lowest >= least {
		return 0
	}
	for number := from; number <= g.last; number++ {
		m, hash, _ := gs.ledger.Bodies.get(e.Slot(), number)
		lifted := e.Lift.Number == number && e.Lift.Hash == hash
		switch {
		case !mail.VotersCheck(m.Rank), gs.predates(m.Rank, refounded), lifted:
		case mail.IsRaised(m.Rank) && e.Lift.Number < number && e.Lift.Rank > m.Rank:
		case mail.IsGuess(m.Rank) && m.Rank >= least:
			return 0 // later guesses are no lower
		default:
			return number // also a body without the lift that it counts on, since a liar could serve its guess
		}
	}
	return 0
}

// predates reports whether a rank is from well before the section was refounded, by any honest clock. Such a guess
// stands: the section may have certified it then, and its sender has gone on since. Readers mark such mail as late.
func (gs Guesses) predates(rank uint64, refounded time.Time) bool {
	return rank < mail.RankAt(refounded.Add(-2*gs.ledger.net.Params.Skew))
}

// Drained returns the position of the claim that would clear an outbox's guesses from a number up to a position. There
// is none for a stream's first message while mail of another stream may be accepted and has no receipt.
//
// The sum leaves out the closed streams, of which the destination knows nothing, and other abandoned guesses, which
// would wait for each other.
func (gs Guesses) Drained(e *Entry, guess uint64, last mail.Position) (position mail.Position, settled bool) {
	position = mail.DrainedPosition(mail.Position{Number: guess, Hash: last.Hash}, gs.ledger.Past(&e.Stream).Sum^e.share())
	return position, guess > 1 || gs.ledger.Totals.pendingOf(&e.Stream).certified == 0
}

// Cleared returns how far an attestation, if it is genuine, shows that an outbox's guesses are in order, or 0. Either a
// quorum has certified them, with no lift that the outbox lacks. Or the recipient has read all the sender's other mail
// since the last position was signed.
func (gs Guesses) Cleared(e *Entry, a *mail.Attestation, last mail.Position) uint64 {
	if a == nil || a.Stream != e.Stream || e.guesses.last <= e.Certain().Number {
		return 0
	}
	if a.Box == mail.Outbox {
		if a.Position.Number <= e.Certain().Number || a.Provisional || !e.Lift.Covers(a.Lift) || !gs.ledger.Holds(e, a.Position) {
			return 0
		}
		return a.Position.Number
	}
	guess, _ := a.Position.Absent()
	drained, settled := gs.Drained(e, guess, last)
	skipsFirst := guess > 1 && gs.Refuted(e, time.Time{}) == 1
	if !settled || a.Position != drained || skipsFirst {
		return 0
	}
	return last.Number
}

// RefutesRun reports whether a client's run begins with a guess that would be Refuted. One that the outbox holds already
// may have a certificate at its coordinator.
func (gs Guesses) RefutesRun(e *Entry, run []mail.Message, refounded time.Time) bool {
	first := &run[0]
	fresh := mail.IsGuess(first.Rank) && first.Number() > e.Head.Number
	return fresh && !gs.predates(first.Rank, refounded) && gs.highestBeside(e)+mail.RankMargin > first.Rank
}

// SignedAgain reports whether a message that an outbox holds already comes with a rank that the outbox needs: a newer
// lift, or any higher one for a message that is the voters' to check.
func (gs Guesses) SignedAgain(e *Entry, m *mail.Message) bool {
	switch {
	case m.Number() <= e.Released.Number || mail.IsGuess(m.Rank) || m.Rank == mail.Unranked:
		return false
	case mail.IsLift(m.Rank):
		return cmp.Or(cmp.Compare(m.Number(), e.Lift.Number), cmp.Compare(m.Rank, e.Lift.Rank)) > 0
	case m.Number() > e.guesses.last:
		return false
	}
	held, _, _ := gs.ledger.Bodies.get(e.Slot(), m.Number())
	return m.Rank > held.Rank && mail.VotersCheck(held.Rank)
}

// takeAgain replaces the body of a message that is SignedAgain.
func (gs Guesses) takeAgain(slot Slot, e *Entry, m *mail.Message) error {
	if !gs.SignedAgain(e, m) {
		return nil
	}
	position, err := gs.ledger.Signatures.Check(m)
	if err == nil {
		gs.ledger.Bodies.put(slot, position, m)
		e.noteRank(m, position)
	}
	return err
}

// highestBeside returns a rank that none of the sender's other streams to the recipient exceeds, forgotten ones included.
func (gs Guesses) highestBeside(e *Entry) uint64 {
	pending := gs.ledger.Totals.Pending(&e.Stream)
	if len(pending) > maxCompared {
		return gs.ledger.Totals.Top(e.Stream.Writer()).Rank
	}
	past := gs.ledger.Past(&e.Stream)
	highest := max(past.beside(e.Stream.Nonce), gs.ledger.Closure.highestForgotten())
	for _, nonce := range pending {
		if nonce != e.Stream.Nonce {
			highest = max(highest, gs.ledger.Sibling(&e.Stream, nonce).Top.Rank)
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
	sibling := s.Original()
	sibling.Nonce = nonce
	return l.entries.get(mail.Outbox, sibling)
}

// Announce raises the highest rank between a stream's sender and recipient, if the ledger has any outbox of theirs
// that counts toward it. A rank that the sender has not signed is ignored.
func (l *Ledger) Announce(s *mail.Stream, top mail.SignedRank) {
	past, pending := l.Past(s), l.Totals.Pending(s)
	nonces := append([][8]byte{s.Nonce, past.owner, past.youngest}, pending[:min(len(pending), maxCompared)]...)
	for _, nonce := range nonces {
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
