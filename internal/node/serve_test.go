package node

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/api"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/rawio"
	"github.com/lanternet/lanternet/internal/transport"
	"github.com/lanternet/lanternet/mail"
)

func TestAPIOverTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate
	defer issuer.Close()
	listener, err := rawio.Listen("127.0.0.1:0")
	must(t, err)
	network, secure := testNetwork(t, "test"), &tls.Config{Certificates: issuer.TLS.Certificates}
	defer serveHTTP(listener, secure, api.Handler(&backend{network: network}), slog.New(slog.DiscardHandler))()

	web := api.NewTransport()
	defer web.CloseIdleConnections()
	web.TLSClientConfig = issuer.Client().Transport.(*http.Transport).TLSClientConfig
	got, err := api.NewRemote(web, "https://"+listener.Addr().String()).Network(t.Context())
	if must(t, err); got.ID != network.ID {
		t.Error("another network answered")
	}
}

func TestOverBandwidthOnlySendersAreRefused(t *testing.T) {
	flood := func() transport.Stats { return transport.Stats{Sent: 1 << 30} }
	b := &backend{calls: newCalls(newInbox()), gate: newGate(Rate{1, time.Hour}, flood, time.Now())}
	b.Call(t.Context(), call.Read{})
	b.Call(t.Context(), call.Receipt{})
	sending := b.Call(t.Context(), call.Send{})
	if n := len(b.calls.inbox.take(nil)); n != 1 {
		t.Fatalf("%d calls reached the protocol", n)
	}
	if event, _, _ := sending.Next(); !errors.Is(event.(call.Refused).Reason, mail.ErrUnavailable) {
		t.Errorf("got %v", event)
	}
}
