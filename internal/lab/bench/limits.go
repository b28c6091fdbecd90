package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/report"
)

// This file watches what the nodes of a run share and real ones would not. When that runs out, mail
// stops everywhere at once, which looks just like a collapse of the protocol.

// A node takes no new mail once its disk has under 256 MiB free.
var leastDisk uint64 = 512 << 20

const (
	leastMemory = 256 << 20
	// The generator is the limit if it is this late for its own timer, or uses this share of its cores.
	mostLate, mostBusy = time.Second, 0.95
	// The disk is the limit if a sync takes this long, twice in a row.
	slowestSync = 200 * time.Millisecond
	// The host is the limit if its hypervisor withholds this share of the nodes' cores.
	mostStolen = 0.15
	lookEvery  = 2 * time.Second
)

// exhausted returns an error if the disk or the memory is about to run out.
func (r *run) exhausted() error {
	if free, err := process.FreeDisk(r.Dir); err == nil && free < leastDisk {
		return fmt.Errorf("%w: the disk that holds %s has only %d MiB free", report.ErrNotMade, r.Dir, free>>20)
	}
	if free := process.FreeMemory(); free > 0 && free < leastMemory {
		return fmt.Errorf("%w: only %d MiB of memory is free", report.ErrNotMade, free>>20)
	}
	return nil
}

// watchRoom ends the run before the disk or the memory runs out.
func (r *run) watchRoom(ctx context.Context, stop context.CancelCauseFunc) {
	for ctx.Err() == nil {
		if err := r.exhausted(); err != nil {
			stop(err)
		}
		sleepUntil(ctx, time.Now().Add(lookEvery/4))
	}
}

// watchGenerator notes when the applications are short of CPU, until ctx ends.
func (r *run) watchGenerator(ctx context.Context) {
	for at, used := time.Now(), process.OwnCPU(); sleepUntil(ctx, at.Add(lookEvery)); at, used = time.Now(), process.OwnCPU() {
		took := time.Since(at)
		cores := float64(process.OwnCPU()-used) / float64(took)
		if took > lookEvery+mostLate {
			r.limited("the load generator was over a second late")
		} else if cores > mostBusy*float64(runtime.GOMAXPROCS(0)) {
			r.limited("the load generator had no CPU to spare")
		}
	}
}

// watchHypervisor notes when a lone host is not given its cores, until ctx ends. For one of many that is part of the test.
func (r *run) watchHypervisor(ctx context.Context) {
	for at := time.Now(); ctx.Err() == nil; at = time.Now() {
		before, cores := r.stolen()
		whole := sleepUntil(ctx, at.Add(lookEvery))
		after, _ := r.stolen()
		if whole && float64(after-before) > mostStolen*float64(cores)*float64(time.Since(at)) {
			r.limited("the hypervisor withheld over 15% of the nodes' cores")
		}
	}
}

// watchSyncs notes when the one disk of a lone host is slow, until ctx ends.
func (r *run) watchSyncs(ctx context.Context) error {
	file, err := os.Create(filepath.Join(r.Dir, "sync-probe"))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	for last := time.Duration(0); sleepUntil(ctx, time.Now().Add(lookEvery/2)); {
		began := time.Now()
		_, err := file.WriteAt([]byte{1}, 0)
		if err := errors.Join(err, file.Sync()); err != nil {
			return err
		}
		took := time.Since(began)
		if min(took, last) > slowestSync {
			r.limited("the disk that all nodes share was slow")
		}
		last = took
	}
	return nil
}

func (r *run) limited(by string) {
	r.Update(func(s *report.Summary) { s.Limited(time.Since(r.Zero), by) })
}
