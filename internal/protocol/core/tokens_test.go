package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// A member restarts, so every voter changes its token. The coordinator hears their refusals, but not the new tokens.
func TestARoundIsNotMadeAgainWithTheTokensThatWereRefused(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	coordinator := w.nodes[0]
	w.pass = dropping[*peer.Fenced]()
	w.start(w.nodes[3])
	w.run(5 * time.Second)
	proposals, id := record[*peer.Propose](w, coordinator), w.post(coordinator)
	const timeouts = 4
	w.run(timeouts * timeout)
	if w.outcome(id) == nil {
		t.Fatal("the voters did not refuse the round")
	}
	if len(*proposals) > (1+timeouts)*(seats-1) {
		t.Errorf("it sent %d proposals in %d timeouts", len(*proposals), timeouts)
	}
	w.pass = nil
	w.run(timeout)
	if err := w.outcome(id); err != nil {
		t.Errorf("a timeout after the tokens could be heard: %v", err)
	}
}
