package api

import (
	"net"
	"sync/atomic"
	"time"
	"weak"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/protocol/quota"
)

const (
	// connectionWork is the price of a new connection, with its TLS handshake.
	connectionWork = time.Millisecond
	// A connection that is made to wait looks again this often, since work may be given back.
	recheckEvery = 100 * time.Millisecond
	// quietTime is how long a connection may carry nothing. The server must have no idle timeout of its own: that timer
	// is started again when an HTTP/2 connection closes with a stream open, and keeps all its buffers until it runs out.
	quietTime = 10 * time.Minute
)

// Listener puts a listener's connections under the guard. While a host must wait, nothing is read
// from it. So TCP slows it down, and it pays even for what never becomes a call, such as pings and resets.
// TLS must be the inner listener's business, since the guard has to see the frames of HTTP/2.
func (g *Guard) Listener(inner net.Listener) net.Listener {
	return &listener{Listener: inner, guard: g}
}

type listener struct {
	net.Listener
	guard *Guard
	flood rawio.Flood
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		host := quota.HostOf(raw.RemoteAddr().String())
		if host.Local() {
			return raw, nil
		}
		c := &conn{Conn: raw, lease: lease{guard: l.guard, host: host}}
		c.hold.Evicted = func() { go c.Close() }
		c.quiet = time.AfterFunc(quietTime, hangUp(weak.Make(c)))
		c.streamsHold.Evicted = c.hold.Evicted
		if l.guard.Charge(host, connectionWork) > 0 {
			l.flood.Note()
		}
		if c.take(connectionCost) {
			return c, nil
		}
		_ = c.Close() // nothing was written
	}
}

// hangUp ends the server's read, and so has it close the connection. The runtime may keep
// a timer long after it has been stopped, so that must not keep the connection in memory.
func hangUp(pointer weak.Pointer[conn]) func() {
	return func() {
		if c := pointer.Value(); c != nil {
			_ = c.Conn.Close()
		}
	}
}

type conn struct {
	net.Conn
	lease
	closed atomic.Bool
	quiet  *time.Timer

	// These are under the guard's lock.
	streams     streams
	streamsHold quota.Hold
}

func (c *conn) Read(p []byte) (int, error) {
	for wait := c.charge(quota.Lookup); wait > 0 && !c.closed.Load(); wait = c.charge(0) {
		time.Sleep(min(wait, recheckEvery))
	}
	n, err := c.Conn.Read(p)
	c.carried(n)
	if !c.received(p[:n]) {
		_ = c.Close() // the error that matters is the next
		return 0, net.ErrClosed
	}
	return n, err
}

// received charges for the streams that some bytes open or add to, and reports whether there is room.
func (c *conn) received(data []byte) bool {
	c.guard.mu.Lock()
	defer c.guard.mu.Unlock()
	before := c.streams.held
	c.streams.received(data)
	if more := c.streams.held - before; more > 0 {
		return c.guard.streams.Take(c.host, &c.streamsHold, more)
	}
	c.guard.streams.Give(&c.streamsHold, before-c.streams.held)
	return true
}

func (c *conn) Write(p []byte) (int, error) {
	c.guard.mu.Lock()
	before := c.streams.held
	c.streams.sent(p)
	c.guard.streams.Give(&c.streamsHold, before-c.streams.held)
	c.guard.mu.Unlock()
	n, err := c.Conn.Write(p)
	c.carried(n)
	return n, err
}

func (c *conn) carried(bytes int) {
	if bytes > 0 {
		c.quiet.Reset(quietTime)
	}
}

func (c *conn) Close() error {
	c.closed.Store(true)
	c.quiet.Stop()
	c.release()
	c.guard.mu.Lock()
	c.guard.streams.Release(&c.streamsHold)
	c.guard.mu.Unlock()
	return c.Conn.Close()
}
