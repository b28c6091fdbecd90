package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Mail that few reports have, on evidence that has expired, may be forged. Or it may have a receipt, from members that
// are slow or have old disks. Only its source can tell. So a closing state keeps it, but as unverified, as far as no
// more than a third of the members witness it. Nobody signs for it or serves it. Each member asks the source, and
// either gets a live certificate or hears from a quorum that it has a rival.
//
// A receipt that few reports have puts its outbox in doubt (doubt.go), and stays only if messages are held behind it.

const (
	// A member asks about questionBatch of its inboxes in each questionEvery.
	questionBatch = 64
	questionEvery = 5 * time.Second
)

// reach returns how far a record has witnessed the chain of an inbox, whose bodies must be on the disk.
func (ar *Arbiter) reach(inbox, witness *stream.Record) mail.Position {
	if seen := witness.Witnessed(); seen.Number < inbox.Released.Number || ar.ledger.Records.Passes(inbox, seen) {
		return seen
	}
	return mail.Position{}
}

func byNumber(a, b mail.Position) int { return cmp.Compare(a.Number, b.Number) }

// witnessed returns how far an inbox is witnessed by the key's root, or by so many reports that one is honest.
func (ar *Arbiter) witnessed(inbox *stream.Record, reports []quorum.Hash) mail.Position {
	own := ar.atlas.Own()
	var seen []mail.Position
	for _, record := range ar.recordsIn(reports, inbox.Slot()) {
		seen = append(seen, ar.reach(inbox, record))
	}
	slices.SortFunc(seen, byNumber)
	enough := seen[:max(len(seen)+1-own.Roster.Witnesses(), 0)]
	return slices.MaxFunc(append(enough, ar.reach(inbox, ar.recordIn(own.Root, inbox.Slot()))), byNumber)
}

