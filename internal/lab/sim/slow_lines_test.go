package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// burstOnSlowLines has three senders send 1.2 MB each through a section of 25. It returns the longest wait of the small messages that others send meanwhile.
func burstOnSlowLines(t *testing.T, seed uint64, mbit int) (slowest time.Duration) {
	t.Helper()
	w, all := newJunkWorld(seed, mbit), Prefix("*")
	w.Run(5 * time.Second)
	large, small, to := make([]*Stream, 3), make([]*Stream, 20), w.NewApp(all)
	for i := range large {
		large[i] = w.NewApp(all).Open(to)
	}
	for i := range small {
		small[i] = w.NewApp(all).Open(w.NewApp(all))
	}
	for _, s := range small {
		s.Send(1, 100)
		w.Run(300 * time.Millisecond)
	}
	for _, s := range large {
		for range 20 {
			s.Send(1, 60000)
			w.Run(2 * time.Millisecond)
		}
	}
	pending := func(s *Stream) bool { return s.Pending() > 0 }
	for i := 0; i < 600 && slices.ContainsFunc(large, pending) && !w.failed(); i++ {
		small[i%len(small)].Send(1, 100)
		w.Run(time.Second)
	}
	w.Await("the receipts", 10*time.Minute, func() bool { return !slices.ContainsFunc(slices.Concat(large, small), pending) })
	if w.failed() {
		t.Fatal(w.violation)
	}
	for _, s := range small {
		slowest = max(slowest, s.Slowest())
	}
	t.Log("a small message waited", slowest)
	return slowest
}

func TestABurstOnLinesOfTenMegabitsHoldsUpNoOtherMail(t *testing.T) {
	t.Parallel()
	if slowest := burstOnSlowLines(t, 1, 10); slowest > 30*time.Second {
		t.Errorf("a small message waited %v", slowest)
	}
}

func TestABurstOnSlowerLinesHoldsUpNoOtherMail(t *testing.T) {
	t.Parallel()
	if slowest := burstOnSlowLines(t, 1, 4); slowest > 30*time.Second {
		t.Errorf("a small message waited %v", slowest)
	}
}

// At 3 Mbit/s the wait falls on either side of the limit by chance. At 2 it is several times the limit.
func TestABurstOnLinesOfTwoMegabitsHoldsUpNoOtherMail(t *testing.T) {
	t.Parallel()
	slowest := burstOnSlowLines(t, 1, 2)
	knownbug.Expect(t, "CN1", "a small message waited", knownbug.If(slowest > 30*time.Second, "a small message waited %v", slowest))
}
