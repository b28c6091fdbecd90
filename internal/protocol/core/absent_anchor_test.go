package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// renewFar runs until the last of four sections has renewed its key, and calls a function shortly before that.
// It returns the old key.
func (w *network) renewFar(before func()) *chain.Key {
	far := w.nodes[3*seats]
	old := w.genesis.Section(far.Address).Key
	w.run(old.Birth.Add(w.Params.Renewal).Sub(w.now) - 10*time.Second)
	before()
	for w.status(far).Ref == old.Ref(w.Network) && w.now.Before(old.Birth.Add(w.Params.Lifetime)) {
		w.run(time.Second)
	}
	w.run(5 * time.Second)
	return old
}

// loseRoutes loses every routed packet, so that no trail reaches anybody.
func (w *network) loseRoutes() {
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Packet](m) }
}

// A node with an anchor's key misses a distant section's handover. The superseded key's quorum then shows it another
// successor, and keeps asking it to sign for that.
func TestAnAnchorThatMissedAHandoverTakesNoFalseLink(t *testing.T) {
	t.Parallel()
	down, up := func(_ *network, n *node) { n.machine = nil }, (*network).start
	cutOff := func(w *network, n *node) { w.isolate([]*node{n}) }
	unlist := func(w *network, n *node) { w.startWith(n, core.Config{Anchor: secret("former anchor")}) }
	heal, healDirect := func(w *network, _ *node) { w.pass = nil }, func(w *network, _ *node) { w.loseRoutes() }
	for name, c := range map[string]struct {
		victim        int
		before, after func(*network, *node)
	}{
		"JustBack":             {0, down, up},
		"Back":                 {0, down, func(w *network, n *node) { w.start(n); w.run(20 * time.Second) }},
		"BackWithoutTrails":    {0, down, func(w *network, n *node) { w.start(n); w.loseRoutes() }},
		"CutOff":               {0, cutOff, heal},
		"CutOffWithoutTrails":  {0, cutOff, healDirect},
		"Removed":              {1, unlist, heal},
		"RemovedWithoutTrails": {1, unlist, healDirect},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAlteredNetwork(t, 2, shortKeys)
			victim, former := w.nodes[c.victim], w.add(w.nodes[3*seats].Address)
			old := w.renewFar(func() { c.before(w, victim) })
			c.after(w, victim)

			statement := chain.Statement{Parent: old.ID(w.Network), Birth: chain.Millis(w.now)}
			certificate := w.certify(w.genesis.Secrets(old), statement.Digest(w.Network))
			links := []chain.Link{{Statement: statement, Certificate: certificate}}
			fakes, err := statement.Apply(w.Network, old)
			w.must("the false link", err)
			fake := fakes[0].Ref(w.Network)
			for i := range uint64(40) {
				for _, ask := range only[*peer.Ask](w.tell(victim, former.Key, &peer.Announce{Key: fake})) {
					w.tell(victim, former.Key, &peer.Tell{ID: ask.ID, Key: fake, Proof: chain.Proof{Links: links}})
				}
				w.send(former.Key, victim.Key, attack.Deposit(former.Contact, i, victim.Address, links)...)
				w.run(5 * time.Second)
			}
			if _, misled := w.reopen(victim).Lookup(fake.ID); misled {
				t.Error("the anchor has accepted the false key")
			}
			if name != "RemovedWithoutTrails" && len(w.status(victim).Forks) != 1 { // that one hears no real link
				t.Error("it does not report the fork")
			}
		})
	}
}

func TestAnAnchorThatNoTrailReachesKeepsTrackOfASection(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	w.renewFar(w.loseRoutes)
	w.run(3 * time.Minute)
	key := w.status(w.nodes[3*seats]).Ref
	if !w.reopen(w.nodes[0]).Counts(key) {
		t.Error("the anchor lacks the section's key")
	}
	w.down(3)
	w.provesWell(w.nodes[0], key.Prefix)
}
