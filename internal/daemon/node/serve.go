package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// backend is the node as its API and its operator see it. It serves before the store has opened, and so before there are peers.
type backend struct {
	driver *driver
	gate   *gate
}

func (b *backend) Network() *chain.Network { return b.driver.file.current.Load() }
func (b *backend) OverBandwidth() bool     { return !b.gate.open(time.Now()) }

func (b *backend) Traffic() (stats transport.Stats) {
	if peers := b.driver.inbox.peers.Load(); peers != nil {
		stats = peers.Stats()
	}
	return stats
}

func (b *backend) Tunnel(ctx context.Context, to chain.Contact) (net.Conn, error) {
	peers := b.driver.inbox.peers.Load()
	if peers == nil {
		return nil, mail.ErrUnavailable
	}
	return peers.Tunnel(ctx, to)
}

func (b *backend) Call(ctx context.Context, request call.Request) api.Call {
	switch r := request.(type) {
	case call.Inspect:
		return b.driver.inspect(ctx)
	case call.Send:
		r.Capped = b.OverBandwidth()
		request = r
	}
	return b.driver.calls.start(ctx, request)
}

// serveHTTP serves on a listener, if there is one, until stop is called.
func serveHTTP(listener net.Listener, handler http.Handler, log *slog.Logger) (stop func()) {
	if listener == nil {
		return func() {}
	}
	ctx, endUpgraded := context.WithCancel(context.Background())
	server := &http.Server{
		Handler: handler, Protocols: api.Protocols(), BaseContext: func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 15 * time.Second, MaxHeaderBytes: 16 << 10, // and no IdleTimeout: see api.Guard.Listener
		// The defaults would let each connection, on a header's word alone, have a megabyte.
		HTTP2:    &http.HTTP2Config{MaxReadFrameSize: 16 << 10, WriteByteTimeout: 30 * time.Second},
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			log.Error("stopped serving", "address", listener.Addr(), "error", err)
		}
	}()
	return func() {
		_ = server.Close()
		endUpgraded()
	}
}
