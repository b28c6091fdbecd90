package node

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// heldAfter is how long the disk may hold the turns up before a status is given without them.
const heldAfter = 2 * time.Second

// inspection is a call for the status. If the disk keeps the protocol from answering, the inspection says just that.
// Otherwise such a node would seem dead, and a restart does not help it.
type inspection struct {
	api.Call
	held func() (call.Status, bool)
}

func (d *driver) inspect(ctx context.Context) api.Call {
	return inspection{d.calls.start(ctx, call.Inspect{}), d.heldStatus}
}

// heldStatus returns all that is known without a turn, if the disk holds the turns up. Any goroutine may call it.
func (d *driver) heldStatus() (status call.Status, held bool) {
	status.Node.Key, status.Stage = d.self, call.CatchingUp
	full := d.reserve.Waited()
	if full > 0 {
		status.Room.Refusal = "this node's disk is full"
	}
	status.Stalled = max(full, d.blocked.lasted(), d.watch.stalled())
	return status, status.Stalled >= heldAfter
}

// Next implements api.Call.
func (i inspection) Next() (call.Event, bool, error) {
	type answer struct {
		event call.Event
		err   error
	}
	answered := make(chan answer, 1)
	go func() { // It ends with the call's context.
		event, _, err := i.Call.Next()
		answered <- answer{event, err}
	}()
	for looks := time.Tick(heldAfter / 2); ; {
		select {
		case a := <-answered:
			return a.event, true, a.err
		case <-looks:
			if status, held := i.held(); held {
				return status, true, nil
			}
		}
	}
}
