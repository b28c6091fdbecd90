package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func TestALeaveEndsThoughAnotherSectionIsOutOfReach(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	n := w.add(address.Address{})
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
		return to != n.Key || !among(w.nodes[seats:2*seats], from.Key)
	}
	w.startWith(n, core.Config{})
	w.turn(n, core.Leave{})
	w.run(10 * time.Minute)
	knownbug.Expect(t, "KN14", "waits for section", knownbug.If(w.status(n).Stage != call.Left, "%s", w.turn(n).Obstacle))
}

// A directory that was saved before its node first joined has only the key, as a new node's has.
func TestADirectoryFromBeforeJoiningLeavesNoSeatBehind(t *testing.T) {
	t.Parallel()
	for i := range 2 * seats {
		w := newAlteredNetwork(t, 1, func(config *genesis.Config) { config.Links = 20 })
		leaver, fellow := w.nodes[i], w.nodes[i^1]
		leaver.store = kv.NewMemory()
		w.start(leaver)
		left := w.turn(leaver, core.Leave{}).Left
		for began := w.now; !left && w.now.Sub(began) < time.Minute; left = w.status(leaver).Stage == call.Left {
			w.run(100 * time.Millisecond)
		}
		if left && w.status(fellow).Key.Roster.Has(leaver.Key) {
			t.Errorf("%s has left, and has its seat", leaver.Endpoint)
		}
		if soleAnchor := w.genesis.Anchor(leaver.Key) != nil; !left && !soleAnchor { // whose wait is KN14
			t.Errorf("%s has not left: %s", leaver.Endpoint, w.turn(leaver).Obstacle)
		}
	}
}

func TestARestartCancelsALeaveThatWaitsForANewcomer(t *testing.T) {
	t.Parallel()
	for again, want := range map[bool]call.Stage{false: call.Member, true: call.Left} {
		w := newAlteredNetwork(t, 0, func(c *genesis.Config) { c.Params.MinSeats = seats })
		n := w.nodes[1]
		w.run(30 * time.Second)
		w.turn(n, core.Leave{})
		w.run(time.Minute)
		w.start(n)
		if again {
			w.turn(n, core.Leave{})
		}
		w.run(time.Second)
		w.start(w.add(address.Address{}))
		w.run(3 * time.Minute)
		if status := w.status(n); status.Stage != want || !again && status.Node.Address != n.Address {
			t.Errorf("it is %s at %v; told to leave again: %v", status.Stage, status.Node.Address, again)
		}
	}
}
