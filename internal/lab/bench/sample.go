package bench

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/internal/lab/report"
)

// sample books what the nodes have used in each period, until the measured part is over.
func (r *run) sample(ctx context.Context, over <-chan struct{}) {
	before, _ := r.fleet.totals(ctx)
	for window, last := report.WindowAt(time.Since(r.zero)), false; !last; window++ {
		end := r.zero.Add(time.Duration(window+1) * report.Period)
		select {
		case <-time.After(time.Until(end)):
		case <-over:
			last = true
		}
		now, peak := r.fleet.totals(ctx)
		r.update(func(s *report.Summary) {
			w := s.Window(window)
			w.Counts.Add(now, 1)
			w.Counts.Add(before, -1)
			w.PeakBytes, w.InFlight = peak, r.load.sent.Load()-r.load.delivered.Load()
		})
		cpu := time.Duration(now[report.CPU] - before[report.CPU])
		r.progress("%4.0f s  sent %d, delivered %d, read %d; %d nodes used %.1f s of CPU", time.Since(r.zero).Seconds(),
			r.load.sent.Load(), r.load.delivered.Load(), r.load.read.Load(), len(r.fleet.all(awake)), cpu.Seconds())
		before = now
	}
}

// totals adds up all processes so far, and returns the highest peak of memory.
// What a killed node had counted since it was last asked is lost; its CPU,
// bytes, frames and syncs are not.
func (f *fleet) totals(ctx context.Context) (counts report.Counts, peak int64) {
	for _, l := range f.all(func(*life) bool { return true }) {
		u := l.Usage()
		peak = max(peak, u.PeakBytes)
		counts.Add(report.Counts{
			report.CPU: int64(u.CPU), report.PeerBytes: u.PeerBytes, report.APIBytes: u.APIBytes, report.Frames: u.Frames, report.Syncs: u.Syncs,
		}, 1)
	}
	f.askAll(ctx, f.all(awake))
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.lives {
		c := l.status.Counters
		counts.Add(report.Counts{
			report.Links: int64(c.Links), report.Repeated: int64(c.RepeatedLinks), report.ProofBytes: int64(c.ProofBytes),
			"refused": int64(c.Refused), "relayed": int64(c.Relayed), "retries": int64(c.Retries),
			"rounds": int64(c.Rounds), "joint_rounds": int64(c.JointRounds), "hedges": int64(c.Hedges),
			"chases": int64(c.Chases), "detours": int64(c.Detours),
			"takeovers": int64(c.Takeovers), "rejected": int64(c.Rejected),
		}, 1)
	}
	return counts, peak
}
