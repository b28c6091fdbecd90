package bench_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/internal/lab/bench"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

// The nodes have three cores, and the load generator two others. Whether a run
// shows a known bug depends on how fast they are, so one that passes is no error.
func TestCollapse(t *testing.T) {
	if !*long || runtime.NumCPU() != 5 {
		t.Skip("it needs five cores of its own; run make collapse")
	}
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		t.Fatal(err)
	}
	options := bench.Options{Options: trial.Options{Patience: 150 * time.Second}}
	for cpu := 0; len(options.NodeCPUs) < 3; cpu++ {
		if own.IsSet(cpu) {
			options.NodeCPUs = append(options.NodeCPUs, cpu)
		}
	}
	for _, name := range []string{"collapse-kill", "collapse-kill-silent", "collapse-heal", "heal-backlog", "stale-storm", "stale-sections"} {
		t.Run(name, func(t *testing.T) {
			w := workloadtest.Shipped(t, name)
			if strings.HasPrefix(name, "stale") {
				w.Bursts = []workload.Burst{{For: 10, Times: 3}}
			}
			switch r := run(t, w, options); {
			case name == "stale-sections" && r.Delivered < r.Sent:
				knownbug.Expect(t, "CO4", onlyLate, violations(r))
			case !r.Pass:
				knownbug.Expect(t, "RC2", `^\[late\]$`, violations(r))
			}
		})
	}
}
