package bench_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/internal/lab/bench"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

// The workloads show what real processes do under load; no gain was measured. They are off because they take about an hour. Turn them on, by
// `make workloads`, before a release. See journal/workload-runner.md.
var long = flag.Bool("workloads", false, "run all the workloads, for minutes each")

func TestMain(m *testing.M) {
	process.BecomeChild()
	slow.Skip()
	os.Exit(m.Run())
}

func run(t *testing.T, w *workload.Workload, options bench.Options) *report.Report {
	t.Helper()
	summary, err := bench.Run(t.Context(), w, options)
	if err != nil {
		t.Fatal(err)
	}
	r := report.Merge([]*report.Summary{summary})
	t.Log("\n", r)
	return r
}

// onlyLate matches the violations of a run whose mail was late, or had no receipt when its sender gave up.
const onlyLate = `^\[((late|stuck|unaccepted|undelivered) ?)+\]$`

// violations names the kinds that a run has.
func violations(r *report.Report) error {
	return fmt.Errorf("%v", slices.Sorted(maps.Keys(r.ViolationCounts)))
}

func TestSmoke(t *testing.T) {
	r := run(t, workloadtest.Shipped(t, "smoke"), bench.Options{})
	if !r.Pass || r.Delivered < 200 || r.Read.Count != r.Delivered || r.Crossed < 2 || r.CPU == 0 || r.Bytes == 0 || r.Syncs == 0 || r.PeakMiB == 0 {
		t.Error("the run failed, or a figure is missing")
	}
	if r.Receipts != r.Delivered || r.ClientPackets < 2 || r.PSSMiB == 0 || r.PSSMiB >= r.PeakMiB {
		t.Error("the receipts, the clients' packets or the shared memory are miscounted")
	}
	for _, item := range []cost.Item{cost.Turn, cost.FrameSent, cost.FrameReceived, cost.Byte, cost.Sync, cost.Call, cost.Reply, cost.Sign, cost.Check} {
		if r.NodeWork[item.String()] == 0 {
			t.Errorf("no node counted a %v", item)
		}
	}
	// This fails if the protocol takes a path that package journey does not know.
	waits := r.Waits[len(r.Waits)-1]
	if whole := waits.Phases[len(waits.Phases)-1].Took; whole.Count != r.Delivered || waits.Usual["untraced"] > whole.P50/10 {
		t.Errorf("the messages were not followed: %+v", waits)
	}
}

// A runner that passed everything would pass the smoke test too.
func TestASectionWithoutAQuorumFailsTheRun(t *testing.T) {
	if !*long {
		t.Skip("it waits out the deadline; run make workloads")
	}
	t.Parallel()
	w, half := workloadtest.Shipped(t, "smoke"), 0.5
	w.Faults = []workload.Fault{{At: 5, Do: workload.Kill, Group: "a", Fraction: &half, Where: "hot"}}
	r := run(t, w, bench.Options{})
	if r.Pass || r.ViolationCounts[check.Unaccepted] == 0 || r.Receipt.Max != report.Infinite {
		t.Error("nobody noticed")
	}
	if !r.ReceiptsSafe || r.ViolationCounts[check.Stuck]+r.ViolationCounts[check.Unreadable] > 0 {
		t.Error("with the faults lifted, mail with a receipt or an acceptance was not all read")
	}
}

