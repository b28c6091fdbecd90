package trust

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
)

// Knows returns the node's key of the section at a far address, and whether it wants a checkpoint for that key. Without
// one it would have to route a question as soon as a member or a client lacked the key.
func (t *Trust) Knows(far address.Address) (key chain.Ref, unproved bool) {
	key = t.atlas.Head(far).Ref
	return key, t.atlas.IsDistant(far) && t.atlas.CheckpointFor(key) == nil
}

// Push returns what goes with a certificate or a receipt under our key to the section at a far address, which holds
// theirs: the few links between the two, and the anchors' word for ours if that is at hand. If that section holds
// ours unproved, only the checkpoint goes.
func (t *Trust) Push(far address.Address, theirs chain.Ref, unproved bool, ours chain.Ref) ([]chain.Link, *peer.Word) {
	if !t.atlas.IsDistant(far) {
		return nil, nil
	}
	t.Inclusions.keepAtHand()
	if unproved && theirs == ours {
		if checkpoint := t.atlas.CheckpointFor(ours); checkpoint != nil {
			return nil, &peer.Word{Checkpoint: *checkpoint}
		}
	}
	links := t.atlas.LinksSince(far, theirs, ours)
	if len(links) == 0 {
		return nil, nil
	}
	return links, t.Inclusions.word(ours)
}

// TakePushed takes what has come with a certificate or a receipt under some key. It returns the links that the node had
// never seen, for Atlas.News.
//
// Anyone can send these, and a checkpoint has no date. So the checkpoint is taken only with recent inclusions.
// Otherwise former members could show a key after its section has replaced it, and its grace has ended.
func (t *Trust) TakePushed(key chain.Ref, links []chain.Link, word *peer.Word) []chain.Link {
	unseen := t.atlas.Arrived(links)
	if word == nil || word.Checkpoint.For != key {
		return unseen
	}
	if head := t.atlas.Head(key.Prefix.First()); head.Ref == key {
		t.env.Counters.ProofBytes += uint64(len(wire.Encode(word)))
		t.atlas.OfferCheckpoint(head, &word.Checkpoint) // It confirms nothing here, and so needs no date.
		return unseen
	}
	if _, err := t.atlas.Key(t.env.Now, key); !atlas.Missing(err) || !t.takesWord(key.Prefix) {
		return unseen
	}
	if t.atlas.Included(key, word.Inclusions) && t.atlas.Learn(&chain.Proof{Checkpoint: &word.Checkpoint}) {
		t.fetcher.resumeOvertaken()
	}
	return unseen
}
