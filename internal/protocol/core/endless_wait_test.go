package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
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
