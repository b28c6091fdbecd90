package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/quota"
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

// fabric is the network between the hosts.
type fabric struct {
	w         *World
	listeners map[string][]*Node // by endpoint
	weather   Weather
	cuts      []*cut
}

// place is a point in the unit square, across which a frame takes about Setup.Latency.
type place struct{ x, y float64 }

func (f *fabric) newPlace() place { return place{f.w.dice.Float64(), f.w.dice.Float64()} }

// placeOf returns where the holder of a key is: at the site that a plan gives it, or else anywhere.
func (f *fabric) placeOf(key quorum.PublicKey) place {
	if plan := f.w.setup.Plan; plan != nil {
		return place{x: (float64(plan.RTT.Site(key)) + 0.5) / float64(max(len(plan.RTT), 1))}
	}
	return f.newPlace()
}

func (f *fabric) site(p place) int { return int(p.x * float64(len(f.w.setup.Plan.RTT))) }

// leastLatency is what no frame takes less than.
func (f *fabric) leastLatency() time.Duration {
	w := f.w
	switch plan := w.setup.Plan; {
	case plan != nil && len(plan.RTT) > 0:
		return time.Duration(slices.Min(slices.Concat(plan.RTT...)) / 2 * float64(time.Millisecond))
	case w.setup.Uniform:
		return w.setup.Latency
	}
	return w.setup.Latency / 20
}

func (l *lane) latency(a, b place) time.Duration {
	w := l.w
	if plan := w.setup.Plan; plan != nil && len(plan.RTT) > 0 {
		return time.Duration(plan.RTT[w.fabric.site(a)][w.fabric.site(b)] / 2 * float64(time.Millisecond))
	}
	if w.setup.Uniform {
		return w.setup.Latency
	}
	distance := (math.Abs(a.x-b.x) + math.Abs(a.y-b.y)) / 2
	return time.Duration(float64(w.setup.Latency) * (0.05 + distance + l.dice.Float64()/10))
}

// transit returns how long one packet takes, with the hardware's jitter and loss.
func (l *lane) transit(a, b place) time.Duration {
	latency := l.latency(a, b)
	return latency + l.w.setup.hardware.Delay(l.dice.Rand, 2*latency)
}

// conn is one process's end of a connection.
type conn struct {
	peer    *Node
	process *process      // the peer's, when the connection was made
	clear   time.Duration // when the last frame sent will arrive; the next cannot pass it
	queued  int           // bytes sent that the peer has left unread
	used    time.Duration // when a frame last went either way
	kept    bool          // the peer is no stranger
	waiting int           // frames in its own host's tunnel
	// Of what comes in: the bytes that were read for one turn, and the frames that must wait for a later one.
	turn, share int
	stall       *stall
	pausedUntil time.Duration
	host        quota.Host // the peer's: each node has an address of its own
}

// cut stops what one group of nodes sends to all the others, or hears from them.
type cut struct {
	inside     map[*Node]bool
	mute, deaf bool
}

func (f *fabric) blocked(from, to *Node) bool {
	for _, c := range f.cuts {
		if c.inside[from] != c.inside[to] && (c.inside[from] && c.mute || c.inside[to] && c.deaf) {
			return true
		}
	}
	return false
}

// send carries a frame as the transport would: over the open connection to its
// key, or else over a new one to its endpoint.
func (n *Node) send(send core.Send) {
	w, h, key, data := n.w, n.host, send.To.Key, send.Data
	if len(data) > core.MaxFrame && !n.hostile {
		h.report(Liveness, "%v sent a frame of %d bytes", n, len(data))
	}
	if key == n.Contact.Key {
		n.input(core.Frame{From: key, Data: data})
		return
	}
	c := n.conns[key]
	if c == nil {
		if c = n.connect(send.To); c == nil {
			return
		}
	}
	if c.used = h.now; send.Near && !c.kept {
		c.kept, n.kept = true, n.kept+1
	}
	if !n.roomFor(c, len(data)) {
		h.figures.Dropped++
		return
	}
	h.figures.Frames++
	h.figures.Bytes += len(data)
	h.countFrame(data)
	if h.dice.chance(w.fabric.weather.Loss) {
		return
	}
	if !n.tunnelled() {
		n.transmit(n.process, c, data, 0, 0)
		return
	}
	p, packets, sent := n.process, int64(1), h.now
	if c.waiting++; c.waiting > 1 {
		packets = 0 // it shares a segment with one that has yet to leave
	}
	n.payForPackets(packets, func() {
		if c.waiting--; n.process == p {
			n.transmit(p, c, data, packets, h.now-sent)
		}
	})
}

