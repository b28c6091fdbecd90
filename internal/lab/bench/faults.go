package bench

import (
	"context"
	"errors"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// direct carries out the churn and the faults, each at its time.
func (r *run) direct(ctx context.Context) error {
	for {
		at, draws, ok := r.director.Next()
		if !ok || !sleepUntil(ctx, r.zero.Add(at)) {
			return nil
		}
		var sections []workload.Section
		if draws && r.alone() { // hosts that share a run would get different answers
			sections = r.sections.survey(ctx)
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
	for at, _, ok := r.director.Next(); ok && time.Since(r.zero) > at; at, _, ok = r.director.Next() {
		r.fleet.place(r.director.Step(nil).Nodes)
	}
}

// act takes the director's next step.
func (f *fleet) act(sections []workload.Section) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	action := f.director.Step(sections)
	f.place(action.Nodes)
	do, event := f.adjust, check.Event{Do: string(action.Do)}
	switch action.Do {
	case workload.Join:
		do = f.start
	case workload.Leave:
		do = f.dismiss
	case workload.Crash, workload.Kill:
		do = f.cutPower
	case workload.Restart:
		disk := f.plan.Faults[action.Fault].Disk
		do = func(n *workload.Node) error { return f.restart(n, disk) }
		event.Do += " " + string(disk)
	}
	err := f.each(action.Nodes, func(n *workload.Node) error {
		f.update(func(s *report.Summary) {
			event.Nodes++
			s.Window(report.WindowAt(action.At)).Counts.Add(report.Counts{"nodes_" + string(action.Do): 1}, 1)
		})
		return do(n)
	})
	f.update(func(s *report.Summary) {
		w := s.Window(report.WindowAt(action.At))
		w.FaultLag = max(w.FaultLag, time.Since(f.zero)-action.At)
		event.At = time.Now()
		f.record.Events = append(f.record.Events, event)
	})
	if action.Do == workload.Partition || action.Do == workload.Heal || action.Do == workload.Restart {
		cuts := f.director.Cuts()
		for _, l := range f.all(func(l *life) bool { return !l.Exited() }) {
			l.Cut(cuts)
		}
	}
	if action.Do != workload.Join && action.Do != workload.Leave && action.Do != workload.Crash {
		f.progress("%4.0f s  %s: %d nodes of group %s", action.At.Seconds(), action.Do, len(action.Nodes), f.plan.Faults[action.Fault].Group)
	}
	return err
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

// entrances draws a few running nodes, of any host, for a newcomer or an application to start from.
func (r *run) entrances(purpose string, i int) []chain.Contact {
	const wanted, tries = 3, 100
	var contacts []chain.Contact
	random := r.plan.Random(purpose, i)
	for try := 0; try < tries && len(contacts) < wanted; try++ {
		if n := r.director.Nodes[random.IntN(len(r.director.Nodes))]; n.Running() && (purpose != "join" || n.Slot != i) {
			contacts = append(contacts, chain.Contact{Key: n.Secret.Public(), Endpoint: r.share.endpoint(n.Slot), API: r.share.url(n.Slot)})
		}
	}
	return contacts
}
