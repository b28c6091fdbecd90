package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/daemon/inward"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/quorum"
)

// Transport keeps one connection to each node in use, which carries all calls to that node.
// Any number of clients may share it, and then their readings make room for each other on a slow line.
// Its fields are optional, and must be set before it is first used.
type Transport struct {
	// DialContext has the last word on where to connect. Without one, a client of a public network dials no private address that it was not given.
	// It then also heeds HTTPS_PROXY, HTTP_PROXY and NO_PROXY.
	DialContext     func(ctx context.Context, network, address string) (net.Conn, error)
	TLSClientConfig *tls.Config

	downlink clientcore.Downlink

	mu      sync.Mutex
	pools   map[quorum.Hash]*mux.Pool // by the network whose nodes have named their URLs, and zero for those that need no care
	carrier remote.Carrier            // stands in for them, in a test
}

// NewTransport returns what a Client uses unless given another.
func NewTransport() *Transport { return new(Transport) }

// CloseIdleConnections closes each connection as soon as it has no calls.
func (t *Transport) CloseIdleConnections() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, pool := range t.pools {
		pool.CloseIdle()
	}
}

// node returns the node at a URL. Unless the client was given that, it is only some node's word.
func (t *Transport) node(network *chain.Network, url string, given bool) remote.Node {
	if t.carrier != nil {
		return remote.New(t.carrier, url)
	}
	return remote.New(t.pool(network, given), url)
}

func (t *Transport) pool(network *chain.Network, given bool) *mux.Pool {
	t.mu.Lock()
	defer t.mu.Unlock()
	var guarded quorum.Hash
	dial := t.DialContext
	if dial == nil && given {
		dial = proxied(http.ProxyFromEnvironment, &net.Dialer{KeepAlive: -1})
	} else if dial == nil {
		guarded, dial = network.ID, proxied(http.ProxyFromEnvironment, inward.Refusing(network))
	}
	if t.pools == nil {
		t.pools = map[quorum.Hash]*mux.Pool{}
	}
	if t.pools[guarded] == nil {
		carry := func(bytes int) { t.downlink.Carry(time.Now(), bytes) }
		t.pools[guarded] = &mux.Pool{Dial: dial, TLS: t.TLSClientConfig, Progress: carry}
	}
	return t.pools[guarded]
}
