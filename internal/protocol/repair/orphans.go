package repair

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A new root may lack unread mail that a member holds, with a certificate that the new key does not admit. The member's inbox cannot keep that,
// or nobody could copy its report. Mostly its source is still offering it. But if the root was made by too many who were hostile or had
// old disks, it may have a receipt. So the member keeps such orphans in a tree of their own, until its inbox has them again or it has handed them on.
//
// If a quorum of its source cannot certify it again, no section can take it, though it may still have had a receipt. Then it stays an orphan
// wherever the node goes, and nobody waits for it. The node hands it back to a source that has only forgotten it, and otherwise only a salvage reads it.
// So mail that the node has witnessed is an orphan too for as long as its section has it only as hearsay.

const (
	// orphanBatch is how many of them are looked at in one turn.
	orphanBatch = 64
	// offerQuestions is how many of the inboxes in one offer all their sources' members are asked about, since anyone who has sat here can invent them.
	offerQuestions = 8
)

// offer is the head of an inbox that a former member has brought back.
type offer struct {
	slot stream.Slot
	head mail.Position
}

var orphansKey = kv.Key(kv.Self, []byte("orphans"))

// orphaned reports whether a box has unread mail, on evidence that was live, beyond another record of it. That one's hearsay may be a forged rival.
func orphaned(box, other *stream.Summary) bool {
	return box.Box == mail.Inbox && box.Witnessed().Number > max(box.Released.Number, other.Witnessed().Number)
}

// orphans returns the tree.
func (r *Repair) orphans() (root quorum.Hash) {
	kv.Load(r.env.Store, orphansKey, &root)
	return root
}

// keepOrphans replaces the tree, unless the disk has failed, when the node is about to stop.
func (r *Repair) keepOrphans(root quorum.Hash, err error) {
	if err == nil && root == (quorum.Hash{}) {
		r.env.Store.Delete(orphansKey)
	} else if err == nil {
		r.env.Store.Put(orphansKey, wire.Encode(&root))
	}
}

// HasOrphans reports whether there are any under a prefix.
func (r *Repair) HasOrphans(scope address.Prefix) bool {
	return !r.trees.Compare(quorum.Hash{}, r.orphans(), stream.Range(scope), func(merkle.Difference) bool { return false })
}

