package transport

import (
	"slices"
	"sync"
	"time"
)

// budget shares memory among the large frames that are arriving.
//
// When it runs out, readers wait, and TCP slows their peers. The oldest frame
// may overdraw, or all could wait for each other. Peers that dawdle while
// others wait are cut off.
type budget struct {
	patience time.Duration

	mu    sync.Mutex
	free  int
	loans []*loan // oldest first
}

type loan struct {
	conn  *conn
	bytes int
	spent time.Duration // waiting for the peer, before since
	since time.Time     // zero while the wait is not the peer's fault
}

// budgetPoll is coarse, but only an overloaded node ever waits.
const budgetPoll = 10 * time.Millisecond

// take waits for n bytes, and reports false if the connection is closed meanwhile.
func (b *budget) take(c *conn, n int) bool {
	for !b.try(c, n) {
		if c.closed.Load() {
			return false
		}
		time.Sleep(budgetPoll)
		c.socket.arrivals.Resume()
	}
	return true
}

func (b *budget) try(c *conn, n int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.pause(c)
	if n <= b.free || l == b.loans[0] {
		b.free -= n
		l.bytes += n
		l.since = time.Now()
		return true
	}
	for _, other := range b.loans {
		if !other.since.IsZero() && other.spent+time.Since(other.since) > b.patience {
			other.conn.close()
		}
	}
	return false
}

// arrived says that the frame now waits for this node, not for the peer.
func (b *budget) arrived(c *conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pause(c)
}

// pause stops the clock of c's loan, which it opens if there is none.
func (b *budget) pause(c *conn) *loan {
	for _, l := range b.loans {
		if l.conn == c {
			if !l.since.IsZero() {
				l.spent, l.since = l.spent+time.Since(l.since), time.Time{}
			}
			return l
		}
	}
	b.loans = append(b.loans, &loan{conn: c})
	return b.loans[len(b.loans)-1]
}

func (b *budget) release(c *conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.loans, func(l *loan) bool { return l.conn == c }); i >= 0 {
		b.free += b.loans[i].bytes
		b.loans = slices.Delete(b.loans, i, i+1)
	}
}
