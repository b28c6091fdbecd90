package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/lanternet/lanternet/internal/api/mux"
	"github.com/lanternet/lanternet/internal/api/remote"
)

// Transport keeps one connection to each node in use, which carries all calls to that node.
// Any number of clients may share it. Its fields are optional, and must be set before it is first used.
type Transport struct {
	DialContext     func(ctx context.Context, network, address string) (net.Conn, error)
	TLSClientConfig *tls.Config

	once    sync.Once
	pool    mux.Pool
	carrier remote.Carrier // the pool, unless a test stands before it
}

// NewTransport returns what a Client uses unless given another.
func NewTransport() *Transport { return new(Transport) }

// CloseIdleConnections closes each connection as soon as it has no calls.
func (t *Transport) CloseIdleConnections() { t.pool.CloseIdle() }

func (t *Transport) node(url string) remote.Node {
	t.once.Do(func() {
		if t.carrier == nil {
			t.pool.Dial, t.pool.TLS, t.carrier = t.DialContext, t.TLSClientConfig, &t.pool
		}
	})
	return remote.New(t.carrier, url)
}
