package repair

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A new root may lack unread mail that a member holds, with a certificate that the new key does not admit. The member's
// inbox cannot keep that, or nobody could copy its report. Mostly its source is still offering it. But if the root was
// made by too many who were hostile or had old disks, it may have a receipt. So the member keeps such orphans in a tree
// of their own, until its inbox has them again or it has handed them on.
//
// If a quorum of its source cannot certify it again, no section can take it, though it may still have had a receipt.
// Then it stays an orphan wherever the node goes, and nobody waits for it. The node hands it back to a source that has
// only forgotten it, and otherwise only a salvage reads it. So mail that the node has witnessed is an orphan too for as
// long as its section has it only unverified.

const (
	// orphanBatch is how many of them are looked at in one turn.
	orphanBatch = 64
	// offerQuestions is how many of the inboxes in one offer all their sources' members are asked about, since anyone
	// who has sat here can invent them.
	offerQuestions = 8
)

// Orphans keeps such mail, and asks its sources to certify it again.
type Orphans struct {
	*view
	hooks      *Hooks
	quarantine *Quarantine

	next       merkle.Key // the orphan at which reclaim goes on
	reclaiming env.Timer
	// recertified is how far the sources of some inboxes have lately certified them again.
	recertified map[stream.Slot]mail.Position
	// abandoned has the heads of offered inboxes that their sources cannot certify again, with the number up to which
	// they can.
	abandoned map[offer]uint64
	sought    time.Time // when an offer last had to wait for a source
}

// reset forgets what the sources have said under an earlier root, since they may have taken the mail back.
// It spares an offer that is under way, which may need longer than a key lasts. Its giver repeats that several times in
// each silence.
func (o *Orphans) reset() {
	if o.env.Now.Sub(o.sought) > 2*o.env.Net.Params.Silence {
		o.abandoned = nil
	}
}

// offer is the head of an inbox that a former member has brought back.
type offer struct {
	slot stream.Slot
	head mail.Position
}

var orphansKey = kv.Key(kv.Self, []byte("orphans"))

// orphaned reports whether a box has unread mail, on evidence that was live, beyond another record of it. That one's
// unverified mail may be a forged rival.
func orphaned(box, other *stream.Summary) bool {
	return box.Box == mail.Inbox && box.Witnessed().Number > max(box.Released.Number, other.Witnessed().Number)
}

// root returns the tree.
func (o *Orphans) root() (root quorum.Hash) {
	kv.Load(o.env.Store, orphansKey, &root)
	return root
}

// setRoot replaces the tree, unless the disk has failed, when the node is about to stop.
func (o *Orphans) setRoot(root quorum.Hash, err error) {
	if err == nil && root == (quorum.Hash{}) {
		o.env.Store.Delete(orphansKey)
	} else if err == nil {
		o.env.Store.Put(orphansKey, wire.Encode(&root))
	}
}

// anyUnder reports whether there are any under a prefix.
func (o *Orphans) anyUnder(scope address.Prefix) bool {
	return !o.trees.Compare(quorum.Hash{}, o.root(), stream.Range(scope), func(merkle.Difference) bool { return false })
}

