package env

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// Unhurried is the longest that a message waits for a frame to ride in, but for what load adds to a timeout. At
	// the target load two members exchange a frame a second, so few go alone.
	Unhurried = 3 * time.Second
	// A frame takes no further message once it has this many bytes or messages.
	frameBytes    = 256 << 10
	frameMessages = 1024
)

// Frame is a turn's messages for one peer.
type Frame struct {
	To      chain.Contact
	Data    []byte
	Durable bool
	parts   [][]byte // until the turn ends
	size    int
}

// Port gathers a turn's messages into as few frames as it can, since a packet
// costs more than a signature.
type Port struct {
	Tracer Tracer // or nil

	frames  []Frame
	open    map[lane]int // index in frames
	queued  map[quorum.PublicKey]int
	waiting []waiting
	due     time.Time // of the first in waiting
	sent    Traffic
}

type lane struct {
	to      quorum.PublicKey
	durable bool
}

type waiting struct {
	to    chain.Contact
	due   time.Time
	parts [][]byte
}

// Send sends a message at the end of the turn.
func (p *Port) Send(to chain.Contact, m peer.Message) { p.send(to, m, peer.Encode(m), false) }

// Promise sends a message once all that has been written so far is on disk.
func (p *Port) Promise(to chain.Contact, m peer.Message) { p.send(to, m, peer.Encode(m), true) }

// SendAll sends a message to each of some nodes but this one.
func (e *Env) SendAll(nodes []chain.Node, m peer.Message) {
	data := peer.Encode(m)
	for i := range nodes {
		if nodes[i].Key != e.Self.Key {
			e.send(nodes[i].Contact, m, data, false)
		}
	}
}

// PromiseAll is Promise for each of some nodes, this one included.
func (p *Port) PromiseAll(nodes []chain.Node, m peer.Message) {
	data := peer.Encode(m)
	for i := range nodes {
		p.send(nodes[i].Contact, m, data, true)
	}
}

// Mention is like SendAll, but lets the message wait for other traffic.
func (e *Env) Mention(nodes []chain.Node, m peer.Message) {
	data := peer.Encode(m)
	for _, node := range nodes {
		if node.Key == e.Self.Key {
			continue
		}
		i := e.waitingFor(node.Key)
		if i < 0 {
			i, e.waiting = len(e.waiting), append(e.waiting, waiting{to: node.Contact, due: e.Now.Add(Unhurried + e.Timeout() - load.Timeout(0))})
		}
		e.waiting[i].parts = append(e.waiting[i].parts, data)
	}
}

// Hurry has all that was mentioned leave at the end of the turn.
func (e *Env) Hurry() {
	for i := range e.waiting {
		e.waiting[i].due = e.Now
	}
}

func (p *Port) waitingFor(to quorum.PublicKey) int {
	return slices.IndexFunc(p.waiting, func(w waiting) bool { return w.to.Key == to })
}

func (p *Port) send(to chain.Contact, m peer.Message, data []byte, durable bool) {
	if p.Tracer != nil {
		p.Tracer.Sending(to.Key, m, durable)
	}
	p.add(to, data, durable)
}

func (p *Port) add(to chain.Contact, data []byte, durable bool) {
	// What waited goes first: a release makes room for the proposal after it.
	if i := p.waitingFor(to.Key); i >= 0 {
		parts := p.waiting[i].parts
		p.waiting = slices.Delete(p.waiting, i, i+1)
		for _, part := range parts {
			p.add(to, part, durable)
		}
	}
	if p.open == nil {
		p.open, p.queued = map[lane]int{}, map[quorum.PublicKey]int{}
	}
	p.queued[to.Key] += len(data)
	p.sent.Bytes += int64(len(data))
	if i, ok := p.open[lane{to.Key, durable}]; ok {
		if f := &p.frames[i]; f.size+len(data) <= frameBytes && len(f.parts) < frameMessages {
			f.parts, f.size = append(f.parts, data), f.size+len(data)
			if f.To.Endpoint == "" {
				f.To = to
			}
			return
		}
	}
	p.sent.Frames++
	p.open[lane{to.Key, durable}] = len(p.frames)
	p.frames = append(p.frames, Frame{To: to, Durable: durable, parts: [][]byte{data}, size: len(data)})
}

// Promised returns the peers for which the turn has promises so far.
func (p *Port) Promised() (peers []chain.Contact) {
	for i := range p.frames {
		if p.frames[i].Durable {
			peers = append(peers, p.frames[i].To)
		}
	}
	return peers
}

// Queued is how many bytes the turn has for a peer so far.
func (p *Port) Queued(to quorum.PublicKey) int { return p.queued[to] }

// Frames ends the turn and returns its frames.
func (p *Port) Frames(now time.Time) []Frame {
	for len(p.waiting) > 0 && !p.waiting[0].due.After(now) {
		first := &p.waiting[0]
		last := first.parts[len(first.parts)-1]
		first.parts = first.parts[:len(first.parts)-1]
		p.add(first.to, last, false)
	}
	p.due = time.Time{}
	if len(p.waiting) > 0 {
		p.due = p.waiting[0].due
	}
	frames := p.frames
	p.frames = nil
	clear(p.open)
	clear(p.queued)
	join(frames)
	return frames
}

// join gives each frame its data. Most members get the same messages, and then share one copy.
func join(frames []Frame) {
	bySize := map[int]*Frame{}
	for i := range frames {
		f := &frames[i]
		if len(f.parts) == 1 {
			f.Data = f.parts[0]
		} else if like := bySize[f.size]; like != nil && slices.EqualFunc(like.parts, f.parts, bytes.Equal) {
			f.Data = like.Data
		} else {
			f.Data, bySize[f.size] = bytes.Join(f.parts, nil), f
		}
	}
}
