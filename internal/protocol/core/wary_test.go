package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// All of a section's members meet the same bug, so all may drop their neighbour's census at once.
func TestAWarySectionDropsOnlyWhatItCanAskForAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	own, neighbour := w.status(w.nodes[seats]).Key.Census, w.status(w.nodes[0]).Key.Census
	for _, n := range w.nodes[seats:] {
		var err error
		if n.machine, err = core.New(core.Config{Network: w.Network, Secret: n.secret, Endpoint: n.Endpoint, Entropy: [32]byte(n.Key), Wary: true}, n.store, w.now); err != nil {
			t.Fatal(err)
		}
		_, kept := n.store.Get(kv.Key(kv.Censuses, own[:]))
		if _, stays := n.store.Get(kv.Key(kv.Censuses, neighbour[:])); stays || !kept {
			t.Errorf("its own census is kept: %v, and its neighbour's: %v", kept, stays)
		}
		w.turn(n)
	}
	w.run(5 * time.Second)
	id := w.call(w.nodes[seats], call.Send{Messages: w.between(application("recipient", 3), application("sender", 0), 0).write(1, 1)})
	if w.run(30 * time.Second); w.outcome(id) != nil {
		t.Error(w.outcome(id))
	}
}
