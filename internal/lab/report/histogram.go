package report

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
)

// Infinite stands for the wait for something that never came. JSON has no infinity.
const Infinite = 1e308

// binWidth makes a quantile at most 1% too high, and never too low.
const binWidth = 1.01

// Histogram counts values in bins that are the same everywhere, so that
// merging histograms gives exactly the histogram of all their values.
type Histogram struct {
	Bins Bins    `json:"bins,omitempty"`
	Max  float64 `json:"max,omitempty"`
}

// Bins holds the count of each bin. It is written as pairs of the step
// from the bin before and the count, which compress to half of what an object would.
type Bins map[int]int64

// MarshalJSON implements json.Marshaler.
func (b Bins) MarshalJSON() ([]byte, error) {
	pairs, at := make([][2]int64, 0, len(b)), 0
	for _, bin := range slices.Sorted(maps.Keys(b)) {
		pairs, at = append(pairs, [2]int64{int64(bin - at), b[bin]}), bin
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON implements json.Unmarshaler.
func (b *Bins) UnmarshalJSON(data []byte) error {
	var pairs [][2]int64
	err, at := json.Unmarshal(data, &pairs), 0
	*b = Bins{}
	for _, pair := range pairs {
		at += int(pair[0])
		(*b)[at] = pair[1]
	}
	return err
}

// Add counts a value. Those under a thousandth share a bin.
func (h *Histogram) Add(value float64) { h.AddMany(value, 1) }

// AddMany counts a value so many times.
func (h *Histogram) AddMany(value float64, times int64) {
	if times > 0 {
		h.add(int(math.Ceil(math.Log(max(value, 1e-3))/math.Log(binWidth))), times)
		h.Max = max(h.Max, value)
	}
}

func (h *Histogram) add(bin int, count int64) {
	if h.Bins == nil {
		h.Bins = Bins{}
	}
	h.Bins[bin] += count
}

func (h *Histogram) merge(other Histogram) {
	for bin, count := range other.Bins {
		h.add(bin, count)
	}
	h.Max = max(h.Max, other.Max)
}

// Spread sums up a histogram.
type Spread struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Spread returns the quantiles.
func (h *Histogram) Spread() Spread {
	s := Spread{Max: round(h.Max)}
	for _, count := range h.Bins {
		s.Count += count
	}
	below := int64(0)
	for _, bin := range slices.Sorted(maps.Keys(h.Bins)) {
		top := round(min(math.Pow(binWidth, float64(bin)), h.Max))
		if 100*below < 50*s.Count {
			s.P50 = top
		}
		if 100*below < 99*s.Count {
			s.P99 = top
		}
		below += h.Bins[bin]
	}
	return s
}

func round(x float64) float64 {
	if x >= Infinite {
		return Infinite
	}
	return math.Round(x*1000) / 1000
}
