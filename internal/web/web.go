// Package web serves the map: a page that shows a network as its nodes report it.
// On that of a local network one can also send messages, and add or stop nodes.
//
// The page, under page/, is plain files with no build step. It does the asking,
// so a map that nobody is looking at costs the nodes nothing.
package web

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/inward"
	"github.com/lanternet/lanternet/internal/localnet"
)

//go:embed page
var page embed.FS

const (
	// usualAddress is tried first, so that an open page finds the network again after a restart.
	usualAddress = "127.0.0.1:7480"
	// actionTimeout allows for a message, or a departure, that has to wait for a handover on a busy machine.
	actionTimeout = 2 * time.Minute
	maxRequest    = 4 << 10
)

// Map is a running server of the page.
type Map struct {
	// URL is where a browser finds it.
	URL string

	server    *http.Server
	transport *api.Transport
	post      *post // nil if the map is read-only
}

// Serve starts the map of a local network on loopback. Like the nodes' own ports, it is open to every user of the machine.
func Serve(local *localnet.Net) (*Map, error) {
	m := &Map{transport: api.NewTransport(), post: &post{local: local, transport: client.NewTransport()}}
	mux := http.NewServeMux()
	mux.Handle("POST /send", action(m.post.send))
	mux.Handle("POST /add", action(func(context.Context, struct{}) (localnet.Node, error) { return local.Add() }))
	mux.Handle("POST /leave", eachNode(local.Remove))
	mux.Handle("POST /kill", eachNode(func(_ context.Context, id int) error { return local.Kill(id) }))
	mux.Handle("POST /restart", eachNode(func(_ context.Context, id int) error { return local.Restart(id) }))
	return m, m.start(mux, newSurvey(own{local, tree{}}, local.Network, m.transport))
}

// Watch starts a read-only map of the sections under a prefix, in any network. The caller closes c after the map.
func Watch(c *client.Client, network *chain.Network, scope address.Prefix) (*Map, error) {
	m := &Map{transport: api.NewTransportDialing(inward.Refusing(network).DialContext)}
	return m, m.start(http.NewServeMux(), newSurvey(newWatch(c.Census, network, m.transport, scope), network, m.transport))
}

func (m *Map) start(mux *http.ServeMux, s *survey) error {
	listener, err := net.Listen("tcp", usualAddress)
	if err != nil {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		return err
	}
	files, _ := fs.Sub(page, "page") // the name is valid
	mux.Handle("GET /", http.FileServerFS(files))
	// Even looking is a POST, since only those are refused to other sites.
	mux.Handle("POST /look", action(s.look))
	m.URL = "http://" + listener.Addr().String()
	m.server = &http.Server{Handler: guard(mux), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = m.server.Serve(listener) }() // it ends only by Close
	return nil
}

// Close stops the server, and the clients that it has started.
func (m *Map) Close() error {
	defer m.transport.CloseIdleConnections()
	if m.post == nil {
		return m.server.Close()
	}
	defer m.post.transport.CloseIdleConnections()
	return errors.Join(m.server.Close(), m.post.close())
}

// guard keeps out other sites that the user's browser has open: their scripts
// and forms, their frames, and names of theirs that resolve to loopback.
func guard(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host, _, _ := net.SplitHostPort(r.Host); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			http.Error(w, "the map answers only to localhost", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		next.ServeHTTP(w, r)
	})
}

// action serves a function as JSON. It runs to its end even if the page is closed.
func action[Request, Response any](do func(context.Context, Request) (Response, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), actionTimeout)
		defer cancel()
		response, err := do(ctx, request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(response) // it fails only if the page has gone
	}
}

// eachNode serves a function that is applied to a list of nodes, all at once.
func eachNode(do func(ctx context.Context, id int) error) http.HandlerFunc {
	return action(func(ctx context.Context, ids []int) (struct{}, error) {
		var group errgroup.Group
		for _, id := range ids {
			group.Go(func() error { return do(ctx, id) })
		}
		return struct{}{}, group.Wait()
	})
}
