package stream

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// Two copies of a box always have a join, which covers them both. That holds even
// when a sender, or a captured section at the far end, has signed things that
// contradict each other, so nobody can bring members into states that cannot be reconciled:
//
//   - Rival messages close an outbox, and then its head no longer matters beyond what is known to be certified.
//   - A receipt or a certificate that is not on an outbox's chain shows that chain to be a dead branch.
//   - Of two attested marks, the one with the higher number, or else hash, wins.

// ErrBroken is for a record whose bodies do not lead from its head to its release.
var ErrBroken = errors.New("the release is not on the chain that ends at the head")

func order(a, b mail.Position) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// Beyond reports whether a join would prefer s's attested mark to that of other.
func (s *Summary) Beyond(other *Summary) bool { return order(s.Attested(), other.Attested()) > 0 }

// Lacks follows r's bodies down from a position, and returns the first that is not on the disk, or
// the zero position. Unless they must be whole, it stops where they meet those of the ledger's own box.
func (l *Ledger) Lacks(r *Record, at mail.Position, whole bool) (mail.Position, error) {
	slot := r.Slot()
	e := l.load(slot, r.Box, r.Stream)
	for at.Number > r.Released.Number {
		if l.within(e, at) {
			if r.Released.Number >= e.Released.Number {
				at, _ = l.Position(e, r.Released.Number)
				break
			}
			if !whole {
				return mail.Position{}, nil
			}
			at = e.Released
		}
		m, _ := l.find(slot, at)
		if m == nil {
			return at, nil
		}
		at = m.After
	}
	if at != r.Released {
		return mail.Position{}, ErrBroken
	}
	return mail.Position{}, nil
}

// Strays reports whether r's bodies show that its certified mark is not on its chain.
func (l *Ledger) Strays(r *Record) bool { return r.Certified.Number > 0 && l.misses(r, r.Certified) }

// within reports whether a position is on a box's chain, from its release to its head.
func (l *Ledger) within(e *Entry, at mail.Position) bool {
	return at.Number >= e.Released.Number && l.Holds(e, at)
}

// Stage stores bodies of a record, and changes no box. They go down from a position, latest first.
// An inbox's head must be known to be genuine. It returns the position below the last that was good.
func (l *Ledger) Stage(r *Record, at mail.Position, run []mail.Message) mail.Position {
	slot := r.Slot()
	e := l.load(slot, r.Box, r.Stream)
	l.Vet(&Update{Box: r.Box, Stream: r.Stream, Messages: run})
	for i := range run {
		m := &run[i]
		if !r.holdsNumber(at.Number) || m.Stream != r.Stream {
			break
		}
		if position, err := l.Check(m); err != nil || position != at {
			break
		}
		// An inbox may be very long, so its bodies go straight to where they will be needed, if that is free.
		ahead := r.Box == mail.Inbox && at.Number > e.Head.Number
		switch _, hash, taken := l.body(slot, at.Number); {
		case taken && hash == at.Hash: // another copy has brought it
		case ahead && !taken && !l.retaining:
			l.restore(slot, at, m)
			l.loosen(slot, at)
		default:
			l.keep(slot, at, m)
			l.setAside = l.setAside || ahead
		}
		at = m.After
	}
	return at
}

// Join returns the record that covers all of some records of one box. Their
// bodies must be on the disk. If it finds rivals, it keeps them as evidence.
func (l *Ledger) Join(records ...*Record) *Record {
	records = slices.DeleteFunc(slices.Clone(records), func(r *Record) bool { return r.Empty() })
	if len(records) == 0 {
		return new(Record)
	}
	// The furthest attested mark is settled first, since it decides which of the others' branches are dead.
	joined := *slices.MaxFunc(records, func(a, b *Record) int { return order(a.Attested(), b.Attested()) })
	joined.Hearsay, joined.Firsthand = false, mail.Position{}
	for _, r := range records {
		if r.Certified.Number > joined.Certain().Number && l.passes(r, joined.Released) {
			joined.Certified, joined.Head = r.Certified, r.Head
		}
	}
	for _, r := range records {
		if r.Box == mail.Outbox {
			l.joinOutbox(&joined, r)
		} else if r.Released.Number > joined.Released.Number && l.passes(&joined, r.Released) {
			joined.Released, joined.Ack = r.Released, r.Ack
		}
	}
	joined.Ends = 0
	for _, r := range records {
		if r.Ends > 0 && r.Head == joined.Head && !joined.EndsBy(r.Ends) {
			joined.Ends = r.Ends
		}
	}
	return &joined
}

func (l *Ledger) joinOutbox(joined, r *Record) {
	joined.Forked, joined.Doubt = joined.Forked || r.Forked, joined.Doubt.Join(r.Doubt)
	joined.Top = joined.Top.Join(r.Top)
	switch {
	case r.Head.Number <= joined.Certain().Number || !l.passes(r, joined.Certain()):
	case l.passes(r, joined.Head):
		joined.Head = r.Head
	case !joined.Forked && !l.passes(joined, r.Head):
		number := min(joined.Head.Number, r.Head.Number)
		ours, _ := l.along(joined, number)
		theirs, _ := l.along(r, number)
		rivals := slices.Concat(l.Page(r.Slot(), ours, 0, 1), l.Page(r.Slot(), theirs, 0, 1))
		joined.Forked = true
		l.KeepEvidence(r.Slot(), Evidence{Rivals: mail.Headers(rivals...)})
	}
}

