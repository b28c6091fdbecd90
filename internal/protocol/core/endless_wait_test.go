package core_test

import (
	"slices"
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

// A directory that was saved before its node first joined still has the mark of a key that was never seated.
func TestADirectoryFromBeforeJoiningLeavesNoSeatBehind(t *testing.T) {
	t.Parallel()
	leavesItsSeatBehind := func(marked bool) bool {
		w := newAlteredNetwork(t, 1, func(config *genesis.Config) { config.Links = 20 })
		joined := slices.IndexFunc(w.nodes[:seats], func(n *node) bool { return !w.Genesis().Roster.Has(n.Key) })
		leaver, fellow := w.nodes[joined], w.nodes[(joined+1)%seats]
		leaver.store = kv.NewMemory()
		w.startWith(leaver, core.Config{NeverSeated: marked})
		return w.turn(leaver, core.Leave{}).Left && w.status(fellow).Key.Roster.Has(leaver.Key)
	}
	if leavesItsSeatBehind(false) {
		t.Fatal("without the mark too, it has left and has its seat")
	}
	knownbug.Expect(t, "WA63", "has its seat", knownbug.If(leavesItsSeatBehind(true), "it has left, and has its seat"))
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
