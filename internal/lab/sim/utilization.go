package sim

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
)

// utilized is what a process needs to tell its machine how busy the host is.
type utilized struct {
	since  time.Duration // zero until its first turn
	worked time.Duration // by the host, until then
	own    time.Duration // its CPU time, likewise
	disk   time.Duration // in syncs, since then
}

// utilization returns a new reading, if one is due.
func (n *Node) utilization() (reading core.Utilized, due bool) {
	h, last := n.host, n.process.utilized
	period := h.now - last.since
	if last.since != 0 && period < core.UtilizedEvery {
		return reading, false
	}
	n.process.utilized = utilized{since: h.now, worked: h.worked, own: n.used.CPU - n.used.PacketCPU}
	if last.since == 0 {
		return reading, false
	}
	reading.CPUs = load.Share((h.worked-last.worked)/time.Duration(h.cores), period)
	reading.Busy = max(reading.CPUs, load.Share(last.disk, period))
	if h.speed > 0 {
		reading.Own = load.Share(n.process.utilized.own-last.own, time.Duration(float64(period)*float64(h.cores)*h.speed))
	}
	return reading, true
}
