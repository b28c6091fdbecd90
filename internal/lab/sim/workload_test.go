package sim_test

import (
	"bytes"
	"context"
	"math"
	"testing"
	"time"

	judge "github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

func runWorkload(t *testing.T, w *workload.Workload, rig sim.Rig) *report.Report {
	t.Helper()
	summary, err := sim.RunWorkload(t.Context(), w, rig)
	if err != nil {
		t.Fatal(err)
	}
	r := report.Merge([]*report.Summary{summary})
	t.Log("\n", r)
	return r
}

func TestEveryFieldOfAWorkload(t *testing.T) {
	t.Parallel()
	r := runWorkload(t, workloadtest.Shipped(t, "every-field"), sim.Rig{Cores: 1})
	if !r.Pass || r.Delivered < 200 || r.Receipts != r.Delivered || r.Read.Count == 0 || r.CPU == 0 || len(r.Stretches) != 2 {
		t.Error("the run failed, or a figure is missing")
	}
	for _, verb := range []workload.Verb{workload.Join, workload.Leave, workload.Crash, workload.Kill, workload.Restart, workload.Pause, workload.Partition} {
		if r.Counts["nodes_"+string(verb)] == 0 {
			t.Errorf("no %s was carried out", verb)
		}
	}
	if r.Links == 0 || r.ForksReported != 1 || len(r.Attacks) != 2 || r.Counts[report.Links] == 0 {
		t.Error("the churn, an attack or the history had no effect")
	}
	var frames int64
	for _, kind := range r.Kinds {
		frames += kind.Frames
	}
	if sent := r.Counts[report.Frames]; frames < sent*9/10 || frames > sent*101/100 || r.SyncLength.Count == 0 {
		t.Errorf("of %d frames, %d arrived under a kind; %d syncs were timed", sent, frames, r.SyncLength.Count)
	}
	if r.Timeline[1].Receipt.Max < 1500 {
		t.Error("a partition of 2 s held up no message")
	}
	if again := runWorkload(t, workloadtest.Shipped(t, "every-field"), sim.Rig{Cores: 1}); again.String() != r.String() {
		t.Error("a second run differs")
	}
}

// A runner that passed everything would pass the test above too.
func TestAWorkloadWithoutAQuorumFails(t *testing.T) {
	t.Parallel()
	w, half := workloadtest.Shipped(t, "smoke"), 0.5
	w.Rate, w.Senders.Count, w.Recipients.Count = 2, 5, 5
	w.Faults = []workload.Fault{{At: 5, Do: workload.Kill, Group: "a", Fraction: &half, Where: "hot"}}
	r := runWorkload(t, w, sim.Rig{})
	if r.Pass || r.ViolationCounts[judge.Undelivered] == 0 || r.ViolationCounts[judge.Broken] != 0 || r.Receipt.Max != report.Infinite {
		t.Error("nobody noticed, or the run was cut short")
	}
	if !r.ReceiptsSafe || r.ViolationCounts[judge.Stuck]+r.ViolationCounts[judge.Unreadable] > 0 {
		t.Error("with the faults lifted, mail with a receipt or an acceptance was not all read")
	}
}

func TestFewerCoresMakeAWorkloadSlower(t *testing.T) {
	t.Parallel()
	w := workloadtest.Shipped(t, "smoke")
	w.Duration = 3
	roomy, tight := runWorkload(t, w, sim.Rig{}), runWorkload(t, w, sim.Rig{Cores: 1})
	if !roomy.Pass || tight.Receipt.P50 < 2*roomy.Receipt.P50 {
		t.Errorf("p50 is %.1f ms with a core for each node, and %.1f ms with one for all", roomy.Receipt.P50, tight.Receipt.P50)
	}
}

func TestHardwareAndStrainsMakeAWorkloadSlower(t *testing.T) {
	t.Parallel()
	all := 1.0
	median := func(h workload.Hardware, faults ...workload.Fault) float64 {
		w := workloadtest.Shipped(t, "smoke")
		w.Nodes, w.Duration, w.Rate, w.Machines, w.Hardware, w.Faults = 25, 3, 5, 5, h, faults
		w.Hardware.Cores = 1
		r := runWorkload(t, w, sim.Rig{})
		if !r.Pass || (r.Counts[report.PacketCPU] > 0) != (h.Packet > 0) {
			t.Errorf("with %+v the run failed, or packets were miscounted", h)
		}
		return r.Receipt.P50
	}
	none := workload.Hardware{}
	plain := median(none)
	for name, slower := range map[string]float64{
		"packets":   median(workload.Hardware{Packet: 350}),
		"jitter":    median(workload.Hardware{Jitter: 20}),
		"loss":      median(workload.Hardware{Loss: 0.2}),
		"syncs":     median(workload.Hardware{Sync: 30}),
		"starve":    median(none, workload.Fault{Do: workload.Starve, Group: "a", Fraction: &all, Machines: true}),
		"slow disk": median(none, workload.Fault{Do: workload.SlowDisk, Group: "a", Fraction: &all, Machines: true, Sync: 50}),
	} {
		if slower < 1.5*plain {
			t.Errorf("p50 is %.1f ms with %s, and %.1f ms without", slower, name, plain)
		}
	}
}

func TestCoresArePlentyUntilTheirTime(t *testing.T) {
	t.Parallel()
	w := workloadtest.Shipped(t, "smoke")
	w.Duration, w.Rate = 13, 2
	r := runWorkload(t, w, sim.Rig{Cores: 0.2, CoresFrom: 10 * time.Second})
	if before, after := r.Timeline[0].Receipt.P50, r.Timeline[1].Receipt.P50; after < 4*before {
		t.Errorf("p50 is %.1f ms before, and %.1f ms after", before, after)
	}
}

// healBacklog has about 950 messages pile up while their section has no quorum, on a machine that carries their rate with ease.
func healBacklog(t *testing.T, cores float64, draw int64) *report.Report {
	t.Helper()
	w, all := workloadtest.Shipped(t, "smoke"), 1.0
	w.Nodes, w.Duration, w.Rate, w.Senders.Count, w.Recipients.Count = 50, 200, 5, 300, 300
	w.Seed, w.Payload, w.Reading = w.Seed+draw, w.Payload[:1], 0
	w.Faults = []workload.Fault{
		{At: 20, Do: workload.Partition, Group: "a", Fraction: &all, Where: "0*"},
		{At: 190, Do: workload.Heal, Group: "a"},
	}
	return runWorkload(t, w, sim.Rig{Options: trial.Options{Patience: 4 * time.Minute}, Cores: cores, CoresFrom: time.Second})
}

// The backlog is more than the machine can carry in 30 s.
func TestABacklogOfAnySizeArrivesWithin30SecondsOfAHeal(t *testing.T) {
	t.Parallel()
	r := healBacklog(t, 0.25, 0)
	late := r.ViolationCounts[judge.Late]
	if delete(r.ViolationCounts, judge.Late); len(r.ViolationCounts) > 0 || r.Delivered != r.Sent {
		t.Error("the backlog did not drain")
	}
	knownbug.Expect(t, "RC2", "were late", knownbug.If(late > 0, "%d of %d messages were late", late, r.Sent))
}

// The calls that wait cost more than all that the machine has. This is `make heal`.
func TestABacklogDrainsOnAMachineOfAnySize(t *testing.T) {
	t.Parallel()
	early := int64(math.MaxInt64)
	for draw := range int64(3) { // two runs in five escape the stall by chance
		r := healBacklog(t, 0.1, draw)
		if r.Delivered == 0 || r.ViolationCounts[judge.Broken] > 0 {
			t.Error("the run went wrong")
		}
		if r.Delivered < r.Sent {
			t.Errorf("GATE FAILED: %d of %d messages had no receipt", r.Sent-r.Delivered, r.Sent)
		}
		var receipts int64
		for _, moment := range r.Timeline[19:25] { // the minute after the healing
			receipts += moment.Receipts
		}
		early = min(early, receipts)
	}
	knownbug.Expect(t, "CR1", "in the first minute", knownbug.If(early < 150, "GATE FAILED: %d messages had their receipts in the first minute", early))
}

// interrupter cancels a run when it has reported its first period.
type interrupter struct{ cancel func() }

func (i interrupter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("delivered")) {
		i.cancel()
	}
	return len(line), nil
}

func TestAnInterruptedRunHasFiguresAndNoPass(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	summary, err := sim.RunWorkload(ctx, workloadtest.Shipped(t, "smoke"), sim.Rig{Progress: interrupter{cancel}})
	if err != nil {
		t.Fatal(err)
	}
	if r := report.Merge([]*report.Summary{summary}); r.Pass || r.Unfinished != 1 || r.CPU == 0 {
		t.Errorf("got\n%v", r)
	}
}

func TestASlowdownRaisesThePrices(t *testing.T) {
	t.Parallel()
	w, rig := workloadtest.Shipped(t, "smoke"), sim.Rig{Until: report.Period}
	usual := runWorkload(t, w, rig).CPU
	w.Hardware.Slowdown = 3
	if slow := runWorkload(t, w, rig).CPU; slow < 2.5*usual || slow > 3.5*usual {
		t.Errorf("a message took %.1f ms, and then %.1f", usual, slow)
	}
}
