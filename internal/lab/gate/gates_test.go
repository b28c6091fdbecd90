package gate_test

import (
	"errors"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/bench"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/gate"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

// The gates show whether a change to the control of load has helped. They are off because they take minutes, and
// one needs seven cores to itself. Turn them on, by `make gates`, for any such change. See journal/honest-lab.md.
var (
	gates = flag.Bool("gates", false, "run the gates")
	rate  = flag.Float64("rate", 0, "offer so many messages a second in the tipping gate, in place of the files' rate")
)

func TestMain(m *testing.M) {
	process.BecomeChild()
	os.Exit(m.Run())
}

func merge(t *testing.T, summary *report.Summary, err error) *report.Report {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	r := report.Merge([]*report.Summary{summary})
	if t.Log("\n", r); r.NotMade != "" {
		t.Fatal("NO VERDICT: ", r.NotMade)
	}
	return r
}

// Whether real processes tip over depends on how fast their cores are, so a run that recovers is no error.
func TestTipping(t *testing.T) {
	if !*gates {
		t.Skip("run make tipping")
	}
	// Nothing is excused up to floor, which is nine tenths of the highest rate at which both triggers have passed.
	const floor = 72
	for _, trigger := range []string{"cpu", "disk"} {
		t.Run(trigger, func(t *testing.T) {
			w := workloadtest.Shipped(t, "tipping-"+trigger)
			if *rate > 0 {
				w.Rate = *rate
			}
			summary, err := bench.Run(t.Context(), w, bench.Options{})
			r := merge(t, summary, err)
			if !r.ReceiptsSafe || r.ViolationCounts[check.Broken] > 0 {
				t.Error("mail with a receipt was not all read, or a node failed")
			}
			switch by, err := gate.Recovered(w, r); {
			case err == nil:
				t.Logf("GATE PASSED: well again by %v", by)
			case errors.Is(err, gate.ErrNoVerdict):
				t.Fatal(err)
			case w.Rate <= floor:
				t.Error("GATE FAILED: ", err)
			default:
				t.Log("GATE FAILED: ", err)
				knownbug.Expect(t, "CR1", "not recovered|overloaded before", err)
			}
		})
	}
}

// Two simulated cores are offered several times what they can carry, for a minute.
func TestFlat(t *testing.T) {
	if !*gates {
		t.Skip("run make flat")
	}
	const length = time.Minute
	// A floor is nine tenths of the best 30 s so far. Raise it when goodput rises.
	type machine struct{ packet, floor float64 }
	for name, c := range map[string]machine{"loopback": {0, 219}, "packets": {350, 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := workloadtest.Shipped(t, "collapse-flat")
			w.Hardware.Packet = workload.Microseconds(c.packet)
			summary, err := sim.RunWorkload(t.Context(), w, sim.Rig{Cores: 2, ClientCores: 2, Until: length})
			worst, best := gate.Goodput(merge(t, summary, err), length)
			t.Logf("%.0f receipts a second in the worst 30 s, and %.0f in the best", worst, best)
			if best < c.floor {
				t.Errorf("GATE FAILED: goodput has fallen under its floor of %.0f", c.floor)
			}
			uneven := knownbug.If(worst <= 0.9*best, "GATE FAILED: the worst 30 s are not within a tenth of the best")
			knownbug.Expect(t, "CR1", "the worst 30 s", uneven)
		})
	}
}
