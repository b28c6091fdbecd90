package api

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"github.com/rs/cors"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/pb/pbconnect"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

const maxRequest, maxResponse = convert.MaxRequest, convert.MaxResponse

// Backend is a node, as the API sees it.
type Backend interface {
	Network() *chain.Network
	// Call starts a call. Cancelling ctx hangs up.
	Call(ctx context.Context, request call.Request) Call
}

// Call is a call in progress.
type Call interface {
	// Next waits for the next event. It fails once the call's context has ended, or the node has stopped.
	Next() (event call.Event, last bool, err error)
	// Tell continues the call, with call.More.
	Tell(call.Request)
}

// Path is the prefix of all that Handler serves.
const Path = "/" + pbconnect.NodeServiceName + "/"

// Protocols returns what a server of Handler should speak: HTTP/1.1 for
// browsers and curl, and HTTP/2, with or without TLS, for everyone else.
func Protocols() *http.Protocols {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &protocols
}

// Handler serves a backend under Path, with a guard of its own.
func Handler(backend Backend) http.Handler { return NewGuard().Handler(backend) }

// Handler serves a backend under Path. Calls may last for hours, so the server
// must set no read or write timeout; the handler sets its own.
// A server forgets a connection that is upgraded, so it ends those through its BaseContext.
func (g *Guard) Handler(backend Backend) http.Handler { return g.handler(server{backend: backend}) }

func (g *Guard) handler(s server) http.Handler {
	_, handler := pbconnect.NewNodeServiceHandler(s,
		connect.WithReadMaxBytes(maxRequest), codecs(),
		// Signatures and encrypted payloads do not compress, and inflating is work that a stranger could order.
		connect.WithCompression("gzip", nil, nil))
	plain, multiplexed := browsers().Handler(g.limit(handler)), g.multiplex(s.methods())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == mux.Path {
			multiplexed(w, r)
		} else {
			w.Header().Set("X-Accel-Buffering", "no") // or nginx holds a stream back until its buffer is full
			plain.ServeHTTP(w, r)
		}
	})
}

// browsers lets any page call, because nothing here depends on who is asking but on what they have signed.
func browsers() *cors.Cors {
	return cors.New(cors.Options{
		AllowedMethods: []string{http.MethodGet, http.MethodPost},
		AllowedHeaders: []string{"*"},
		ExposedHeaders: []string{"Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"},
		MaxAge:         7200,
	})
}
