package sim

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/core"
)

var errDisconnected = errors.New("the connection to the node broke")

// exchange is one call. Applications reach every node whatever the weather
// and the partitions, and each call keeps its order in both directions.
type exchange struct {
	app      *App
	node     *Node
	process  *process
	id       call.ID
	up, down time.Duration // when the last thing sent each way arrives
	closed   bool          // the application no longer listens
	hear     func(call.Event)
}

// call starts a call. A broken connection is heard as a refusal; a dark or paused node just says nothing.
func (a *App) call(node *Node, request call.Request, hear func(call.Event)) *exchange {
	x := &exchange{app: a, node: node, process: node.process, id: a.w.newCall(), hear: hear}
	if node.Up() {
		node.calls[x.id] = x
		x.say(request)
	} else if !node.dark {
		x.answer(call.Refused{Reason: errDisconnected}, true)
	}
	return x
}

func (x *exchange) say(request call.Request) {
	w := x.app.w
	x.up = max(x.up, w.now+w.latency(x.app.place, x.node.place))
	w.at(x.up, func() {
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
	w := x.app.w
	x.down = max(x.down, w.now+w.latency(x.node.place, x.app.place))
	w.at(x.down, func() {
		if !x.closed {
			x.closed = last
			x.hear(event)
		}
	})
}

func (n *Node) reply(reply call.Reply) {
	if x := n.calls[reply.Call]; x != nil {
		if reply.Last {
			delete(n.calls, reply.Call)
		}
		n.host.observe(func() { x.answer(reply.Event, reply.Last) })
	}
}