// transmit puts a frame on the line, after it has queued for some time. Its receiver pays for so many packets.
func (n *Node) transmit(p *process, c *conn, data []byte, packets int64, queued time.Duration) {
	w, h := n.w, n.host
	at := max(n.leaves(len(data))+h.transit(n.place, c.peer.place), c.clear)
	c.clear = at
	if h.dice.chance(w.fabric.weather.Reordering) {
		at += h.dice.between(0, w.fabric.weather.Delay)
	}
	arrive := func() { c.peer.arrive(n, p, c, data) }
	if n.tunnelled() {
		deliver := arrive
		arrive = func() { c.peer.throughTunnel(packets, queued, deliver) }
	}
	if w.saboteur != nil && !w.saboteur.intercept(n, c.peer, data, arrive) {
		return
	}
	h.post(c.peer.host, at, arrive)
	if h.dice.chance(w.fabric.weather.Duplication) {
		h.post(c.peer.host, at+h.dice.between(0, w.fabric.weather.Delay), arrive)
	}
}

// leaves returns when a frame will have left the node's line, behind those that it has sent already.
func (n *Node) leaves(size int) time.Duration {
	if n.w.setup.Uplink == 0 {
		return n.host.now
	}
	n.lineFree = max(n.lineFree, n.host.now) + time.Duration(size)*time.Second/time.Duration(n.w.setup.Uplink)
	return n.lineFree
}

// arrive takes a frame that another node's process has sent over its end of a connection.
func (n *Node) arrive(from *Node, p *process, c *conn, data []byte) {
	w, h := n.w, n.host
	reset := func(after time.Duration) {
		at := h.now + after
		h.reach(from.host, func() { from.lose(p, n.Contact.Key, c, at) })
	}
	if n.dark || w.fabric.blocked(from, n) {
		reset(giveUp)
		return
	}
	var in *conn
	if n.process == c.process {
		in = n.conns[from.Contact.Key]
	}
	if in == nil { // this end has closed
		reset(h.latency(n.place, from.place))
		return
	}
	in.used = h.now
	h.record(from.index, n.index, data)
	w.traceFrame(from, n, data)
	w.onlyNew.checkFrame(from, n, data)
	n.receive(from, p, c, in, data)
}

// dial returns the process that proves a contact's key at its endpoint, or else how long it takes to fail.
func (n *Node) dial(contact chain.Contact) (*Node, time.Duration) {
	w := n.w
	listeners := w.fabric.listeners[contact.Endpoint]
	if len(listeners) == 0 {
		return nil, turnTime
	}
	to := listeners[n.index%len(listeners)] // twins share an endpoint, and each gets some of the callers
	trip := n.host.latency(n.place, to.place)
	switch {
	case to.dark || w.fabric.blocked(n, to) || w.fabric.blocked(to, n) || to.Up() && to.paused:
		return nil, giveUp
	case !to.Up() || to.Contact.Key != contact.Key:
		return nil, 2 * trip
	}
	return to, handshake * trip
}

func (n *Node) connect(contact chain.Contact) *conn {
	h, p := n.host, n.process
	to, took := n.dial(contact)
	if to == nil {
		n.lose(p, contact.Key, nil, h.now+took)
		return nil
	}
	h.figures.Handshakes++
	h.count(Handshake)
	c := &conn{peer: to, process: to.process, clear: h.now + took + took/handshake, used: h.now}
	back := &conn{peer: n, process: p, clear: c.clear, used: c.clear}
	h.reach(to.host, func() {
		to.payForPackets(workload.ConnectionPackets, nil)
		c.process.accept(back)
		to.trim(c.process)
	})
	n.payForPackets(workload.ConnectionPackets, nil)
	p.conns[contact.Key] = c
	p.owed[cost.Handshake]++
	n.trim(p)
	return c
}

// accept takes a new connection, unless it has a live one from the same key.
func (p *process) accept(c *conn) {
	p.owed[cost.Handshake]++
	if old := p.conns[c.peer.Contact.Key]; old == nil || old.peer.process != old.process {
		p.forget(c.peer.Contact.Key)
		p.conns[c.peer.Contact.Key] = c
	}
}

