package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
)

// So many members have slow disks that every quorum needs some, as on one crowded host. A handover takes a few dozen syncs in a row at most.
func TestSlowDisksLengthenAHandoverOnlyByTheirSyncs(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		slow int
		sync time.Duration
	}{{22, time.Second / 2}, {22, 2 * time.Second}, {22, 4 * time.Second}, {9, 2 * time.Second}, {14, 4 * time.Second}} {
		t.Run(fmt.Sprintf("%d take %v", c.slow, c.sync), func(t *testing.T) {
			t.Parallel()
			if err := handOverOnSlowDisks(t, c.slow, c.sync); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAHandoverEndsOnDisksWhoseSyncsTakeAMinute(t *testing.T) {
	t.Parallel()
	if err := handOverOnSlowDisks(t, 22, time.Minute); err != nil {
		t.Error(err)
	}
}

func handOverOnSlowDisks(t *testing.T, slow int, sync time.Duration) error {
	w := New(Setup{
		Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 22}}, Anchors: 1,
		Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true,
	})
	probe := w.fill(1)
	for _, n := range w.nodes[:slow] {
		n.SlowDisk(sync)
	}
	for at := time.Duration(0); at < 20*time.Second; at += time.Second {
		w.After(at, func() { probe.Send(1, 0) })
	}
	w.Run(5 * time.Second)
	before, start := w.Section(address.Address{}).Ref, w.now
	w.followers()[0].Leave()
	for most := 10*time.Second + 24*sync; w.Section(address.Address{}).Ref == before; w.Run(time.Second) {
		if w.failed() {
			return w.violation
		}
		if w.now-start > most {
			return fmt.Errorf("the key has no successor after %v", most)
		}
	}
	t.Logf("the handover took %v", w.now-start)
	if w.Drain(); w.failed() {
		return w.violation
	}
	return nil
}

// Every quorum needs a slow member only because others are dead.
func TestOneSlowDiskBesideADeadThirdHoldsUpNoHandover(t *testing.T) {
	t.Parallel()
	const sync = 8 * time.Second
	w := New(Setup{Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 22}}, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true})
	w.nodes[0].SlowDisk(sync)
	w.Run(20 * time.Second)
	before, start := w.Section(address.Address{}).Ref, w.now
	for _, n := range w.nodes[15:22] {
		w.Kill(n)
	}
	for most := time.Minute + 24*sync; w.Section(address.Address{}).Ref == before; w.Run(time.Second) {
		if w.failed() || w.now-start > most {
			t.Fatalf("the key has no successor after %v: %v", w.now-start, w.violation)
		}
	}
	t.Logf("the handover took %v", w.now-start)
}
