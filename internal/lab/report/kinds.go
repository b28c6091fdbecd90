package report

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/lanternet/lanternet/internal/lab/meter"
)

// These kinds are the CPU time that no turn of the protocol accounts for.
const (
	Packets = "(packets)" // the hardware's price
	Outside = "(outside turns)"
)

// Kind is what one kind of work took, over all nodes. See meter.Row.
type Kind struct {
	Name      string  `json:"name"`
	Count     int64   `json:"count,omitempty"`
	Frames    int64   `json:"frames_in,omitempty"`
	Bytes     int64   `json:"bytes_in,omitempty"`
	FramesOut int64   `json:"frames_out,omitempty"`
	BytesOut  int64   `json:"bytes_out,omitempty"`
	CPU       float64 `json:"cpu_ms"`
}

// kinds lists a window's kinds, the dearest first. Their CPU time adds up to the window's.
func (w *Window) kinds() (list []Kind) {
	if len(w.Kinds) == 0 {
		return nil
	}
	outside := w.Counts[CPU] - w.Counts[PacketCPU]
	for name, r := range w.Kinds {
		list = append(list, Kind{name, r.Count, r.Frames, r.Bytes, r.FramesOut, r.BytesOut, float64(r.CPU) / 1e3})
		outside -= r.CPU * 1000
	}
	list = append(list, Kind{Name: Outside, CPU: round(float64(outside) / 1e6)})
	if paid := w.Counts[PacketCPU]; paid > 0 {
		list = append(list, Kind{Name: Packets, CPU: round(float64(paid) / 1e6)})
	}
	return most(list, len(list), func(k Kind) float64 { return k.CPU })
}

// most returns up to n kinds, with the greatest weight first.
func most(kinds []Kind, n int, weight func(Kind) float64) []Kind {
	sorted := slices.SortedFunc(slices.Values(kinds), func(a, b Kind) int {
		return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(a.Name, b.Name))
	})
	return sorted[:min(n, len(sorted))]
}

// frameMicroseconds is about what a frame costs at one end, besides the protocol's work.
const frameMicroseconds = 100

// eventMicroseconds ranks events among the work. Most of them begin an exchange with another section.
const eventMicroseconds = 2000

// fold returns kinds with all but the n dearest under meter.Other.
func fold(kinds meter.Kinds, n int) (folded meter.Kinds) {
	weight := func(name string) int64 {
		r := kinds[name]
		if strings.HasPrefix(name, meter.Event) {
			return eventMicroseconds * r.Count
		}
		return r.CPU + frameMicroseconds*(r.Frames+r.FramesOut)
	}
	names := slices.SortedFunc(maps.Keys(kinds), func(a, b string) int { return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(a, b)) })
	for i, name := range names {
		row := kinds[name]
		if i >= n {
			name = meter.Other
		}
		folded.Add(meter.Kinds{name: row}, 1)
	}
	return folded
}
