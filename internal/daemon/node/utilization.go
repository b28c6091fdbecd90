package node

import (
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
)

// utilization measures how busy the machine's CPUs and the node's disk are.
type utilization struct {
	cpus           *rawio.CPUs // nil where they are hidden from the process
	since          time.Time
	busy, own, all time.Duration // the CPUs' times then
	syncing        atomic.Int64  // the time in syncs since
}

// read returns a new reading, if one is due.
func (u *utilization) read(now time.Time) (reading core.Utilized, due bool) {
	period, first := now.Sub(u.since), u.since.IsZero()
	if period.Abs() < core.UtilizedEvery {
		return reading, false
	}
	u.since, reading.Busy = now, load.Share(time.Duration(u.syncing.Swap(0)), period)
	if u.cpus != nil {
		busy, own, all := u.cpus.Times()
		reading.CPUs = load.Share(busy-u.busy, all-u.all)
		reading.Busy = max(reading.Busy, reading.CPUs)
		reading.Own = load.Share(own-u.own, all-u.all)
		u.busy, u.own, u.all = busy, own, all
	}
	return reading, !first && period > 0
}
