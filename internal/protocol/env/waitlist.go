package env

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// What waits may be dropped, because whoever is responsible for it will try again.
const (
	waitTimeouts  = 15
	waitBytes     = 16 << 20 // on one list
	waitPeerBytes = 6 << 20  // of those, for one peer
	waitOverhead  = 1 << 10  // charged for each waiter, however small its message
)

// Cause is a message from a peer, or a client's call, as far as accounting goes.
type Cause struct {
	Host  quota.Host // of a call, or of a stranger's message
	Call  call.ID
	Peer  quorum.PublicKey
	Bytes int
	Since time.Time
	// Waited is how long a message's frame waited for the CPU.
	Waited time.Duration
	// Useful says that a message has brought mail or a receipt that was news, so its bytes are not held against its sender.
	Useful bool
	// Wasted is the work that a message has taken and that no honest peer would have asked for.
	Wasted time.Duration
	// Overdrawn says that a packet's bearer has brought more to check than there is time for. What is inside is then taken for unsigned.
	Overdrawn bool
	// Waits counts the lists that it has been put on.
	Waits int
}

// Waitlist holds work that cannot be done yet, in bounded memory.
type Waitlist struct {
	waiters []waiter
	bytes   int
	byPeer  map[quorum.PublicKey]int
}

type waiter struct {
	Cause
	resume func()
}

// Len is the number of waiters.
func (w *Waitlist) Len() int { return len(w.waiters) }

// Bytes is what the waiters are charged.
func (w *Waitlist) Bytes() int { return w.bytes }

func (e *Env) waitFor() time.Duration { return waitTimeouts * e.Timeout() }

// Wait puts work on a list. When the list is full, the peer with the most on it loses its oldest.
func (e *Env) Wait(w *Waitlist, resume func()) {
	e.Cause.Waits++
	cause := e.Cause
	if cause.Since.IsZero() {
		cause.Since = e.Now
	}
	if e.Now.Sub(cause.Since) > e.waitFor() {
		return
	}
	for len(w.waiters) > 0 && e.Now.Sub(w.waiters[0].Since) > e.waitFor() {
		w.remove(0)
	}
	if w.byPeer == nil {
		w.byPeer = map[quorum.PublicKey]int{}
	}
	w.waiters = append(w.waiters, waiter{cause, resume})
	w.charge(cause, 1)
	for w.bytes > waitBytes || w.byPeer[cause.Peer] > waitPeerBytes {
		greediest := 0
		for i := range w.waiters {
			if w.byPeer[w.waiters[i].Peer] > w.byPeer[w.waiters[greediest].Peer] {
				greediest = i
			}
		}
		w.remove(greediest)
	}
}

func (w *Waitlist) charge(cause Cause, sign int) {
	size := sign * (cause.Bytes + waitOverhead)
	w.bytes += size
	if w.byPeer[cause.Peer] += size; w.byPeer[cause.Peer] == 0 {
		delete(w.byPeer, cause.Peer)
	}
}

func (w *Waitlist) remove(i int) {
	w.charge(w.waiters[i].Cause, -1)
	w.waiters = slices.Delete(w.waiters, i, i+1)
}

// Resume empties a list and runs its work, in order. Work that still cannot be done may wait again.
func (e *Env) Resume(w *Waitlist) {
	waiters, cause := w.waiters, e.Cause
	*w = Waitlist{}
	for _, waiter := range waiters {
		if e.Now.Sub(waiter.Since) <= e.waitFor() {
			e.Cause = waiter.Cause
			waiter.resume()
		}
	}
	e.Cause = cause
}
