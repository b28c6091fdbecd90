package trust

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// Push returns what goes with a certificate or a receipt under our key to the section at a far address, which holds
// theirs: the few links between the two, and the anchors' word for ours if that is at hand.
func (t *Trust) Push(far address.Address, theirs, ours chain.Ref) ([]chain.Link, *peer.Word) {
	if !t.atlas.IsDistant(far) {
		return nil, nil
	}
	t.Inclusions.keepAtHand()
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
	if word == nil || word.Checkpoint.For != key || !t.takesWord(key.Prefix) {
		return unseen
	}
	if _, err := t.atlas.Key(t.env.Now, key); !atlas.Missing(err) {
		return unseen
	}
	if t.atlas.Included(key, word.Inclusions) && t.atlas.Learn(&chain.Proof{Checkpoint: &word.Checkpoint}) {
		t.fetcher.resumeOvertaken()
	}
	return unseen
}
