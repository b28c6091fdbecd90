package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// anchorTimeout allows an anchor to fetch the key first.
	anchorTimeout = 3 * time.Second
	// maxAskers bounds those who wait for one checkpoint. The rest are answered without it.
	maxAskers = 1024
)

// Checkpoints collects the anchors' signatures. All who want one checkpoint share one request.
type Checkpoints struct {
	view
	checking map[quorum.Hash]*checkpointing
}

// checkpointDraft is a checkpoint whose signatures are being collected.
type checkpointDraft struct {
	checkpoint chain.Checkpoint
	under      *chain.Terms // the latest revision, when it was asked for
	tally      *quorum.Tally
}

func newCheckpointDraft(n *chain.Network, key chain.Ref) *checkpointDraft {
	under := n.Latest()
	return &checkpointDraft{
		checkpoint: chain.Checkpoint{For: key, Under: n.LatestID()},
		under:      under, tally: n.NewTally(under.Signers(), chain.CheckpointDigest(n, key)),
	}
}

// add counts the signature that a node has sent, and returns the checkpoint once it is whole.
func (d *checkpointDraft) add(from quorum.PublicKey, signature quorum.Signature) *chain.Checkpoint {
	if anchor, listed := d.under.AnchorAt(from); listed {
		d.tally.Add(anchor.Signer, signature)
	}
	certificate, whole := d.tally.Certificate(d.under.Threshold)
	if !whole {
		return nil
	}
	checkpoint := d.checkpoint
	checkpoint.Certificate = certificate
	return &checkpoint
}

// checkpointing is a checkpoint that has been asked of the anchors.
type checkpointing struct {
	ask    *peer.AskAnchor
	draft  *checkpointDraft
	askers []func(*chain.Checkpoint)
	timer  env.Timer
}

// request asks the anchors to sign for a key, and runs then when they have, or have not in time.
func (cs *Checkpoints) request(ref chain.Ref, then func()) {
	cs.ask(&peer.AskAnchor{For: ref}, func(*chain.Checkpoint) { then() })
}

// ask gives then the anchors' checkpoint, or nil if it has not come in time.
func (cs *Checkpoints) ask(ask *peer.AskAnchor, then func(*chain.Checkpoint)) {
	c, running := cs.checking[ask.For.ID]
	if !running {
		c = &checkpointing{ask: ask, draft: newCheckpointDraft(cs.env.Net, ask.For)}
		cs.checking[ask.For.ID] = c
		cs.env.Set(&c.timer, anchorTimeout, func() { cs.finish(c, nil) })
		for _, anchor := range c.draft.under.Contacts() {
			cs.env.Send(anchor, ask)
		}
	}
	if len(c.askers) == maxAskers {
		then(nil)
		return
	}
	c.askers = append(c.askers, then)
}

// AnchorVote counts an anchor's signature.
func (cs *Checkpoints) AnchorVote(from quorum.PublicKey, m *peer.AnchorVote) {
	c, ok := cs.checking[m.For]
	if !ok {
		return
	}
	checkpoint := c.draft.add(from, m.Signature)
	if checkpoint == nil {
		return
	}
	if checked, err := cs.env.Net.CheckCheckpoint(cs.env.Now, *checkpoint); err == nil {
		if c.ask.Bundle == nil {
			cs.atlas.KeepCheckpoint(checked)
		}
		cs.finish(c, checkpoint)
	}
}

func (cs *Checkpoints) finish(c *checkpointing, checkpoint *chain.Checkpoint) {
	cs.env.Stop(&c.timer)
	delete(cs.checking, c.ask.For.ID)
	for _, then := range c.askers {
		then(checkpoint)
	}
}

// provideForAnchor keeps a recent checkpoint in a section that lists an anchor. An anchor that loses its disk has only
// the first key, and once that has expired nothing but a checkpoint leads it back. The others may be too few to make one.
func (cs *Checkpoints) provideForAnchor() {
	own, terms := cs.atlas.Own(), cs.env.Net.Latest()
	recent := func(key *chain.Key) bool { return cs.atlas.Age(key) < cs.env.Net.Params.Lifetime/2 }
	listed := func(anchor chain.Anchor) bool {
		_, found := own.Find(anchor.Key)
		return found && anchor.Key != cs.env.Self.Key
	}
	if !recent(own.Key) || recent(cs.env.Net.Genesis()) || !slices.ContainsFunc(terms.Anchors, listed) {
		return
	}
	if cs.env.Counters.Handovers == 0 {
		return // the next key will do, so nodes that start together need not all ask
	}
	if held := cs.atlas.Checkpoint(own.Ref); held != nil {
		if key, known := cs.atlas.Lookup(held.For.ID); known && recent(key.Key) {
			return
		}
	}
	cs.request(own.Ref, func() {})
}
