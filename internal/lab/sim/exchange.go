package sim

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

var errDisconnected = errors.New("the connection to the node broke")

// pausedPoll is how often a ping looks whether its paused node has woken.
const pausedPoll = 50 * time.Millisecond

// caller is where calls come from: a client, or the simulator itself.
type caller struct {
	host  *host
	place place
}

// exchange is one call. Callers reach every node whatever the weather
// and the partitions, and each call keeps its order in both directions.
type exchange struct {
	from    *caller
	node    *Node
	process *process // the node's when the call began
	id      call.ID
	// The caller's lane owns these.
	up     time.Duration // when the last thing sent to the node arrives
	closed bool          // the caller no longer listens
	hear   func(event call.Event, last bool)
	// The node's lane owns this.
	down time.Duration // when the last thing sent back arrives
}

// call starts a call of the simulator's own, whose events are heard where the world's records may be changed.
func (c *caller) call(node *Node, request call.Request, hear func(call.Event)) *exchange {
	return c.dial(node, request, 0, false, func(event call.Event, _ bool) { c.host.observe(func() { hear(event) }) })
}

// dial starts a call that reaches the node no sooner than some time, and for which the node may have to take
// a new connection. A broken connection is heard as a refusal; a dark or paused node just says nothing.
func (c *caller) dial(node *Node, request call.Request, earliest time.Duration, connects bool, hear func(call.Event, bool)) *exchange {
	x := &exchange{from: c, node: node, process: node.process, id: c.host.newCall(), up: earliest, hear: hear}
	x.toNode(func() {
		switch {
		case x.process != nil && node.process == x.process:
			node.answerCall(x, request, connects)
		case !node.dark:
			x.answer(call.Refused{Reason: errDisconnected}, true)
		}
	})
	return x
}

// reset starts a call on a connection whose process is gone. Unless the node is still dark, that breaks the
// connection, which ends the call and all others that were open on it.
func (c *caller) reset(node *Node, open []*exchange, hear func(call.Event, bool)) *exchange {
	x := &exchange{from: c, node: node, id: c.host.newCall(), hear: hear}
	x.toNode(func() {
		if node.dark {
			return
		}
		for _, broken := range append(open, x) {
			broken.answer(call.Refused{Reason: errDisconnected}, true)
		}
	})
	return x
}

func (n *Node) answerCall(x *exchange, request call.Request, connects bool) {
	n.calls[x.id] = x
	if connects {
		n.owed[cost.Dial]++
	}
	if _, ping := request.(call.Ping); ping {
		n.answerPing(x)
	} else {
		n.input(core.Call{ID: x.id, Request: request})
	}
}

// answerPing takes a core, but no turn.
func (n *Node) answerPing(x *exchange) {
	p := x.process
	if n.process != p || p.calls[x.id] == nil {
		return
	}
	if p.paused {
		n.host.after(pausedPoll, func() { n.answerPing(x) })
		return
	}
	n.run(func(work *cost.Work) func() {
		work[cost.Call], work[cost.Reply] = 1, 1
		work[cost.Dial], p.owed[cost.Dial] = p.owed[cost.Dial], 0
		return func() {
			if n.process == p {
				n.reply(call.Reply{Call: x.id, Event: call.Pong{}, Last: true})
			}
		}
	})
}

func (x *exchange) toNode(arrive func()) {
	h := x.from.host
	x.up = max(x.up, h.now+h.transit(x.from.place, x.node.place))
	h.post(x.node.host, x.up, arrive)
}

// say continues a call.
func (x *exchange) say(request call.Request) {
	x.toNode(func() {
		if x.process == nil || x.node.process != x.process || x.process.calls[x.id] == nil {
			return
		}
		if _, last := request.(call.Hangup); last {
			delete(x.process.calls, x.id)
		}
		x.node.input(core.Call{ID: x.id, Request: request})
	})
}

func (x *exchange) hangUp() {
	if x != nil && !x.closed {
		x.closed = true
		x.say(call.Hangup{})
	}
}

func (x *exchange) answer(event call.Event, last bool) {
	h := x.node.host
	x.down = max(x.down, h.now+h.transit(x.node.place, x.from.place))
	h.post(x.from.host, x.down, func() {
		if !x.closed {
			x.closed = last
			x.hear(event, last)
		}
	})
}

func (n *Node) reply(reply call.Reply) {
	if x := n.calls[reply.Call]; x != nil {
		if reply.Last {
			delete(n.calls, reply.Call)
		}
		x.answer(reply.Event, reply.Last)
	}
}
