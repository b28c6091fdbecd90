package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

const surveyTime = 500 * time.Millisecond

// direct carries out the churn and the faults, each at its time. A survey starts shortly before each draw, and
// nothing waits for it: where nobody has answered in time, the last answer must do.
func (r *run) direct(ctx context.Context) error {
	wanted := make(chan struct{}, 1)
	var surveyor sync.WaitGroup
	defer surveyor.Wait()
	defer close(wanted)
	surveyor.Go(func() {
		for range wanted {
			r.fleet.survey(ctx)
		}
	})
	for {
		at, draws, ok := r.Director.Next()
		surveyed := draws && !r.dealt() // hosts that share a run would get different answers
		if surveyed && sleepUntil(ctx, r.Zero.Add(at-surveyTime)) && len(wanted) == 0 {
			wanted <- struct{}{}
		}
		if !ok || !sleepUntil(ctx, r.Zero.Add(at)) {
			return nil
		}
		var sections []workload.Section
		if surveyed {
			sections = r.Sections()
		}
		if err := r.fleet.act(sections); err != nil && r.alone() {
			return err
		} else if err != nil { // the others still need this host's nodes
			r.violate(check.Broken, "host %d: %v", r.share.Index, err)
		}
	}
}

// catchUp books the events that a host has missed. Among several hosts, the
// choices never depend on what really happened.
func (r *run) catchUp() {
	for at, _, ok := r.Director.Next(); ok && time.Since(r.Zero) > at; at, _, ok = r.Director.Next() {
		r.fleet.place(r.Director.Step(nil).Nodes)
	}
}

// act takes the director's next step.
func (f *fleet) act(sections []workload.Section) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	action := f.Director.Step(sections)
	f.place(action.Nodes)
	do := f.adjust
	switch action.Do {
	case workload.Join:
		do = f.start
	case workload.Leave:
		do = f.dismiss
	case workload.Crash, workload.Kill:
		do = f.cutPower
	case workload.Restart:
		disk := f.Plan.Faults[action.Fault].Disk
		do = func(n *workload.Node) error { return f.restart(n, disk) }
	}
	var done atomic.Int64
	err := f.each(action.Nodes, func(n *workload.Node) error {
		done.Add(1)
		return do(n)
	})
	if action.Do.Strains() || action.Do == workload.Heal {
		err = errors.Join(err, f.strain())
	}
	f.Enacted(action, int(done.Load()), time.Now())
	if action.Do == workload.Partition || action.Do == workload.Heal || action.Do == workload.Restart {
		f.cut()
	}
	if action.Do != workload.Join && action.Do != workload.Leave && action.Do != workload.Crash {
		f.progress("%4.0f s  %s: %d nodes of group %s", action.At.Seconds(), action.Do, len(action.Nodes), f.Plan.Faults[action.Fault].Group)
	}
	return err
}

// cut puts the director's partitions in force.
func (f *fleet) cut() {
	cuts := f.Director.Cuts()
	for _, l := range f.all(func(l *life) bool { return !l.Exited() }) {
		l.Cut(cuts)
	}
}

func (f *fleet) dismiss(n *workload.Node) error {
	if l := f.change(n.Slot, func(l *life) { l.ended = true }); l != nil {
		l.Leave()
	}
	return nil
}

func (f *fleet) cutPower(n *workload.Node) error {
	if l := f.change(n.Slot, func(l *life) { l.ended = true }); l != nil {
		return l.Kill()
	}
	return nil
}

func (f *fleet) restart(n *workload.Node, disk workload.Disk) error {
	err := f.cutPower(n)
	if disk == workload.RolledBack {
		err = errors.Join(err, f.shelve(n))
	}
	if err != nil {
		return err
	}
	return f.start(n)
}

// adjust makes a running node paused or hostile, as the director's books have it.
func (f *fleet) adjust(n *workload.Node) error {
	if n.Down {
		return nil
	}
	l := f.change(n.Slot, func(l *life) { l.paused, l.hostile = n.Paused, !n.Honest() })
	if l == nil { // it could not be started, which has been reported
		return nil
	}
	if n.Paused {
		l.Pause()
	} else {
		l.Resume()
	}
	f.arm(l, n)
	return nil
}

// arm gives a node the orders of every fault that has made it an attacker. The caller holds f.changing.
func (f *fleet) arm(l *life, n *workload.Node) {
	own := func() chain.Ref {
		f.ask(context.Background(), l)
		f.mu.Lock()
		defer f.mu.Unlock()
		return l.status.Ref
	}
	for ; l.armed < len(n.Attacks); l.armed++ {
		l.Attack(f.Order(f.Plan.Faults[n.Attacks[l.armed]], own, time.Now()))
	}
}

// survey asks one member of each section, so that the run learns how the sections now stand.
func (f *fleet) survey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	lives := map[quorum.PublicKey]*life{}
	for _, l := range f.all(serving) {
		lives[l.key] = l
	}
	var group sync.WaitGroup
	for _, section := range f.Sections() {
		group.Go(func() {
			trial.Canvass(section, func(key quorum.PublicKey) (call.Status, bool) {
				if lives[key] == nil || ctx.Err() != nil {
					return call.Status{}, false
				}
				return f.ask(ctx, lives[key])
			})
		})
	}
	group.Wait()
}
