package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// Probe implements Sender.
func (t *Transport) Probe(contact chain.Contact) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Strangers ask for them. If the newest were refused, a few endpoints that never answer would keep everyone from joining.
	if len(t.probes) >= t.limits.dials/2 {
		t.probes[0].cancel()
		t.probes = slices.Delete(t.probes, 0, 1)
	}
	ctx, cancel := context.WithCancel(t.ctx)
	d := &dial{contact: contact, cancel: cancel}
	t.probes = append(t.probes, d)
	go func() {
		defer cancel()
		err := t.identity.Check(ctx, contact)
		t.mu.Lock()
		t.probes = slices.DeleteFunc(t.probes, func(other *dial) bool { return other == d })
		t.mu.Unlock()
		if err != nil {
			t.log.Debug("probe failed", "endpoint", contact.Endpoint, "error", err)
			return
		}
		t.receiver.Reached(contact)
	}()
}

// dial is one try at a connection. Anyone can have a node dial any key at any endpoint, as the
// source of a parcel. So one that hangs must keep out neither other peers nor the key's real endpoint.
type dial struct {
	peer    *peer
	contact chain.Contact
	cancel  func()
}

// startDial is called with the lock held.
func (t *Transport) startDial(p *peer) {
	switch {
	case slices.ContainsFunc(p.dials, func(d *dial) bool { return d.contact == p.contact }):
		return
	case p.contact.Endpoint == "" || t.ctx.Err() != nil:
		t.dropped.Add(uint64(len(p.queue)))
		t.discard(p)
		return
	case len(t.dials) >= t.limits.dials:
		t.dials[0].cancel()
		t.dials = slices.Delete(t.dials, 0, 1)
	}
	ctx, cancel := context.WithCancel(t.ctx)
	d := &dial{p, p.contact, cancel}
	t.dials, p.dials = append(t.dials, d), append(p.dials, d)
	go t.dial(ctx, d, time.Until(p.retryAt))
}

func (t *Transport) dial(ctx context.Context, d *dial, wait time.Duration) {
	defer d.cancel()
	if wait > 0 {
		t.sleep(wait)
	}
	t.mu.Lock()
	p, contact, needed := d.peer, d.contact, d.peer.conn == nil
	t.mu.Unlock()
	var c *conn
	var err error
	if needed {
		c, err = t.identity.dial(ctx, contact, forFrames)
	}

	t.mu.Lock()
	this := func(other *dial) bool { return other == d }
	t.dials, p.dials = slices.DeleteFunc(t.dials, this), slices.DeleteFunc(p.dials, this)
	switch {
	case c != nil:
		t.makeRoom(false)
		t.serve(c)
		return
	case err == nil || p.conn != nil: // the peer has dialled us meanwhile
		t.pump(p)
		return
	case len(p.dials) > 0: // it may yet answer at another endpoint
		t.mu.Unlock()
		return
	}
	first := p.backoff == 0
	p.backoff = min(max(2*p.backoff, minBackoff), maxBackoff)
	p.retryAt = time.Now().Add(p.backoff)
	t.discard(p)
	t.mu.Unlock()
	if first && errors.Is(err, ErrMismatch) {
		t.log.Warn("cannot talk to a peer", "endpoint", contact.Endpoint, "error", err)
	} else if first {
		t.log.Debug("dial failed", "endpoint", contact.Endpoint, "error", err)
	}
	t.receiver.Lost(contact.Key)
}

func (t *Transport) accept(listener net.Listener) {
	var flood rawio.Flood
	for {
		raw, err := listener.Accept()
		if err != nil {
			if t.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			t.log.Warn("cannot accept peers", "error", err)
			t.sleep(maxBackoff)
			continue
		}
		after, ok := t.mayGreet(hostOf(raw))
		if !ok {
			_ = raw.Close() // nothing was written
			flood.Note()
			continue
		}
		t.mu.Lock()
		// Refusing the newest would let a few silent sockets lock everyone out.
		if len(t.handshakes) >= t.limits.handshakes {
			_ = t.handshakes[0].Close()
			t.handshakes = slices.Delete(t.handshakes, 0, 1)
		}
		t.handshakes = append(t.handshakes, raw)
		t.mu.Unlock()
		time.AfterFunc(after, func() { t.greet(raw) })
	}
}

