package workload_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

func TestALostPacketWaitsForATimeoutThatDoubles(t *testing.T) {
	const draws, trip = 100_000, 100 * time.Millisecond
	lossy, jittery, random := workload.Hardware{Loss: 0.1}, workload.Hardware{Jitter: 5}, rand.New(rand.NewPCG(1, 2))
	shares, jitter := map[time.Duration]float64{}, time.Duration(0)
	for range draws {
		shares[lossy.Delay(random, trip)] += 1.0 / draws
		jitter += jittery.Delay(random, trip)
	}
	for delay, want := range map[time.Duration]float64{0: 0.9, 300 * time.Millisecond: 0.09, 900 * time.Millisecond: 0.009} {
		if math.Abs(shares[delay]/want-1) > 0.1 {
			t.Errorf("a share of %.4f waited %v, not %v", shares[delay], delay, want)
		}
	}
	if mean := jitter / draws; (mean - 5*time.Millisecond).Abs() > 100*time.Microsecond {
		t.Errorf("the mean jitter is %v", mean)
	}
	if none := new(workload.Hardware); none.Delay(nil, trip)+none.SyncDelay(nil) != 0 {
		t.Error("no hardware adds a delay")
	}
}

func TestAStrainTakesWholeMachinesAndExcusesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		strain   workload.Strain
		machines int
	}{
		"tipping-cpu":  {workload.Strain{Starved: true}, 2},
		"tipping-disk": {workload.Strain{Sync: 300 * time.Millisecond}, 6}, // those of the anchors too
	} {
		w := workloadtest.Shipped(t, name)
		w.Senders.Count, w.Recipients.Count = 1, 1
		d := w.Plan(chain.DefaultParams()).Direct(false)
		for _, want := range []int{c.machines, 0} {
			action, strained := d.Step(nil), 0
			for machine := range w.Machines {
				if d.Strain(machine) == c.strain {
					strained++
				}
			}
			if strained != want || len(action.Stoppages)+len(w.Outages())+len(d.Shortfalls) > 0 {
				t.Errorf("%s: after %s, %d machines are strained, with stoppages %v", name, action.Do, strained, action.Stoppages)
			}
		}
	}
}
