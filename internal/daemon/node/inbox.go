package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/quorum"
)

// inbox gathers the inputs of the next turn. It is the transport's Receiver.
type inbox struct {
	ready chan struct{}
	peers atomic.Pointer[transport.Transport] // which knows their hosts

	mu     sync.Mutex
	inputs []core.Input
	frames []arrival // the inputs that came from peers
	shares map[quorum.PublicKey]int
	bytes  int
	taken  chan struct{} // made when somebody waits for the next take
	closed bool
}

// arrival is when the frame at some index of the inputs reached this machine.
type arrival struct {
	index int
	at    time.Time
}

func newInbox() *inbox {
	return &inbox{ready: make(chan struct{}, 1), shares: map[quorum.PublicKey]int{}}
}

func (b *inbox) Lost(peer quorum.PublicKey)    { b.put(core.Lost{Peer: peer}) }
func (b *inbox) Reached(contact chain.Contact) { b.put(core.Reached{Contact: contact}) }

func (b *inbox) Receive(from quorum.PublicKey, frame []byte, arrived time.Time, queued time.Duration) (held bool) {
	in := core.Frame{From: from, Data: frame, Queued: queued}
	if peers := b.peers.Load(); peers != nil {
		in.Host = peers.HostOf(from)
	}
	b.mu.Lock()
	if !b.closed {
		b.frames = append(b.frames, arrival{len(b.inputs), arrived})
	}
	b.add(in)
	b.shares[from] += len(frame) + core.FrameCost
	b.bytes += len(frame) + core.FrameCost
	if b.closed || b.shares[from] < core.PeerShare && b.bytes < core.TurnBytes {
		b.mu.Unlock()
		return false
	}
	if b.taken == nil {
		b.taken = make(chan struct{})
	}
	taken := b.taken
	b.mu.Unlock()
	<-taken
	return true
}

// put adds an input without waiting.
func (b *inbox) put(in core.Input) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(in)
}

func (b *inbox) add(in core.Input) {
	if !b.closed {
		b.inputs = append(b.inputs, in)
		signal(b.ready)
	}
}

// take swaps the gathered inputs for the slice of an earlier take. The turn begins with it.
func (b *inbox) take(spent []core.Input) []core.Input {
	clear(spent)
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-b.ready:
	default:
	}
	inputs := b.inputs
	began := time.Now()
	for _, arrival := range b.frames {
		frame := inputs[arrival.index].(core.Frame)
		frame.Waited = began.Sub(arrival.at)
		inputs[arrival.index] = frame
	}
	b.inputs, b.frames, b.bytes = spent[:0], b.frames[:0], 0
	clear(b.shares)
	if b.taken != nil {
		close(b.taken)
		b.taken = nil
	}
	return inputs
}

func (b *inbox) close() {
	b.mu.Lock()
	b.closed = true
	b.mu.Unlock()
	b.take(nil)
}

// signal wakes whoever waits on a channel of capacity one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
