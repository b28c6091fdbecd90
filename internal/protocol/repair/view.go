package repair

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// view is what the package's parts share: the node's state, and the root against which evidence is judged.
type view struct {
	env    *env.Env
	atlas  *atlas.Atlas
	ledger *stream.Ledger
	trees  merkle.Store

	// adopted is the key whose root the ledger has grown from. It is zero while a root is being fetched.
	adopted chain.Ref
	ended   bool // a copy or a survey has, since the last Flush
}

// based reports whether the ledger has grown from the root of the section's present key.
func (v *view) based() bool { return v.adopted == v.atlas.Own().Ref }

// recordIn returns what a tree that is on the disk has in a slot.
func (v *view) recordIn(root quorum.Hash, slot stream.Slot) *stream.Record {
	value, _ := v.trees.Get(root, stream.KeyOf(slot))
	record, _ := stream.ParseRecord(stream.KeyOf(slot), value)
	return record
}

func (v *view) recordsIn(roots []quorum.Hash, slot stream.Slot) (records []*stream.Record) {
	for _, root := range roots {
		records = append(records, v.recordIn(root, slot))
	}
	return records
}

// live returns what the ledger holds in a want's slot now.
func (v *view) live(w *want) *stream.Entry {
	if e, ok := v.ledger.At(w.slot); ok {
		return e
	}
	return &stream.Entry{Summary: stream.Summary{Box: w.to.Box, Stream: w.to.Stream}}
}

// evidenceFor returns the far end's attestation of a record's attested mark, or nil.
func (v *view) evidenceFor(record *stream.Record) *mail.Attestation {
	return v.ledger.Records.Evidence(record.Slot(), record.Attested(), false).Attestation
}

func (v *view) tableIn(state quorum.Hash) table.Tree {
	return table.Tree{Store: v.trees, Root: state}
}

func (v *view) horizonIn(state quorum.Hash) (stream.Horizon, error) {
	value, err := v.trees.Get(state, stream.HorizonKey)
	h, _ := stream.ParseHorizon(value)
	return h, err
}

func (v *view) after(skews time.Duration) time.Time {
	return v.env.Now.Add(skews * v.env.Net.Params.Skew)
}

// soon is the time by which a leader judges, who must doubt whatever any honest member will.
func (v *view) soon() time.Time { return v.after(leadersMargin) }

// fresh reports whether the ledger has evidence for a record's attested mark, under a key that is live at some time.
func (v *view) fresh(record *stream.Record, at time.Time) bool {
	a := v.evidenceFor(record)
	return a != nil && v.atlas.Fresh(a, at)
}

// hasLapsed reports whether the ledger has evidence for a record's attested mark, under a key that is not fresh at some
// time.
func (v *view) hasLapsed(record *stream.Record, at time.Time) bool {
	a := v.evidenceFor(record)
	return a != nil && !v.atlas.Fresh(a, at)
}

// inDoubt reports whether a record's attested mark may, at some time, rest on a key that has expired.
func (v *view) inDoubt(record *stream.Record, at time.Time) bool {
	mark := record.Attested()
	if mark.Number == 0 || v.fresh(record, at) {
		return false
	}
	root := v.recordIn(v.atlas.Own().Root, record.Slot())
	return mark != root.Attested() || quarantined(root)
}

// provisional reports whether an inbox's head rests on a provisional certificate, and on no root.
func (v *view) provisional(record *stream.Record) bool {
	if record.Box != mail.Inbox {
		return false
	}
	a := v.evidenceFor(record)
	return a != nil && a.Provisional && record.Head != v.recordIn(v.atlas.Own().Root, record.Slot()).Head
}

// weak reports whether a record's attested mark may do away with no mail by itself.
func (v *view) weak(record *stream.Record, at time.Time) bool {
	return v.inDoubt(record, at) || v.provisional(record)
}

// settles reports whether a receipt, which may be nil, ends a doubt.
func (v *view) settles(receipt *mail.Attestation) bool {
	return receipt != nil && !receipt.Full && v.atlas.Fresh(receipt, v.after(finalMargin))
}