// withOrphans returns a tree of mail under a prefix, with the orphans in place of the inboxes that lack them.
func (r *Repair) withOrphans(root quorum.Hash, scope address.Prefix) (quorum.Hash, error) {
	var changes []merkle.Record
	r.trees.Compare(quorum.Hash{}, r.orphans(), stream.Range(scope), func(d merkle.Difference) bool {
		if record, _ := stream.ParseRecord(d.Key, d.To); orphaned(&record.Summary, &r.recordIn(root, record.Slot()).Summary) {
			changes = append(changes, merkle.Record{Key: d.Key, Value: d.To})
		}
		return true
	})
	slices.SortFunc(changes, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
	return r.trees.Update(root, changes)
}

// Bequeathed is for a prefix whose section has taken the node's mail, but for some inboxes. Those are its only orphans there from now on.
func (r *Repair) Bequeathed(scope address.Prefix, left []stream.Slot) {
	var kept []merkle.Record
	for _, slot := range left {
		if live, ok := r.ledger.At(slot); ok && r.orphan(live, new(stream.Record)) != nil {
			return
		}
		if record := r.recordIn(r.orphans(), slot); !record.Empty() {
			r.env.Log.Warn("this node keeps mail that its source cannot certify again; unless the source takes it back, only a salvage at this node reads it", "slot", slot)
			r.ledger.Bodies.Keep(record)
			kept = append(kept, merkle.Record{Key: stream.KeyOf(slot), Value: wire.Encode(record)})
		}
	}
	slices.SortFunc(kept, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
	rest, err := r.trees.Graft(r.orphans(), quorum.Hash{}, stream.Range(scope))
	if err == nil {
		r.keepOrphans(r.trees.Update(rest, kept))
	}
}

// Orphan returns that of one stream, which may be empty.
func (r *Repair) Orphan(name mail.Stream) *stream.Record {
	return r.recordIn(r.orphans(), stream.SlotOf(mail.Inbox, name))
}

// Orphans returns those of one recipient, as far as they are few enough.
func (r *Repair) Orphans(recipient address.Address) (records []*stream.Record) {
	r.trees.Compare(quorum.Hash{}, r.orphans(), stream.Range(recipient.Prefix(chain.MaxDepth)), func(d merkle.Difference) bool {
		if record, _ := stream.ParseRecord(d.Key, d.To); record.Stream.Recipient == recipient && !record.Stream.IsRule() {
			records = append(records, record)
		}
		return len(records) < maxSkipped
	})
	return records
}

// orphan sets a box aside that is about to start again from a root's record, if it would lose such mail.
func (r *Repair) orphan(live *stream.Entry, root *stream.Record) error {
	if !orphaned(&live.Summary, &root.Summary) || !orphaned(&live.Summary, &r.recordIn(r.orphans(), live.Slot()).Summary) {
		return nil
	}
	record := live.Record()
	record.Head, record.Hearsay, record.Firsthand = live.Witnessed(), false, mail.Position{}
	orphans, err := r.trees.Update(r.orphans(), []merkle.Record{{Key: stream.KeyOf(live.Slot()), Value: wire.Encode(record)}})
	r.keepOrphans(orphans, err)
	return err
}

// reclaimLater looks at the orphans now and then, while there are any. It has a timer of its own, since mail that follows an orphan keeps nudging the surveys'.
func (r *Repair) reclaimLater() {
	if r.reclaiming.Running() || r.orphans() == (quorum.Hash{}) {
		return
	}
	r.env.Set(&r.reclaiming, r.env.Jitter(backgroundEvery), func() {
		if r.based() && r.atlas.Settled() {
			r.reclaimOrphans()
		}
		r.reclaimLater()
	})
}

// reclaimOrphans forgets some orphans that have come back, and asks the sources about the others. It goes on where it last stopped.
func (r *Repair) reclaimOrphans() {
	var back []merkle.Record
	count, within := 0, merkle.Everything
	within.First, r.nextOrphan = r.nextOrphan, merkle.Key{}
	r.trees.Compare(quorum.Hash{}, r.orphans(), within, func(d merkle.Difference) bool {
		if count++; count > orphanBatch {
			r.nextOrphan = d.Key
			return false
		}
		record, _ := stream.ParseRecord(d.Key, d.To)
		home := r.atlas.Seated() && r.atlas.Own().Prefix.Contains(record.Slot()) // so that others copy the box from this node
		live := r.ledger.Get(mail.Inbox, record.Stream)
		if home && live.Witnessed().Number >= record.Head.Number && !r.inDoubt(live.Record(), r.env.Now) {
			back = append(back, merkle.Record{Key: d.Key})
		} else {
			r.Question(record.Stream, record.Head)
		}
		return true
	})
	if len(back) > 0 {
		slices.SortFunc(back, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
		r.keepOrphans(r.trees.Update(r.orphans(), back))
	}
}

// AwaitsReceipt reports whether a stream has an orphan that its source has certified again, in another section's care.
func (r *Repair) AwaitsReceipt(name mail.Stream) bool {
	orphan := r.Orphan(name)
	away := !r.atlas.Own().Prefix.Contains(name.Recipient)
	return away && !orphan.Empty() && r.recertified[orphan.Slot()] == orphan.Head
}

// Receipted forgets such an orphan, if a receipt that the caller has checked covers it.
func (r *Repair) Receipted(receipt *mail.Attestation) {
	if orphan := r.Orphan(receipt.Stream); r.AwaitsReceipt(receipt.Stream) && receipt.Position.Number >= orphan.Head.Number {
		r.keepOrphans(r.trees.Update(r.orphans(), []merkle.Record{{Key: stream.KeyOf(orphan.Slot())}}))
	}
}

// seek asks the source about an inbox that has been offered, and that could not be taken. It leaves one of which it has all that the source can certify.
func (r *Repair) seek(c *Copy, w *want) {
	part, abandoned := r.abandoned[offer{w.slot, w.to.Head}]
	if abandoned && part <= max(r.live(w).Witnessed().Number, w.to.Released.Number) {
		c.left = append(c.left, w.slot)
		return
	}
	if c.spurned, c.sought = true, c.sought+1; c.sought <= offerQuestions {
		r.Question(w.to.Stream, w.to.Head)
	} else {
		r.Reclaim(w.to.Stream, w.to.Head)
	}
	r.takePart(c, w)
}

// Abandoned takes the word of a quorum of a stream's source that it cannot certify a position, nor any of that chain beyond a number.
func (r *Repair) Abandoned(name mail.Stream, head mail.Position, beyond uint64) {
	if len(r.abandoned) >= maxSkipped || r.abandoned == nil {
		r.abandoned = map[offer]uint64{}
	}
	r.abandoned[offer{stream.SlotOf(mail.Inbox, name), head}] = beyond
}

// takePart copies of an inbox that has been offered as much as its source has certified again, if that is only a part.
func (r *Repair) takePart(c *Copy, w *want) {
	part := *w.to
	part.Head = r.recertified[w.slot]
	if number := part.Head.Number; number < w.to.Head.Number && number >= part.Released.Number && number > r.live(w).Head.Number {
		_ = r.settle(c, &want{slot: w.slot, from: w.from, to: &part, next: part.Head}) // the whole is lacking in any case
	}
}

// Reclaimed takes a live certificate for an inbox, which the caller has checked. It confirms hearsay. An orphan goes back in its box with it, and the others copy it from there.
func (r *Repair) Reclaimed(a *mail.Attestation) {
	slot := stream.SlotOf(mail.Inbox, a.Stream)
	r.ledger.Records.KeepEvidence(slot, stream.Evidence{Attestation: a})
	record, live := r.recordIn(r.orphans(), slot), r.ledger.Get(mail.Inbox, a.Stream)
	if live.Hearsay && r.ledger.Holds(live, a.Position) {
		_, _ = r.ledger.Apply(&stream.Update{Box: mail.Inbox, Stream: a.Stream, Evidence: stream.Evidence{Attestation: a}}, a.Position) // it has no messages to refuse
		if live = r.ledger.Get(mail.Inbox, a.Stream); r.undenied(live) != live.Head && r.based() {
			r.pursue(live)
			live = r.ledger.Get(mail.Inbox, a.Stream)
		}
	}
	if len(r.recertified) >= maxSkipped || r.recertified == nil {
		r.recertified = map[stream.Slot]mail.Position{}
	}
	if a.Position.Number > r.recertified[slot].Number {
		r.recertified[slot] = a.Position
	}
	if r.ledger.Records.Passes(record, a.Position) {
		record.Head = a.Position // the source may certify only a part
	}
	if record.Head != a.Position || live.Head.Number >= a.Position.Number || !r.based() || !r.atlas.Own().Prefix.Contains(slot) {
		return
	}
	if missing, err := r.ledger.Records.Lacks(record, record.Head, false); err == nil && missing.Number == 0 && !destroys(r.ledger, record, live.Record()) {
		r.ledger.Set(slot, r.ledger.Records.Join(live.Record(), record))
	}
}
