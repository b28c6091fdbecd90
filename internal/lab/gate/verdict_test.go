package gate_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/gate"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

func TestTheVerdictOnTipping(t *testing.T) {
	w := &workload.Workload{Rate: 100, Duration: 90, Machines: 6, Faults: []workload.Fault{{At: 30}, {At: 38}}, Hardware: workload.Hardware{Cores: 1}}
	for name, c := range map[string]struct {
		inFlight []int64
		busy     float64
		want     string
	}{
		"unmoved":       {[]int64{0, 0, 50, 50, 50, 50, 50, 50, 50}, 0.8, "40s"},
		"just in time":  {[]int64{0, 0, 50, 900, 900, 900, 200, 199, 50}, 0.8, "1m20s"},
		"too slow":      {[]int64{0, 0, 50, 900, 900, 900, 900, 200, 50}, 0.8, "not recovered"},
		"relapsed":      {[]int64{0, 0, 50, 900, 50, 50, 50, 50, 900}, 0.8, "not recovered"},
		"unwell before": {[]int64{0, 0, 200, 50, 50, 50, 50, 50, 50}, 0.8, "overloaded before"},
		"too idle":      {[]int64{0, 0, 50, 50, 50, 50, 50, 50, 50}, 0.5, "too low"},
		"cut short":     {[]int64{0, 0, 50, 50}, 0.8, "cut short"},
	} {
		r := new(report.Report)
		for _, n := range c.inFlight {
			r.Timeline = append(r.Timeline, report.Moment{InFlight: n, Figures: report.Figures{Busy: report.Spread{P50: c.busy}}})
		}
		by, err := gate.Recovered(w, r)
		got := by.String()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) || errors.Is(err, gate.ErrNoVerdict) != (c.want == "too low") {
			t.Errorf("%s: %s", name, got)
		}
		r.Seconds, r.Counts = 90, report.Counts{report.Stolen: int64(30 * time.Second)}
		if _, err := gate.Recovered(w, r); name != "cut short" && !errors.Is(err, gate.ErrNoVerdict) {
			t.Errorf("%s, with stolen cores: %v", name, err)
		}
	}
}

func TestGoodputIsOfAnyThirtySeconds(t *testing.T) {
	r := new(report.Report)
	for _, n := range []int64{300, 0, 0, 0, 600, 300, 9000} {
		r.Timeline = append(r.Timeline, report.Moment{Figures: report.Figures{Receipts: n}})
	}
	if worst, best := gate.Goodput(r, time.Minute); worst != 0 || best != 30 {
		t.Errorf("got %v and %v", worst, best)
	}
}
