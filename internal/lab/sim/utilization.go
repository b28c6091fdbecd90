package sim

import (
	"time"

	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/load"
)

// utilized is what a process needs to tell its machine how busy the host is.
type utilized struct {
	since  time.Duration // zero until its first turn
	worked time.Duration // by the host, until then
	disk   time.Duration // in syncs, since then
}

// utilization returns a new reading, if one is due.
func (n *Node) utilization() (busy load.Utilization, due bool) {
	h, last := n.host, n.process.utilized
	period := h.now - last.since
	if last.since != 0 && period < core.UtilizedEvery {
		return 0, false
	}
	n.process.utilized = utilized{since: h.now, worked: h.worked}
	if last.since == 0 {
		return 0, false
	}
	return load.Share(max((h.worked-last.worked)/time.Duration(h.cores), last.disk), period), true
}
