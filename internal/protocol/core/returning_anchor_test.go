package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// The anchor's disk is older than a key lives, and all whom it lists have gone. The operator's checkpoint gives it the present key, but no addresses.
func TestAMemberThatKnowsNoFellowsAddressAsksThoseThatGreetIt(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 0, func(config *genesis.Config) {
		config.Params.Lifetime, config.Params.Renewal = 3*time.Minute, 30*time.Second
	})
	anchor, old := w.nodes[0], w.nodes[0].store.Clone()
	for _, leaver := range w.nodes[1:seats] {
		w.start(w.add(address.Address{}))
		w.run(30 * time.Second)
		w.turn(leaver, core.Leave{})
		w.run(30 * time.Second)
		leaver.machine = nil
	}
	w.run(4 * time.Minute)
	anchor.store = old
	w.start(anchor)
	w.run(5 * time.Second)
	present := w.status(w.nodes[seats]).Ref
	signed := w.certify([]*quorum.Secret{w.genesis.Anchor(anchor.Key)}, chain.CheckpointDigest(w.Network, present))
	w.call(anchor, call.Revive{Checkpoint: chain.Checkpoint{For: present, Under: w.LatestID(), Certificate: signed}})
	w.run(20 * time.Second)
	if status := w.status(anchor); status.Stage != call.Member || len(status.Census.Members) != seats {
		t.Errorf("it is %v under key %d, and knows %d members; the checkpoint was for key %d", status.Stage, status.Ref.Generation, len(status.Census.Members), present.Generation)
	}
}

// It has only the first key, which has expired, and nobody else can sign a checkpoint.
func TestANetworksOnlyAnchorComesBackFromAnEmptyDisk(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 0, func(config *genesis.Config) {
		config.Params.Lifetime, config.Params.Renewal = 3*time.Minute, 30*time.Second
	})
	anchor := w.nodes[0]
	w.run(10 * time.Minute)
	anchor.store = kv.NewMemory()
	w.startWith(anchor, core.Config{Place: &anchor.Address, Anchor: w.genesis.Anchor(anchor.Key)})
	if w.run(time.Minute); w.status(anchor).Stage != call.Member {
		t.Errorf("it is %v under key %d", w.status(anchor).Stage, w.status(anchor).Ref.Generation)
	}
}

// A node without a place first visits a section that depends on the network's seed, and seldom its own.
func TestANetworksOnlyAnchorFindsItsSectionWithOnlyItsKeys(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it runs many networks")
	}
	for seed := range byte(12) {
		depth := 1 + int(seed)/4
		w := newAlteredNetwork(t, depth, func(config *genesis.Config) {
			config.Params.Lifetime, config.Params.Renewal = 3*time.Minute, 30*time.Second
			config.Seed[0] = seed
		})
		anchor := w.nodes[0]
		w.run(4 * time.Minute)
		anchor.store = kv.NewMemory()
		w.startWith(anchor, core.Config{Anchor: w.genesis.Anchor(anchor.Key)})
		w.run(time.Minute)
		if stage := w.status(anchor).Stage; stage != call.Member {
			t.Errorf("with %d sections and seed %d it is %v", 1<<depth, seed, stage)
		}
	}
}
