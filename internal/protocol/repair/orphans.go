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
//
// Accepted mail that the section lacks is an orphan likewise. The node hands it back as its sender would, so the section
// asks the destination for any receipt that it lacks. It keeps that mail until it has seen the receipt, or has handed
// it on.

const (
	// orphanBatch is how many of them are looked at in one turn.
	orphanBatch = 64
	// offerQuestions is how many of the inboxes in one offer all their sources' members are asked about, since anyone
	// who has sat here can invent them.
	offerQuestions = 8
	// A node takes a turn every hurryEvery, until its sources have taken nothing back for hurryFor.
	hurryEvery = 2 * time.Second
	hurryFor   = 30 * time.Second
	// After that a node without a seat takes one every unseatedEvery, since a piece may have been lost.
	unseatedEvery = 15 * time.Second
)

// Orphans keeps such mail, and asks its sources to certify it again.
type Orphans struct {
	*view
	hooks      *Hooks
	quarantine *Quarantine

	next       merkle.Key // the orphan at which Reclaim goes on
	reclaiming env.Timer
	hurried    time.Time // when the handing back last got further
	// returned has, for some streams, the highest number at which a piece that was handed back has begun.
	returned map[mail.Stream]uint64
	// recertified is how far the sources of some inboxes have lately certified them again.
	recertified map[stream.Slot]mail.Position
	// settled has the heads of the orphans that need not be handed back.
	settled map[stream.Slot]mail.Position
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

// orphaned reports whether a box has promised mail beyond another record of it. For an outbox that is accepted mail.
// For an inbox it is unread mail, on evidence that was live: the other's unverified mail may be a forged rival.
func orphaned(box, other *stream.Summary) bool {
	if box.Box == mail.Outbox {
		return box.Certified.Number > other.Head.Number && !other.Forked
	}
	return box.Witnessed().Number > max(box.Released.Number, other.Witnessed().Number)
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
		o.settled, o.returned = nil, nil
	} else if err == nil {
		o.env.Store.Put(orphansKey, wire.Encode(&root))
	}
}

// anyUnder reports whether there are any under a prefix.
func (o *Orphans) anyUnder(scope address.Prefix) bool {
	return !o.trees.Compare(quorum.Hash{}, o.root(), stream.Range(scope), func(merkle.Difference) bool { return false })
}

// Returnable reports whether any may still depend on this node to reach its source.
func (o *Orphans) Returnable() bool {
	return !o.trees.Compare(quorum.Hash{}, o.root(), merkle.Everything, func(d merkle.Difference) bool {
		record, _ := stream.ParseRecord(d.Key, d.To)
		return o.settled[record.Slot()] == record.Head
	})
}

// Settle notes that a stream's source needs no more of the orphans that end at a position: it has certified that, or can
// never take them back.
func (o *Orphans) Settle(name mail.Stream, head mail.Position) {
	for _, box := range []mail.Box{mail.Outbox, mail.Inbox} {
		if orphan := o.OfStream(box, name); !orphan.Empty() && orphan.Head == head {
			if o.settled == nil {
				o.settled = map[stream.Slot]mail.Position{}
			}
			o.settled[orphan.Slot()] = head
		}
	}
}

// addTo returns a tree of mail under a prefix, with the orphans in place of the boxes that lack them.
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

var keptWarnings = [...]string{
	mail.Outbox: "this node keeps mail that its former section had accepted, until that section can take it back",
	mail.Inbox: "this node keeps mail that its source cannot certify again; " +
		"unless the source takes it back, only a salvage at this node reads it",
}

