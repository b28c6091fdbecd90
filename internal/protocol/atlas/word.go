package atlas

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
)

// maxCheckpoints covers a node's own section and its neighbours.
const maxCheckpoints = 64

// anchorsWord keeps the anchors' checkpoints, to pass them on. That of each distant head has a record of its own.
type anchorsWord struct {
	atlas *Atlas
	env   *env.Env

	checkpoints []chain.Checkpoint // all the others, oldest first
}

var checkpointsKey = kv.Key(kv.Self, []byte("checkpoints"))

func distantKey(p address.Prefix) []byte { return append(warrantKey(p), 'c') }

func (w *anchorsWord) codeCheckpoints(c *wire.Coder) { wire.List(c, &w.checkpoints, maxCheckpoints) }

func openWord(a *Atlas) *anchorsWord {
	w := &anchorsWord{atlas: a, env: a.env}
	kv.Load(a.env.Store, checkpointsKey, wire.Func(w.codeCheckpoints))
	return w
}

// KeepCheckpoint keeps a checkpoint.
func (w *anchorsWord) KeepCheckpoint(checked chain.Checked[chain.Checkpoint]) {
	checkpoint := checked.Get()
	if key := checkpoint.For; w.atlas.Head(key.Prefix.First()).Ref == key && !w.atlas.InReach(key.Prefix) {
		w.env.Store.Put(distantKey(key.Prefix), wire.Encode(&checkpoint))
		return
	}
	w.checkpoints = slices.DeleteFunc(w.checkpoints, func(old chain.Checkpoint) bool {
		return checkpoint.For.Prefix.Covers(old.For.Prefix) && old.For.Generation <= checkpoint.For.Generation
	})
	w.checkpoints = append(w.checkpoints[max(0, len(w.checkpoints)+1-maxCheckpoints):], checkpoint)
	w.env.Store.Put(checkpointsKey, wire.Encode(wire.Func(w.codeCheckpoints)))
}

// OfferCheckpoint keeps a checkpoint for a live head that has none, if it is good. It may be nil.
func (w *anchorsWord) OfferCheckpoint(head chain.Trusted, checkpoint *chain.Checkpoint) {
	if checkpoint == nil || checkpoint.For != head.Ref {
		return
	}
	if !w.atlas.Live(head.Key) || w.CheckpointFor(head.Ref) != nil {
		return
	}
	if checked, err := w.atlas.SoundCheckpoint(w.env.Now, checkpoint); err == nil {
		w.KeepCheckpoint(checked)
	}
}

// Checkpoint returns the newest checkpoint that counts for a key or one of its ancestors.
func (w *anchorsWord) Checkpoint(key chain.Ref) *chain.Checkpoint {
	held := w.checkpoints
	if distant := new(chain.Checkpoint); kv.Load(w.env.Store, distantKey(key.Prefix), distant) {
		held = append(slices.Clip(held), *distant)
	}
	var newest *chain.Checkpoint
	for _, checkpoint := range held {
		behind := checkpoint.For.Prefix.Overlaps(key.Prefix) && checkpoint.For.Generation <= key.Generation
		newer := newest == nil || checkpoint.For.Generation > newest.For.Generation
		if behind && newer && !checkpoint.Stale(w.env.Net, w.env.Now) {
			newest = &checkpoint
		}
	}
	return newest
}

// CheckpointFor returns a checkpoint that counts for just that key, or nil.
func (w *anchorsWord) CheckpointFor(key chain.Ref) *chain.Checkpoint {
	if checkpoint := w.Checkpoint(key); checkpoint != nil && checkpoint.For == key {
		return checkpoint
	}
	return nil
}

// instead returns the checkpoint that goes in place of a trail to a head, if the node holds one. It is far smaller
// than a trail, and does not lapse when the sections on the way hand over. The node's own key needs neither.
func (w *anchorsWord) instead(head chain.Ref) *chain.Checkpoint {
	if head.Prefix.Overlaps(w.atlas.Own().Prefix) {
		return nil
	}
	return w.CheckpointFor(head)
}

// Included reports whether some inclusions that came with mail are the anchors' recent word for a key.
func (w *anchorsWord) Included(key chain.Ref, inclusions []chain.Inclusion) bool {
	for i := range inclusions {
		w.env.Counters.ProofBytes += uint64(len(wire.Encode(&inclusions[i])))
	}
	old := func(in chain.Inclusion) bool { return !in.Recent(w.env.Net, w.env.Now) }
	_, err := w.atlas.CheckIncluded(w.env.Now, key, slices.DeleteFunc(slices.Clone(inclusions), old))
	w.atlas.judged("inclusions", err)
	return err == nil
}
