package transport

import "sync/atomic"

// A kernel's acknowledgements do not show that a peer is there, since a TCP relay gives them too. So a node that has
// received bytes of a frame sends something back: a keepalive, if it has nothing else. A keepalive needs no answer, so an
// idle connection stays silent. A node that has written, and then hears nothing, closes the connection.
//
// A small answer on a connection that was quiet is owed no keepalive, which spares each probe two packets. Only that
// answer can end the peer's wait, and it arrives whole or not at all. So if it is lost, the peer closes the connection.
//
// Time is counted in ticks, so that a node which was paused reads before it judges.
const (
	keepaliveTicks = 4
	silentTicks    = 2 * keepaliveTicks
)

// keepalive is a goodbye without a count.
var keepalive = item{flag: goodbyeFlag}

// wait counts the ticks since the first of some events. Zero means that there was none.
type wait struct{ ticks atomic.Int32 }

func (w *wait) begin()   { w.ticks.CompareAndSwap(0, 1) }
func (w *wait) restart() { w.ticks.Store(1) }

// end reports whether there was a wait.
func (w *wait) end() bool { return w.ticks.Swap(0) > 0 }

// tick returns how many ticks the wait has lasted, with this one.
func (w *wait) tick() int32 {
	if n := w.ticks.Load(); n > 0 && w.ticks.CompareAndSwap(n, n+1) {
		return n
	}
	return 0
}

// frameBytes reads a frame, and notes each part of it, since on a slow line the whole takes many ticks.
type frameBytes struct {
	*conn
	answer bool // it has answerFlag
}

func (f frameBytes) Read(p []byte) (int, error) {
	n, err := f.tls.Read(p)
	f.unanswered.end()
	f.noteOwed()
	return n, err
}

func (f frameBytes) noteOwed() {
	if !f.answer {
		f.owing.begin()
	}
}

// noteWrite is told of each write, and its size. It flags the frames of an answer, and starts the wait after any others.
func (c *conn) noteWrite(items []item, size int) {
	quiet, owed := c.quiet.ticks.Load() > silentTicks, c.owing.end()
	c.quiet.restart()
	switch {
	case items[0].flag == goodbyeFlag:
	case quiet && owed && headerBytes+size <= recordBytes:
		for i := range items {
			items[i].flag = answerFlag
		}
	default:
		c.unanswered.begin()
	}
}

// watch closes the silent connections, and sends the keepalives that are due.
func (t *Transport) watch() {
	for t.sleep(t.limits.tick) {
		var due []*conn
		t.mu.Lock()
		for c := range t.conns {
			c.quiet.tick()
			if c.unanswered.tick() >= silentTicks {
				c.close()
			} else if c.owing.tick() >= keepaliveTicks {
				due = append(due, c)
			}
		}
		t.mu.Unlock()
		for _, c := range due {
			t.sendKeepalive(c)
		}
	}
}

func (t *Transport) sendKeepalive(c *conn) {
	t.mu.Lock()
	p := t.peers[c.peer]
	if p == nil || p.conn != c || p.waiting+p.writing > 0 {
		t.mu.Unlock()
		return
	}
	t.enqueue(p, keepalive)
	t.pump(p)
}