func (t *Transport) greet(raw net.Conn) {
	c, err := t.identity.handshake(t.ctx, raw, nil, forFrames, forProbe, forCalls)
	t.mu.Lock()
	t.handshakes = slices.DeleteFunc(t.handshakes, func(other net.Conn) bool { return other == raw })
	if err == nil && c.tls.ConnectionState().NegotiatedProtocol == forFrames {
		t.makeRoom(true)
		t.serve(c)
		return
	}
	t.mu.Unlock()
	if err == nil && c.tls.ConnectionState().NegotiatedProtocol == forCalls && t.handOver(c) {
		return
	}
	_ = raw.Close()
	if err != nil {
		t.log.Debug("handshake failed", "from", raw.RemoteAddr(), "error", err)
	}
}

// serve takes a new connection into use. It is called with the lock held, and releases it.
func (t *Transport) serve(c *conn) {
	if t.ctx.Err() != nil {
		t.mu.Unlock()
		c.close()
		return
	}
	p := t.peerOf(c.peer)
	c.touch()
	c.born, c.host = time.Now(), hostOf(c.socket)
	p.host = c.host
	t.handshaken.Add(1)
	c.socket.received, c.socket.sent = &t.received, &t.sent
	t.conns[c], p.open = struct{}{}, append(p.open, c)
	replaced := t.adopt(p, c)
	t.pump(p)
	// A fresh goroutine sheds the deep stack that the handshake grew.
	go func() {
		if replaced {
			t.receiver.Lost(c.peer)
		}
		t.trim()
		t.ended(p, c, c.read(t.arriving, t.await, func(it item) {
			if it.flag == goodbyeFlag {
				t.hearGoodbye(p, c, it.data)
			} else {
				t.stay(p, c)
				t.deliver(c, it.data)
			}
		}))
	}()
}

// deliver hands over a frame that has just been read from a socket. What the
// receiver holds up behind it has not waited for the CPU, or a flood could pass for overload.
func (t *Transport) deliver(c *conn, frame []byte) {
	arrived := c.socket.arrivals.Latest()
	if held := t.receiver.Receive(c.peer, frame, arrived, c.transit.queued(arrived)); held {
		c.socket.arrivals.Resume()
	}
}

// adopt chooses between c and the peer's present connection, and reports whether that cost frames.
func (t *Transport) adopt(p *peer, c *conn) (replaced bool) {
	old := p.conn
	p.conn, p.backoff = c, 0
	if old == nil || old.leaving.Load() { // the peer has closed that, though this end has yet to hear
		return false
	}
	if c.run != old.run || c.born.Sub(old.born) > crossing {
		old.close() // the peer has restarted, or has given up on it
		return true
	}
	// Both dialled at once. Both keep the connection that the lower key made.
	loser := old
	if old.inbound == c.inbound {
		// Or the peer dialled twice. A listener's handshakes may end in any order, so it may be using either.
		old.doubted = true
	} else if lower := bytes.Compare(t.identity.key[:], c.peer[:]) < 0; lower == c.inbound {
		p.conn, loser = old, c
	}
	// An earlier spare is still read until its own time is up.
	p.spare = loser
	time.AfterFunc(handshakeTimeout, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if p.conn != loser {
			loser.doubted = false
			loser.close()
		}
	})
	return false
}

// ended cleans up after a connection's reader.
func (t *Transport) ended(p *peer, c *conn, cause error) {
	c.close()
	t.mu.Lock()
	delete(t.conns, c)
	p.open = slices.DeleteFunc(p.open, func(other *conn) bool { return other == c })
	// Nothing was in flight on a connection that either end closed for idleness, or after a goodbye.
	lost := (p.conn == c || c.doubted) && c.idle.Load() < idleSweeps-2 && !c.leaving.Load() && t.ctx.Err() == nil
	switch c {
	case p.conn:
		p.conn, p.spare = p.spare, nil
	case p.spare:
		p.spare = nil
	}
	if p.waiting == 0 && t.peers[c.peer] == p {
		t.forget(p)
	}
	t.pump(p)
	if lost {
		t.log.Debug("connection lost", "peer", c.peer, "error", cause)
		t.receiver.Lost(c.peer)
	}
}
