// Package gate judges whether a network gets out of an overload. The promises cannot, since mail that waits
// to be accepted may be late there. The package's tests are the gates that `make gates` runs.
package gate

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

const (
	// A network is well while less than backlog's worth of its load is in flight.
	backlog = 2 * time.Second
	// Before its trigger the median machine must be leastBusy, or there is no tipping point to pass.
	leastBusy = 0.65
	// A hypervisor that withholds more than mostStolen of the cores is a trigger of its own.
	mostStolen = 0.05
	// The network must be well again at the first whole period that ends recovery after the trigger, and stay so.
	recovery = 40 * time.Second
)

// ErrNoVerdict says that a run was not the test that it was meant to be.
var ErrNoVerdict = errors.New("NO VERDICT")

// Recovered judges a workload whose first fault is a trigger, and whose last ends it.
// It returns the time from which the network was well again.
func Recovered(w *workload.Workload, r *report.Report) (time.Duration, error) {
	trigger, over := w.Faults[0].At.Duration(), w.Faults[len(w.Faults)-1].At.Duration()
	periods := report.WindowAt(w.Duration.Duration())
	if len(r.Timeline) < periods {
		return 0, errors.New("the run was cut short")
	}
	if stolen := float64(r.Counts[report.Stolen]) / 1e9; stolen > mostStolen*r.Seconds*float64(w.Machines*w.Hardware.Cores) {
		return 0, fmt.Errorf("%w: a hypervisor withheld %.0f s of the nodes' CPU", ErrNoVerdict, stolen)
	}
	well := func(m report.Moment) bool { return float64(m.InFlight) < w.Rate*backlog.Seconds() }
	before := r.Timeline[report.WindowAt(trigger)-1]
	if !well(before) {
		return 0, fmt.Errorf("overloaded before the trigger, with %d messages in flight", before.InFlight)
	}
	if busy := before.Busy.P50 / float64(w.Hardware.Cores); busy < leastBusy {
		return 0, fmt.Errorf("%w: the rate is too low, with the machines %.0f%% busy before the trigger", ErrNoVerdict, 100*busy)
	}
	from := periods
	for from > report.WindowAt(trigger) && well(r.Timeline[from-1]) {
		from--
	}
	wellBy, due := time.Duration(from+1)*report.Period, (over + recovery + report.Period - 1).Truncate(report.Period)
	if wellBy > due {
		last := r.Timeline[periods-1]
		return 0, fmt.Errorf("not recovered by %v: at the end %d messages were in flight, and %.0f receipts came a second, of %.0f",
			due, last.InFlight, float64(last.Receipts)/report.Period.Seconds(), w.Rate)
	}
	return wellBy, nil
}

// Goodput returns the receipts a second in the worst and the best 30 s of a run, up to some time.
func Goodput(r *report.Report, until time.Duration) (worst, best float64) {
	const periods = 3
	worst = math.Inf(1)
	for end := periods; end <= report.WindowAt(until); end++ {
		var receipts int64
		for _, m := range r.Timeline[end-periods : end] {
			receipts += m.Receipts
		}
		rate := float64(receipts) / (periods * report.Period).Seconds()
		worst, best = min(worst, rate), max(best, rate)
	}
	return worst, best
}
