package trust

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// maxPatrol bounds the sections that an anchor polls in one tick. At the target size about 25 fall due in each.
const maxPatrol = 64

// Anchor is what a node does if it is one of the network's anchors.
type Anchor struct {
	view
	fetcher *fetcher
}

// patrol keeps an anchor's key of every section live. It can then take each link on its certificate,
// and no vouch can mislead it. It looks at a random few of the keys that should have been renewed.
func (a *Anchor) patrol() {
	if !a.atlas.Anchor() {
		return
	}
	due := slices.DeleteFunc(a.atlas.Heads(address.Prefix{}), func(key chain.Trusted) bool { return !a.atlas.Overdue(key.Key) })
	for _, i := range a.env.Rand.Perm(len(due))[:min(len(due), maxPatrol)] {
		if place, ok := a.place(due[i]); ok && !a.follows(due[i].Prefix) {
			a.fetcher.poll(place, nil)
		}
	}
}

// AskAnchor signs a checkpoint, if this node is an anchor and holds the key live.
func (a *Anchor) AskAnchor(from quorum.PublicKey, m *peer.AskAnchor) {
	if !a.atlas.Anchor() {
		return
	}
	if m.Bundle != nil {
		a.answerBundle(from, m.Bundle)
		return
	}
	hint := Nobody // a distant key that has lapsed needs a trail, and so the way through the sections
	if a.follows(m.For.Prefix) || a.atlas.Live(a.atlas.Head(m.For.Prefix.First()).Key) {
		hint = from
	}
	a.fetcher.await(m.For, hint, func() {
		if a.atlas.Counts(m.For) {
			a.sign(from, m.For)
		}
	})
}

func (a *Anchor) sign(asker quorum.PublicKey, ref chain.Ref) {
	vote := peer.VouchVote{For: ref.ID, Signature: a.env.Net.Sign(a.env.Anchor, chain.CheckpointDigest(a.env.Net, ref))}
	a.env.Promise(chain.Contact{Key: asker}, &peer.AnchorVote{VouchVote: vote})
}
