package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// recover lifts the faults of a run that has failed, lets the network drain, and reads what is left.
// One host of many cannot know whether the run has failed, so it lifts its faults and stays in any case.
func (r *run) recover(ctx context.Context) error {
	length, deadline := trial.Recovery, time.Now().Add(trial.Recovery)
	if !r.alone() {
		length, deadline = r.share.Recovery, r.closing().Add(statusTime+r.share.Recovery)
		defer sleepUntil(ctx, deadline)
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	if length == 0 {
		return nil
	}
	readers := r.load.Reopen()
	if r.alone() && len(readers) == 0 {
		return nil
	}
	if err := r.fleet.lift(); err != nil {
		r.note("host %d could not lift its faults: %v", r.share.Index, err)
	}
	for len(readers) > 0 && time.Until(deadline) > length/2 && r.fleet.holdsMail(ctx) {
		if !sleepUntil(ctx, time.Now().Add(trial.Margin)) {
			return nil
		}
	}
	for len(readers) > 0 && ctx.Err() == nil {
		r.progress("reading %d mailboxes with the faults lifted", len(readers))
		r.load.drain(ctx, readers)
		if readers = r.load.Owed(readers); len(readers) == 0 || time.Until(deadline) < 2*trial.Margin {
			break
		}
		sleepUntil(ctx, time.Now().Add(trial.Margin))
	}
	return nil
}

// lift ends the faults that the director can, and the price for packets.
func (f *fleet) lift() error {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.machines.packet = 0
	revive := func(n *workload.Node) error { return f.restart(n, workload.Old) }
	err := errors.Join(f.each(f.Director.Lift(), revive), f.each(f.Director.Nodes, f.adjust), f.strain())
	f.cut()
	return err
}

// holdsMail reports whether any node still has mail to pass on, or does not say.
// The run learns nothing else from the answers, since what the nodes report now is too late to count.
func (f *fleet) holdsMail(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTime)
	defer cancel()
	var holds atomic.Bool
	var group sync.WaitGroup
	for _, l := range f.all(serving) {
		group.Go(func() {
			if status, err := l.Status(ctx); err != nil || status.Held > 0 {
				holds.Store(true)
			}
		})
	}
	group.Wait()
	return holds.Load()
}
