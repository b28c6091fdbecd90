package transport

import (
	"context"
	"net"

	"github.com/lanternet/lanternet/chain"
)

// Tunnel makes a connection on which this node forwards one client's calls. The other end comes out of that node's Tunnels.
func (t *Transport) Tunnel(ctx context.Context, to chain.Contact) (net.Conn, error) {
	c, err := t.identity.dial(ctx, to, forCalls)
	if err != nil {
		return nil, err
	}
	return tunnel{c.tls, t}, nil
}

// Tunnels returns the listener for such connections, which are refused until it is called. Whoever accepts them must bound them.
func (t *Transport) Tunnels() net.Listener {
	ctx, stop := context.WithCancel(t.ctx)
	l := &tunnels{ctx, stop, make(chan net.Conn)}
	t.tunnels.Store(l)
	return l
}

// handOver gives a connection to the listener, and reports whether there is one.
func (t *Transport) handOver(c *conn) bool {
	l := t.tunnels.Load()
	if l == nil {
		return false
	}
	select {
	case l.incoming <- tunnel{c.tls, t}:
		return true
	case <-l.ctx.Done():
		return false
	}
}

type tunnels struct {
	ctx      context.Context
	stop     context.CancelFunc
	incoming chan net.Conn
}

func (l *tunnels) Accept() (net.Conn, error) {
	select {
	case c := <-l.incoming:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *tunnels) Addr() net.Addr { return &net.TCPAddr{} }

func (l *tunnels) Close() error {
	l.stop()
	return nil
}

// tunnel counts its bytes with the transport's, so that the operator's cap covers them.
type tunnel struct {
	net.Conn
	t *Transport
}

func (c tunnel) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.t.received.Add(uint64(n))
	return n, err
}

func (c tunnel) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.t.sent.Add(uint64(n))
	return n, err
}
