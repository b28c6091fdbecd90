package process

import (
	"time"

	"github.com/lanternet/lanternet/internal/lab/journey"
	"github.com/lanternet/lanternet/internal/lab/meter"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// tracer tells a child's work to its meter and its recorder, who share each reading of the CPU's clock.
type tracer struct {
	network  *network
	meter    *meter.Meter
	recorder *journey.Recorder
	cpu      time.Duration
}

func newTracer(n *network, sample journey.Sample) *tracer {
	t := &tracer{network: n}
	t.meter = meter.New(meter.NewBook(&n.meters.kinds), n.self, t.CPU)
	t.recorder = journey.NewRecorder(n.self, sample, t, &n.meters.steps)
	return t
}

func (t *tracer) Trace(subject any, size int, sent env.Traffic) {
	t.cpu = t.network.meters.protocolCPU()
	t.meter.Trace(subject, size, sent)
	t.recorder.Working(subject)
}

func (t *tracer) Sending(to quorum.PublicKey, m peer.Message, durable bool) {
	t.meter.Sending(to, m, durable)
	t.recorder.Sending(to, m, durable)
}

func (t *tracer) Event(name string) { t.meter.Event(name) }

func (t *tracer) Now() time.Time     { return time.Now() }
func (t *tracer) CPU() time.Duration { return t.cpu }

func (t *tracer) Leg(from, to quorum.PublicKey) time.Duration { return t.network.rtt.OneWay(from, to) }

func (t *tracer) Dialling(peer quorum.PublicKey) bool {
	n := t.network
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.closed(peer) || time.Until(n.open[peer]) > 0
}

// Steps returns the node's steps since the last call. Calls must not overlap.
func (p *Process) Steps(zero time.Time) []journey.Step { return p.meters.steps.Take(zero) }
