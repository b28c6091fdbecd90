package sim

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/dedup"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/quorum"
)

// note logs and counts a fault.
func (w *World) note(kind string, args ...any) {
	w.figures.count(kind, 1)
	w.log.Info("sim: "+kind, args...)
}

// Nodes returns the nodes that are running and mean to stay.
func (w *World) Nodes() []*Node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *Node) bool { return !n.Up() || n.leaving })
}

func (w *World) anyNode() *Node {
	for range 100 {
		if n := pick(w.dice, w.nodes); n.Up() {
			return n
		}
	}
	return w.nodes[0]
}

// seeds returns what an operator might find in a list of running nodes.
func (w *World) seeds() []chain.Contact {
	return []chain.Contact{w.anyNode().Contact, w.anyNode().Contact}
}

// Join starts a newcomer.
func (w *World) Join() *Node { return w.JoinUnder(address.Prefix{}) }

// JoinUnder starts a newcomer that draws its address under a prefix, if the network is open.
func (w *World) JoinUnder(prefix address.Prefix) *Node {
	n := w.addNode(quorum.NewSecret(w.dice.seed()), w.endpoint(len(w.nodes)), w.pool.NewMemory())
	n.aim = prefix
	w.note("join", "node", n)
	n.Start()
	return n
}

// Leave asks a node to hand over its place.
func (n *Node) Leave() {
	n.w.note("leave", "node", n)
	if n.leaving = true; n.Up() {
		n.input(core.Leave{})
	}
	if w := n.w; w.enemy.besieged {
		for _, head := range w.ledger.heads {
			w.enemy.ease(head)
		}
	}
}

// Crash ends a node for good.
func (n *Node) Crash() {
	n.w.note("crash", "node", n)
	n.stop(n.w.dice.chance(0.5))
	n.gone = true
}

// Outage is a fault that ends. It gives more time to the messages that meet it.
type Outage struct {
	w     *World
	nodes []*Node
	undo  func()
}

func (w *World) outage(nodes []*Node, undo func()) *Outage {
	o := &Outage{w, nodes, undo}
	w.outages = append(w.outages, o)
	w.deadlines.disturb(nodes)
	return o
}

// Heal ends the outage, if it has not ended.
func (o *Outage) Heal() {
	if i := slices.Index(o.w.outages, o); i >= 0 {
		o.w.outages = slices.Delete(o.w.outages, i, i+1)
		o.w.deadlines.disturb(o.nodes)
		o.undo()
	}
}

// For ends the outage after a while.
func (o *Outage) For(d time.Duration) { o.w.after(d, o.Heal) }

func (w *World) stopAll(nodes []*Node, dark bool) *Outage {
	for _, n := range nodes {
		n.stop(dark)
	}
	return w.outage(nodes, func() {
		for _, n := range nodes {
			n.restart()
		}
	})
}

func (n *Node) restart() {
	if !n.gone {
		n.Start()
	}
}

// Kill ends processes without warning, and restarts them on healing. Unsynced writes may be lost.
func (w *World) Kill(nodes ...*Node) *Outage {
	w.note("kill", "nodes", nodes)
	return w.stopAll(nodes, false)
}

// PowerOff is like Kill, but connections are not closed and nothing answers.
func (w *World) PowerOff(nodes ...*Node) *Outage {
	w.note("power loss", "nodes", nodes)
	return w.stopAll(nodes, true)
}

// Pause freezes processes, with their connections open.
func (w *World) Pause(nodes ...*Node) *Outage {
	w.note("pause", "nodes", nodes)
	for _, n := range nodes {
		if n.Up() {
			n.paused = true
		}
	}
	return w.outage(nodes, func() {
		for _, n := range nodes {
			n.resume()
		}
	})
}

func (n *Node) resume() {
	if n.Up() && n.paused {
		n.paused = false
		n.release()
		n.turnBy(n.w.now)
	}
}

// Partition cuts nodes off from all others. Applications still reach both sides.
func (w *World) Partition(nodes ...*Node) *Outage {
	w.note("partition", "nodes", nodes)
	return w.fabric.cut(nodes, true, true)
}

// OneWay loses what nodes send to all others if mute is set, and otherwise what they are sent.
func (w *World) OneWay(mute bool, nodes ...*Node) *Outage {
	w.note("one-way cut", "mute", mute, "nodes", nodes)
	return w.fabric.cut(nodes, mute, !mute)
}

// Storm makes the network lose, repeat and reorder frames.
func (w *World) Storm(weather Weather) *Outage {
	w.note("bad weather", "weather", weather)
	w.fabric.weather = weather
	return w.outage(nil, func() {
		w.log.Info("sim: fair weather")
		w.fabric.weather, w.deadlines.stormy = Weather{}, w.now
	})
}

