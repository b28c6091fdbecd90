package trust

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// anchorTimeout allows an anchor to fetch the key first.
	anchorTimeout = 3 * time.Second
	// maxAskers bounds those who wait for one checkpoint. The rest are answered without it.
	maxAskers = 1024
	// maxPatrol bounds the sections that an anchor polls in one tick. At the target size about 25 fall due in each.
	maxPatrol = 64
)

// checkpointing is a checkpoint that has been asked of the anchors.
type checkpointing struct {
	ask    *peer.AskAnchor
	under  *chain.Terms // the latest revision, when it was asked
	tally  *quorum.Tally
	askers []func(*chain.Checkpoint)
	timer  env.Timer
}

// checkpoint asks the anchors to sign for a key, and runs then when they have, or have not in time.
func (t *Trust) checkpoint(ref chain.Ref, then func()) {
	t.askAnchors(&peer.AskAnchor{For: ref}, func(*chain.Checkpoint) { then() })
}

// askAnchors gives then the anchors' checkpoint, or nil if it has not come in time.
func (t *Trust) askAnchors(ask *peer.AskAnchor, then func(*chain.Checkpoint)) {
	c, running := t.checking[ask.For.ID]
	if !running {
		under := t.env.Net.Latest()
		c = &checkpointing{ask: ask, under: under, tally: t.env.Net.NewTally(under.Signers(), chain.CheckpointDigest(t.env.Net, ask.For))}
		t.checking[ask.For.ID] = c
		t.env.Set(&c.timer, anchorTimeout, func() { t.finishCheckpoint(c, nil) })
		for _, anchor := range under.Contacts() {
			t.env.Send(anchor, ask)
		}
	}
	if len(c.askers) == maxAskers {
		then(nil)
		return
	}
	c.askers = append(c.askers, then)
}

func (t *Trust) finishCheckpoint(c *checkpointing, checkpoint *chain.Checkpoint) {
	t.env.Stop(&c.timer)
	delete(t.checking, c.ask.For.ID)
	for _, then := range c.askers {
		then(checkpoint)
	}
}

// patrol keeps an anchor's key of every section live. It can then take each link on its certificate,
// and no vouch can mislead it. It looks at a random few of the keys that should have been renewed.
func (t *Trust) patrol() {
	if !t.atlas.Anchor() {
		return
	}
	due := slices.DeleteFunc(t.atlas.Heads(address.Prefix{}), func(key chain.Trusted) bool { return !t.atlas.Overdue(key.Key) })
	for _, i := range t.env.Rand.Perm(len(due))[:min(len(due), maxPatrol)] {
		if place, ok := t.place(due[i]); ok && !t.follows(due[i].Prefix) {
			t.Poll(place, nil)
		}
	}
}

// provideForAnchor keeps a recent checkpoint in a section that lists an anchor without which none can be made. If that one
// loses its disk it has only the first key, and once that has expired nothing but a checkpoint of its own leads it back.
func (t *Trust) provideForAnchor() {
	own, terms := t.atlas.Own(), t.env.Net.Latest()
	recent := func(key *chain.Key) bool { return t.atlas.Age(key) < t.env.Net.Params.Lifetime/2 }
	listed := func(anchor chain.Anchor) bool {
		_, found := own.Find(anchor.Key)
		return found && anchor.Key != t.env.Self.Key
	}
	if len(terms.Anchors) > terms.Threshold || !recent(own.Key) || recent(t.env.Net.Genesis()) || !slices.ContainsFunc(terms.Anchors, listed) {
		return
	}
	if t.env.Counters.Handovers == 0 {
		return // the next key will do, so nodes that start together need not all ask
	}
	if held := t.atlas.Checkpoint(own.Ref); held != nil {
		if key, known := t.atlas.Lookup(held.For.ID); known && recent(key.Key) {
			return
		}
	}
	t.checkpoint(own.Ref, func() {})
}

// AskAnchor signs a checkpoint, if this node is an anchor and holds the key live.
func (t *Trust) AskAnchor(from quorum.PublicKey, m *peer.AskAnchor) {
	if !t.atlas.Anchor() {
		return
	}
	if m.Bundle != nil {
		t.answerBundle(from, m.Bundle)
		return
	}
	hint := Nobody // a distant key that has lapsed needs a trail, and so the way through the sections
	if t.follows(m.For.Prefix) || t.atlas.Live(t.atlas.Head(m.For.Prefix.First()).Key) {
		hint = from
	}
	t.Await(m.For, hint, func() {
		if t.atlas.Counts(m.For) {
			t.signAsAnchor(from, m.For)
		}
	})
}

func (t *Trust) signAsAnchor(asker quorum.PublicKey, ref chain.Ref) {
	vote := peer.VouchVote{For: ref.ID, Signature: t.env.Net.Sign(t.env.Anchor, chain.CheckpointDigest(t.env.Net, ref))}
	t.env.Promise(chain.Contact{Key: asker}, &peer.AnchorVote{VouchVote: vote})
}

// AnchorVote counts an anchor's signature.
func (t *Trust) AnchorVote(from quorum.PublicKey, m *peer.AnchorVote) {
	c, ok := t.checking[m.For]
	if !ok {
		return
	}
	for _, anchor := range c.under.Anchors {
		if anchor.Key == from {
			c.tally.Add(anchor.Signer, m.Signature)
		}
	}
	certificate, ok := c.tally.Certificate(c.under.Threshold)
	if !ok {
		return
	}
	checkpoint := chain.Checkpoint{For: c.ask.For, Under: c.under.ID(t.env.Net), Certificate: certificate}
	if checked, err := t.env.Net.CheckCheckpoint(t.env.Now, checkpoint); err == nil {
		if c.ask.Bundle == nil {
			t.atlas.KeepCheckpoint(checked)
		}
		t.finishCheckpoint(c, &checkpoint)
	}
}

// Revive takes an operator's checkpoint. The other nodes hear of the key in
// the usual way, and get the checkpoint with its link.
func (t *Trust) Revive(id call.ID, request call.Revive) {
	checked, err := t.env.Net.CheckCheckpoint(t.env.Now, request.Checkpoint)
	if err != nil {
		t.env.Refuse(id, fmt.Errorf("%w: %w", mail.ErrSignature, err))
		return
	}
	t.atlas.KeepCheckpoint(checked)
	t.atlas.Accept(&chain.Proof{Checkpoint: &request.Checkpoint})
	t.env.SendAll(t.atlas.Own().Nodes(), t.Greeting(false))
	t.env.Reply(id, call.Done{}, true)
}
