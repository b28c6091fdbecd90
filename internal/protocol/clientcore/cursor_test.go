package clientcore_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// A reader that is killed after its section has dropped a letter, and before its cursor is saved, is told that it never had that letter.
func TestACursorIsOnDiskBeforeAnyNodeHearsOfIt(t *testing.T) {
	r := newRig(t, clientcore.Identity{Durable: true}, 1)
	task, letter := r.read()
	r.syncs = nil
	r.step(clientcore.Cancel{Task: task}, clientcore.Ack{Identity: r.id, Stream: letter.Message.Stream, Position: letter.Position})
	if r.wait(100 * time.Millisecond); len(made[call.Acknowledge](r)) > 0 {
		t.Fatal("the section was told to drop the letter before any sync")
	}
	for _, sync := range r.syncs {
		r.step(sync)
	}
	if r.wait(100 * time.Millisecond); len(made[call.Acknowledge](r)) != 1 {
		t.Errorf("after the sync the calls are %v", r.trace)
	}
}
