package stream

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

// Two copies of a box always have a join, which covers them both. That holds even
// when a sender, or a captured section at the far end, has signed things that
// contradict each other, so nobody can bring members into states that cannot be reconciled:
//
//   - Rival messages close an outbox, and then its head no longer matters beyond what is known to be certified.
//   - A receipt or a certificate that is not on an outbox's chain shows that chain to be a dead branch.
//   - Of two attested marks, the one with the higher number, or else hash, wins.

// Records compares and joins records of a box, by the bodies on the disk, and holds the evidence for their marks.
// It changes no box.
type Records struct {
	store   kv.Store
	entries *entries
	bodies  *Bodies
}

// ErrBroken is for a record whose bodies do not lead from its head to its release.
var ErrBroken = errors.New("the release is not on the chain that ends at the head")

func order(a, b mail.Position) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// Beyond reports whether a join would prefer s's attested mark to that of other.
func (s *Summary) Beyond(other *Summary) bool { return order(s.Attested(), other.Attested()) > 0 }

// Lacks follows r's bodies down from a position, and returns the first that is not on the disk, or
// the zero position. Unless they must be whole, it stops where they meet those of the ledger's own box.
func (rs *Records) Lacks(r *Record, at mail.Position, whole bool) (mail.Position, error) {
	slot := r.Slot()
	e := rs.entries.load(slot, r.Box, r.Stream)
	for at.Number > r.Released.Number {
		if rs.bodies.within(e, at) {
			if r.Released.Number >= e.Released.Number {
				at, _ = rs.bodies.position(e, r.Released.Number)
				break
			}
			if !whole {
				return mail.Position{}, nil
			}
			at = e.Released
		}
		m, _ := rs.bodies.find(slot, at)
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
func (rs *Records) Strays(r *Record) bool { return r.Certified.Number > 0 && rs.Misses(r, r.Certified) }

// Join returns the record that covers all of some records of one box. Their
// bodies must be on the disk. If it finds rivals, it keeps them as evidence.
func (rs *Records) Join(records ...*Record) *Record {
	records = slices.DeleteFunc(slices.Clone(records), func(r *Record) bool { return r.Empty() })
	if len(records) == 0 {
		return new(Record)
	}
	// The furthest attested mark is settled first, since it decides which of the others' branches are dead.
	joined := *slices.MaxFunc(records, func(a, b *Record) int { return order(a.Attested(), b.Attested()) })
	joined.Unverified, joined.Verified = false, mail.Position{}
	for _, r := range records {
		if r.Certified.Number > joined.Certain().Number && rs.Passes(r, joined.Released) {
			joined.Certified, joined.Head = r.Certified, r.Head
		}
	}
	for _, r := range records {
		if joined.Lift = joined.Lift.Join(r.Lift); r.Box == mail.Outbox {
			rs.joinOutbox(&joined, r)
		} else if r.Released.Number > joined.Released.Number && rs.Passes(&joined, r.Released) {
			joined.Released, joined.Ack = r.Released, r.Ack
		}
	}
	joined.JoinCursors(records...)
	joined.Ends = 0
	for _, r := range records {
		if r.Ends > 0 && r.Head == joined.Head && !joined.EndsBy(r.Ends) {
			joined.Ends = r.Ends
		}
	}
	return &joined
}

func (rs *Records) joinOutbox(joined, r *Record) {
	joined.Forked, joined.Doubt = joined.Forked || r.Forked, joined.Doubt.Join(r.Doubt)
	joined.Top = joined.Top.Join(r.Top)
	switch {
	case r.Head.Number <= joined.Certain().Number || !rs.Passes(r, joined.Certain()):
	case rs.Passes(r, joined.Head):
		joined.Head = r.Head
	case !joined.Forked && !rs.Passes(joined, r.Head):
		number := min(joined.Head.Number, r.Head.Number)
		ours, _ := rs.along(joined, number)
		theirs, _ := rs.along(r, number)
		rivals := slices.Concat(rs.bodies.Page(r.Slot(), ours, 0, 1), rs.bodies.Page(r.Slot(), theirs, 0, 1))
		joined.Forked = true
		rs.KeepEvidence(r.Slot(), Evidence{Rivals: mail.Headers(rivals...)})
	}
}

// Covers reports whether a box that starts again from r has lost nothing that a member can have signed
// for while it held old. It needs r's bodies and, to tell that an outbox holds a dead branch, old's.
func (rs *Records) Covers(r, old *Record) bool {
	switch {
	case old.Empty():
		return true
	case r.Empty(), !r.Lift.Covers(old.Lift):
		return false
	case r.Box == mail.Inbox:
		released := r.Released.Number >= old.Released.Number || rs.Misses(r, old.Released)
		return order(r.Head, old.Head) >= 0 && released && r.coversCursors(old)
	case r.Released.Number < old.Released.Number, !r.Doubt.Covers(old.Doubt), !r.Top.Covers(old.Top):
		return false
	case old.Certified.Number > r.Certain().Number && !rs.Misses(old, r.Released):
		return false
	case r.Forked || old.Forked:
		return r.Forked
	}
	return old.Head.Number <= r.Certain().Number || rs.Passes(r, old.Head) || rs.Misses(old, r.Certain())
}

// Adds reports whether a join with r, and perhaps others, may need other's head. Covering is not enough
// to say no: an outbox's branch that r shows to be dead may have a later receipt in a third record.
func (rs *Records) Adds(r, other *Record) bool {
	// A join may take a certified mark from any record, so one that r does not vouch for needs its evidence.
	mark := other.Certified
	if !rs.Covers(r, other) || mark.Number > r.Certain().Number || mark.Number > r.Released.Number && !rs.Passes(r, mark) {
		return true
	}
	beyond := other.Box == mail.Outbox && other.Head.Number > r.Released.Number
	return beyond && !r.Forked && !rs.Passes(r, other.Head)
}

// Passes reports whether r's chain is known to pass through a position.
func (rs *Records) Passes(r *Record, p mail.Position) bool {
	at, ok := rs.along(r, p.Number)
	return ok && at == p
}

// Misses reports whether r's chain is known to have another hash at a position's number.
func (rs *Records) Misses(r *Record, p mail.Position) bool {
	at, ok := rs.along(r, p.Number)
	return ok && at != p
}

// along returns the position that r's chain has at a number, from its release to its head.
func (rs *Records) along(r *Record, number uint64) (mail.Position, bool) {
	if !r.holdsNumber(number) {
		return r.Released, number == r.Released.Number
	}
	slot, at := r.Slot(), r.Head
	e := rs.entries.load(slot, r.Box, r.Stream)
	for at.Number > number {
		if number >= e.Released.Number && rs.bodies.within(e, at) {
			return rs.bodies.position(e, number)
		}
		m, _ := rs.bodies.find(slot, at)
		if m == nil {
			return at, false
		}
		at = m.After
	}
	return at, true
}