// HandedOff is for a prefix whose section has taken the node's mail, but for some boxes. Those are its only orphans
// there from now on.
func (o *Orphans) HandedOff(scope address.Prefix, left []stream.Slot) {
	var kept []merkle.Record
	for _, slot := range left {
		if live, ok := o.ledger.At(slot); ok && o.setAside(live, new(stream.Record)) != nil {
			return
		}
		if record := o.recordIn(o.root(), slot); !record.Empty() {
			o.env.Log.Warn(keptWarnings[record.Box], "slot", slot)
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
		o.Reclaim() // which hands that mail back, though the node may be long without a seat
		o.hurry()
	}
}

// Returned notes that a stream's messages beyond a number have been handed back. A repeat is no reason to hurry.
func (o *Orphans) Returned(name mail.Stream, beyond uint64) {
	if beyond < o.returned[name] {
		return
	}
	if o.returned == nil {
		o.returned = map[mail.Stream]uint64{}
	}
	o.returned[name] = beyond + 1
	o.hurry()
}

func (o *Orphans) hurrying() bool { return o.env.Now.Sub(o.hurried) < hurryFor }

// hurry has the next turns come soon.
func (o *Orphans) hurry() {
	if !o.hurrying() {
		o.env.Stop(&o.reclaiming)
	}
	o.hurried = o.env.Now
	o.reclaimLater()
}

// OfStream returns the orphan of one box of a stream, which may be empty.
func (o *Orphans) OfStream(box mail.Box, name mail.Stream) *stream.Record {
	return o.recordIn(o.root(), stream.SlotOf(box, name))
}

// OfRecipient returns the orphans of one recipient, as far as they are few enough.
func (o *Orphans) OfRecipient(recipient address.Address) (records []*stream.Record) {
	o.trees.Compare(quorum.Hash{}, o.root(), stream.Range(recipient.Prefix(chain.MaxDepth)), func(d merkle.Difference) bool {
		record, _ := stream.ParseRecord(d.Key, d.To)
		if record.Box == mail.Inbox && record.Stream.Recipient == recipient && !record.Stream.IsRule() {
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
	if live.Box == mail.Outbox {
		record.Head = live.Certified
	}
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
	every := backgroundEvery
	switch {
	case o.hurrying():
		every = hurryEvery
	case !o.atlas.Own().Roster.Has(o.env.Self.Key):
		every = unseatedEvery
	}
	o.env.Set(&o.reclaiming, o.env.Jitter(every), func() {
		member := o.atlas.Own().Roster.Has(o.env.Self.Key)
		if o.based() && o.atlas.Settled() || !member && o.Returnable() {
			o.Reclaim()
		}
		o.reclaimLater()
	})
}

// Reclaim forgets some orphans that have come back, and asks the sources about the others. It goes on where it last
// stopped.
func (o *Orphans) Reclaim() {
	var back []merkle.Record
	// A source may answer only the first few questions, so the same must not always come last.
	batch := o.nextBatch()
	o.env.Rand.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	for _, d := range batch {
		record, _ := stream.ParseRecord(d.Key, d.To)
		home := o.atlas.Seated() && o.atlas.Own().Prefix.Contains(record.Slot()) // so that others copy the box from this node
		live := o.ledger.Get(record.Box, record.Stream)
		if home && live.Witnessed().Number >= record.Head.Number && !o.inDoubt(live.Record(), o.env.Now) {
			back = append(back, merkle.Record{Key: d.Key})
		} else {
			o.hooks.Question(record.Stream, record.Head)
		}
	}
	if len(back) > 0 {
		slices.SortFunc(back, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
		o.setRoot(o.trees.Update(o.root(), back))
	}
}

// nextBatch returns the orphans whose turn it is. It sorts them, since a comparison does not go in the order of keys.
func (o *Orphans) nextBatch() (rest []merkle.Difference) {
	within := merkle.Everything
	within.First, o.next = o.next, merkle.Key{}
	o.trees.Compare(quorum.Hash{}, o.root(), within, func(d merkle.Difference) bool {
		rest = append(rest, d)
		return true
	})
	if len(rest) <= orphanBatch {
		return rest
	}
	slices.SortFunc(rest, func(a, b merkle.Difference) int { return a.Key.Compare(b.Key) })
	o.next = rest[orphanBatch].Key
	return rest[:orphanBatch]
}

// awaitingReceipt returns the orphans of a stream that a receipt would make needless: its outbox, and an inbox in
// another section's care that its source has certified again.
func (o *Orphans) awaitingReceipt(name mail.Stream) []*stream.Record {
	inbox, orphans := o.OfStream(mail.Inbox, name), []*stream.Record{o.OfStream(mail.Outbox, name)}
	away := !o.atlas.Own().Prefix.Contains(name.Recipient)
	if away && o.recertified[inbox.Slot()] == inbox.Head {
		orphans = append(orphans, inbox)
	}
	return slices.DeleteFunc(orphans, (*stream.Record).Empty)
}

// AwaitsReceipt reports whether there are any.
func (o *Orphans) AwaitsReceipt(name mail.Stream) bool { return len(o.awaitingReceipt(name)) > 0 }

// Receipted forgets those that a receipt covers, which the caller has checked.
func (o *Orphans) Receipted(receipt *mail.Attestation) {
	for _, orphan := range o.awaitingReceipt(receipt.Stream) {
		if receipt.Position.Number >= orphan.Head.Number {
			o.setRoot(o.trees.Update(o.root(), []merkle.Record{{Key: stream.KeyOf(orphan.Slot())}}))
		}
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
