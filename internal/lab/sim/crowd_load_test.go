package sim_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/gate"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

// This is a run of `make flat`: 1,000 clients start at once, and offer several times the capacity.
func TestACrowdOfClientsThatStartAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	w := workloadtest.Shipped(t, "collapse-flat")
	w.Hardware.Packet = 350
	r := runWorkload(t, w, sim.Rig{Cores: 2, ClientCores: 2, Until: time.Minute})
	_, best := gate.Goodput(r, time.Minute)
	if best < 15 {
		t.Fatalf("the network has collapsed, with %.0f receipts a second in its best 30 s", best)
	}
	first := float64(r.Timeline[0].Receipts) / 10
	stall := knownbug.If(first < best/2, "the first 10 s have %.0f receipts a second, and the best 30 s %.0f", first, best)
	knownbug.Expect(t, "CA2", "the first 10 s", stall)
}
