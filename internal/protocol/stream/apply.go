package stream

import (
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// Apply takes as much of an update as fits, and returns the box as it then is.
//
// Attested is the position of the update's attestation if the caller has checked
// that, and otherwise the zero position. Senders' and recipients' signatures are
// checked here. The error is one of mail's.
func (l *Ledger) Apply(u *Update, attested mail.Position) (*Entry, error) {
	slot, before := l.entries.name(u.Box, u.Stream).slot, l.entries.get(u.Box, u.Stream)
	if err := l.Closure.Refuses(before); err != nil {
		return before, err
	}
	var lift mail.Lift
	if attested.Number > 0 && u.Attestation != nil {
		lift = u.Attestation.Lift
	}
	if !l.Signatures.LiftSigned(before, lift) {
		return before, mail.ErrSignature
	}
	e := l.Versions.edit(before)
	var err error
	if u.Box == mail.Outbox {
		err = l.applyOutbox(slot, e, u, attested)
	} else {
		err = l.applyInbox(slot, e, u, attested)
	}
	e.takeLift(lift)
	if l.confirm(e, attested); e.Attested() != before.Attested() || e.Unverified != before.Unverified {
		e.Attestation = nil
		if u.FromFarEnd() && u.Attestation.Position == attested {
			e.Attestation = u.Attestation
		}
	}
	if e.Summary == before.Summary && e.guesses == before.guesses {
		return before, err
	}
	e.Ends = 0
	l.save(slot, before, e)
	return e, err
}

// Certify keeps an outbox's own certificate, which the caller has checked, if the outbox Wants it. It returns the box
// as it then is.
func (l *Ledger) Certify(a *mail.Attestation) *Entry {
	before := l.entries.get(mail.Outbox, a.Stream)
	if !l.Wants(before, a) || !l.Signatures.LiftSigned(before, a.Lift) {
		return before
	}
	e := l.Versions.edit(before)
	e.takeLift(a.Lift)
	e.Certified, e.Certificate = a.Position, a
	l.save(e.Slot(), before, e)
	return e
}

// Wants reports whether a certificate is for messages that an outbox holds, and either goes further than the one that
// it has or is under another key.
func (l *Ledger) Wants(e *Entry, a *mail.Attestation) bool {
	if e.Box != mail.Outbox || a.Box != mail.Outbox || a.Stream != e.Stream || a.Provisional {
		return false
	}
	renews := a.Position == e.Certified && a.Position.Number > 0 && (e.Certificate == nil || e.Certificate.Key != a.Key)
	return renews || a.Position.Number > e.Certain().Number && l.Bodies.holds(e, a.Position)
}

func (l *Ledger) applyOutbox(slot Slot, e *Entry, u *Update, receipted mail.Position) error {
	if receipted.Number > e.Released.Number {
		l.release(slot, e, receipted)
		e.receipted = receipted.Number
		if !e.Top.Covers(u.Top) && l.Signatures.TopSigned(u.Stream, u.Top) {
			e.Top = u.Top
		}
	}
	if !e.Forked && Rivals(l.net, e.Stream, u.Rivals) {
		e.Forked, e.Rivals = true, u.Rivals
	}
	for i := range u.Messages {
		m := &u.Messages[i]
		if m.Stream != e.Stream {
			return mail.ErrSignature
		}
		if m.Number() <= e.Head.Number {
			if held, ok := l.Bodies.position(e, m.Number()); ok && held != m.Position(l.net) {
				return mail.ErrConflict
			}
			if err := l.Guesses.takeAgain(slot, e, m); err != nil {
				return err
			}
			continue
		}
		position, err := l.Signatures.Check(m)
		switch {
		case err != nil:
			return err
		case m.After.Number > e.Head.Number:
			return mail.ErrGap
		case m.After != e.Head:
			return mail.ErrConflict
		case e.Held() >= MaxRun:
			return mail.ErrWindowFull // nobody could read its record, and a report with one such record counts for nothing
		}
		l.Bodies.put(slot, position, m)
		e.Head, e.Bytes = position, e.Bytes+int64(Size(m))
		e.noteRank(m, position)
	}
	return nil
}

// noteRank follows a message that an outbox has taken, whose signature has been checked.
func (e *Entry) noteRank(m *mail.Message, position mail.Position) {
	e.Top = e.Top.Join(mail.SignedRank{Rank: m.Rank, Hash: position.Hash, Signature: m.Signature})
	if e.noteGuess(m); mail.IsLift(m.Rank) {
		e.takeLift(m.Lift(position))
	}
}

// applyInbox reads backwards from the attested position, so each body is known
// to be genuine before it is written.
func (l *Ledger) applyInbox(slot Slot, e *Entry, u *Update, certified mail.Position) error {
	ack := u.Ack
	fresh := ack != nil && ack.Stream == e.Stream && ack.Position.Number > e.Released.Number
	if !fresh || !u.Dropped && l.Signatures.checkAck(ack) != nil {
		ack = nil
	}
	var certificate *mail.Attestation
	if u.Dropped {
		certificate = u.Certificate
	}
	if certified.Number > e.Head.Number {
		// An acknowledgement excuses missing bodies only if the certified chain
		// runs through it. Otherwise a recipient could wedge its senders' outboxes.
		floor := e.Head
		if ack != nil && ack.Position.Number > floor.Number && ack.Position.Number <= certified.Number {
			floor = ack.Position
		}
		size, err := l.descend(slot, u.Messages, certified, floor)
		if err != nil {
			return err
		}
		if floor != e.Head {
			l.release(slot, e, floor)
			e.Ack, e.Certificate, ack = ack, certificate, nil
		}
		e.Head, e.Bytes = certified, e.Bytes+size
	}
	if ack != nil && l.Bodies.holds(e, ack.Position) {
		l.release(slot, e, ack.Position)
		e.Ack, e.Certificate = ack, certificate
	}
	return nil
}

// descend follows the hash chain down from a position to floor, through the messages of run and those that are staged.
// It stores the former only if it gets there. Otherwise they would be in no box, and so be charged to nobody and never
// deleted.
func (l *Ledger) descend(slot Slot, run []mail.Message, at, floor mail.Position) (size int64, err error) {
	fresh := make([]mail.Position, 0, 8)
	for at.Number > floor.Number {
		var m *mail.Message
		if len(run) > 0 && at.Number-run[0].Number() < uint64(len(run)) {
			m = &run[at.Number-run[0].Number()]
			if position, err := l.Signatures.Check(m); err != nil || position != at {
				return 0, mail.ErrGap
			}
			fresh = append(fresh, at)
		} else if stored, hash, ok := l.Bodies.get(slot, at.Number); ok && hash == at.Hash {
			m = &stored
		} else {
			return 0, mail.ErrGap
		}
		at, size = m.After, size+int64(Size(m))
	}
	if at != floor {
		return 0, mail.ErrConflict
	}
	for _, at := range fresh {
		if l.Versions.retaining {
			l.Bodies.evict(slot, at.Number) // it may be of another branch
		}
		l.Bodies.restore(slot, at, &run[at.Number-run[0].Number()])
	}
	return size, nil
}

// release drops the bodies up to a genuine position. If that is not on the
// chain held, the chain is behind or is a cheating sender's dead branch, and
// all of it goes.
func (l *Ledger) release(slot Slot, e *Entry, to mail.Position) {
	onChain, last := l.Bodies.holds(e, to), to.Number
	_, givenUp := to.Lost()
	hashesStay := e.Box == mail.Outbox && (onChain || givenUp && !e.Forked) // mail that comes back is certified by those
	e.trimmed = min(e.trimmed, e.Released.Number)                           // a handover may have put the release back
	if !onChain {
		last, e.Head, e.Parts = e.Head.Number, to, nil
	}
	for before := e.Released.Number; before < last; before++ {
		number := before + 1
		m, hash, _ := l.Bodies.get(slot, number)
		e.Bytes -= int64(Size(&m))
		if e.Box == mail.Outbox && onChain {
			l.Retained.keep(&m)
		}
		if e.Box == mail.Inbox && number == to.Number {
			e.Rivals = mail.Headers(m)
		}
		switch at := (mail.Position{Number: number, Hash: hash}); {
		case !l.Versions.pins(e, number):
		case e.Box == mail.Inbox && onChain:
			l.Bodies.loosen(slot, at) // to move it would take room, and a reader must be able to empty a disk that is full
			continue
		default:
			l.Bodies.keep(slot, at, &m)
		}
		if !hashesStay {
			l.store.Delete(bodyKey(slot, number))
			continue
		}
		l.store.Put(bodyKey(slot, number), wire.Join(hash[:], new(m.Content())))
		if number > remembered {
			l.store.Delete(bodyKey(slot, number-remembered))
		}
	}
	if e.Released = to; !onChain || to.Number >= e.Certified.Number {
		e.Certified, e.Certificate = mail.Position{}, nil
	}
	e.prune()
}

// Stage stores bodies of a record, and changes no box. They go down from a position, latest first.
// An inbox's head must be known to be genuine. It returns the position below the last that was good.
func (l *Ledger) Stage(r *Record, at mail.Position, run []mail.Message) mail.Position {
	slot := r.Slot()
	e := l.entries.load(slot, r.Box, r.Stream)
	l.Signatures.Vet(&Update{Box: r.Box, Stream: r.Stream, Messages: run})
	for i := range run {
		m := &run[i]
		if !r.holdsNumber(at.Number) || m.Stream != r.Stream {
			break
		}
		if position, err := l.Signatures.Check(m); err != nil || position != at {
			break
		}
		// An inbox may be very long, so its bodies go straight to where they will be needed, if that is free.
		ahead := r.Box == mail.Inbox && at.Number > e.Head.Number
		switch _, hash, taken := l.Bodies.get(slot, at.Number); {
		case taken && hash == at.Hash: // another copy has brought it
		case ahead && !taken && !l.Versions.retaining:
			l.Bodies.restore(slot, at, m)
			l.Bodies.loosen(slot, at)
		default:
			l.Bodies.keep(slot, at, m)
			l.Bodies.setAside = l.Bodies.setAside || ahead
		}
		at = m.After
	}
	return at
}

// Set makes the box in a slot exactly what a record says, which may be empty, and pins its
// bodies. They must be on the disk. It takes whatever evidence has been kept for the record.
func (l *Ledger) Set(slot Slot, r *Record) {
	before := l.entries.load(slot, r.Box, r.Stream)
	e := l.Versions.edit(before)
	e.pinned = max(e.pinned, e.Head.Number, r.Head.Number)
	e.Evidence = l.Records.Evidence(slot, r.Attested(), r.Forked)
	if e.Box == mail.Inbox {
		e.Rivals = before.Rivals
	}
	certificate := l.Records.Certificate(slot, r.Certifies())
	shared, met := l.Bodies.meet(slot, e, r.Head)
	if met && r.Released.Number >= e.Released.Number {
		l.Bodies.truncate(slot, e, shared)
	} else {
		l.Bodies.truncate(slot, e, e.Released)
		e.Head, e.Released = r.Released, r.Released
	}
	l.Bodies.extend(slot, e, r.Head)
	l.release(slot, e, r.Released)
	e.Forked, e.Ack, e.Certified, e.Certificate = r.Forked, r.Ack, r.Certified, certificate
	e.Unverified, e.Verified, e.Doubt, e.Top = r.Unverified, r.Verified, r.Doubt, r.Top
	e.Ends, e.Cursors, e.Lift = r.Ends, r.Cursors, r.Lift
	if !e.Empty() || !before.Empty() {
		l.save(slot, before, e)
	}
}

// Void empties a forked outbox of all that is not known to be certified. The evidence of the fork stays.
func (l *Ledger) Void(e *Entry) *Entry {
	voided := l.Versions.edit(e)
	l.Bodies.truncate(e.Slot(), voided, e.Certain())
	l.save(e.Slot(), e, voided)
	return voided
}
