package bench_test

import (
	"errors"
	"math"
	"runtime"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/bench"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

func TestMachinesOfTheirOwnPayForPacketsAndCanBeStrained(t *testing.T) {
	if testing.Short() || runtime.NumCPU() < 3 {
		t.Skip("it takes half a minute, and three cores")
	}
	w, half := workloadtest.Shipped(t, "smoke"), 0.5
	w.Nodes, w.Rate, w.Duration, w.Machines, w.Senders.Count, w.Recipients.Count = 8, 5, 20, 2, 5, 5
	w.Hardware = workload.Hardware{Cores: 1, Packet: 200, Jitter: 1, Loss: 0.001, Sync: 1, Strangers: 12}
	w.Faults = []workload.Fault{
		{At: 0, Do: workload.Starve, Group: "a", Fraction: &half, Machines: true},
		{At: 10, Do: workload.Heal, Group: "a"},
		{At: 10, Do: workload.SlowDisk, Group: "a", Sync: 300},
	}
	r := run(t, w, bench.Options{})
	if !r.Pass || r.Counts[report.PacketCPU] < r.Counts[report.Frames]*200_000 || r.Counts[report.CPU] < r.Counts[report.PacketCPU] {
		t.Error("the run failed, or packets were not paid for")
	}
	if busy := r.Timeline[0].Busy; busy.Count != 2 || math.Abs(busy.Max-1) > 0.15 {
		t.Errorf("with one of two machines starved, their cores were busy for %+v", busy)
	}
	if quick, slow := r.Timeline[0].SyncLength.P50, r.Timeline[1].SyncLength.P99; quick > 100 || slow < 300 {
		t.Errorf("syncs took %v ms before the disks were slow, and %v ms then", quick, slow)
	}
	kinds := map[string]report.Kind{}
	for _, kind := range r.Kinds {
		kinds[kind.Name] = kind
	}
	if k := kinds["peer Propose"]; min(k.Count, k.Frames, k.Bytes, k.FramesOut) == 0 || k.CPU == 0 {
		t.Errorf("proposals took %+v", k)
	}
	if kinds["call Send"].Count < r.Sent/2 || kinds["timer membership.patrol"].Count == 0 || kinds[report.Outside].CPU <= 0 {
		t.Errorf("calls, timers or the rest are miscounted: %+v", r.Kinds)
	}
	if slow := r.Timeline[1].Receipt.P50; slow < 600 {
		t.Errorf("with half of the disks slow, two rounds took %v ms", slow)
	}
}

func TestARunWithoutRoomIsNotMade(t *testing.T) {
	defer func(least uint64) { *bench.LeastDisk = least }(*bench.LeastDisk)
	*bench.LeastDisk = math.MaxUint64
	summary, err := bench.Run(t.Context(), workloadtest.Shipped(t, "smoke"), bench.Options{})
	if r := report.Merge([]*report.Summary{summary}); !errors.Is(err, report.ErrNotMade) || r.Pass || r.NotMade == "" {
		t.Errorf("got %v, and\n%v", err, r)
	}
}
