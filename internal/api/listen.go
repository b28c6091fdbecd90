package api

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/internal/quota"
)

const (
	// connectionWork is the price of a new connection, with its TLS handshake.
	connectionWork = time.Millisecond
	// A connection that is made to wait looks again this often, since work may be given back.
	recheckEvery = 100 * time.Millisecond
)

// Listener puts a listener's connections under the guard. While a host must wait, nothing is read
// from it. So TCP slows it down, and it pays even for what never becomes a call, such as pings and resets.
func (g *Guard) Listener(inner net.Listener) net.Listener { return listener{inner, g} }

type listener struct {
	net.Listener
	guard *Guard
}

func (l listener) Accept() (net.Conn, error) {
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
		l.guard.Charge(host, connectionWork)
		if c.take(connectionCost) {
			return c, nil
		}
		_ = raw.Close() // nothing was written
	}
}

type conn struct {
	net.Conn
	lease
	closed atomic.Bool
}

func (c *conn) Read(p []byte) (int, error) {
	for wait := c.guard.Charge(c.host, quota.Lookup); wait > 0 && !c.closed.Load(); wait = c.guard.Charge(c.host, 0) {
		time.Sleep(min(wait, recheckEvery))
	}
	return c.Conn.Read(p)
}

func (c *conn) Close() error {
	c.closed.Store(true)
	c.release()
	return c.Conn.Close()
}
