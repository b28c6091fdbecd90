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
	// Busy cores follow a line through the whole run. New keys are calculated, and come out 39% too few.
	most := forecast.Figures{forecast.LossCores: 0.05, forecast.HealCores: 0.02, forecast.LossKeys: 0.4}
	for figure, got := range forecast.Fit(run).Predict(standIn(t, 100), run.Age) {
		if want := run.Figures[figure]; !(math.Abs(got/want-1) < most[figure]+1e-9) {
			t.Errorf("%v: %v, want %v", forecast.Figure(figure), got, want)
		}
	}
}

// CPU and latency depend on the machines, so the healing is compared as a multiple of the quiet CPU.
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
	surge := func(f forecast.Figures) float64 { return f[forecast.HealCPU] / f[forecast.CPU] }
	if got, want := surge(predicted), surge(larger.Figures); !(math.Abs(got/want-1) < 0.1) {
		t.Errorf("the healing: predicted %.2f times the quiet CPU, measured %.2f", got, want)
	}
}

// These are the errors that docs/scale.md states, in percent.
func TestTheErrorOnARunThatWasNotFitted(t *testing.T) {
	stated, later := forecast.Figures{5, 0, -25, 20, 3, 3, -13, -9, -6, 18, -6, 3, 18, 13, 18, 17}, realRun(t, 260)
	for i, predicted := range forecast.Fit(realRun(t, 25), realRun(t, 100)).Predict(standIn(t, 260), later.Age) {
		if got := math.Round(100 * (predicted/later.Figures[i] - 1)); got != stated[i] {
			t.Errorf("%v: the error is %v%%, and the manual says %v%%", forecast.Figure(i), got, stated[i])
		}
	}
}

func TestOnlyLinksAndKeysGrowInProportion(t *testing.T) {
	m := forecast.Fit(realRun(t, 25), realRun(t, 100))
	small, large := m.Predict(standIn(t, 1000), forecast.Settled), m.Predict(standIn(t, 4000), forecast.Settled)
	for i := range small {
		least, most := 1.0, 1.5
		if f := forecast.Figure(i); f == forecast.Links || f == forecast.LossKeys {
			least, most = 3.8, 4.2
		}
		if growth := large[i] / small[i]; !(growth >= least && growth <= most) {
			t.Errorf("%v: four times the nodes give %.2f times as much", forecast.Figure(i), growth)
		}
	}
}

// A section of n nodes loses none with a chance of 0.96 to the n, and the stand-in's have 32 on average.
func TestMostSectionsMakeAKeyAfterALoss(t *testing.T) {
	w := standIn(t, 1000)
	if share := forecast.LostKeys(w) / float64(forecast.Sections(w)); math.Abs(share-(1-math.Pow(0.96, 32))) > 0.02 {
		t.Errorf("a share of %.2f do", share)
	}
}

func TestARunThatEndsBeforeItsFaultsPredictsNone(t *testing.T) {
	w, r := standIn(t, 100), realReport(t, 100)
	r.Timeline = r.Timeline[:15]
	run, err := forecast.Observe(w, r)
	if err != nil {
		t.Fatal(err)
	}
	if f := forecast.Fit(run).Predict(w, run.Age); f[forecast.CPU] == 0 || f[forecast.LossCPU]+f[forecast.HealCPU] != 0 {
		t.Errorf("got %v", f)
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
