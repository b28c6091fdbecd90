package sim

import (
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/dedup"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// idleConnection is how long the real client's transport keeps a connection that it does not use.
const idleConnection = 2 * time.Minute

// client is the simulator's driver of the production clientcore.Machine, as package client is the real
// one. It runs on its host's lane, and shows the world what it hears and concludes through observe.
type client struct {
	caller
	name    string
	machine *clientcore.Machine
	inbox   []clientcore.Input
	busy    bool // a turn is queued, or not yet paid for
	away    bool // it takes no turns
	wakeAt  time.Duration
	owed    cost.Work // to be charged with the next turn
	calls   map[call.ID]*clientCall
	conns   map[*Node]*clientConn
	via     *Node // to which it last gave a message
	memory  disk  // of its verifier
	learned learning
	// keep, unless nil, takes the records and syncs of a turn. Such a client's streams are not in the post's books.
	keep func(*clientcore.Effects)
	// downlink, unless zero, is how many bytes of mail its line brings in a second. It is in use until lineFree.
	downlink int
	lineFree time.Duration
}

// clientCall is a call of the machine's.
type clientCall struct {
	*exchange
	request call.Request
	asked   time.Duration       // when the machine made the request
	unread  []clientcore.Answer // that the machine has not yet asked for
	wanted  bool
	waits   int                    // how often the node has said to
	more    bool                   // the node waits to be told that its last Mail was taken
	served  map[mail.Stream]uint64 // by a Read
}

// clientConn is a client's connection to a process, which all its calls there share.
type clientConn struct {
	process     *process
	ready, used time.Duration
}

// listener is the Owner of a stream or a task. It hears results where the world's records may be changed.
type listener interface{ hear(clientcore.Result) }

func (w *World) newClient(name string, from caller, table func() *dedup.Memory, config clientcore.Config) *client {
	c := &client{caller: from, name: name, wakeAt: never, calls: map[call.ID]*clientCall{}, conns: map[*Node]*clientConn{}}
	config.Network, config.Entropy, config.Log = from.host.network, w.dice.Uint64(), w.logger(name)
	c.memory.Memory = w.pool.NewMemory()
	config.Memory = &c.memory
	build := func() {
		if table != nil {
			c.memory.Memory = table().Clone()
		}
		c.machine = must(clientcore.New(config, w.Now()))
	}
	if w.unbuilt != nil {
		w.unbuilt = append(w.unbuilt, build)
	} else {
		build()
	}
	return c
}

// together makes the machines of all the clients that open makes, afterwards and in parallel.
func (w *World) together(open func()) {
	w.unbuilt = []func(){}
	open()
	builds := w.unbuilt
	w.unbuilt = nil
	inParallel(len(builds), w.scheduler.threads(), func(i int) { builds[i]() })
}

func (c *client) input(inputs ...clientcore.Input) {
	c.inbox = append(c.inbox, inputs...)
	c.queueTurn()
}

func (c *client) queueTurn() {
	if !c.busy && !c.away {
		c.busy = true
		c.host.after(0, func() { c.host.run(c.turn) })
	}
}

// Away stops an application's client, as when its computer sleeps. Its calls break, and it goes on from there on healing.
func (a *App) Away() *Outage {
	a.w.note("application away", "app", a)
	a.away = true
	for _, id := range slices.Sorted(maps.Keys(a.calls)) {
		a.calls[id].hangUp()
		delete(a.calls, id)
		a.input(clientcore.Answer{Call: id, Err: errDisconnected})
	}
	return a.w.outage(nil, func() {
		a.away = false
		a.queueTurn()
	})
}

// turn runs the machine until it has no check left. The effects follow once that is paid for.
func (c *client) turn(work *cost.Work) func() {
	*work, c.owed = c.owed, cost.Work{}
	var turns []clientcore.Effects
	began, now := c.host.now, c.host.Now()
	for len(turns) == 0 || len(c.inbox) > 0 {
		for _, in := range c.inbox {
			c.machine.Step(now, in)
		}
		effects := c.machine.Flush(now)
		c.inbox, turns = nil, append(turns, effects)
		for _, check := range effects.Checks {
			check.Run()
			c.inbox = append(c.inbox, check)
		}
		work[cost.Call] += int64(len(effects.Calls))
	}
	c.memory.open = nil // nothing is ever undone
	c.host.w.ledger.watchDisk(c.host, c.name, &c.memory, c.machine.Verifier)
	return func() {
		for i := range turns {
			c.carryOut(&turns[i], began)
		}
		c.wakeBy(turns[len(turns)-1].WakeAt)
		c.busy = false
		if len(c.inbox) > 0 {
			c.queueTurn()
		}
	}
}

func (c *client) wakeBy(t time.Time) {
	if t.IsZero() {
		c.wakeAt = never
		return
	}
	at := t.Sub(c.host.w.epoch)
	if at == c.wakeAt && at > c.host.now {
		return
	}
	c.wakeAt = at
	c.host.at(at, func() {
		if c.wakeAt == at {
			c.queueTurn() // if one is under way, it sets this again
		}
	})
}

func (c *client) carryOut(effects *clientcore.Effects, asked time.Duration) {
	if c.keep != nil {
		c.keep(effects)
	}
	for _, request := range effects.Calls {
		c.start(request, asked)
	}
	for _, id := range effects.Resumes {
		if x := c.calls[id]; x != nil {
			c.resume(x)
		}
	}
	for _, id := range effects.Hangups {
		if x := c.calls[id]; x != nil {
			x.hangUp()
			delete(c.calls, id)
		}
	}
	for _, result := range effects.Results {
		c.conclude(result)
	}
}

// conclude hands a result to whoever keeps its record.
func (c *client) conclude(result clientcore.Result) {
	var owner any
	switch r := result.(type) {
	case clientcore.Certified:
		owner = r.Stream.Owner
	case clientcore.Accepted:
		owner = r.Stream.Owner
	case clientcore.Delivered:
		owner = r.Stream.Owner
	case clientcore.Abandoned:
		owner = r.Stream.Owner
	case clientcore.Arrived:
		owner = r.Task.Owner
	case clientcore.Finished:
		owner = r.Task.Owner
	case clientcore.Judged:
		c.checkVerdict(r)
	}
	if l, ok := owner.(listener); ok {
		c.host.observe(func() { l.hear(result) })
	}
}

// bootstrap is a name that the network's operator keeps pointing at the newest honest node that runs.
// Without one, an application could not find a network in which every node that it knew had been replaced.
const bootstrap = "bootstrap"

func (c *client) start(request clientcore.Call, asked time.Duration) {
	node := c.host.w.fabric.nodeAt(request.To.API)
	if node == nil {
		c.input(clientcore.Answer{Call: request.ID, Err: errDisconnected})
		return
	}
	if _, sends := request.Request.(call.Send); sends {
		c.via = node
	}
	x := &clientCall{request: request.Request, asked: asked, wanted: true}
	c.traceCall("sim: calls", node, request.ID, request.Request)
	hear := func(event call.Event, last bool) {
		c.traceCall("sim: hears", node, request.ID, event)
		c.receive(request.ID, x, event, last)
	}
	if open := c.halfOpen(node); len(open) > 0 {
		x.exchange = c.reset(node, open, hear)
	} else {
		ready, connects := c.connect(node)
		x.exchange = c.dial(node, x.request, ready, connects, hear)
	}
	c.calls[request.ID] = x
}

// halfOpen returns the calls that still seem open at a node that has restarted since they were made.
// The real client has one connection to each node (mux.Pool), so its next call goes the same way.
func (c *client) halfOpen(node *Node) (open []*exchange) {
	if conn := c.conns[node]; conn == nil || conn.process == node.process || !node.Up() {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(c.calls)) {
		if x := c.calls[id].exchange; x.node == node && !x.closed {
			open = append(open, x)
		}
	}
	return open
}

// connect returns when a call can reach a node at the soonest, and whether it takes a new connection.
func (c *client) connect(node *Node) (ready time.Duration, connects bool) {
	now, conn := c.host.now, c.conns[node]
	connects = conn == nil || conn.process != node.process || now-conn.used > idleConnection
	if connects {
		conn = &clientConn{process: node.process, ready: now + 3*c.host.latency(c.place, node.place)}
		c.conns[node] = conn
		c.owed[cost.Dial]++
	}
	conn.used = now
	return conn.ready, connects
}

// receive queues an event as the real transport would give it: a refusal is an error, and so is the end of a stream.
func (c *client) receive(id call.ID, x *clientCall, event call.Event, last bool) {
	c.owed[cost.Reply]++
	if !x.node.hostile && c.keep == nil {
		c.checkAnswer(x, event)
	}
	refused, failed := event.(call.Refused)
	if failed {
		x.unread = append(x.unread, clientcore.Answer{Call: id, Err: refused.Reason})
	} else {
		x.unread = append(x.unread, clientcore.Answer{Call: id, Event: event})
	}
	if last && !failed {
		x.unread = append(x.unread, clientcore.Answer{Call: id, Err: io.EOF})
	}
	c.feed(x)
}

func (c *client) resume(x *clientCall) {
	if x.more {
		x.say(call.More{})
	}
	x.wanted = true
	c.feed(x)
}

// feed gives the machine a call's next answer, if it wants one.
func (c *client) feed(x *clientCall) {
	if !x.wanted || len(x.unread) == 0 {
		return
	}
	answer := x.unread[0]
	x.unread, x.wanted = x.unread[1:], false
	_, x.more = answer.Event.(call.Mail)
	if answer.Err != nil || !clientcore.Streams(x.request) {
		x.hangUp()
		delete(c.calls, answer.Call)
	}
	if page, ok := answer.Event.(call.Mail); ok && c.downlink > 0 {
		bytes := 0
		for _, run := range page.Runs {
			for i := range run.Messages {
				bytes += len(run.Messages[i].Payload)
			}
		}
		c.trickle(answer, bytes)
		return
	}
	c.input(answer)
}

// trickle gives the machine an answer once its bytes have crossed a slow line, which the calls share by packets.
func (c *client) trickle(answer clientcore.Answer, bytes int) {
	piece := min(bytes, 1400)
	c.lineFree = max(c.lineFree, c.host.now) + time.Duration(piece)*time.Second/time.Duration(c.downlink)
	c.host.at(c.lineFree, func() {
		switch {
		case c.calls[answer.Call] == nil || c.away:
		case piece == bytes:
			c.input(clientcore.Arriving{Call: answer.Call, Bytes: piece}, answer)
		default:
			c.input(clientcore.Arriving{Call: answer.Call, Bytes: piece})
			c.trickle(answer, bytes-piece)
		}
	})
}
