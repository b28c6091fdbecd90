package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// Nobody has run before, and two founders of seven never do.
func TestASectionIsFoundedBesideASilentThird(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	w.flying = nil
	for i, n := range w.nodes {
		n.machine, n.store = nil, kv.NewMemory()
		if err := core.Settle(w.Network, n.store, w.genesis.Settled(i)); err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range w.nodes[:5] {
		w.start(n)
	}
	w.run(10 * time.Minute)
	knownbug.Expect(t, "BJ5", "a founder waits for 2 others", knownbug.If(w.sendOnce(0) != nil, "a founder waits for %d others", len(w.status(w.nodes[0]).Awaited)))
}

// Two of seven fall silent, and before they can be evicted one honest member restarts with the disk that it had.
func TestASectionOutlivesASilentThirdAndOneRestart(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	w.nodes[5].machine, w.nodes[6].machine = nil, nil
	w.start(w.nodes[1])
	w.run(10 * time.Minute)
	knownbug.Expect(t, "BJ6", "a member waits for 2 others", knownbug.If(w.sendOnce(0) != nil, "a member waits for %d others", len(w.status(w.nodes[1]).Awaited)))
}
