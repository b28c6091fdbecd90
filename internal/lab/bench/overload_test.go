package bench_test

import (
	"bytes"
	"encoding/json"
	"runtime"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/bench"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/tools/audit/judge"
)

// A message may wait at its client for as long as its section says so. Once it is accepted, the deadline holds.
func TestOverload(t *testing.T) {
	if !*long || runtime.NumCPU() != 4 {
		t.Skip("the burst is sized for four cores; run make overload")
	}
	// Acceptance comes with the receipt here, so the deadline is counted from the first certificate too.
	t.Run("Connected", func(t *testing.T) {
		r, _ := overload(t, workloadtest.Shipped(t, "overload"), 0)
		var sent, certified, receipts int64
		for i, moment := range r.Timeline {
			receipts += moment.Receipts
			if earlier := i - report.WindowAt(check.Deadline); earlier >= 0 {
				sent += r.Timeline[earlier].Sent
				certified = min(certified+r.Timeline[earlier].Counts["certified"], sent) // each member that was called counts
			}
			if certified > receipts {
				t.Errorf("at %.0f s there are %d receipts, for %d certificates that are due", moment.At, receipts, certified)
			}
		}
		if certified < r.Sent/2 {
			t.Errorf("only %d certificates were counted", certified)
		}
	})
	// Mail for a section that is cut off is accepted without a receipt, and must then overtake the backlog.
	t.Run("CutOff", func(t *testing.T) {
		const healAt = 40
		w, all := workloadtest.Shipped(t, "overload"), 1.0
		w.Faults = []workload.Fault{
			{At: 12, Do: workload.Partition, Group: "a", Fraction: &all, Where: "0*"},
			{At: healAt, Do: workload.Heal, Group: "a"},
		}
		if _, early := overload(t, w, healAt*time.Second); early == 0 {
			t.Error("nothing was accepted for the section that was cut off")
		}
	})
}

// overload checks that a network holds a burst back, loses nothing, delivers accepted mail in time and recovers.
// It also returns how many accepted messages waited for the healing.
func overload(t *testing.T, w *workload.Workload, healAt time.Duration) (*report.Report, int) {
	t.Helper()
	var saved bytes.Buffer
	r := run(t, w, bench.Options{Options: trial.Options{Patience: 2 * time.Minute}, Record: &saved})
	before, burst, last := r.Timeline[0], r.Timeline[1:3], r.Timeline[17]
	offered := burst[0].Sent + burst[1].Sent
	if carried := offered + before.InFlight - burst[1].InFlight; offered < 3*carried {
		t.Errorf("the burst is too small: it offered %d messages, and %d were carried meanwhile", offered, carried)
	}
	if certified := burst[0].Counts["certified"] + burst[1].Counts["certified"]; certified > offered/2 {
		t.Errorf("the burst was not held back: %d of %d messages were certified meanwhile", certified, offered)
	}
	if r.Counts["deferred"] == 0 {
		t.Error("no sender was told to wait")
	}
	if r.PeakMiB > 128 {
		t.Errorf("a node took %.0f MiB", r.PeakMiB)
	}
	if delete(r.ViolationCounts, check.Late); len(r.ViolationCounts) > 0 {
		t.Error("mail was lost")
	}
	if last.InFlight > last.Sent/2 || last.Receipt.P99 > 3000 {
		t.Errorf("150 s after the burst, %d messages still wait, and p99 is %.0f ms", last.InFlight, last.Receipt.P99)
	}
	return r, checkAccepted(t, saved.Bytes(), r.Sent, healAt)
}

// checkAccepted demands each receipt within the deadline of its message's acceptance, or of the healing.
// It returns how many accepted messages had waited for a second by the healing.
func checkAccepted(t *testing.T, record []byte, sent int64, healAt time.Duration) (early int) {
	t.Helper()
	accepted, receipted := map[judge.Label]time.Time{}, map[judge.Label]time.Time{}
	began := time.Now() // when the first message was due
	for line := range bytes.Lines(record) {
		var e judge.Event
		if err := json.Unmarshal(line, &e); err != nil {
			t.Fatal(err)
		}
		switch e.What {
		case judge.Posted:
			began = timer.Earlier(began, e.Since)
		case judge.Promised:
			accepted[e.Message] = e.At
		case judge.Receipted:
			receipted[e.Message] = e.At
		}
	}
	if int64(len(accepted)) != sent || int64(len(receipted)) != sent {
		t.Fatalf("the record has %d acceptances and %d receipts", len(accepted), len(receipted))
	}
	healed, longest := began.Add(healAt), time.Duration(0)
	for message, at := range accepted {
		longest = max(longest, receipted[message].Sub(timer.Later(at, healed)))
		if healed.Sub(at) > time.Second && receipted[message].After(healed) {
			early++
		}
	}
	t.Logf("%d accepted messages waited for a healing, and none then waited over %v", early, longest)
	if longest > check.Deadline {
		t.Error("more was accepted than could be delivered in time")
	}
	return early
}
