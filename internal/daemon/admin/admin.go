// Package admin serves what an operator's tools ask of a node: health, metrics
// and profiles. It checks nobody's right to ask, so it belongs on loopback.
package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// stuckAfter is how long the protocol may take to answer before the node counts as dead.
const stuckAfter = 10 * time.Second

// Node is a node, as its operator sees it.
type Node interface {
	api.Backend
	Traffic() transport.Stats
	// OverBandwidth reports whether the node turns new messages away because of its cap.
	OverBandwidth() bool
}

// Handler serves /livez, /readyz, /metrics and /debug/pprof/.
//
// A node is live if its protocol takes turns or waits for the disk, and ready once it has its place, has caught
// up, hears a quorum of its section, and that has room for mail.
// Restarting a node that is live but not ready only sets it back.
func Handler(node Node) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{node}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(collectors.NewGoCollector())

	mux := http.NewServeMux()
	mux.Handle("GET /livez", health(node, func(*call.Status) bool { return true }))
	mux.Handle("GET /readyz", health(node, (*call.Status).Ready))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

func health(node api.Backend, good func(*call.Status) bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch status, err := inspect(r.Context(), node); {
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case !good(&status):
			http.Error(w, summary(&status), http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, summary(&status))
		}
	}
}

func summary(s *call.Status) string {
	if s.Stalled > 0 {
		return strings.TrimSuffix("its disk has stalled; "+s.Room.Refusal, "; ")
	}
	if _, placed := s.Census.Find(s.Node.Key); !placed {
		return string(s.Stage)
	}
	text := fmt.Sprintf("%s; %v", s.Stage, s.Headcount())
	if s.Stage.Ready() && s.Lacks != "" {
		text += fmt.Sprintf("; still copies the section's %s", s.Lacks)
	}
	if s.Unconfirmed {
		text += "; waits for a neighbour to confirm its key"
	}
	if s.Room.Refusal != "" {
		text += "; " + s.Room.Refusal
	}
	var endpoints []string
	for _, member := range s.AwaitedContacts() {
		endpoints = append(endpoints, member.Endpoint)
	}
	if len(endpoints) > 0 {
		text += "; waits for " + strings.Join(endpoints, " ")
	}
	return text
}

func inspect(ctx context.Context, node api.Backend) (call.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	event, _, err := node.Call(ctx, call.Inspect{}).Next()
	status, ok := event.(call.Status)
	if err == nil && !ok {
		err = fmt.Errorf("the node answered %+v", event)
	}
	return status, err
}
