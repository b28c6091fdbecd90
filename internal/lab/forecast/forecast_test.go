package forecast_test

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/forecast"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

func standIn(t *testing.T, machines int) *workload.Workload {
	t.Helper()
	file, err := os.ReadFile("../../../workloads/stand-in.json")
	if err != nil {
		t.Fatal(err)
	}
	w, err := workload.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	return w.Scale(machines, w.Nodes*machines/w.Machines)
}

func realReport(t *testing.T, machines int) *report.Report {
	t.Helper()
	file, err := os.ReadFile(fmt.Sprintf("../../../docs/scale/%d.json", machines))
	if err != nil {
		t.Fatal(err)
	}
	r := new(report.Report)
	if err := json.Unmarshal(file, r); err != nil {
		t.Fatal(err)
	}
	return r
}

func realRun(t *testing.T, machines int) *forecast.Run {
	t.Helper()
	run, err := forecast.Observe(standIn(t, machines), realReport(t, machines))
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestAModelOfOneRunReturnsThatRun(t *testing.T) {
	run := realRun(t, 100)
	for figure, got := range forecast.Fit(run).Predict(standIn(t, 100), run.Age) {
		if want := run.Figures[figure]; !(math.Abs(got/want-1) < 1e-9) {
			t.Errorf("%v: %v, want %v", forecast.Figure(figure), got, want)
		}
	}
}

// CPU and latency are left out. They depend on the machines, and a third of the smaller run's time was stolen.
func TestASmallRunPredictsALargerOne(t *testing.T) {
	larger := realRun(t, 100)
	predicted := forecast.Fit(realRun(t, 25)).Predict(standIn(t, 100), larger.Age)
	for figure, most := range map[forecast.Figure]float64{
		forecast.Hops: 0.02, forecast.Handshakes: 0.3, forecast.Frames: 0.1, forecast.KB: 0.05, forecast.MiB: 0.05,
	} {
		if got, want := predicted[figure], larger.Figures[figure]; !(math.Abs(got/want-1) < most) {
			t.Errorf("%v: predicted %.2f, measured %.2f", figure, got, want)
		}
	}
}

// These are the errors that docs/scale.md states, in percent.
func TestTheErrorOnARunThatWasNotFitted(t *testing.T) {
	stated, later := forecast.Figures{5, 1, -29, -4, 0, -7, -1, -2, -7}, realRun(t, 500)
	for i, predicted := range forecast.Fit(realRun(t, 25), realRun(t, 100)).Predict(standIn(t, 500), later.Age) {
		if got := math.Round(100 * (predicted/later.Figures[i] - 1)); got != stated[i] {
			t.Errorf("%v: the error is %v%%, and the manual says %v%%", forecast.Figure(i), got, stated[i])
		}
	}
}

func TestOnlyLinksGrowInProportion(t *testing.T) {
	m := forecast.Fit(realRun(t, 25), realRun(t, 100))
	small, large := m.Predict(standIn(t, 1000), forecast.Settled), m.Predict(standIn(t, 4000), forecast.Settled)
	for i := range small {
		least, most := 1.0, 1.5
		if forecast.Figure(i) == forecast.Links {
			least, most = 3.8, 4.2
		}
		if growth := large[i] / small[i]; !(growth >= least && growth <= most) {
			t.Errorf("%v: four times the nodes give %.2f times as much", forecast.Figure(i), growth)
		}
	}
}

func TestAnUnsuitableReportIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(quiet *report.Part){
		"no stretch named":  func(p *report.Part) { p.Name = "busy" },
		"delivered only":    func(p *report.Part) { p.Delivered-- },
		"100 machines send": func(p *report.Part) { p.Seconds *= 4 },
		"no relayed":        func(p *report.Part) { p.Kinds = nil },
	} {
		r := realReport(t, 100)
		spoil(&r.Stretches[1])
		if _, err := forecast.Observe(standIn(t, 100), r); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