// addTo returns a tree of mail under a prefix, with the orphans in place of the inboxes that lack them.
func (o *Orphans) addTo(root quorum.Hash, scope address.Prefix) (quorum.Hash, error) {
	var changes []merkle.Record
	o.trees.Compare(quorum.Hash{}, o.root(), stream.Range(scope), func(d merkle.Difference) bool {
		if record, _ := stream.ParseRecord(d.Key, d.To); orphaned(&record.Summary, &o.recordIn(root, record.Slot()).Summary) {
			changes = append(changes, merkle.Record{Key: d.Key, Value: d.To})
		}
		return true
	})
	slices.SortFunc(changes, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
	return o.trees.Update(root, changes)
}

// HandedOff is for a prefix whose section has taken the node's mail, but for some inboxes. Those are its only orphans
// there from now on.
func (o *Orphans) HandedOff(scope address.Prefix, left []stream.Slot) {
	var kept []merkle.Record
	for _, slot := range left {
		if live, ok := o.ledger.At(slot); ok && o.setAside(live, new(stream.Record)) != nil {
			return
		}
		if record := o.recordIn(o.root(), slot); !record.Empty() {
			o.env.Log.Warn("this node keeps mail that its source cannot certify again; unless the source takes it back, only a salvage at this node reads it", "slot", slot)
			o.ledger.Bodies.Keep(record)
			kept = append(kept, merkle.Record{Key: stream.KeyOf(slot), Value: wire.Encode(record)})
		}
	}
	slices.SortFunc(kept, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
	rest, err := o.trees.Graft(o.root(), quorum.Hash{}, stream.Range(scope))
	if err == nil {
		o.setRoot(o.trees.Update(rest, kept))
	}
	if len(kept) > 0 {
		o.reclaim() // which hands that mail back, though the node may be long without a seat
	}
}

// OfStream returns the orphan of one stream, which may be empty.
func (o *Orphans) OfStream(name mail.Stream) *stream.Record {
	return o.recordIn(o.root(), stream.SlotOf(mail.Inbox, name))
}

// OfRecipient returns the orphans of one recipient, as far as they are few enough.
func (o *Orphans) OfRecipient(recipient address.Address) (records []*stream.Record) {
	o.trees.Compare(quorum.Hash{}, o.root(), stream.Range(recipient.Prefix(chain.MaxDepth)), func(d merkle.Difference) bool {
		if record, _ := stream.ParseRecord(d.Key, d.To); record.Stream.Recipient == recipient && !record.Stream.IsRule() {
			records = append(records, record)
		}
		return len(records) < maxSkipped
	})
	return records
}

// setAside sets a box aside that is about to start again from a root's record, if it would lose such mail.
func (o *Orphans) setAside(live *stream.Entry, root *stream.Record) error {
	if !orphaned(&live.Summary, &root.Summary) || !orphaned(&live.Summary, &o.recordIn(o.root(), live.Slot()).Summary) {
		return nil
	}
	record := live.Record()
	record.Head, record.Unverified, record.Verified = live.Witnessed(), false, mail.Position{}
	orphans, err := o.trees.Update(o.root(), []merkle.Record{{Key: stream.KeyOf(live.Slot()), Value: wire.Encode(record)}})
	o.setRoot(orphans, err)
	return err
}

// reclaimLater looks at the orphans now and then, while there are any. It has a timer of its own, since mail that
// follows an orphan keeps nudging the surveys'.
func (o *Orphans) reclaimLater() {
	if o.reclaiming.Running() || o.root() == (quorum.Hash{}) {
		return
	}
	o.env.Set(&o.reclaiming, o.env.Jitter(backgroundEvery), func() {
		if o.based() && o.atlas.Settled() {
			o.reclaim()
		}
		o.reclaimLater()
	})
}

// reclaim forgets some orphans that have come back, and asks the sources about the others. It goes on where it last
// stopped.
func (o *Orphans) reclaim() {
	var back []merkle.Record
	count, within := 0, merkle.Everything
	within.First, o.next = o.next, merkle.Key{}
	o.trees.Compare(quorum.Hash{}, o.root(), within, func(d merkle.Difference) bool {
		if count++; count > orphanBatch {
			o.next = d.Key
			return false
		}
		record, _ := stream.ParseRecord(d.Key, d.To)
		home := o.atlas.Seated() && o.atlas.Own().Prefix.Contains(record.Slot()) // so that others copy the box from this node
		live := o.ledger.Get(mail.Inbox, record.Stream)
		if home && live.Witnessed().Number >= record.Head.Number && !o.inDoubt(live.Record(), o.env.Now) {
			back = append(back, merkle.Record{Key: d.Key})
		} else {
			o.hooks.Question(record.Stream, record.Head)
		}
		return true
	})
	if len(back) > 0 {
		slices.SortFunc(back, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
		o.setRoot(o.trees.Update(o.root(), back))
	}
}

// AwaitsReceipt reports whether a stream has an orphan that its source has certified again, in another section's care.
func (o *Orphans) AwaitsReceipt(name mail.Stream) bool {
	orphan := o.OfStream(name)
	away := !o.atlas.Own().Prefix.Contains(name.Recipient)
	return away && !orphan.Empty() && o.recertified[orphan.Slot()] == orphan.Head
}

// Receipted forgets such an orphan, if a receipt that the caller has checked covers it.
func (o *Orphans) Receipted(receipt *mail.Attestation) {
	if orphan := o.OfStream(receipt.Stream); o.AwaitsReceipt(receipt.Stream) && receipt.Position.Number >= orphan.Head.Number {
		o.setRoot(o.trees.Update(o.root(), []merkle.Record{{Key: stream.KeyOf(orphan.Slot())}}))
	}
}

// seek asks the source about an inbox that has been offered, and that could not be taken. It leaves one of which it has
// all that the source can certify. It returns how far the source has lately certified the inbox again.
func (o *Orphans) seek(c *Copy, w *want) (part mail.Position, asked bool) {
	last, abandoned := o.abandoned[offer{w.slot, w.to.Head}]
	if abandoned && last <= max(o.live(w).Witnessed().Number, w.to.Released.Number) {
		c.left = append(c.left, w.slot)
		return part, false
	}
	c.skippedMail, c.sought, o.sought = true, c.sought+1, o.env.Now
	if c.sought <= offerQuestions {
		o.hooks.Question(w.to.Stream, w.to.Head)
	} else {
		o.hooks.Reclaim(w.to.Stream, w.to.Head)
	}
	return o.recertified[w.slot], true
}

// Abandoned takes the word of a quorum of a stream's source that it cannot certify a position, nor any of that chain
// beyond a number.
func (o *Orphans) Abandoned(name mail.Stream, head mail.Position, beyond uint64) {
	if len(o.abandoned) >= maxSkipped || o.abandoned == nil {
		o.abandoned = map[offer]uint64{}
	}
	o.abandoned[offer{stream.SlotOf(mail.Inbox, name), head}] = beyond
}

// lacksReadMail reports whether an offered inbox has come further than the ledger's, with mail that has been read.
// Nobody is owed that mail, but its stream's next message would wait for it.
func (im *importer) lacksReadMail(c *Copy, w *want) bool {
	if !c.Stale || w.entry != nil || w.to.Box != mail.Inbox {
		return false
	}
	ended := w.to.IsTally() || im.ledger.Forgotten(mail.Inbox, w.to.Stream)
	return !ended && w.to.Witnessed().Number > im.live(w).Head.Number
}

// takePart seeks an inbox that has been offered, and copies as much as its source has certified again, if that is only
// a part.
func (im *importer) takePart(c *Copy, w *want) {
	certified, asked := im.orphans.seek(c, w)
	if !asked {
		return
	}
	part := *w.to
	part.Head = certified
	if number := part.Head.Number; number < w.to.Head.Number && number >= part.Released.Number && number > im.live(w).Head.Number {
		_ = im.settle(c, &want{slot: w.slot, from: w.from, to: &part, next: part.Head}) // the whole is lacking in any case
	}
}

// Reclaimed takes a live certificate for an inbox, which the caller has checked. It confirms unverified mail. An orphan
// goes back in its box with it, and the others copy it from there.
func (o *Orphans) Reclaimed(a *mail.Attestation) {
	slot := stream.SlotOf(mail.Inbox, a.Stream)
	o.ledger.Records.KeepEvidence(slot, stream.Evidence{Attestation: a})
	record, live := o.recordIn(o.root(), slot), o.ledger.Get(mail.Inbox, a.Stream)
	if live.Unverified && o.ledger.Holds(live, a.Position) {
		_, _ = o.ledger.Apply(&stream.Update{Box: mail.Inbox, Stream: a.Stream, Evidence: stream.Evidence{Attestation: a}}, a.Position) // it has no messages to refuse
		if live = o.ledger.Get(mail.Inbox, a.Stream); o.quarantine.undenied(live) != live.Head && o.based() {
			o.quarantine.pursue(live)
			live = o.ledger.Get(mail.Inbox, a.Stream)
		}
	}
	if len(o.recertified) >= maxSkipped || o.recertified == nil {
		o.recertified = map[stream.Slot]mail.Position{}
	}
	if a.Position.Number > o.recertified[slot].Number {
		o.recertified[slot] = a.Position
	}
	if o.ledger.Records.Passes(record, a.Position) {
		record.Head = a.Position // the source may certify only a part
	}
	if record.Head != a.Position || live.Head.Number >= a.Position.Number || !o.based() || !o.atlas.Own().Prefix.Contains(slot) {
		return
	}
	if missing, err := o.ledger.Records.Lacks(record, record.Head, false); err == nil && missing.Number == 0 && !destroys(o.ledger, record, live.Record()) {
		o.ledger.Set(slot, o.ledger.Records.Join(live.Record(), record))
	}
}
