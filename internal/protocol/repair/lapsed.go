package repair

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// This file applies the rule of scales.go to whole trees.

// inDoubt reports whether a record's attested mark may, at some time, rest on a key that has expired.
func (r *Repair) inDoubt(record *stream.Record, at time.Time) bool {
	mark := record.Attested()
	if mark.Number == 0 || r.fresh(record, at) {
		return false
	}
	root := r.recordIn(r.atlas.Own().Root, record.Slot())
	return mark != root.Attested() || quarantined(root)
}

// fresh reports whether the ledger has evidence for a record's attested mark, under a key that is live at some time.
func (r *Repair) fresh(record *stream.Record, at time.Time) bool {
	a := r.evidenceFor(record)
	return a != nil && r.atlas.Table.Fresh(a.Key, at)
}

// soon is the time by which a leader judges, who must doubt whatever any honest member will.
func (r *Repair) soon() time.Time { return r.after(leadersMargin) }

func (r *Repair) after(skews time.Duration) time.Time {
	return r.env.Now.Add(skews * r.env.Net.Params.Skew)
}

// weak reports whether a record's attested mark may do away with no mail by itself.
func (r *Repair) weak(record *stream.Record, at time.Time) bool {
	return r.inDoubt(record, at) || r.provisional(record)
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

func rootsOf(copies []*Copy) (roots []quorum.Hash) {
	for _, c := range copies {
		roots = append(roots, c.Root)
	}
	return roots
}

// hasLapsed reports whether the ledger has evidence for a record's attested mark, under a key that is not fresh at some time.
func (r *Repair) hasLapsed(record *stream.Record, at time.Time) bool {
	a := r.evidenceFor(record)
	return a != nil && !r.atlas.Table.Fresh(a.Key, at)
}

// votersScales returns those by which a member judges a box. They allow whatever an honest leader's do.
func (r *Repair) votersScales(slot stream.Slot) Scales {
	return r.scales(slot, r.env.Now, r.after(votersMargin))
}

func (r *Repair) leadersScales(slot stream.Slot) Scales { return r.scales(slot, r.soon(), r.soon()) }

// scales returns those for a box. Evidence is in doubt as of one time, and has lapsed as of another.
func (r *Repair) scales(slot stream.Slot, doubtAt, lapseAt time.Time) Scales {
	own := r.atlas.Own()
	return Scales{
		Ledger: r.ledger, Roster: own.Roster, Root: owed(r.recordIn(own.Root, slot)),
		InDoubt: func(record *stream.Record) bool { return r.weak(record, doubtAt) },
		Lapsed:  func(record *stream.Record) bool { return r.hasLapsed(record, lapseAt) },
	}
}

// Satisfies reports whether the state from which some thorough copies for the purpose Cover have started may close the key.
// Each copy is of a different member's report.
func (r *Repair) Satisfies(reports []*Copy, givenUp int) bool {
	roots, checked := rootsOf(reports), map[stream.Slot]bool{}
	for _, c := range reports {
		for _, slot := range c.unkept {
			if checked[slot] {
				continue
			}
			checked[slot] = true
			if _, enough := r.votersScales(slot).Weigh(r.recordIn(c.From, slot), r.recordsIn(roots, slot), givenUp); !enough {
				return false
			}
		}
	}
	return true
}

// Contested returns the boxes in which the union of some reports destroys mail of theirs, on evidence that is in doubt,
// or has a receipt that is unfounded.
func (r *Repair) Contested(union quorum.Hash, reports []quorum.Hash) (boxes []merkle.Key, err error) {
	seen := map[merkle.Key]bool{}
	for _, report := range reports {
		whole := r.trees.Compare(union, report, merkle.Everything, func(d merkle.Difference) bool {
			joined, box := stream.ParseRecord(d.Key, d.From)
			old, _ := stream.ParseRecord(d.Key, d.To)
			if box && !seen[d.Key] && destroys(r.ledger, joined, old) {
				if seen[d.Key] = true; r.weak(joined, r.soon()) {
					boxes = append(boxes, d.Key)
				}
			}
			if box && !seen[d.Key] && r.unfounded(joined, reports) {
				seen[d.Key], boxes = true, append(boxes, d.Key)
			}
			return true
		})
		if !whole {
			return nil, merkle.ErrMissing
		}
	}
	slices.SortFunc(boxes, merkle.Key.Compare)
	return boxes, nil
}

func (r *Repair) unfounded(record *stream.Record, reports []quorum.Hash) bool {
	if record.Box != mail.Outbox || !r.hasLapsed(record, r.soon()) {
		return false // as is nearly every box, so the reports need not be read
	}
	return r.leadersScales(record.Slot()).Unfounded(record, r.recordsIn(reports, record.Slot()))
}

// Spare returns a union in which each contested box has the record that satisfies the most reports, which
// must have been copied thoroughly. It reports false if that is too few for some box, and more reports are needed.
func (r *Repair) Spare(union quorum.Hash, contested []merkle.Key, reports []quorum.Hash, givenUp int) (state quorum.Hash, ok bool, err error) {
	var changes []merkle.Record
	for _, key := range contested {
		slot := stream.SlotAt(key)
		best := r.leadersScales(slot).Choose(r.recordsIn(reports, slot), givenUp)
		if best == nil {
			return state, false, nil
		}
		changes = append(changes, merkle.Record{Key: key, Value: wire.Encode(best)})
	}
	state, err = r.trees.Update(union, changes)
	return state, err == nil, err
}

// closingRuns is how much further an outbox may go in a closing state than at a member. A member holds at most
// a run beyond its receipt, and the honest ones that signed for that receipt had released all but a run of it.
const closingRuns = 1

// overfull reports whether an outbox goes further, by over so many runs, than any honest member's could.
func (r *Repair) overfull(record *stream.Record, runs uint64) bool {
	return long(record, runs) && overfull(record, r.recordIn(r.atlas.Own().Root, record.Slot()), runs)
}

func long(record *stream.Record, runs uint64) bool {
	return record.Box == mail.Outbox && record.Head.Number-record.Released.Number > (1+runs)*stream.MaxRun
}

func overfull(record, root *stream.Record, runs uint64) bool {
	return long(record, runs) && record.Head.Number-runs*stream.MaxRun > root.Head.Number
}
