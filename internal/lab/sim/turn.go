package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
)

// This file is the simulator's driver. A node that has input, or a timer that is due, queues for one of
// its host's cores, and goes on gathering input meanwhile. Its turn's effects leave once it is paid for.

func (n *Node) input(in core.Input) {
	n.inbox = append(n.inbox, in)
	n.arrived = append(n.arrived, n.host.now)
	n.turnBy(n.host.now + turnTime)
}

// stampWaits tells the peers' frames how long they have waited for the turn that now begins, beyond the time to gather.
func (n *Node) stampWaits() {
	for i, at := range n.arrived {
		waited := n.host.now - at - turnTime
		if n.host.speed > 0 {
			waited = max(waited, 1) // a machine takes no note of a turn without any wait, and a real one has none such
		}
		if frame, ok := n.inbox[i].(core.Frame); ok && waited > 0 && frame.From != n.Contact.Key {
			frame.Waited = waited
			n.inbox[i] = frame
		}
	}
	n.arrived = n.arrived[:0]
}

func (n *Node) turnBy(at time.Duration) {
	p := n.process
	if at >= p.turnAt {
		return
	}
	p.turnAt = at
	n.host.at(at, func() {
		if n.process == p && p.turnAt == at {
			p.turnAt = never
			n.queueTurn()
		}
	})
}

// runnable reports whether a process may take a turn.
func (p *process) runnable() bool { return !p.paused && p.backlog <= core.MaxUnsynced }

func (n *Node) queueTurn() {
	p := n.process
	if p.busy || !p.runnable() {
		return
	}
	p.busy = true
	n.run(func(work *cost.Work) func() {
		if n.process != p {
			return nil
		}
		if !p.runnable() {
			return func() { n.finishTurn(p, nil) }
		}
		*work, p.owed = p.owed, cost.Work{}
		n.countInputs(work)
		n.stampWaits()
		inputs := p.inbox
		if len(n.w.scheduler.lanes) > 0 && n.host.speed > 0 && work[cost.Byte] >= cmp.Or(n.w.setup.longTurn, longTurn) {
			p.inbox = nil
			n.readStalled()
			return n.inPieces(work, func() func() { return n.takeTurn(inputs) })
		}
		effects := n.takeTurn(inputs)
		clear(inputs)
		p.inbox = inputs[:0]
		n.readStalled()
		return effects
	})
}

func (n *Node) takeTurn(inputs []core.Input) (finish func()) {
	p := n.process
	effects, sprung := n.compute(inputs)
	n.countEffects(n.host.work, &effects)
	packets := n.host.work[cost.Call] + n.host.work[cost.Reply] + n.host.work[cost.Dial]*workload.ConnectionPackets
	p.unpaid = append(p.unpaid, effects)
	return func() {
		n.payForPackets(packets, nil) // those of its clients
		n.finishTurn(p, sprung)
	}
}

func (n *Node) countInputs(work *cost.Work) {
	work[cost.Turn]++
	for _, in := range n.inbox {
		switch in := in.(type) {
		case core.Frame:
			if in.From != n.Contact.Key {
				work[cost.FrameReceived]++
				work[cost.Byte] += int64(len(in.Data))
			}
		case core.Call:
			switch in.Request.(type) {
			case call.Hangup, call.More:
			default:
				work[cost.Call]++
			}
		}
	}
}

func (n *Node) countEffects(work *cost.Work, effects *core.Effects) {
	work[cost.Reply] += int64(len(effects.Replies))
	for i := range effects.Sends {
		if effects.Sends[i].To.Key != n.Contact.Key {
			work[cost.FrameSent]++
		}
	}
}

// compute runs the machine for a turn, and commits its writes. It also returns the trap, if that has sprung.
func (n *Node) compute(inputs []core.Input) (effects core.Effects, sprung *trap) {
	h, machine, now := n.host, n.machine, n.now()
	h.running = n
	if n.skew != n.toldSkew {
		machine.Step(now, core.ClockSet{By: n.skew - n.toldSkew})
		n.toldSkew = n.skew
	}
	if p := n.process; p.slowSync != 0 {
		machine.Step(now, core.Synced{Took: p.slowSync})
		p.slowSync = 0
	}
	if reading, due := n.utilization(); due {
		machine.Step(now, reading)
	}
	for _, in := range inputs {
		machine.Step(now, in)
	}
	effects = machine.Flush(now)
	h.running = nil
	h.figures.Turns++

	if t := n.trap; t != nil && len(n.disk.open) > 0 {
		if t.writes--; t.writes < 0 {
			sprung = t
		}
	}
	if sprung != nil && !sprung.commit {
		return core.Effects{}, sprung
	}
	if effects.Listed && n.w.placed {
		n.listedAt = new(effects.Place)
	}
	n.checkTurn(n.disk.commit(), effects.Sends, effects.Replies)
	return effects, sprung
}

// checkTurn shows the checkers what a turn wrote and sent. They do what they can on the lane.
func (n *Node) checkTurn(writes []write, sends []core.Send, replies []call.Reply) {
	w := n.w
	w.post.written(n, writes)
	w.ledger.watch(n)
	w.onlyNew.checkTurn(n, writes, sends)
	for _, reply := range replies {
		w.answers.checkReply(n, reply.Event)
	}
}

