package sim

import (
	"iter"
	"slices"

	"github.com/lanternet/lanternet/internal/lab/cost"
)

// A window ends when its slowest lane has, and a turn that copies a megabyte of mail takes longer than all
// of a usual window. But it is dear, and its effects are not due for many windows. So a large world computes
// it piece by piece, as its core pays for it. That changes neither what the turn does nor when.

// longTurn is how many bytes of frames make it worth while to compute a turn in pieces.
const longTurn = 64 << 10

// pieces is a turn that is being computed in a coroutine.
type pieces struct {
	*Node
	next    func() (struct{}, bool)
	yield   func(struct{}) bool
	unpaid  cost.Work // done, and not yet given to a job
	hurried bool
	effects func()
}

// inPieces is the end of a job. It starts a turn, and returns the job's effects: the turn's own, or to queue its next piece.
func (n *Node) inPieces(work *cost.Work, turn func() (effects func())) func() {
	p := &pieces{Node: n}
	p.next, _ = iter.Pull(func(yield func(struct{}) bool) { // only the end of the run leaves one unfinished
		defer n.host.catchPanic()
		p.yield, n.host.running = yield, n
		p.effects = turn()
	})
	n.disk.finishTurn = func() {
		p.hurried = true
		p.compute()
	}
	process, thread := n.process, &n.thread
	var piece func(*cost.Work) func()
	piece = func(work *cost.Work) func() {
		if n.process != process {
			work.Add(&p.unpaid, 1) // as a whole turn is paid for, though its process is killed
			return nil
		}
		done := p.compute()
		work.Add(&p.unpaid, 1)
		if p.unpaid = (cost.Work{}); done {
			return p.effects
		}
		return func() { thread.jobs = slices.Insert(thread.jobs, 0, new(n.job(piece))) }
	}
	return piece(work)
}

// compute goes on with the turn until it pauses, and reports whether it has ended.
func (p *pieces) compute() (done bool) {
	h := p.host
	work, running, outer := h.work, h.running, h.pieces
	h.work, h.running, h.pieces = &p.unpaid, p.Node, p
	_, paused := p.next()
	h.work, h.running, h.pieces = work, running, outer
	return !paused
}

// pause is called as the turn runs up costs, and stops it once they fill a time slice.
func (p *pieces) pause() {
	if !p.hurried && p.w.setup.Hosts.Prices.Node.Of(&p.unpaid) >= timeSlice {
		p.yield(struct{}{})
	}
}

// settled returns the disk with no turn half done. All but its node's own machine must look at it through this.
func (d *disk) settled() *disk {
	if finish := d.finishTurn; finish != nil {
		d.finishTurn = nil
		finish()
	}
	return d
}
