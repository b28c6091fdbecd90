package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// giveUp is how long the transport waits for a peer that does not answer at all.
	giveUp = 5 * time.Second
	// handshake is how many one-way trips a new connection costs: TCP's, then TLS's.
	handshake = 4
)

// Weather is what the network does to frames between nodes, as shares of them.
type Weather struct {
	Loss, Duplication, Reordering float64
	// Delay bounds how much later a repeated or reordered frame arrives.
	Delay time.Duration
}

// place is a point in the unit square, across which a frame takes about Setup.Latency.
type place struct{ x, y float64 }

func (w *World) newPlace() place { return place{w.dice.Float64(), w.dice.Float64()} }

func (w *World) site(p place) int { return int(p.x * float64(len(w.setup.Plan.RTT))) }

func (w *World) latency(a, b place) time.Duration {
	if plan := w.setup.Plan; plan != nil {
		return time.Duration(plan.RTT[w.site(a)][w.site(b)] / 2 * float64(time.Millisecond))
	}
	if w.setup.Uniform {
		return w.setup.Latency
	}
	distance := (math.Abs(a.x-b.x) + math.Abs(a.y-b.y)) / 2
	return time.Duration(float64(w.setup.Latency) * (0.05 + distance + w.dice.Float64()/10))
}

// conn is one process's end of a connection.
type conn struct {
	peer    *Node
	process *process      // the peer's, when the connection was made
	clear   time.Duration // when the last frame sent will arrive; the next cannot pass it
}

// cut stops what one group of nodes sends to all the others, or hears from them.
type cut struct {
	inside     map[*Node]bool
	mute, deaf bool
}

func (w *World) blocked(from, to *Node) bool {
	for _, c := range w.cuts {
		if c.inside[from] != c.inside[to] && (c.inside[from] && c.mute || c.inside[to] && c.deaf) {
			return true
		}
	}
	return false
}

// send carries a frame as the transport would: over the open connection to its
// key, or else over a new one to its endpoint.
func (w *World) send(from *Node, send core.Send) {
	key := send.To.Key
	if len(send.Data) > core.MaxFrame && !from.hostile {
		w.fail(Liveness, "%v sent a frame of %d bytes", from, len(send.Data))
	}
	if key == from.Contact.Key {
		from.input(core.Frame{From: key, Data: send.Data})
		return
	}
	c := from.conns[key]
	if c == nil {
		if c = w.connect(from, send.To); c == nil {
			return
		}
	}
	w.figures.Frames++
	w.figures.Bytes += len(send.Data)
	w.traffic.frame(w.now, send.Data)
	if w.weather.Loss > 0 && w.dice.chance(w.weather.Loss) {
		return
	}
	at := max(w.now+w.latency(from.place, c.peer.place), c.clear)
	c.clear = at
	if w.dice.chance(w.weather.Reordering) {
		at += w.dice.between(0, w.weather.Delay)
	}
	p := from.process
	arrive := func() { w.arrive(from, p, c, send.Data) }
	w.at(at, arrive)
	if w.dice.chance(w.weather.Duplication) {
		w.at(at+w.dice.between(0, w.weather.Delay), arrive)
	}
}

func (w *World) arrive(from *Node, p *process, c *conn, data []byte) {
	to := c.peer
	switch {
	case to.dark || w.blocked(from, to):
		w.lose(from, p, to.Contact.Key, c, giveUp)
	case to.process != c.process, to.conns[from.Contact.Key] == nil: // the far end has closed, and resets
		w.lose(from, p, to.Contact.Key, c, w.latency(to.place, from.place))
	default:
		w.record(from.index, to.index, data)
		w.traceFrame(from, to, data)
		w.checkFrame(from, to, data)
		to.input(core.Frame{From: from.Contact.Key, Data: data})
	}
}

// dial returns the process that proves a contact's key at its endpoint, or else how long it takes to fail.
func (w *World) dial(from *Node, contact chain.Contact) (*Node, time.Duration) {
	listeners := w.listeners[contact.Endpoint]
	if len(listeners) == 0 {
		return nil, turnTime
	}
	to := listeners[from.index%len(listeners)] // twins share an endpoint, and each gets some of the callers
	trip := w.latency(from.place, to.place)
	switch {
	case to.dark || w.blocked(from, to) || w.blocked(to, from) || to.Up() && to.paused:
		return nil, giveUp
	case !to.Up() || to.Contact.Key != contact.Key:
		return nil, 2 * trip
	}
	return to, handshake * trip
}

func (w *World) connect(from *Node, contact chain.Contact) *conn {
	to, took := w.dial(from, contact)
	if to == nil {
		w.lose(from, from.process, contact.Key, nil, took)
		return nil
	}
	w.figures.Handshakes++
	w.traffic.count(w.now, Handshake)
	ready := w.now + took + took/handshake
	if back := to.conns[from.Contact.Key]; back == nil || back.peer.process != back.process {
		to.conns[from.Contact.Key] = &conn{from, from.process, ready}
	}
	from.conns[contact.Key] = &conn{to, to.process, ready}
	return from.conns[contact.Key]
}

// lose tells a process, after a while, that a connection broke or, if c is nil, could not be made.
func (w *World) lose(n *Node, p *process, peer quorum.PublicKey, c *conn, after time.Duration) {
	if n.process != p || p.losing[peer] {
		return
	}
	p.losing[peer] = true
	w.after(after, func() {
		if n.process != p {
			return
		}
		delete(p.losing, peer)
		if p.conns[peer] == c {
			delete(p.conns, peer)
		}
		n.input(core.Lost{Peer: peer})
	})
}

func (w *World) probe(from *Node, contact chain.Contact) {
	p := from.process
	if to, took := w.dial(from, contact); to != nil {
		w.after(took, func() {
			if from.process == p {
				from.input(core.Reached{Contact: contact})
			}
		})
	}
}

// hangUp tells the peers and clients of a process that has ended, unless its machine is dark.
func (w *World) hangUp(n *Node, p *process) {
	if n.dark {
		return
	}
	byPeer := func(a, b *conn) int { return cmp.Compare(a.peer.index, b.peer.index) }
	for _, c := range slices.SortedFunc(maps.Values(p.conns), byPeer) {
		if back := c.process.conns[n.Contact.Key]; back != nil && back.process == p && !w.blocked(n, c.peer) {
			w.lose(c.peer, c.process, n.Contact.Key, back, w.latency(n.place, c.peer.place))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.calls)) {
		p.calls[id].answer(call.Refused{Reason: errDisconnected}, true)
	}
}
