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

// Arbiter judges a closing state against the members' reports. It applies the rules of scales.go and quarantine.go
// to whole trees, and changes no box.
type Arbiter struct{ *view }

func rootsOf(copies []*Copy) (roots []quorum.Hash) {
	for _, c := range copies {
		roots = append(roots, c.Root)
	}
	return roots
}

// votersScales returns those by which a member judges a box. They allow whatever an honest leader's do.
func (ar *Arbiter) votersScales(slot stream.Slot) Scales {
	return ar.scales(slot, ar.env.Now, ar.after(votersMargin))
}

func (ar *Arbiter) leadersScales(slot stream.Slot) Scales {
	return ar.scales(slot, ar.soon(), ar.soon())
}

// scales returns those for a box. Evidence is in doubt as of one time, and has lapsed as of another.
func (ar *Arbiter) scales(slot stream.Slot, doubtAt, lapseAt time.Time) Scales {
	own := ar.atlas.Own()
	return Scales{
		Ledger: ar.ledger, Roster: own.Roster, Root: owed(ar.recordIn(own.Root, slot)),
		InDoubt: func(record *stream.Record) bool { return ar.weak(record, doubtAt) },
		Lapsed:  func(record *stream.Record) bool { return ar.hasLapsed(record, lapseAt) },
	}
}

// Satisfies reports whether the state from which some thorough copies for the purpose Cover have started may close the
// key. Each copy is of a different member's report.
func (ar *Arbiter) Satisfies(reports []*Copy, givenUp int) bool {
	roots, checked := rootsOf(reports), map[stream.Slot]bool{}
	for _, c := range reports {
		for _, slot := range c.unkept {
			if checked[slot] {
				continue
			}
			checked[slot] = true
			if _, enough := ar.votersScales(slot).Weigh(ar.recordIn(c.From, slot), ar.recordsIn(roots, slot), givenUp); !enough {
				return false
			}
		}
	}
	return true
}

// Contested returns the boxes in which the union of some reports destroys mail of theirs, on evidence that is in doubt,
// or has a receipt that is unfounded.
func (ar *Arbiter) Contested(union quorum.Hash, reports []quorum.Hash) (boxes []merkle.Key, err error) {
	seen := map[merkle.Key]bool{}
	for _, report := range reports {
		whole := ar.trees.Compare(union, report, merkle.Everything, func(d merkle.Difference) bool {
			joined, box := stream.ParseRecord(d.Key, d.From)
			old, _ := stream.ParseRecord(d.Key, d.To)
			if box && !seen[d.Key] && destroys(ar.ledger, joined, old) {
				if seen[d.Key] = true; ar.weak(joined, ar.soon()) {
					boxes = append(boxes, d.Key)
				}
			}
			if box && !seen[d.Key] && ar.unfounded(joined, reports) {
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

func (ar *Arbiter) unfounded(record *stream.Record, reports []quorum.Hash) bool {
	if record.Box != mail.Outbox || !ar.hasLapsed(record, ar.soon()) {
		return false // as is nearly every box, so the reports need not be read
	}
	return ar.leadersScales(record.Slot()).Unfounded(record, ar.recordsIn(reports, record.Slot()))
}

// Spare returns a union in which each contested box has the record that satisfies the most reports, which
// must have been copied thoroughly. It reports false if that is too few for some box, and more reports are needed.
func (ar *Arbiter) Spare(union quorum.Hash, contested []merkle.Key, reports []quorum.Hash, givenUp int) (state quorum.Hash, ok bool, err error) {
	var changes []merkle.Record
	for _, key := range contested {
		slot := stream.SlotAt(key)
		best := ar.leadersScales(slot).Choose(ar.recordsIn(reports, slot), givenUp)
		if best == nil {
			return state, false, nil
		}
		changes = append(changes, merkle.Record{Key: key, Value: wire.Encode(best)})
	}
	state, err = ar.trees.Update(union, changes)
	return state, err == nil, err
}

// closingRuns is how much further an outbox may go in a closing state than at a member. A member holds at most
// a run beyond its receipt, and the honest ones that signed for that receipt had released all but a run of it.
const closingRuns = 1

// overfull reports whether an outbox goes further, by over so many runs, than any honest member's could.
func (ar *Arbiter) overfull(record *stream.Record, runs uint64) bool {
	return long(record, runs) && overfull(record, ar.recordIn(ar.atlas.Own().Root, record.Slot()), runs)
}

func long(record *stream.Record, runs uint64) bool {
	return record.Box == mail.Outbox && record.Head.Number-record.Released.Number > (1+runs)*stream.MaxRun
}

func overfull(record, root *stream.Record, runs uint64) bool {
	return long(record, runs) && record.Head.Number-runs*stream.MaxRun > root.Head.Number
}
