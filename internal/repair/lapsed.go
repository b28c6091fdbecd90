package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/merkle"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A closing state must be able to hold a receipt whose key has expired since it was stored, or one member's could stop
// a handover. But whoever has kept that key can forge one. So such a receipt is in doubt, and may erase mail that
// a report holds only if over a third of the members report that they have it too. One of those is honest, and took
// it while its key was live. Otherwise the closing state keeps the mail, which is then delivered again.
//
// The honest members' reports are enough for that. Over a third of the members are honest and signed for each
// message. Either all of those have released it, or one still holds it.

// inDoubt reports whether an outbox's release may, at some time, rest on a key that has expired.
func (r *Repair) inDoubt(record *stream.Record, at time.Time) bool {
	if record.Box != mail.Outbox || record.Released.Number == 0 {
		return false
	}
	receipt := r.ledger.Evidence(record.Slot(), record.Released, false).Attestation
	if receipt != nil && r.atlas.Table.Fresh(receipt.Key, at) {
		return false
	}
	return record.Released != r.recordIn(r.atlas.Own().Root, record.Slot()).Released
}

// soonInDoubt is inDoubt for a leader, who must doubt whatever any honest member will.
func (r *Repair) soonInDoubt(record *stream.Record) bool {
	return r.inDoubt(record, r.env.Now.Add(2*r.env.Net.Params.Skew))
}

// recordIn returns what a tree that is on the disk has in a slot.
func (r *Repair) recordIn(root quorum.Hash, slot stream.Slot) *stream.Record {
	value, _ := r.trees.Get(root, stream.KeyOf(slot))
	record, _ := stream.ParseRecord(stream.KeyOf(slot), value)
	return record
}

func (r *Repair) recordsIn(roots []quorum.Hash, slot stream.Slot) (records []*stream.Record) {
	for _, root := range roots {
		records = append(records, r.recordIn(root, slot))
	}
	return records
}

// erases reports whether a record's release drops messages that another record of the outbox holds.
func erases(record, old *stream.Record) bool {
	return old.Box == mail.Outbox && old.Held() > 0 && old.Released != record.Released && old.Released.Number <= record.Released.Number
}

// witnessed reports whether over a third of the members have released an outbox as far as a record has, on its chain.
func (r *Repair) witnessed(record *stream.Record, reported []*stream.Record) bool {
	count := 0
	for _, other := range reported {
		// A sender that has forked can put another branch in the record, and must not stop the handover by it. But what is certified is on the true one.
		if record.Forked && other.Certified.Number > record.Certain().Number {
			return false
		}
		if other.Released.Number >= record.Released.Number && (record.Forked || r.ledger.Passes(record, other.Released)) {
			count++
		}
	}
	return count >= r.atlas.Own().Roster.Witnesses()
}

// Witnessed reports whether the releases that some copies for the purpose Cover have found to be in doubt may stand.
// Each copy is of a different member's report.
func (r *Repair) Witnessed(reports []*Copy) bool {
	var roots []quorum.Hash
	for _, c := range reports {
		roots = append(roots, c.Root)
	}
	checked := map[stream.Slot]bool{}
	for _, c := range reports {
		for _, slot := range c.doubts {
			if !checked[slot] && !r.witnessed(r.recordIn(c.From, slot), r.recordsIn(roots, slot)) {
				return false
			}
			checked[slot] = true
		}
	}
	return true
}

// covers is what a copy for the purpose Cover asks of each record. A closing state may hold
// again what an outbox has released since the key's root. It notes a release that is in doubt.
func (r *Repair) covers(c *Copy, w *want) bool {
	old := *w.to
	if old.Box == mail.Outbox && old.Released.Number > w.from.Released.Number {
		if w.from.Released.Number < r.recordIn(r.atlas.Own().Root, w.slot).Released.Number {
			return false
		}
		old.Released = w.from.Released
	}
	covered := r.ledger.Covers(w.from, &old)
	if covered && erases(w.from, w.to) && r.inDoubt(w.from, r.env.Now) {
		c.doubts = append(c.doubts, w.slot)
	}
	return covered
}

