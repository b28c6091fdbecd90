package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

const (
	// A check of readiness pings every member of the section, so its answer stands for readyFor.
	readyFor  = time.Second
	readyTime = 5 * time.Second
)

// probes are the calls that need no token, since a load balancer has none.
var probes = []string{"GET /livez", "GET /readyz"}

// readiness is the last check's answer.
type readiness struct {
	mu      sync.Mutex
	checked time.Time
	err     error
}

func serveLive(w http.ResponseWriter, _ *http.Request) error {
	reply(w, http.StatusOK, map[string]bool{"live": true})
	return nil
}

func (g *Gateway) serveReady(w http.ResponseWriter, _ *http.Request) error {
	if err := g.recentReadiness(); err != nil {
		return problem{err, http.StatusServiceUnavailable}
	}
	reply(w, http.StatusOK, map[string]bool{"ready": true})
	return nil
}

func (g *Gateway) recentReadiness() error {
	last := &g.readiness
	last.mu.Lock()
	defer last.mu.Unlock()
	if time.Since(last.checked) > readyFor {
		last.err = g.checkReady()
		last.checked = time.Now()
	}
	return last.err
}

// checkReady says why no new message could leave now, whoever its recipient.
func (g *Gateway) checkReady() error {
	if g.keyLog.isFull() {
		return errLogFull
	}
	if why := g.keyLog.unreadable.Load(); why != nil {
		return *why
	}
	ctx, cancel := context.WithTimeout(g.keeping, readyTime)
	defer cancel()
	switch count, err := g.client.Headcount(ctx, g.Identity().Address()); {
	case err != nil:
		return fmt.Errorf("the gateway cannot reach its section: %w", err)
	case count.Short():
		return fmt.Errorf("the gateway's section has no quorum: %v", count)
	}
	return nil
}