// TestWorkloads asks more of some workloads than that they pass: that what they are for really happened.
func TestWorkloads(t *testing.T) {
	if !*long {
		t.Skip("run make workloads")
	}
	reshaped := func(r *report.Report) bool { return r.Splits > 0 && r.Merges > 0 }
	attacked := func(r *report.Report) bool { return len(r.Attacks) == 4 && r.ForksReported > 0 }
	caughtUp := func(r *report.Report) bool {
		quiet := func(m report.Moment) bool { return m.Delivered > 0 && m.ProofBytes == 0 }
		return r.Counts[report.Links] >= 400 && r.Counts[report.Repeated] == 0 && slices.ContainsFunc(r.Timeline, quiet)
	}
	for name, also := range map[string]func(*report.Report) bool{
		"steady": nil, "reshape": reshaped, "faults": attacked,
		"blackout": func(r *report.Report) bool { return r.Counts["nodes_kill"] == 100 },
		"kill-8":   func(r *report.Report) bool { return r.Counts["nodes_kill"] == 8 },
		"kill-12":  func(r *report.Report) bool { return r.Counts["nodes_kill"] == 12 },
		"grow":     func(r *report.Report) bool { return r.Splits >= 3 && r.Sections == 1 && r.Counts["nodes_leave"] == 175 },
		"stale":    caughtUp, "stale-small": caughtUp,
		"in-flight": func(r *report.Report) bool {
			return slices.ContainsFunc(r.Timeline, func(m report.Moment) bool { return m.InFlight >= 5000 && m.Splits > 0 }) &&
				slices.ContainsFunc(r.Timeline, func(m report.Moment) bool { return m.InFlight >= 5000 && m.Merges > 0 })
		},
		"partition-halves":    nil,
		"partition-merging":   func(r *report.Report) bool { return r.Merges > 0 },
		"partition-minority":  func(r *report.Report) bool { return r.Stages["member"]+r.Stages["reserve"] == 100 },
		"partition-no-quorum": func(r *report.Report) bool { return r.Links == 0 && r.Stages["member"]+r.Stages["reserve"] == 100 },
		"harsh-churn":         reshaped, "harsh-outages": nil, "harsh-attack": attacked,
		"sly": nil,
	} {
		variants := map[string]*workload.Workload{name: workloadtest.Shipped(t, name)}
		if strings.HasPrefix(name, "harsh") {
			variants[name+"-without-resends"] = workloadtest.Shipped(t, name)
			variants[name+"-without-resends"].Retry = 0
		}
		if name == "sly" {
			for _, verb := range []workload.Verb{workload.LieInSync, workload.Usurp} {
				w := workloadtest.Shipped(t, name)
				w.Faults[0].Do, variants[name+"-"+string(verb)] = verb, w
			}
		}
		for variant, w := range variants {
			t.Run(variant, func(t *testing.T) {
				t.Parallel()
				if r := run(t, w, bench.Options{Options: trial.Options{MortalAnchors: name == "blackout"}}); !r.Pass && name == "harsh-attack" {
					knownbug.Expect(t, "LA3", onlyLate, violations(r))
				} else if !r.Pass {
					t.Error("it did not pass")
				} else if also != nil && !also(r) {
					t.Error("it passed, but missed its point")
				}
			})
		}
	}
}

func TestThreeHostsWithNoController(t *testing.T) {
	if !*long {
		t.Skip("hosts keep to a fixed timetable of minutes; run make workloads")
	}
	t.Parallel()
	w, fifth := workloadtest.Shipped(t, "smoke"), 0.2
	w.Duration, w.Churn = 40, []workload.Churn{{Joins: 900, Leaves: 900}}
	w.Faults = []workload.Fault{{At: 5, Do: workload.Partition, Group: "a", Fraction: &fifth}, {At: 15, Do: workload.Heal, Group: "a"}}
	share := bench.Share{LoadHosts: 2, Start: time.Now().Add(40 * time.Second), Warmup: 30 * time.Second, Closing: time.Minute}
	share.Recovery = 10 * time.Second
	share.Port = bench.DefaultPort
	for range 3 {
		share.Hosts = append(share.Hosts, fmt.Sprintf("127.%d.%d.1", 1+rand.N(254), rand.N(256)))
	}
	summaries := make([]*report.Summary, len(share.Hosts))
	var hosts errgroup.Group
	for i := range summaries {
		own := share
		own.Index = i
		hosts.Go(func() (err error) {
			summaries[i], err = bench.Run(t.Context(), w, bench.Options{Share: &own})
			return err
		})
	}
	if err := hosts.Wait(); err != nil {
		t.Fatal(err)
	}
	r := report.Merge(summaries)
	if t.Log("\n", r); !r.Pass || r.Links == 0 || r.Counts["nodes_leave"] != 10 || report.Merge(summaries[:2]).Pass {
		t.Error("the run failed, or passed without a host")
	}
}
