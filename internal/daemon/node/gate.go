package node

import (
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/transport"
)

// Rate is an allowance of bytes for each period. The zero Rate is no limit.
type Rate struct {
	Bytes int64
	Per   time.Duration
}

// gate closes the node's entrance while its traffic is over the operator's
// cap. It slows nothing down: mail that was accepted is owed its delivery.
type gate struct {
	perSecond, burst float64
	traffic          func() transport.Stats

	mu      sync.Mutex
	credit  float64
	at      time.Time
	counted uint64
}

func newGate(rate Rate, traffic func() transport.Stats, now time.Time) *gate {
	if rate.Bytes == 0 {
		return nil
	}
	// A handover may exceed a second's allowance, and a restart must not grant a month's.
	window := min(max(rate.Per, 10*time.Second), time.Hour)
	perSecond := float64(rate.Bytes) / rate.Per.Seconds()
	burst := perSecond * window.Seconds()
	return &gate{perSecond: perSecond, burst: burst, traffic: traffic, credit: burst, at: now}
}

func (g *gate) open(now time.Time) bool {
	if g == nil {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	stats := g.traffic()
	total := stats.Received + stats.Sent
	g.credit += max(now.Sub(g.at), 0).Seconds()*g.perSecond - float64(total-g.counted)
	g.credit, g.at, g.counted = min(max(g.credit, -g.burst), g.burst), now, total
	return g.credit > 0
}
