package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// rollBack has a section take a letter and make its next key, and then stops it with its disks from before. It returns both keys.
func (w *network) rollBack(section []*node) (old, latest chain.Ref) {
	backups := map[*node]*kv.Memory{}
	for _, n := range section {
		backups[n] = n.store.Clone()
	}
	before := w.status(section[0])
	w.must("a letter", w.sendOnce(0))
	w.run(max(before.Key.Birth.Add(w.Params.Renewal).Sub(w.now), 0) + time.Minute)
	if latest = w.status(section[0]).Ref; latest == before.Ref {
		w.Fatal("the key has not been renewed")
	}
	for _, n := range section {
		n.machine, n.store = nil, backups[n]
	}
	return before.Ref, latest
}

func (w *network) startAll(nodes []*node) {
	for _, n := range nodes {
		w.start(n)
	}
}

func (w *network) mustHaveKey(nodes []*node, key chain.Ref) {
	w.Helper()
	for _, n := range nodes {
		if status := w.status(n); status.Ref != key || len(status.Forks) > 0 {
			w.Fatalf("%s has key %v and %d forks, and not %v", n.Endpoint, status.Ref, len(status.Forks), key)
		}
	}
}

// isolate cuts some nodes off from all others.
func (w *network) isolate(nodes []*node) {
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
		return among(nodes, from.Key) == among(nodes, to)
	}
}

func TestASectionThatHasLostItsLatestRootTakesMailAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.rollBack(w.nodes[seats:])
	w.startAll(w.nodes[seats:])
	w.run(5 * time.Minute)
	knownbug.Expect(t, "RB1", "no answer", w.sendOnce(1))
}

func TestWholeRestart(t *testing.T) {
	t.Parallel()
	t.Run("RollbackForksNoKey", func(t *testing.T) {
		t.Parallel()
		w := newNetwork(t, 1)
		far := w.nodes[seats:]
		_, latest := w.rollBack(far)
		w.startAll(far)
		w.run(time.Minute)
		w.mustHaveKey(far, latest)
		if count := (&restoring{network: w, tried: far}).emptyMailbox(); count > 0 {
			t.Errorf("%d members deny a letter that has a receipt", count)
		}
	})
	t.Run("RollbackWhileCutOff", func(t *testing.T) {
		t.Parallel()
		w := newNetwork(t, 1)
		far := w.nodes[seats:]
		old, latest := w.rollBack(far)
		w.isolate(far)
		w.startAll(far)
		w.run(time.Minute)
		for _, n := range far { // each catches up with members that have stayed up, but cannot vouch for the key
			w.start(n)
			w.run(45 * time.Second)
		}
		w.run(3 * time.Hour)
		w.mustHaveKey(far, old)
		w.pass = nil
		w.run(time.Minute)
		w.mustHaveKey(far, latest)
	})
	t.Run("OperatorOverrules", func(t *testing.T) {
		t.Parallel()
		w := newNetwork(t, 1)
		far := w.nodes[seats:]
		old, _ := w.rollBack(far)
		w.isolate(far)
		for _, n := range far {
			w.startWith(n, core.Config{Without: core.Without{Members: []quorum.PublicKey{n.Key}, Generation: old.Generation}})
		}
		if w.run(time.Minute); w.status(far[0]).Ref == old {
			t.Error("the section still waits")
		}
	})
	for name, depth := range map[string]int{"OneSection": 0, "WholeNetwork": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, depth)
			before := w.status(w.nodes[0]).Ref
			stop(w.nodes)
			w.run(w.Params.Renewal)
			w.startAll(w.nodes)
			if w.run(15 * time.Second); w.status(w.nodes[0]).Ref == before {
				t.Error("the key has not been renewed")
			}
		})
	}
	for _, away := range []time.Duration{10 * time.Minute, 4 * time.Hour} {
		t.Run("DeadNeighbour/"+away.String(), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			near, before := w.nodes[:seats], w.status(w.nodes[0]).Ref
			stop(w.nodes)
			w.run(w.Params.Renewal)
			w.startAll(near)
			w.run(away)
			w.mustHaveKey(near, before)
			w.mustBeMembers(near, before.Prefix)
			w.startAll(w.nodes[seats:])
			if w.run(20 * time.Second); w.status(near[0]).Ref == before {
				t.Error("the section still waits")
			}
		})
	}
	// Those that answer are no quorum of the key that the section knows, but are all of the key that it learns next.
	t.Run("NeighbourHasShrunk", func(t *testing.T) {
		t.Parallel()
		const size, staying = 7, 4
		params := chain.DefaultParams()
		params.MinSeats, params.SplitSeats, params.MaxSeats, params.Batch = staying, size, size, 0
		w := restoringNetworkWith(t, 1, size, params)
		near, far, before := w.nodes[:size], w.nodes[size:], w.status(w.nodes[0]).Ref
		stop(near)
		leavers := far[staying:]
		for _, n := range leavers {
			w.turn(n, core.Leave{})
		}
		w.run(w.Params.Renewal)
		if members := len(w.status(far[0]).Key.Roster); members != staying {
			t.Fatalf("the neighbour has %d members", members)
		}
		stop(leavers)
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			tell, ok := m.(*peer.Tell)
			return among(near, from.Key) || among(far, to) || ok && tell.Key == before
		}
		w.startAll(near)
		w.run(5 * time.Second)
		w.mustHaveKey(near, before)
		w.pass = nil
		w.run(30 * time.Second)
		if w.status(near[0]).Ref == before {
			t.Error("the section still waits")
		}
	})
	t.Run("RollingRestartsNeedNoNeighbour", func(t *testing.T) {
		t.Parallel()
		w := newNetwork(t, 1)
		near, before := w.nodes[:seats], w.status(w.nodes[0]).Ref
		stop(w.nodes[seats:])
		for _, n := range near {
			w.start(n)
			w.run(5 * time.Second)
		}
		w.turn(near[3], core.Leave{})
		if w.run(time.Minute); w.status(near[0]).Ref == before {
			t.Error("the section makes no new key")
		}
	})
}