// Set makes the box in a slot exactly what a record says, which may be empty, and pins its
// bodies. They must be on the disk. It takes whatever evidence has been kept for the record.
func (l *Ledger) Set(slot Slot, r *Record) {
	before := l.load(slot, r.Box, r.Stream)
	e := l.edit(before)
	e.pinned = max(e.pinned, e.Head.Number, r.Head.Number)
	e.Evidence = l.Evidence(slot, r.Attested(), r.Forked)
	certificate := l.Certificate(slot, r.Certified)
	shared, met := l.meet(slot, e, r.Head)
	if met && r.Released.Number >= e.Released.Number {
		l.truncate(slot, e, shared)
	} else {
		l.truncate(slot, e, e.Released)
		e.Head, e.Released = r.Released, r.Released
	}
	l.extend(slot, e, r.Head)
	l.release(slot, e, r.Released)
	e.Forked, e.Ack, e.Certified, e.Certificate = r.Forked, r.Ack, r.Certified, certificate
	e.Hearsay, e.Firsthand, e.Doubt, e.Top = r.Hearsay, r.Firsthand, r.Doubt, r.Top
	e.Ends = r.Ends
	if !e.Empty() || !before.Empty() {
		l.save(slot, before, e)
	}
}

// Void empties a forked outbox of all that is not known to be certified. The evidence of the fork stays.
func (l *Ledger) Void(e *Entry) *Entry {
	voided := l.edit(e)
	l.truncate(e.Slot(), voided, e.Certain())
	l.save(e.Slot(), e, voided)
	return voided
}

// meet follows a chain down to the last position that it shares with a box.
func (l *Ledger) meet(slot Slot, e *Entry, at mail.Position) (mail.Position, bool) {
	for !l.within(e, at) {
		m, _ := l.find(slot, at)
		if m == nil {
			return at, false
		}
		at = m.After
	}
	return at, true
}

// extend moves a box's head up a chain that passes through it, and whose bodies are all on the disk.
func (l *Ledger) extend(slot Slot, e *Entry, head mail.Position) {
	for at := head; at.Number > e.Head.Number; {
		m, aside := l.find(slot, at)
		if m == nil {
			return // the store has failed, and the node is about to stop
		}
		if aside {
			l.evict(slot, at.Number)
			l.putBody(slot, at, m)
			l.store.Delete(keptKey(slot, keptBody, at)) // whatever put it there: a release does not set setAside
		}
		at, e.Bytes = m.After, e.Bytes+int64(Size(m))
	}
	e.Head = head
}

// truncate moves a box's head down its chain.
func (l *Ledger) truncate(slot Slot, e *Entry, head mail.Position) {
	for number := e.Head.Number; number > head.Number; number-- {
		e.Bytes -= int64(l.evict(slot, number))
	}
	e.Head = head
	e.prune()
}

// evict moves aside the body that has a number, if there is one, and returns its size.
func (l *Ledger) evict(slot Slot, number uint64) int {
	m, hash, ok := l.body(slot, number)
	if !ok {
		return 0
	}
	l.keep(slot, mail.Position{Number: number, Hash: hash}, &m)
	l.store.Delete(bodyKey(slot, number))
	l.setAside = true
	return Size(&m)
}

// Covers reports whether a box that starts again from r has lost nothing that a member can have signed
// for while it held old. It needs r's bodies and, to tell that an outbox holds a dead branch, old's.
func (l *Ledger) Covers(r, old *Record) bool {
	switch {
	case old.Empty():
		return true
	case r.Empty():
		return false
	case r.Box == mail.Inbox:
		released := r.Released.Number >= old.Released.Number || l.misses(r, old.Released)
		return order(r.Head, old.Head) >= 0 && released
	case r.Released.Number < old.Released.Number, !r.Doubt.Covers(old.Doubt), !r.Top.Covers(old.Top):
		return false
	case old.Certified.Number > r.Certain().Number && !l.misses(old, r.Released):
		return false
	case r.Forked || old.Forked:
		return r.Forked
	}
	return old.Head.Number <= r.Certain().Number || l.passes(r, old.Head) || l.misses(old, r.Certain())
}

// Adds reports whether a join with r, and perhaps others, may need other's head. Covering is not enough
// to say no: an outbox's branch that r shows to be dead may have a later receipt in a third record.
func (l *Ledger) Adds(r, other *Record) bool {
	// A join may take a certified mark from any record, so one that r does not vouch for needs its evidence.
	mark := other.Certified
	if !l.Covers(r, other) || mark.Number > r.Certain().Number || mark.Number > r.Released.Number && !l.passes(r, mark) {
		return true
	}
	beyond := other.Box == mail.Outbox && other.Head.Number > r.Released.Number
	return beyond && !r.Forked && !l.passes(r, other.Head)
}

// Passes is passes, for a caller that has to weigh records itself.
func (l *Ledger) Passes(r *Record, p mail.Position) bool { return l.passes(r, p) }

// Misses is misses, likewise.
func (l *Ledger) Misses(r *Record, p mail.Position) bool { return l.misses(r, p) }

// passes reports whether r's chain is known to pass through a position.
func (l *Ledger) passes(r *Record, p mail.Position) bool {
	at, ok := l.along(r, p.Number)
	return ok && at == p
}

// misses reports whether r's chain is known to have another hash at a position's number.
func (l *Ledger) misses(r *Record, p mail.Position) bool {
	at, ok := l.along(r, p.Number)
	return ok && at != p
}

// along returns the position that r's chain has at a number, from its release to its head.
func (l *Ledger) along(r *Record, number uint64) (mail.Position, bool) {
	if !r.holdsNumber(number) {
		return r.Released, number == r.Released.Number
	}
	slot, at := r.Slot(), r.Head
	e := l.load(slot, r.Box, r.Stream)
	for at.Number > number {
		if number >= e.Released.Number && l.within(e, at) {
			return l.Position(e, number)
		}
		m, _ := l.find(slot, at)
		if m == nil {
			return at, false
		}
		at = m.After
	}
	return at, true
}
