package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/quorum"
)

func TestAPIWithAndWithoutTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate
	defer issuer.Close()
	network, secure := testNetwork(t, "test"), &tls.Config{Certificates: issuer.TLS.Certificates}
	d := newDriver(quorum.PublicKey{}, nil)
	d.file = newNetworkFile("", network, nil)
	for _, remote := range []bool{false, true} {
		listener, err := rawio.Listen("127.0.0.1:0")
		must(t, err)
		address, guard, inner := listener.Addr().String(), api.NewGuard(), listener
		if remote {
			inner = farListener{listener, func(*farConn) {}}
		}
		t.Cleanup(serveHTTP(guard.Listener(secured(inner, secure)), guard.Handler(&backend{driver: d}), slog.New(slog.DiscardHandler)))

		silent, err := net.Dial("tcp", address) // which must hold up nobody
		must(t, err)
		t.Cleanup(func() { silent.Close() })

		older, web := issuer.Client().Transport.(*http.Transport), api.NewTransport()
		web.Secure.TLSClientConfig = older.TLSClientConfig.Clone()
		for _, url := range []string{"https://" + address, "http://" + address} {
			for _, transport := range []http.RoundTripper{older, web} { // HTTP/1.1, and HTTP/2 alone
				got, err := api.NewRemote(transport, url).Network(t.Context())
				if must(t, err); got.ID != network.ID {
					t.Error("another network answered")
				}
			}
		}
		older.CloseIdleConnections()
		web.CloseIdleConnections()

		distrustful := api.NewTransport()
		_, err = api.NewRemote(distrustful, "http://"+address).Network(t.Context())
		must(t, err)
		if _, err := api.NewRemote(distrustful, "https://"+address).Network(t.Context()); err == nil {
			t.Error("a call for an https:// URL went over the plain connection")
		}
		distrustful.CloseIdleConnections()
	}
}

// The server would start its idle timer again for such a connection, and keep it until that ran out.
func TestAConnectionThatClosesDuringACallIsForgotten(t *testing.T) {
	listener, err := rawio.Listen("127.0.0.1:0")
	must(t, err)
	called, forgotten := make(chan struct{}), make(chan struct{})
	watched := farListener{listener, func(c *farConn) { runtime.AddCleanup(c, func(struct{}) { close(forgotten) }, struct{}{}) }}
	defer serveHTTP(api.NewGuard().Listener(watched), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		close(called)
		<-r.Context().Done()
	}), slog.New(slog.DiscardHandler))()

	socket, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	web := api.NewTransport()
	web.Plain.DialContext = func(context.Context, string, string) (net.Conn, error) { return socket, nil }
	go api.NewRemote(web, "node").Status(t.Context())
	<-called
	must(t, socket.Close())
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		runtime.GC()
		select {
		case <-forgotten:
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
	t.Error("the connection is still held")
}

// farListener makes its connections seem to come from another machine.
type farListener struct {
	net.Listener
	accepted func(*farConn)
}

type farConn struct{ net.Conn }

func (l farListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	far := &farConn{c}
	l.accepted(far)
	return far, nil
}

func (farConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func TestOverBandwidthOnlySendersAreRefused(t *testing.T) {
	flood := func() transport.Stats { return transport.Stats{Sent: 1 << 30} }
	b := &backend{driver: newDriver(quorum.PublicKey{}, nil), gate: newGate(Rate{1, time.Hour}, flood, time.Now())}
	b.Call(t.Context(), call.Read{})
	b.Call(t.Context(), call.Receipt{})
	b.Call(t.Context(), call.Send{})
	inputs := b.driver.inbox.take(nil)
	if len(inputs) != 3 || !inputs[2].(core.Call).Request.(call.Send).Capped {
		t.Errorf("the protocol is given %+v", inputs)
	}
}
