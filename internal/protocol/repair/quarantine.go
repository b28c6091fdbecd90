package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Mail that few reports have, on evidence that has expired, may be forged. Or it may have a receipt, from members that are slow or have
// old disks. Only its source can tell. So a closing state keeps it, but as hearsay, as far as no more than a third of the members witness it.
// Nobody signs for it or serves it. Each member asks the source, and either gets a live certificate or hears from a quorum that it has a rival.
//
// A receipt that few reports have puts its outbox in doubt (doubt.go), and stays only if messages are held behind it.

const (
	// A member asks about questionBatch of its inboxes in each questionEvery.
	questionBatch = 64
	questionEvery = 5 * time.Second
)

// reach returns how far a record has witnessed the chain of an inbox, whose bodies must be on the disk.
func (r *Repair) reach(inbox, witness *stream.Record) mail.Position {
	if seen := witness.Witnessed(); seen.Number < inbox.Released.Number || r.ledger.Records.Passes(inbox, seen) {
		return seen
	}
	return mail.Position{}
}

func byNumber(a, b mail.Position) int { return cmp.Compare(a.Number, b.Number) }

// witnessed returns how far an inbox is witnessed by the key's root, or by so many reports that one is honest.
func (r *Repair) witnessed(inbox *stream.Record, reports []quorum.Hash) mail.Position {
	own := r.atlas.Own()
	var seen []mail.Position
	for _, record := range r.recordsIn(reports, inbox.Slot()) {
		seen = append(seen, r.reach(inbox, record))
	}
	slices.SortFunc(seen, byNumber)
	enough := seen[:max(len(seen)+1-own.Roster.Witnesses(), 0)]
	return slices.MaxFunc(append(enough, r.reach(inbox, r.recordIn(own.Root, inbox.Slot()))), byNumber)
}

// believe marks what an inbox holds beyond a position as hearsay, unless there is live evidence for it.
func (r *Repair) believe(inbox *stream.Record, firsthand mail.Position, at time.Time) {
	inbox.Hearsay, inbox.Firsthand = false, mail.Position{}
	if firsthand != inbox.Head && r.inDoubt(inbox, at) {
		inbox.Hearsay, inbox.Firsthand = true, firsthand
	}
}

// confirms reports whether a record has had a receipt that was live, for all that an outbox has released.
func confirms(witness, outbox *stream.Record) bool {
	seen := witness.Witnessed()
	return seen == outbox.Released || seen.Number > outbox.Released.Number
}

// confirming counts the records that do.
func confirming(records []*stream.Record, outbox *stream.Record) (count int) {
	for _, witness := range records {
		if confirms(witness, outbox) {
			count++
		}
	}
	return count
}

// unconfirmed reports whether an outbox's release has the word neither of the key's root, nor of a live key, nor of so many reports that one is honest.
func (r *Repair) unconfirmed(outbox *stream.Record, reports []quorum.Hash, at time.Time) bool {
	own := r.atlas.Own()
	if outbox.Released.Number == 0 || r.fresh(outbox, at) || confirms(r.recordIn(own.Root, outbox.Slot()), outbox) {
		return false
	}
	return confirming(r.recordsIn(reports, outbox.Slot()), outbox) < own.Roster.Witnesses()
}

