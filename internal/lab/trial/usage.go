package trial

import (
	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/report"
)

// Usage is what one host has used since it started.
type Usage struct {
	Counts        report.Counts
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
		w.Counts.Add(report.Counts{report.Frames: u.Nodes[cost.FrameSent], report.Syncs: u.Nodes[cost.Sync]}, sign)
		t.summary.NodeWork.Add(&u.Nodes, sign)
		t.summary.ClientWork.Add(&u.Client, sign)
	}
	add(after, 1)
	add(before, -1)
	w.Memory, w.InFlight = after.Memory, after.InFlight
}
