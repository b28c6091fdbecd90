package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

const (
	// A check of readiness pings every member of the section, so its answer stands for readyFor.
	readyFor  = time.Second
	readyTime = 5 * time.Second
	liveTime  = 5 * time.Second
)

// probes are the calls that need no token, since a load balancer has none.
var probes = []string{"GET /livez", "GET /readyz"}

// readiness is the last answer of checkSection.
type readiness struct {
	mu      sync.Mutex
	checked time.Time
	err     error
}

var errStandstill = problem{errors.New("the gateway's work stands still; restart it"), http.StatusServiceUnavailable}

// serveLive takes the locks that all sending needs. Nobody holds those while waiting for the disk or the network.
func (g *Gateway) serveLive(w http.ResponseWriter, _ *http.Request) error {
	probe := g.liveness.DoChan("", func() (any, error) {
		g.keys.chores.settling(keylog.Answer{})
		g.keys.inLog("")
		g.client.Sent(g.Identity())
		return struct{}{}, nil
	})
	select {
	case <-probe:
	case <-time.After(liveTime):
		return errStandstill
	}
	reply(w, http.StatusOK, map[string]bool{"live": true})
	return nil
}

func (g *Gateway) serveReady(w http.ResponseWriter, _ *http.Request) error {
	if err := cmp.Or(g.journal.db.Check(), g.checkReady()); err != nil {
		return problem{err, http.StatusServiceUnavailable}
	}
	reply(w, http.StatusOK, map[string]bool{"ready": true})
	return nil
}

// checkReady says why no new message could leave now, whoever its recipient.
func (g *Gateway) checkReady() error {
	if g.keys.keyLog.isFull() {
		return errLogFull
	}
	if err := g.checkLogReadable(); err != nil || !g.config.sharesLog() {
		return err
	}
	return g.checkSection()
}

// checkLogReadable says why no reading of the key log could end now.
func (g *Gateway) checkLogReadable() error {
	if why := g.keys.keyLog.unreadable.Load(); why != nil {
		return *why
	}
	if g.config.sharesLog() {
		return g.config.host.checkSection()
	}
	return g.checkSection()
}

// checkSection says why the identity's section does not serve.
func (g *Gateway) checkSection() error {
	last := &g.readiness
	last.mu.Lock()
	defer last.mu.Unlock()
	if time.Since(last.checked) > readyFor {
		last.err = g.countSection()
		last.checked = time.Now()
	}
	return last.err
}

func (g *Gateway) countSection() error {
	ctx, cancel := context.WithTimeout(g.keys.keeping, readyTime)
	defer cancel()
	switch count, err := g.client.Headcount(ctx, g.Identity().Address()); {
	case err != nil:
		return fmt.Errorf("the gateway cannot reach its section: %w", err)
	case count.Short():
		return fmt.Errorf("the gateway's section has no quorum: %v", count)
	}
	// A ping needs no pass. Only a question about the mailbox shows that members refuse those, as for a wrong clock.
	asking, done := context.WithTimeout(g.keys.keeping, readyTime)
	defer done()
	if _, err := g.client.Devices(asking); err != nil {
		return fmt.Errorf("the gateway's section does not serve it: %w", err)
	}
	return nil
}

var errNoLookUp = errors.New("the key cannot be looked up")

// whileLogReadable returns a context for a look-up. Once patience has ended, the context ends with a 503 if the key log
// cannot be read. A reading that is only slow is waited for.
func (g *Gateway) whileLogReadable(ctx, patience context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(patience, func() {
		for pause(ctx, readyTime) == nil {
			if err := g.checkLogReadable(); err != nil {
				cancel(problem{fmt.Errorf("%w: %w", errNoLookUp, err), http.StatusServiceUnavailable})
			}
		}
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
