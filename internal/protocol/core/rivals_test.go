package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The last section holds an expired key of the first, without the links behind it. It is shown a branch that starts
// further back, and steps over that key. Only the first two sections hold the other side of the fork.
func TestABranchBehindABaseIsReportedByTheSectionThatItForks(t *testing.T) {
	t.Parallel()
	w, stale, _ := staleNetwork(t, 12)
	shown, holder := stale[0], secret("holder")
	steps := w.genesis.Sections[0].Steps()
	key := &steps[slices.IndexFunc(steps, func(step chain.Step) bool { return step.Parent.Prefix.Len() == 1 })].Parent
	secrets, alone := w.genesis.Secrets(key), chain.Diff{Added: quorum.Roster{holder.Public()}}
	var links []chain.Link
	for range 70 {
		statement := chain.Statement{Parent: key.ID(w.Network), Kind: chain.Change, Birth: w.now, Children: []chain.Diff{alone}}
		links = append(links, chain.Link{Statement: statement, Certificate: w.certify(secrets, statement.Digest(w.Network))})
		next, _ := statement.Apply(w.Network, key)
		key, secrets = next[0], []*quorum.Secret{holder}
	}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { // the first relay drops all that goes by it alone
		packet, routed := m.(*peer.Packet)
		return !routed || from != shown || packet.Attempt > 0
	}
	w.send(holder.Public(), shown.Key, attack.Deposit(chain.Contact{Key: holder.Public()}, 1, shown.Address, links)...)
	if w.run(30 * time.Second); w.status(shown).Counters.Rivals == 0 {
		t.Fatal("the node has seen no rival, so the test would prove nothing")
	}
	for _, n := range w.nodes {
		if len(w.status(n).Forks) != 1 {
			t.Errorf("%s has no evidence of the fork", n.Endpoint)
		}
	}
}

// A node that lacks the real revision would take its rival for that.
func TestARivalRevisionIsPassedOnlyToThoseWhoHoldTheRealOne(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	draft := func(wire int) chain.Revision {
		r := chain.Revision{Terms: *w.Latest()}
		r.Number, r.LeastWire = 2, wire
		r.Sign(w.Network, w.genesis.Offline)
		return r
	}
	genuine, rival, behind := draft(0), draft(1), w.nodes[seats-1]
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool { // all that holds the real one is lost
		revised, ok := m.(*peer.Revised)
		return !ok || to != behind.Key || !slices.ContainsFunc(revised.Revisions, func(r chain.Revision) bool { return r.LeastWire == 0 })
	}
	w.call(w.nodes[0], call.Revise{Revisions: []chain.Revision{genuine, rival}})
	if w.run(time.Minute); w.status(behind).Revision.Number != 1 {
		t.Fatal("a node has been given the rival first")
	}
	w.pass = nil
	w.run(time.Minute)
	for _, n := range w.nodes {
		if status := w.status(n); status.Revision.LeastWire != 0 || len(status.RivalRevisions) != 1 {
			t.Errorf("%s follows the rival, or does not report it", n.Endpoint)
		}
	}
}
