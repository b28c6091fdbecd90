package api

import (
	"context"
	"net"
	"net/http"
	"time"
)

// Transport speaks HTTP/2, with or without TLS, so that all calls to a node share one connection, and notices a dead one.
// Each scheme has its own pool. One http.Transport pools by host and port alone, and so would send a call for an
// https:// URL over the unauthenticated connection that an http:// URL has opened.
type Transport struct{ Plain, Secure *http.Transport }

// NewTransport returns a Transport that may dial any address.
func NewTransport() *Transport {
	return NewTransportDialing((&net.Dialer{KeepAlive: -1}).DialContext) // the pings do that work
}

// NewTransportDialing returns a Transport that makes its connections with dial.
func NewTransportDialing(dial func(ctx context.Context, network, address string) (net.Conn, error)) *Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	newPool := func() *http.Transport {
		return &http.Transport{
			Protocols: &protocols, DisableCompression: true, IdleConnTimeout: 2 * time.Minute, DialContext: dial,
			HTTP2: &http.HTTP2Config{SendPingTimeout: 30 * time.Second, PingTimeout: 10 * time.Second},
		}
	}
	return &Transport{Plain: newPool(), Secure: newPool()}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" {
		return t.Secure.RoundTrip(request)
	}
	return t.Plain.RoundTrip(request)
}

// CloseIdleConnections closes the connections that carry no call.
func (t *Transport) CloseIdleConnections() {
	t.Plain.CloseIdleConnections()
	t.Secure.CloseIdleConnections()
}