// Quarantine returns a closing state in which whatever some reports leave in doubt is marked.
func (r *Repair) Quarantine(state quorum.Hash, reports []quorum.Hash) (quorum.Hash, error) {
	var changes []merkle.Record
	seen := map[merkle.Key]bool{}
	for _, report := range reports {
		whole := r.trees.Compare(state, report, merkle.Everything, func(d merkle.Difference) bool {
			record, box := stream.ParseRecord(d.Key, d.From)
			if !box || record.Empty() || seen[d.Key] {
				return true
			}
			seen[d.Key] = true
			before := record.Summary
			switch {
			case record.Box == mail.Outbox:
				if record.Doubt != stream.Sure || r.unconfirmed(record, reports, r.soon()) {
					record.Doubt = stream.Unconfirmed
				}
			case record.Hearsay || r.inDoubt(record, r.soon()):
				r.believe(record, r.witnessed(record, reports), r.soon())
			}
			if record.Ends > 0 {
				record.Ends = r.witnessedEnd(record, reports)
			}
			if record.Summary != before {
				changes = append(changes, merkle.Record{Key: d.Key, Value: wire.Encode(record)})
			}
			return true
		})
		if !whole {
			return state, merkle.ErrMissing
		}
	}
	slices.SortFunc(changes, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
	return r.trees.Update(state, changes)
}

// review checks the marks of a proposed box. It notes one that leaves unmarked what this node cannot vouch for itself.
func (r *Repair) review(c *Copy, w *want) error {
	c.reviewEnd(w)
	if outbox := w.to; outbox.Box == mail.Outbox {
		excused := outbox.Doubt == stream.Unconfirmed && outbox.Held() > 0
		if !excused && !confirms(w.from, outbox) && r.unconfirmed(outbox, nil, r.env.Now) {
			c.unwitnessed = append(c.unwitnessed, outbox)
		}
		return nil
	}
	inbox, claimed := w.to, w.to.Witnessed()
	if !inbox.Hearsay && (claimed == w.from.Witnessed() || !r.inDoubt(inbox, r.env.Now)) {
		return nil
	}
	rooted := r.witnessed(inbox, nil)
	if claimed.Number < rooted.Number || r.ledger.Records.Misses(inbox, claimed) {
		return errUnproved
	}
	if claimed.Number > max(rooted.Number, r.reach(inbox, w.from).Number) {
		c.unwitnessed = append(c.unwitnessed, inbox)
	}
	return nil
}

// NeedsWitnesses reports whether a copy for the purpose Proposal has met a box that only the reports can vouch for.
func (c *Copy) NeedsWitnesses() bool { return len(c.unwitnessed)+len(c.ending) > 0 }

// Witnessed reports whether they do. Each copy is of a different member's report.
func (r *Repair) Witnessed(proposal *Copy, reports []*Copy) bool {
	roots := rootsOf(reports)
	if !r.endsWitnessed(proposal, roots) {
		return false
	}
	return !slices.ContainsFunc(proposal.unwitnessed, func(record *stream.Record) bool {
		if record.Box == mail.Outbox {
			return r.unconfirmed(record, roots, r.env.Now)
		}
		return r.witnessed(record, roots).Number < record.Witnessed().Number
	})
}

// inherit marks a box that starts again from a root. What the member has witnessed itself stays so.
func (r *Repair) inherit(record, root *stream.Record, live *stream.Entry) {
	switch {
	case record.Box == mail.Outbox:
		record.Doubt = root.Doubt
		r.settleDoubt(record)
	case record.Box == mail.Inbox && (root.Hearsay || record.Hearsay):
		r.believe(record, slices.MaxFunc([]mail.Position{r.reach(record, root), r.reach(record, live.Record())}, byNumber), r.env.Now)
	}
}

func quarantined(record *stream.Record) bool { return record.Box == mail.Inbox && record.Hearsay }

// owed returns a record without what it may yet be told to drop: an inbox's hearsay, or an outbox's doubt.
func owed(record *stream.Record) *stream.Record {
	rest := *record
	if rest.Doubt = stream.Sure; !quarantined(record) {
		return &rest
	}
	rest.Head = slices.MaxFunc([]mail.Position{record.Released, record.Firsthand}, byNumber)
	if rest.Head == record.Firsthand {
		rest.Hearsay, rest.Firsthand = false, mail.Position{}
	}
	return &rest
}

// question asks the sources about some of the inboxes that hold hearsay, and goes on for as long as any does.
func (r *Repair) question() {
	if r.questioning.Running() {
		return
	}
	inboxes := r.ledger.Doubted()
	maps.DeleteFunc(r.denied, func(slot stream.Slot, _ mail.Position) bool {
		e, ok := r.ledger.At(slot)
		return !ok || !e.Hearsay
	})
	if len(inboxes) == 0 {
		return
	}
	r.env.Set(&r.questioning, questionEvery, r.question)
	if !r.based() || !r.atlas.Seated() {
		return
	}
	first := r.env.Rand.IntN(len(inboxes))
	for i := range min(len(inboxes), questionBatch) {
		if e, ok := r.ledger.At(inboxes[(first+i)%len(inboxes)]); ok && r.atlas.Own().Prefix.Contains(e.Slot()) {
			r.pursue(e)
		}
	}
}

// undenied returns how far an inbox goes without the hearsay that its source has disowned.
func (r *Repair) undenied(e *stream.Entry) mail.Position {
	denied, ok := r.denied[e.Slot()]
	if !ok || !e.Hearsay || !r.ledger.Holds(e, denied) {
		return e.Head
	}
	last, _ := r.ledger.Position(e, max(denied.Number-1, owed(e.Record()).Head.Number))
	return last
}

// pursue drops an inbox's hearsay that has been disowned, and makes way for the true mail, or else asks about the rest.
// What is left must have a live certificate first. Nobody could copy a report whose head has none, so the key could never be closed.
func (r *Repair) pursue(e *stream.Entry) {
	rest := e.Record()
	rest.Head, rest.Hearsay, rest.Firsthand = r.undenied(e), false, mail.Position{}
	if rest.Head == e.Head || rest.Head.Number > 0 && !r.fresh(rest, r.env.Now) {
		r.Question(e.Stream, rest.Head)
		return
	}
	r.env.Log.Warn("dropping mail that was certified with an expired key, since its source disowns it", "slot", e.Slot(), "after", rest.Head.Number)
	r.ledger.Set(e.Slot(), rest)
}

// Disowned takes the word of a quorum of a stream's source, that the chain which passes a position has a rival beyond a number.
func (r *Repair) Disowned(name mail.Stream, asked mail.Position, beyond uint64) {
	live := r.ledger.Get(mail.Inbox, name)
	if !live.Hearsay || !r.ledger.Holds(live, asked) || beyond >= min(asked.Number, r.undenied(live).Number) || !r.based() {
		return
	}
	if denied, known := r.ledger.Position(live, beyond+1); known {
		r.denied[live.Slot()] = denied
		r.pursue(live)
	}
}
