package gateway

import (
	"sync"

	"github.com/lanternet/lanternet/client"
)

// turn gives the journal and the client the same order of one recipient's messages.
type turn struct {
	sync.Mutex
	unsent []*record // the end of the queue, if the client has no room for it yet, or claims in it are being repeated
	room   int       // for further records in unsent
	// repeating says that a goroutine goes through the claims in unsent, and will hand on the rest.
	repeating bool
	users     int // that hold it or wait for it; turns.mu guards this
}

// turns has those that are in use. Its zero value is ready for use.
type turns struct {
	mu  sync.Mutex
	all map[client.Identity]*turn
}

// take waits until no message to a recipient is between the journal and the client's disk, and keeps it so until release.
func (t *turns) take(to client.Identity) (release func()) {
	t.mu.Lock()
	if t.all == nil {
		t.all = map[client.Identity]*turn{}
	}
	if t.all[to] == nil {
		t.all[to] = new(turn)
	}
	taken := t.all[to]
	taken.users++
	t.mu.Unlock()
	taken.Lock()
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		taken.users--
		if taken.users == 0 && len(taken.unsent) == 0 && !taken.repeating {
			delete(t.all, to)
		}
		taken.Unlock()
	}
}

// of returns a turn that the caller has taken.
func (t *turns) of(to client.Identity) *turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.all[to]
}