// SlowDisk makes each of a node's syncs take longer.
func (n *Node) SlowDisk(by time.Duration) *Outage {
	n.w.note("slow disk", "node", n, "by", by)
	n.drag += by
	return n.w.outage([]*Node{n}, func() { n.drag -= by })
}

// AtWrite calls fail in a later turn of the node's that writes, after letting so many pass.
// If commit is false that turn is lost and nothing from it leaves, as when a
// write is torn or finds the disk full. Fail must stop the node.
func (n *Node) AtWrite(writes int, commit bool, fail func()) {
	n.trap = &trap{writes, commit, fail}
}

// RollBack gives a stopped node the disk that it had at its last Backup, or at first.
func (n *Node) RollBack() {
	n.w.note("rolled-back disk", "node", n)
	n.replaceDisk(n.backup.Clone())
	n.w.post.synced(n, n.copied)
}

// Backup copies the node's disk, for RollBack.
func (n *Node) Backup() {
	n.backup, n.copied = n.disk.settled().Clone(), slices.Clone(n.disk.unsynced)
}

// Wipe gives a stopped node an empty disk, as after the store has found a flipped bit.
func (n *Node) Wipe() {
	n.w.note("empty disk", "node", n)
	n.replaceDisk(n.w.pool.NewMemory())
}

func (n *Node) replaceDisk(store *dedup.Memory) {
	n.learnFrom(store)
	n.disk, n.forgot, n.restored, n.replaced = &disk{Memory: store}, n.w.now, true, true
	n.everReplaced = true
}

// Move gives a node a new endpoint, or one that it had before. If it is running,
// its connections break, and it is told at once.
func (n *Node) Move(endpoint string) {
	w := n.w
	w.note("move", "node", n, "to", endpoint)
	delete(w.fabric.listeners, n.Contact.Endpoint)
	w.fabric.listeners[endpoint], n.former = []*Node{n}, append(n.former, n.Contact)
	n.Contact.Endpoint, n.Contact.API = endpoint, endpoint
	if n.Up() {
		w.fabric.hangUp(n, n.process)
		for key, c := range n.conns {
			if back := c.process.conns[n.Contact.Key]; back != nil && back.process == n.process {
				c.process.forget(n.Contact.Key) // as the transport does when the node dials again
			}
			n.forget(key)
		}
		n.input(core.Moved{Endpoint: endpoint, API: endpoint, IPv4: ip(n.index)})
	}
}

// Skew sets how far a node's clock is from the true time.
func (n *Node) Skew(by time.Duration) {
	n.w.note("clock skew", "node", n, "by", by)
	if n.skew = by; n.Up() {
		n.turnBy(n.w.now)
	}
}

// WrongClock puts a node's clock further out than the network allows, and right again on healing.
func (n *Node) WrongClock(by time.Duration) *Outage {
	n.Skew(by)
	return n.w.outage([]*Node{n}, func() { n.Skew(0) })
}

// fit reports whether no outage has a hold on a node, other than a cut.
func (n *Node) fit() bool {
	if !n.Up() || n.paused {
		return false
	}
	return n.drag == 0 && !n.room.Full && n.skew.Abs() <= n.w.Network.Params.Skew
}

// Twin starts a second copy of a node from a copy of its disk. Each runs the
// honest code and gets some of the peers, so together they equivocate.
func (n *Node) Twin() {
	w := n.w
	twin := w.addNode(n.secret, n.Contact.Endpoint, n.disk.settled().Clone())
	twin.signer, n.twin = n.signer, twin
	w.note("twin", "node", n, "twin", twin)
	n.hostile, twin.hostile = true, true
	twin.Start()
	n.stop(false) // so that the peers dial again
	n.Start()
}

// faulty reports whether a node counts toward the third that may be hostile.
// One that lost its disk does until its section has had time to replace or repair it.
func (n *Node) faulty() bool {
	return n.attacking() || n.forgot >= 0 && (!n.Up() || n.w.now-n.forgot < 2*n.w.Network.Params.Silence)
}

// useless reports whether a section cannot count on a member for progress, even after healing.
func (n *Node) useless() bool { return n.gone || n.faulty() || n.misplaced() }

// misplaced reports whether a node that lost its disk still has a seat in which it does not count.
func (n *Node) misplaced() bool {
	blank := func(e *entry) bool { return e.Roster.Has(n.Contact.Key) && n.blank(e) }
	return n.forgot >= 0 && slices.ContainsFunc(n.w.ledger.heads, func(head *entry) bool {
		return blank(head) || !head.active && slices.ContainsFunc(head.parents, blank)
	})
}

// Anchor reports whether the node is one of the network's anchors.
func (n *Node) Anchor() bool { return n.anchor }
