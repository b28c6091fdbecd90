package trust

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// maxPatrol bounds the sections that an anchor polls in one tick. At the target size about 25 fall due in each.
const maxPatrol = 64

// trailSilences is for how many silences an anchor waits for a trail. That is 12 ticks, and 11 members announce a key
// of 30 seats.
const trailSilences = 4

// Anchor is what a node does if it is one of the network's anchors.
type Anchor struct {
	view
	fetcher *fetcher
	root    keyRoot
	started bool // see catchUp
	// unconfirmed are the heads beyond which a key waits for its trail.
	unconfirmed map[address.Prefix]bool
}

// catchUp fetches the keys that have expired while an anchor was down, without waiting for its first tick. Until the
// anchor has those keys, nobody can leap on its word.
func (a *Anchor) catchUp() {
	if !a.started {
		a.started = true
		a.pollSome(func(key *chain.Key) bool { return !a.atlas.Live(key) })
	}
}

// patrol keeps an anchor's key of every section live, so that no vouch can lead it onto a branch from an expired one.
func (a *Anchor) patrol() { a.pollSome(a.atlas.Overdue) }

// pollSome polls a random few of the distant sections whose keys pass a test, if this node is an anchor.
func (a *Anchor) pollSome(test func(*chain.Key) bool) {
	if !a.atlas.Anchor() {
		return
	}
	due := slices.DeleteFunc(a.atlas.Heads(address.Prefix{}), func(key chain.Trusted) bool { return !test(key.Key) })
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
	a.await(m.For, from, func() {
		if a.atlas.Counts(m.For) {
			a.sign(from, m.For)
		}
	})
}

// AskInclusion shows a key in the signed root and signs a checkpoint for it, if this node is an anchor and the key is
// its live head.
func (a *Anchor) AskInclusion(from quorum.PublicKey, key chain.Ref) {
	if !a.atlas.Anchor() {
		return
	}
	if _, err := a.atlas.Key(a.env.Now, key); atlas.Missing(err) {
		a.env.Send(chain.Contact{Key: from}, &peer.Included{For: key})
	}
	a.fetcher.await(key, a.hintFor(key, from), func() {
		a.root.include(key, func(inclusion chain.Inclusion) {
			included := &peer.Included{For: key, Inclusion: &inclusion, Signature: a.root.checkpointSignature(key)}
			a.env.Promise(chain.Contact{Key: from}, included)
		})
	})
}

// hintFor returns whom to ask first for a key that one of its members has named. A member of a distant section has no
// trail to give.
func (a *Anchor) hintFor(key chain.Ref, member quorum.PublicKey) quorum.PublicKey {
	if a.follows(key.Prefix) {
		return member
	}
	return Nobody
}

// await fetches a key about which a peer has asked, and then runs then.
func (a *Anchor) await(key chain.Ref, asker quorum.PublicKey, then func()) {
	hint := Nobody // a distant key that has lapsed needs a trail, and so the way through the sections
	if a.follows(key.Prefix) || a.atlas.Live(a.atlas.Head(key.Prefix.First()).Key) {
		hint = asker
	}
	a.fetcher.await(key, hint, then)
}

// Announced fetches a section's new key, and says when it has that. A key that has lapsed here is left to patrol.
func (a *Anchor) Announced(from quorum.PublicKey, key chain.Ref) {
	head := a.atlas.Head(key.Prefix.First())
	if !a.atlas.Anchor() || !a.atlas.Live(head.Key) {
		return
	}
	a.awaitTrail(head.Prefix, key)
	a.fetcher.await(key, Nobody, func() {
		a.env.Promise(chain.Contact{Key: from}, &peer.Announce{Key: key, Held: true})
	})
	// The way through the sections may be down, and then only the announcer has the links.
	if f := a.fetcher.fetches[head.Prefix]; f != nil && (f.attempt > 0 || a.unconfirmed[head.Prefix]) {
		a.env.Send(chain.Contact{Key: from}, a.fetcher.question(f, key.Prefix.First(), key.Prefix))
	}
}

// awaitTrail takes a candidate key on its links alone, if neither a trail nor a rival comes in time. Otherwise an
// anchor behind stopped sections would lose track of a healthy one. The time lets every announcing member of the real
// section repeat itself. Only the latest revision's anchors are announced to, so any other waits for the trail.
func (a *Anchor) awaitTrail(head address.Prefix, ref chain.Ref) {
	if _, listed := a.env.Net.Latest().AnchorAt(a.env.Self.Key); !listed || a.unconfirmed[head] {
		return
	}
	if _, ok := a.atlas.Unopposed(a.env.Now, ref); !ok {
		return
	}
	params := &a.env.Net.Params
	a.unconfirmed[head] = true
	// An anchor that was always a key behind could never sign a checkpoint for the section.
	wait := min(trailSilences*params.Silence, params.Renewal/2, (params.Lifetime-params.Renewal)/2)
	a.env.Set(new(env.Timer), wait, func() {
		delete(a.unconfirmed, head)
		a.atlas.TakeUnopposed(ref)
		a.fetcher.resumeOvertaken()
	})
}

func (a *Anchor) sign(asker quorum.PublicKey, ref chain.Ref) {
	vote := peer.VouchVote{For: ref.ID, Signature: a.env.Net.Sign(a.env.Anchor, chain.CheckpointDigest(a.env.Net, ref))}
	a.env.Promise(chain.Contact{Key: asker}, &peer.AnchorVote{VouchVote: vote})
}
