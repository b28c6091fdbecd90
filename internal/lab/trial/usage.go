package trial

import (
	"time"

	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/meter"
	"github.com/lanternet/lanternet/internal/lab/report"
)

// Usage is what one host has used since it started.
type Usage struct {
	At            time.Time
	Counts        report.Counts
	Kinds         meter.Kinds
	Syncs         cost.Syncs
	Nodes, Client cost.Work
	Memory        report.Memory
	InFlight      int64 // messages that are sent and have no receipt
}

// Used enters what was used in a window, from a reading at each end of it.
func (t *Trial) Used(window int, before, after *Usage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.summary.Window(window)
	add := func(u *Usage, sign int64) {
		w.Counts.Add(u.Counts, sign)
		w.Counts.Add(report.Counts{
			report.Frames: u.Nodes[cost.FrameSent], report.Syncs: u.Nodes[cost.Sync], report.Calls: u.Nodes[cost.Call],
			report.Handshakes: u.Nodes[cost.Handshake],
			report.Checks:     u.Nodes[cost.Check] + u.Nodes[cost.RunCheck] + u.Nodes[cost.ListCheck] + u.Nodes[cost.LinkCheck],
		}, sign)
		w.Kinds.Add(u.Kinds, sign)
		t.summary.NodeWork.Add(&u.Nodes, sign)
		t.summary.ClientWork.Add(&u.Client, sign)
	}
	add(after, 1)
	add(before, -1)
	for step, n := range after.Syncs {
		w.SyncLength.AddMany(cost.SyncLength(step).Seconds()*1000, n-before.Syncs[step])
	}
	w.Memory, w.InFlight, w.Length = after.Memory, after.InFlight, after.At.Sub(before.At)
}