// trim closes the idlest connections, while a process has too many of either kind. The goodbye takes no time here.
func (n *Node) trim(p *process) {
	if now := n.host.now; now >= p.idleFrom { // or a node that thousands call would go through them all for each
		p.idleFrom = n.trimBy(p, len(p.conns)-p.kept-cmp.Or(n.w.setup.hardware.Strangers, core.Strangers), false)
	}
	n.trimBy(p, p.kept-core.Near, true)
}

// trimBy returns a time before which none of that kind will be idle.
func (n *Node) trimBy(p *process, excess int, kept bool) (idleFrom time.Duration) {
	if excess <= 0 {
		return 0
	}
	conns := slices.DeleteFunc(slices.Collect(maps.Values(p.conns)), func(c *conn) bool { return c.kept != kept })
	slices.SortFunc(conns, func(a, b *conn) int { return cmp.Or(cmp.Compare(a.used, b.used), a.peer.index-b.peer.index) })
	now := n.host.now
	for _, c := range conns[:excess] {
		if now-c.used > core.StrangerIdle && c.clear < now && c.queued == 0 {
			n.host.reach(c.peer.host, func() { n.hearGoodbye(p, c) })
		}
	}
	return min(conns[0].used, now) + core.StrangerIdle
}

// hearGoodbye closes both ends of a process's connection, from the peer's side, unless the peer has just used it.
func (n *Node) hearGoodbye(p *process, c *conn) {
	h := c.peer.host
	if back := c.process.conns[n.Contact.Key]; back != nil && back.process == p {
		if h.now-back.used <= core.StrangerIdle {
			return
		}
		c.process.forget(n.Contact.Key)
	}
	h.reach(n.host, func() {
		if key := c.peer.Contact.Key; p.conns[key] == c {
			p.forget(key)
		}
	})
}

// forget drops a connection, with all that is queued for it.
func (p *process) forget(peer quorum.PublicKey) {
	if c := p.conns[peer]; c != nil {
		if p.queued -= c.queued; c.kept {
			p.kept--
		}
		delete(p.conns, peer)
	}
}

// lose tells a process, at some time, that a connection broke or, if c is nil, could not be made.
func (n *Node) lose(p *process, peer quorum.PublicKey, c *conn, at time.Duration) {
	if n.process != p || p.losing[peer] {
		return
	}
	p.losing[peer] = true
	n.host.at(at, func() {
		if n.process != p {
			return
		}
		delete(p.losing, peer)
		if p.conns[peer] == c {
			p.forget(peer)
		}
		n.input(core.Lost{Peer: peer})
	})
}

func (n *Node) probe(contact chain.Contact) {
	p := n.process
	if to, took := n.dial(contact); to != nil {
		n.host.after(took, func() {
			if n.process == p {
				n.input(core.Reached{Contact: contact})
			}
		})
	}
}

// hangUp tells the peers and clients of a process that has ended, unless its machine is dark.
func (f *fabric) hangUp(n *Node, p *process) {
	if n.dark {
		return
	}
	byPeer := func(a, b *conn) int { return cmp.Compare(a.peer.index, b.peer.index) }
	for _, c := range slices.SortedFunc(maps.Values(p.conns), byPeer) {
		if back := c.process.conns[n.Contact.Key]; back != nil && back.process == p && !f.blocked(n, c.peer) {
			c.peer.lose(c.process, n.Contact.Key, back, f.w.now+f.w.latency(n.place, c.peer.place))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.calls)) {
		p.calls[id].answer(call.Refused{Reason: errDisconnected}, true)
	}
}

func (f *fabric) cut(nodes []*Node, mute, deaf bool) *Outage {
	c := &cut{map[*Node]bool{}, mute, deaf}
	for _, n := range nodes {
		c.inside[n] = true
	}
	f.cuts = append(f.cuts, c)
	return f.w.outage(nodes, func() {
		f.w.log.Info("sim: heal", "nodes", nodes)
		f.cuts = slices.DeleteFunc(f.cuts, func(other *cut) bool { return other == c })
	})
}

// nodeAt returns the node that serves an API, if any. Of twins, it is the first.
func (f *fabric) nodeAt(api string) *Node {
	for i := len(f.w.nodes) - 1; api == bootstrap && i >= 0; i-- {
		if n := f.w.nodes[i]; n.Up() && !n.hostile {
			return n
		}
	}
	if listeners := f.listeners[api]; len(listeners) > 0 {
		return listeners[0]
	}
	return nil
}