// mayBeSpared reports whether a report's record may be needed although this node's own has a later release.
func (r *Repair) mayBeSpared(w *want) bool {
	return w.to.Box == mail.Outbox && w.to.Released != w.from.Released && r.soonInDoubt(w.from)
}

// Spare returns the union of some reports without the releases that are in doubt, and would erase their mail on the word of too few.
// If that would leave a gap before what some reports hold, it returns the indices of those instead. They are false, or more reports are needed.
func (r *Repair) Spare(union quorum.Hash, reports []quorum.Hash) (state quorum.Hash, unjoined []int, err error) {
	var changes []merkle.Record
	seen := map[merkle.Key]bool{}
	for _, report := range reports {
		whole := r.trees.Compare(union, report, merkle.Everything, func(d merkle.Difference) bool {
			joined, box := stream.ParseRecord(d.Key, d.From)
			old, _ := stream.ParseRecord(d.Key, d.To)
			if !box || seen[d.Key] || !erases(joined, old) {
				return true
			}
			if seen[d.Key] = true; r.soonInDoubt(joined) {
				spared, left := r.spare(r.recordsIn(reports, stream.SlotAt(d.Key)))
				changes, unjoined = append(changes, merkle.Record{Key: d.Key, Value: wire.Encode(spared)}), append(unjoined, left...)
			}
			return true
		})
		if !whole {
			return state, nil, merkle.ErrMissing
		}
	}
	if len(unjoined) > 0 {
		return state, unjoined, nil
	}
	slices.SortFunc(changes, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
	state, err = r.trees.Update(union, changes)
	return state, nil, err
}

// spare joins the reports' records of one outbox at the furthest of their releases that may stand.
func (r *Repair) spare(reported []*stream.Record) (joined *stream.Record, unjoined []int) {
	furthest := slices.Clone(reported)
	slices.SortStableFunc(furthest, func(a, b *stream.Record) int { return cmp.Compare(b.Released.Number, a.Released.Number) })
	for i, floor := range furthest {
		if i > 0 && floor.Released == furthest[i-1].Released {
			continue
		}
		var kept, lowered []*stream.Record
		unjoined = nil
		for _, record := range furthest {
			if again, ok := r.holdingAgain(record, floor.Released); ok {
				kept, lowered = append(kept, record), append(lowered, again)
			} else {
				unjoined = append(unjoined, slices.Index(reported, record))
			}
		}
		joined = r.ledger.Join(lowered...)
		erased := func(old *stream.Record) bool { return erases(joined, old) }
		if !r.soonInDoubt(joined) || r.witnessed(joined, kept) || !slices.ContainsFunc(reported, erased) {
			break
		}
	}
	return joined, unjoined
}

// closingRuns is how much further an outbox may go in a closing state than at a member. A member holds at most
// a run beyond its receipt, and the honest ones that signed for that receipt had released all but a run of it.
const closingRuns = 1

// overfull reports whether an outbox goes further, by over so many runs, than any honest member's could.
func (r *Repair) overfull(record *stream.Record, runs uint64) bool {
	slack := runs * stream.MaxRun
	if record.Box != mail.Outbox || record.Head.Number-record.Released.Number <= stream.MaxRun+slack {
		return false
	}
	return record.Head.Number-slack > r.recordIn(r.atlas.Own().Root, record.Slot()).Head.Number
}

// holdingAgain returns a record with its release taken back to a position, unless it is before
// that. It fails if the messages between are not on the disk, or do not lead there.
func (r *Repair) holdingAgain(record *stream.Record, to mail.Position) (*stream.Record, bool) {
	if record.Released.Number < to.Number {
		return record, true
	}
	again := *record
	// A copy passes over a record that adds nothing, such as any head of a forked outbox. That must not become the join's.
	if missing, err := r.ledger.Lacks(record, record.Head, true); err != nil || missing.Number > 0 {
		again.Head = record.Certain()
	}
	if record.Released == to {
		return &again, true
	}
	if again.Released = to; r.overfull(&again, closingRuns) {
		return nil, false
	}
	missing, err := r.ledger.Lacks(&again, again.Head, true)
	return &again, err == nil && missing.Number == 0
}