// believe marks what an inbox holds beyond a position as unverified, unless there is live evidence for it.
func (ar *Arbiter) believe(inbox *stream.Record, verified mail.Position, at time.Time) {
	inbox.Unverified, inbox.Verified = false, mail.Position{}
	if verified != inbox.Head && ar.inDoubt(inbox, at) {
		inbox.Unverified, inbox.Verified = true, verified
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

// unconfirmed reports whether an outbox's release has the word neither of the key's root, nor of a live key, nor of so
// many reports that one is honest.
func (ar *Arbiter) unconfirmed(outbox *stream.Record, reports []quorum.Hash, at time.Time) bool {
	own := ar.atlas.Own()
	if outbox.Released.Number == 0 || ar.fresh(outbox, at) || confirms(ar.recordIn(own.Root, outbox.Slot()), outbox) {
		return false
	}
	return confirming(ar.recordsIn(reports, outbox.Slot()), outbox) < own.Roster.Witnesses()
}

// Quarantine returns a closing state in which whatever some reports leave in doubt is marked.
func (ar *Arbiter) Quarantine(state quorum.Hash, reports []quorum.Hash) (quorum.Hash, error) {
	var changes []merkle.Record
	seen := map[merkle.Key]bool{}
	for _, report := range reports {
		whole := ar.trees.Compare(state, report, merkle.Everything, func(d merkle.Difference) bool {
			record, box := stream.ParseRecord(d.Key, d.From)
			if !box || record.Empty() || seen[d.Key] {
				return true
			}
			seen[d.Key] = true
			before := record.Summary
			switch {
			case record.Box == mail.Outbox:
				if record.Doubt != stream.Sure || ar.unconfirmed(record, reports, ar.soon()) {
					record.Doubt = stream.Unconfirmed
				}
			case record.Unverified || ar.inDoubt(record, ar.soon()):
				ar.believe(record, ar.witnessed(record, reports), ar.soon())
			}
			if record.Ends > 0 {
				record.Ends = ar.witnessedEnd(record, reports)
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
	return ar.trees.Update(state, changes)
}

// review checks the marks of a proposed box. It notes one that leaves unmarked what this node cannot vouch for itself.
func (ar *Arbiter) review(c *Copy, w *want) error {
	c.reviewEnd(w)
	if outbox := w.to; outbox.Box == mail.Outbox {
		excused := outbox.Doubt == stream.Unconfirmed && outbox.Held() > 0
		if !excused && !confirms(w.from, outbox) && ar.unconfirmed(outbox, nil, ar.env.Now) {
			c.unwitnessed = append(c.unwitnessed, outbox)
		}
		return nil
	}
	inbox, claimed := w.to, w.to.Witnessed()
	if !inbox.Unverified && (claimed == w.from.Witnessed() || !ar.inDoubt(inbox, ar.env.Now)) {
		return nil
	}
	rooted := ar.witnessed(inbox, nil)
	if claimed.Number < rooted.Number || ar.ledger.Records.Misses(inbox, claimed) {
		return errUnproved
	}
	if claimed.Number > max(rooted.Number, ar.reach(inbox, w.from).Number) {
		c.unwitnessed = append(c.unwitnessed, inbox)
	}
	return nil
}

// NeedsWitnesses reports whether a copy for the purpose Proposal has met a box that only the reports can vouch for.
func (c *Copy) NeedsWitnesses() bool { return len(c.unwitnessed)+len(c.ending) > 0 }

// Witnessed reports whether they do. Each copy is of a different member's report.
func (ar *Arbiter) Witnessed(proposal *Copy, reports []*Copy) bool {
	roots := rootsOf(reports)
	if !ar.endsWitnessed(proposal, roots) {
		return false
	}
	return !slices.ContainsFunc(proposal.unwitnessed, func(record *stream.Record) bool {
		if record.Box == mail.Outbox {
			return ar.unconfirmed(record, roots, ar.env.Now)
		}
		return ar.witnessed(record, roots).Number < record.Witnessed().Number
	})
}

// inherit marks a box that starts again from a root. What the member has witnessed itself stays so.
func (im *importer) inherit(record, root *stream.Record, live *stream.Entry) {
	switch {
	case record.Box == mail.Outbox:
		record.Doubt = root.Doubt
		im.settleDoubt(record)
	case record.Box == mail.Inbox && (root.Unverified || record.Unverified):
		im.arbiter.believe(record, slices.MaxFunc([]mail.Position{im.arbiter.reach(record, root), im.arbiter.reach(record, live.Record())}, byNumber), im.env.Now)
	}
}

func quarantined(record *stream.Record) bool { return record.Box == mail.Inbox && record.Unverified }

// owed returns a record without what it may yet be told to drop: an inbox's unverified mail, or an outbox's doubt.
func owed(record *stream.Record) *stream.Record {
	rest := *record
	if rest.Doubt = stream.Sure; !quarantined(record) {
		return &rest
	}
	rest.Head = slices.MaxFunc([]mail.Position{record.Released, record.Verified}, byNumber)
	if rest.Head == record.Verified {
		rest.Unverified, rest.Verified = false, mail.Position{}
	}
	return &rest
}

// Quarantine asks the sources of such mail about it, and drops what they disown.
type Quarantine struct {
	*view
	hooks *Hooks

	questioning env.Timer
	// denied is the earliest position of an inbox's unverified mail of which its source has been found to hold a rival.
	denied map[stream.Slot]mail.Position
}

// question asks the sources about some of the inboxes that hold unverified mail, and goes on for as long as any does.
func (q *Quarantine) question() {
	if q.questioning.Running() {
		return
	}
	inboxes := q.ledger.UnverifiedInboxes()
	maps.DeleteFunc(q.denied, func(slot stream.Slot, _ mail.Position) bool {
		e, ok := q.ledger.At(slot)
		return !ok || !e.Unverified
	})
	if len(inboxes) == 0 {
		return
	}
	q.env.Set(&q.questioning, questionEvery, q.question)
	if !q.based() || !q.atlas.Seated() {
		return
	}
	first := q.env.Rand.IntN(len(inboxes))
	for i := range min(len(inboxes), questionBatch) {
		if e, ok := q.ledger.At(inboxes[(first+i)%len(inboxes)]); ok && q.atlas.Own().Prefix.Contains(e.Slot()) {
			q.pursue(e)
		}
	}
}

// undenied returns how far an inbox goes without the unverified mail that its source has disowned.
func (q *Quarantine) undenied(e *stream.Entry) mail.Position {
	denied, ok := q.denied[e.Slot()]
	if !ok || !e.Unverified || !q.ledger.Holds(e, denied) {
		return e.Head
	}
	last, _ := q.ledger.Position(e, max(denied.Number-1, owed(e.Record()).Head.Number))
	return last
}

// pursue drops an inbox's unverified mail that has been disowned, and makes way for the true mail, or else asks about
// the rest. What is left must have a live certificate first. Nobody could copy a report whose head has none, so the key
// could never be closed.
func (q *Quarantine) pursue(e *stream.Entry) {
	rest := e.Record()
	rest.Head, rest.Unverified, rest.Verified = q.undenied(e), false, mail.Position{}
	if rest.Head == e.Head || rest.Head.Number > 0 && !q.fresh(rest, q.env.Now) {
		q.hooks.Question(e.Stream, rest.Head)
		return
	}
	q.env.Log.Warn("dropping mail that was certified with an expired key, since its source disowns it", "slot", e.Slot(), "after", rest.Head.Number)
	q.ledger.Set(e.Slot(), rest)
}

// Disowned takes the word of a quorum of a stream's source, that the chain which passes a position has a rival beyond a
// number.
func (q *Quarantine) Disowned(name mail.Stream, asked mail.Position, beyond uint64) {
	live := q.ledger.Get(mail.Inbox, name)
	if !live.Unverified || !q.ledger.Holds(live, asked) || beyond >= min(asked.Number, q.undenied(live).Number) || !q.based() {
		return
	}
	if denied, known := q.ledger.Position(live, beyond+1); known {
		q.denied[live.Slot()] = denied
		q.pursue(live)
	}
}