// finishTurn lets out the effects that have now been paid for. If the
// node has left or a trap has sprung, the process stays busy until it is ended.
func (n *Node) finishTurn(p *process, sprung *trap) {
	if n.process != p || p.ending {
		return
	}
	left := false
	for i := range p.unpaid {
		n.carryOut(&p.unpaid[i])
		left = left || p.unpaid[i].Left
	}
	clear(p.unpaid)
	p.unpaid = p.unpaid[:0]
	if p.busy = left || sprung != nil; p.busy {
		p.ending = true
		n.host.observe(func() { n.end(p, left, sprung) })
	} else if len(p.inbox) > 0 && p.thread.running {
		p.turnAt = never // it keeps its core, and that turn will set its timer again
		n.queueTurn()
	} else if len(p.inbox) > 0 && p.turnAt > n.host.now+turnTime {
		n.turnBy(n.host.now) // the inputs came while it was busy
	}
}

func (n *Node) end(p *process, left bool, sprung *trap) {
	if left && n.process == p {
		n.log.Info("sim: left")
		n.w.post.synced(n, n.disk.sync(n.disk.turns()))
		n.release()
		n.stop(false)
		n.gone, n.left = true, true
	}
	if sprung != nil {
		sprung.spring()
	}
}

func (n *Node) carryOut(effects *core.Effects) {
	for _, send := range effects.Sends {
		if send.Durable && len(n.disk.unsynced) > 0 {
			n.waiting = append(n.waiting, durable{send: send, turns: n.disk.turns()})
			n.backlog += len(send.Data) + core.FrameCost
		} else {
			n.send(send)
		}
	}
	held := func(reply call.Reply) bool { return reply.Durable && len(n.disk.unsynced) > 0 }
	for i, reply := range effects.Replies {
		if held(reply) {
			n.waiting, n.backlog = append(n.waiting, durable{reply: new(effects.Replies[i]), turns: n.disk.turns()}), n.backlog+core.FrameCost
		}
	}
	replies := slices.DeleteFunc(effects.Replies, held)
	n.startSync()
	for _, reply := range replies {
		n.reply(reply)
	}
	for _, pause := range effects.Pauses {
		n.stopReading(pause)
	}
	for _, contact := range effects.Probes {
		n.probe(contact)
	}
	if !effects.Left && !effects.WakeAt.IsZero() {
		n.turnBy(n.host.now + max(min(effects.WakeAt.Sub(n.now()), 24*time.Hour), turnTime))
	}
}

// longestUnsynced is how many turns a disk of a large world leaves unsynced.
// A reserve promises nothing, so what it takes to undo its writes would grow without end.
const longestUnsynced = 64

// startSync syncs all turns so far, as a group, if a frame waits for any of them.
func (n *Node) startSync() {
	h, p, turns := n.host, n.process, n.disk.turns()
	overdue := len(n.w.scheduler.lanes) > 0 && len(n.disk.unsynced) > longestUnsynced
	if p.syncing || len(p.waiting) == 0 && !overdue {
		return
	}
	p.syncing = true
	h.figures.Syncs++
	took := n.drag + h.dice.between(n.w.setup.Sync/2, n.w.setup.Sync*3/2) + n.w.setup.hardware.SyncDelay(h.dice.Rand)
	h.syncs[cost.SyncStep(took)]++
	p.utilized.disk += took
	synced := func() {
		if n.process == p {
			if took > load.QuickSync {
				p.slowSync = took
			}
			n.w.post.synced(n, n.disk.sync(turns))
			p.syncing = false
			n.release()
		}
	}
	h.after(took, func() {
		if n.process != p {
			return
		}
		n.run(func(work *cost.Work) func() { // what waited for the disk now waits for a core
			work[cost.Sync]++
			return synced
		})
	})
}

// release sends the frames whose writes are synced.
func (n *Node) release() {
	if n.paused {
		return
	}
	ready, behind := 0, !n.runnable()
	for ; ready < len(n.waiting) && n.waiting[ready].turns <= n.disk.synced; ready++ {
		n.backlog -= len(n.waiting[ready].send.Data) + core.FrameCost
		if reply := n.waiting[ready].reply; reply != nil {
			n.reply(*reply)
		} else {
			n.send(n.waiting[ready].send)
		}
	}
	n.waiting = slices.Delete(n.waiting, 0, ready)
	n.startSync()
	if behind {
		n.turnBy(n.host.now)
	}
}

// Status asks a node how it is, in a turn of its own that costs nothing. It reports false if the node does not answer at once.
func (n *Node) Status() (status call.Status, ok bool) {
	status, ok = n.answer(call.Inspect{}).(call.Status)
	return status, ok
}

// answer makes a call that takes no time, and returns nil if the node cannot answer.
func (n *Node) answer(request call.Request) (event call.Event) {
	if !n.Up() || n.paused || n.w.failed() {
		return nil
	}
	p, id := n.process, n.host.newCall()
	if p.ending {
		return nil
	}
	defer n.host.catchPanic()
	n.disk.settled()
	var inputs []core.Input
	if n.host.speed == 0 { // on a priced host they must wait for a core
		n.stampWaits()
		inputs, p.inbox = p.inbox, nil
		n.readStalled()
	}
	effects, sprung := n.compute(append(inputs, core.Call{ID: id, Request: request}))
	for _, reply := range effects.Replies {
		if reply.Call == id {
			event = reply.Event
		}
	}
	p.unpaid = append(p.unpaid, effects)
	if !p.busy || sprung != nil {
		n.finishTurn(p, sprung)
	}
	return event
}
