package bench

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/report"
)

// gauges are readings of the clocks that cost the nodes nothing.
type gauges struct {
	at                  time.Time
	nodes, runner, host time.Duration // of CPU
}

func (r *run) gauge() gauges {
	g := gauges{at: time.Now(), runner: process.OwnCPU(), host: process.HostCPU()}
	for _, l := range r.fleet.all(func(*life) bool { return true }) {
		g.nodes += l.Usage().CPU
	}
	return g
}

// cores returns how many were in use since an earlier reading.
func (g gauges) cores(since gauges) (nodes, runner, host float64) {
	span := float64(g.at.Sub(since.at))
	return float64(g.nodes-since.nodes) / span, float64(g.runner-since.runner) / span, float64(g.host-since.host) / span
}

// monitor prints a line of progress in each period, and saves the summary as it stands.
func (r *run) monitor(ctx context.Context) {
	for before := r.gauge(); sleepUntil(ctx, before.at.Add(report.Period)); {
		now, p99 := r.gauge(), 0.0
		r.update(func(*report.Summary) { p99, r.load.recent = r.load.recent.Spread().P99, report.Histogram{} })
		nodes, runner, host := now.cores(before)
		r.progress("sent %d, delivered %d, read %d, p99 %.0f ms; cores: nodes %.2f, runner %.2f, host %.2f",
			r.load.sent.Load(), r.load.delivered.Load(), r.load.read.Load(), p99, nodes, runner, host)
		r.save()
		before = now
	}
}

// sample books what has been used in each period, until the measured part is over.
func (r *run) sample(ctx context.Context, over <-chan struct{}) {
	before, _ := r.fleet.totals(ctx)
	earlier := r.gauge()
	r.update(func(s *report.Summary) {
		s.Startup.Add(before, 1)
		s.Startup.Add(report.Counts{report.RunnerCPU: int64(earlier.runner)}, 1)
	})
	for window, last := report.WindowAt(time.Since(r.zero)), false; !last; window++ {
		end := r.zero.Add(time.Duration(window+1) * report.Period)
		select {
		case <-time.After(time.Until(end)):
		case <-over:
			last = true
		}
		now, peak := r.fleet.totals(ctx)
		later := r.gauge()
		r.update(func(s *report.Summary) {
			w := s.Window(window)
			w.Counts.Add(now, 1)
			w.Counts.Add(before, -1)
			w.Counts.Add(report.Counts{report.RunnerCPU: int64(later.runner - earlier.runner)}, 1)
			w.PeakBytes, w.InFlight = peak, r.load.sent.Load()-r.load.delivered.Load()
			if _, _, host := later.cores(earlier); !last {
				w.Busy.Add(host)
			}
		})
		before, earlier = now, later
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
