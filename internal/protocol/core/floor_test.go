package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// newlyFounded is a network as `network init` and `found` make it, with the default rules. Node 0 is its anchor.
func newlyFounded(t *testing.T, founders int, limits ticket.Limits) *network {
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "young", Params: chain.DefaultParams(), Scheme: quorum.Ed25519(), Now: w.now}
	config.Params.Batch, config.Limits = 0, limits
	for i := range founders {
		n := w.add(address.Address{byte(i * 256 / founders)})
		n.Endpoint = fmt.Sprintf("10.0.0.%d:7420", i+1)
		config.Nodes = append(config.Nodes, genesis.Node{
			Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0,
		})
	}
	w.found(config)
	return w
}

// inStage returns the running nodes that are in a stage.
func (w *network) inStage(stage call.Stage) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return n.machine == nil || w.status(n).Stage != stage
	})
}

func TestFloor(t *testing.T) {
	t.Parallel()
	t.Run("AllLeave", func(t *testing.T) {
		t.Parallel()
		w := newlyFounded(t, 7, ticket.Limits{})
		for _, n := range slices.Backward(w.nodes) {
			w.turn(n, core.Leave{})
		}
		w.run(10 * time.Minute)
		kept := w.inStage(call.Leaving)
		if len(kept) != chain.LeastMembers || len(w.status(kept[0]).Key.Roster) != chain.LeastMembers {
			t.Fatalf("%d nodes have stayed, and %d have left", len(kept), len(w.inStage(call.Left)))
		}
		const want = "its section is at its least size, so it waits for a newcomer or a merge"
		if got := w.turn(kept[0]).Obstacle; got != want {
			t.Errorf("a node that stays says %q", got)
		}
		w.start(w.add(address.Address{}))
		if w.run(2 * time.Minute); len(w.inStage(call.Leaving)) != chain.LeastMembers-1 {
			t.Errorf("after one newcomer %d nodes are still leaving", len(w.inStage(call.Leaving)))
		}
	})
	t.Run("DeadMembers", func(t *testing.T) {
		t.Parallel()
		w := newlyFounded(t, 6, ticket.Limits{})
		for _, n := range w.nodes[3:] {
			n.machine = nil
			w.run(2 * time.Minute)
		}
		w.mustRest(w.nodes[0])
		if roster := w.status(w.nodes[0]).Key.Roster; len(roster) != chain.LeastMembers {
			t.Fatalf("evictions have left %d members", len(roster))
		}
		w.must("a letter, with one of the four dead", w.sendOnce(0))
	})
	// Three are told to leave, and then the fourth loses its disk.
	t.Run("NoDiskHasTheOnlyCopy", func(t *testing.T) {
		t.Parallel()
		w := newlyFounded(t, 4, ticket.Limits{})
		for _, n := range w.nodes[:3] {
			w.turn(n, core.Leave{})
		}
		w.run(2 * time.Minute)
		w.must("a letter", w.sendOnce(0))
		w.nodes[3].store = kv.NewMemory()
		w.start(w.nodes[3])
		w.run(2 * time.Minute)
		if letters, complete := w.drain(w.nodes[3]); letters != 1 || !complete {
			t.Errorf("a drain has %d letters, and is complete: %v", letters, complete)
		}
	})
	t.Run("FoundedWithFewer", func(t *testing.T) {
		t.Parallel()
		w := newlyFounded(t, 3, ticket.Limits{})
		w.turn(w.nodes[2], core.Leave{})
		if w.run(5 * time.Minute); len(w.status(w.nodes[0]).Key.Roster) != 3 {
			t.Fatal("the network has shrunk")
		}
		w.must("a letter", w.sendOnce(0))
		w.start(w.add(address.Address{}))
		w.start(w.add(address.Address{}))
		if w.run(5 * time.Minute); w.status(w.nodes[2]).Stage != call.Left {
			t.Errorf("with four others, the leaver is %s", w.status(w.nodes[2]).Stage)
		}
	})
}

func TestFoundingTicket(t *testing.T) {
	t.Parallel()
	limits := ticket.DefaultLimits()
	evict := func(w *network, n *node) {
		n.machine = nil
		if w.run(2 * time.Minute); w.status(w.nodes[0]).Key.Roster.Has(n.Key) {
			w.Fatal("the founder has not been evicted")
		}
		w.start(n)
		w.run(time.Minute)
	}
	t.Run("BringsAnEvictedFounderBack", func(t *testing.T) {
		t.Parallel()
		w := newlyFounded(t, 5, limits)
		evict(w, w.nodes[4])
		status := w.status(w.nodes[4])
		if status.Stage != call.Member || !status.Admission.Expires.Equal(w.Founded.Add(limits.Lifetime)) {
			t.Errorf("it is %s, with a ticket until %v", status.Stage, status.Admission.Expires)
		}
	})
	t.Run("AdmitsNobodyElse", func(t *testing.T) {
		t.Parallel()
		w := newlyFounded(t, 4, limits)
		stranger := w.add(address.Address{})
		w.start(stranger)
		if w.run(time.Minute); w.status(stranger).Stage != call.Applying {
			t.Errorf("a stranger is %s", w.status(stranger).Stage)
		}
	})
}
