package forecast

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

const (
	// quiet is the stretch that the model describes.
	quiet = "quiet"
	// hop is the kind of work that a relay does for a message.
	hop = "peer Packet/Parcel"
	// mostRateError is how far a run's rate may be from its workload's. Beyond it, the report is of another size.
	mostRateError = 0.1
)

// Run is the quiet stretch of a real run, and its faults.
type Run struct {
	Figures // as measured
	// Age is the time from the first message to the middle of the stretch.
	Age time.Duration

	shape    shape
	messages float64
	changes  float64 // of its key, by a section in a second
	prices   prices
	strain   strain
}

// Observe takes a run from its report. The workload must be of the size that was run.
func Observe(w *workload.Workload, r *report.Report) (*Run, error) {
	at := slices.IndexFunc(r.Stretches, func(p report.Part) bool { return p.Name == quiet })
	if at < 0 {
		return nil, fmt.Errorf("the report has no stretch named %q", quiet)
	}
	part := &r.Stretches[at]
	if part.Delivered == 0 || part.Delivered < part.Sent {
		return nil, fmt.Errorf("the quiet stretch delivered only %d of %d messages", part.Delivered, part.Sent)
	}
	messages := float64(part.Delivered)
	if rate := messages / part.Seconds; math.Abs(rate/w.Rate-1) > mostRateError {
		return nil, fmt.Errorf("the report has %.0f messages a second, and %d machines send %.0f", rate, w.Machines, w.Rate)
	}
	relaying := kind(part, hop)
	if relaying.Count == 0 {
		return nil, errors.New("the report counts no relayed message")
	}
	run := &Run{
		Age:   time.Duration((part.At + part.Seconds/2) * float64(time.Second)),
		shape: shapeOf(w), messages: messages,
	}
	run.Figures = Figures{
		Hops:       float64(relaying.Count) / messages,
		Handshakes: float64(part.Counts[report.Handshakes]) / messages,
		Links:      float64(part.Counts[report.Links]) / messages,
		Frames:     part.Frames, KB: part.Bytes / 1000, CPU: part.CPU,
		P50: part.Receipt.P50, P99: part.Receipt.P99, MiB: part.PeakMiB,
	}
	for _, earlier := range r.Stretches[:at+1] {
		run.changes += float64(earlier.Links) / run.shape.sections / (part.At + part.Seconds)
	}
	if _, counted := part.Counts[report.Links]; !counted { // a printed report does not have them for each stretch
		run.Figures[Links] = counts(run.shape, run.changes, run.Age)[Links]
	}
	run.prices = pricesOf(part, run.Figures[Links])
	run.observeFaults(r, part)
	return run, nil
}

// kind returns a kind of work, which is zero if none was done.
func kind(part *report.Part, name string) report.Kind {
	for _, k := range part.Kinds {
		if k.Name == name {
			return k
		}
	}
	return report.Kind{}
}
