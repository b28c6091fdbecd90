package transport

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// A leader deals with the leaders of any number of distant sections, each now and then. So a node keeps only
// so many connections to strangers, and so many to others, of which a deep section has hundreds.
// It asks those that have been idle longest whether it may hang up.
//
// It asks with a goodbye, which counts the frames that it has received, and then writes no more. If the peer
// has sent just so many, nothing is in flight either way, and the peer closes. Otherwise the frame that is on its
// way calls the goodbye off. So no frame is lost, and neither end reports a loss.

// Keep says that a peer is no stranger, for as long as it stays connected.
func (t *Transport) Keep(key quorum.PublicKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peerOf(key).kept = true
}

// Kept reports whether a peer is no stranger.
func (t *Transport) Kept(key quorum.PublicKey) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[key]
	return p != nil && p.kept
}

// Connected reports whether a frame for a peer would be spared a handshake.
func (t *Transport) Connected(key quorum.PublicKey) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[key]
	return p != nil && p.conn != nil
}

// LimitStrangers replaces core.Strangers. A test of a small network can so make it miss connections as a large one does.
func (t *Transport) LimitStrangers(most int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limits.strangers = most
}

// anchorInbound has room for the leader of every section of a network of 200,000, each waiting for a stamp.
const anchorInbound = 8192

// ServeAsAnchor raises the limit on inbound connections to that.
func (t *Transport) ServeAsAnchor() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limits.moreInbound = anchorInbound - t.limits.inbound
}

// trim says goodbye on the connections that are too many. Strangers are counted apart, so that they can crowd out only each other.
func (t *Transport) trim() {
	t.mu.Lock()
	strangers := t.limits.strangers
	t.mu.Unlock()
	t.trimTo(strangers, false)
	t.trimTo(t.limits.near, true)
}

func (t *Transport) trimTo(limit int, kept bool) {
	t.mu.Lock()
	var idle []*peer
	surplus, before := -limit, time.Now().Add(-t.limits.strangerIdle).UnixNano()
	for _, p := range t.peers {
		if p.kept != kept || p.conn == nil || p.conn.leaving.Load() {
			continue
		}
		if surplus++; p.conn.active.Load() < before && p.waiting+p.writing == 0 && p.spare == nil {
			idle = append(idle, p)
		}
	}
	if surplus <= 0 {
		t.mu.Unlock()
		return
	}
	slices.SortFunc(idle, func(a, b *peer) int { return cmp.Compare(a.conn.active.Load(), b.conn.active.Load()) })
	var chosen []*conn
	for _, p := range idle[:min(surplus, len(idle))] {
		chosen = append(chosen, p.conn)
	}
	t.mu.Unlock()
	for _, c := range chosen {
		t.sayGoodbye(c, before)
	}
}

// sayGoodbye does so unless the connection has been used since some time.
func (t *Transport) sayGoodbye(c *conn, since int64) {
	t.mu.Lock()
	p := t.peers[c.peer]
	if p == nil || p.conn != c || p.waiting+p.writing > 0 || c.leaving.Load() {
		t.mu.Unlock()
		return
	}
	// In this order, a frame that the count misses finds the connection leaving, and calls that off.
	c.leaving.Store(true)
	count := c.framesIn.Load()
	if c.active.Load() >= since {
		c.leaving.Store(false)
		t.mu.Unlock()
		return
	}
	c.said = count
	time.AfterFunc(ackTimeout, func() {
		if c.leaving.Load() && c.framesIn.Load() == count {
			c.close()
		}
	})
	t.enqueue(p, item{data: binary.BigEndian.AppendUint32(nil, count), flag: goodbyeFlag})
	t.pump(p)
}

// hearGoodbye closes a connection on which the peer has had all that was meant for it.
func (t *Transport) hearGoodbye(p *peer, c *conn, count []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(count) == 4 && binary.BigEndian.Uint32(count) == c.framesOut && (p.conn != c || p.waiting == 0 || c.leaving.Load()) {
		c.leaving.Store(true)
		c.close()
	}
}

// stay notes that a frame has come, which calls off any goodbye.
func (t *Transport) stay(p *peer, c *conn) {
	count := c.framesIn.Add(1)
	if c.leaving.Load() && !c.closed.Load() {
		t.mu.Lock()
		if count != c.said { // or else the goodbye has counted this frame, and stands
			c.leaving.Store(false)
		}
		t.pump(p)
	}
}

// held reports whether the peer's queue must wait for the answer to a goodbye.
func (p *peer) held() bool { return p.conn.leaving.Load() && p.queue[0].flag != goodbyeFlag }
