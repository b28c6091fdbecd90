// Package transport carries frames between nodes, over TCP and TLS 1.3.
//
// Each side proves its node key in the handshake, and its certificate names
// its wire version and network. After that a frame is a four-byte big-endian
// length and as many bytes. A pair of nodes shares one connection, made when
// either first has something to say, and an idle one is silent: see keepalive.go.
// Only so many are kept: see strangers.go.
//
// Delivery is best effort. No peer can make Send wait, or make the transport
// hold more memory than the limits below allow.
package transport

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// Sender is the way out. Its methods never block, and never call the Receiver themselves.
type Sender interface {
	// Send queues frames for a peer, or drops them. It may keep the frames, but not the slice of them.
	Send(to chain.Contact, frames [][]byte)
	// Probe dials a contact afresh, and reports Reached if its key answers.
	Probe(contact chain.Contact)
}

// Receiver is the way in. Its methods are called from many goroutines.
type Receiver interface {
	// Receive takes a frame from a peer that has proved its key. It may keep the frame, and may
	// block to slow that peer down, in which case it reports that it has held the reader. The frame
	// arrived when its last byte reached this machine or, if that is later, when reading was last resumed.
	// Queued is how much longer it was on its way than the fastest from that peer, by the peer's word for when it left.
	Receive(from quorum.PublicKey, frame []byte, arrived time.Time, queued time.Duration) (held bool)
	// Lost says that frames for a peer may have been dropped.
	Lost(peer quorum.PublicKey)
	// Reached says that a probe succeeded.
	Reached(contact chain.Contact)
}

// limits are fields so that tests can shrink them.
type limits struct {
	// These bound the bytes that wait to be sent: see core.QueueFloor.
	queueFloor, queuePeer, queueAll int
	// Large frames that are still arriving share arriving bytes. When those
	// run out, whoever has taken longer than patience over one is cut off.
	arriving int
	patience time.Duration
	// A node of a network of 200,000 has about 400 members and reserves around it.
	// It keeps as many connections that it has dialled to strangers as it does inbound ones.
	inbound, handshakes, dials int
	moreInbound                int // in an anchor
	// A connection is closed after idleSweeps sweeps without traffic.
	sweep time.Duration
	tick  time.Duration // see keepalive.go
	// See core.Strangers.
	strangers, near int
	strangerIdle    time.Duration
}

func defaultLimits() limits {
	return limits{
		queueFloor: core.QueueFloor, queuePeer: core.QueuePeer, queueAll: core.QueueAll,
		arriving: 2 * core.MaxFrame, patience: 2 * time.Second,
		inbound: 1024, handshakes: 256, dials: 1024, tick: 2500 * time.Millisecond,
		sweep: time.Minute, strangers: core.Strangers, near: core.Near, strangerIdle: core.StrangerIdle,
	}
}

const (
	idleSweeps = 5
	// connectTimeout is short, as TCP's own retries soon grow too far apart to notice a healed network.
	connectTimeout = 4 * time.Second
	// LookupTimeout is added for a name, since a resolver waits 5 s before it turns to its next server.
	LookupTimeout = 7 * time.Second
	// handshakeTimeout allows for a busy machine at either end.
	handshakeTimeout = 15 * time.Second
	// ackTimeout is how long sent bytes may go unacknowledged before the path counts as dead.
	ackTimeout = 10 * time.Second
	// Failed dials are repeated, if there is more to send, after a wait that doubles between these.
	minBackoff, maxBackoff = 50 * time.Millisecond, time.Second
	// Two connections with one run of a peer, within crossing of each other, may both be in use.
	crossing = 5 * time.Second
)

// Transport is one node's connections.
type Transport struct {
	identity *Identity
	receiver Receiver
	log      *slog.Logger
	limits   limits
	arriving *budget
	ctx      context.Context
	stop     context.CancelFunc

	received, sent, dropped, handshaken atomic.Uint64
	tunnels                             atomic.Pointer[tunnels]

	mu         sync.Mutex
	peers      map[quorum.PublicKey]*peer
	conns      map[*conn]struct{}
	handshakes []net.Conn // inbound, oldest first
	greetings  *quota.Meter[quota.Host]
	spacing    *quota.Meter[quota.Host]
	bulk       *quota.Meter[quota.Host]
	dials      []*dial // oldest first
	probes     []*dial
	queued     int
}

// Stats are a transport's counters and gauges.
type Stats struct {
	Received, Sent uint64 // bytes, with TLS's own
	Dropped        uint64 // frames that met a full queue
	Handshakes     uint64 // that made a connection, whoever dialled
	Connections    int
	Queued         int // bytes
}

// New starts a transport, which closes the listener when it is closed itself.
func New(identity *Identity, listener net.Listener, receiver Receiver, log *slog.Logger) *Transport {
	return start(identity, listener, receiver, log, defaultLimits())
}

func start(identity *Identity, listener net.Listener, receiver Receiver, log *slog.Logger, limits limits) *Transport {
	t := &Transport{
		identity: identity, receiver: receiver, log: log, limits: limits,
		arriving: &budget{free: limits.arriving, patience: limits.patience},
		peers:    map[quorum.PublicKey]*peer{}, conns: map[*conn]struct{}{},
		greetings: quota.NewMeter[quota.Host](time.Second/handshakesPerSecond, handshakeBurst, 1),
		spacing:   quota.NewMeter[quota.Host](handshakeSpacing, 2, 1),
		bulk:      quota.NewMeter[quota.Host](time.Second/bulkPerSecond, bulkBurst, 1),
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.ctx, t.stop = ctx, func() { cancel(); _ = listener.Close() }
	go t.accept(listener)
	go t.sweep()
	go t.watch()
	return t
}

// Close drops all connections. It does not wait for calls to the Receiver to return.
func (t *Transport) Close() {
	t.stop()
	t.mu.Lock()
	defer t.mu.Unlock()
	for c := range t.conns {
		c.close()
	}
}

// Stats returns the current figures.
func (t *Transport) Stats() Stats {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Stats{t.received.Load(), t.sent.Load(), t.dropped.Load(), t.handshaken.Load(), len(t.conns), t.queued}
}

// sweep closes idle connections, and forgets the peers that it has no business with.
func (t *Transport) sweep() {
	for t.sleep(t.limits.sweep) {
		t.mu.Lock()
		for c := range t.conns {
			if c.idle.Add(1) >= idleSweeps {
				c.close()
			}
		}
		for _, p := range t.peers {
			t.forget(p)
		}
		t.mu.Unlock()
		t.trim()
	}
}

// sleep reports whether the transport is still open after d.
func (t *Transport) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-t.ctx.Done():
		return false
	}
}
