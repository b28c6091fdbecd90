// Package forecast predicts what a message costs in a network that is too large to run.
//
// Three counts grow with the network: hops, handshakes between distant leaders, and links checked. They are
// calculated from the workload. Real runs give the rate at which keys change, most prices, and the rest of each
// figure, which is taken to be the same at any size.
//
// Two more grow with the faults: the new keys after a loss, and the searches that a partition leaves.
// The model gives what they demand of the machines. It does not say how long mail waits on a machine that is full.
// journal/forecast.md has its errors.
package forecast

import (
	"math"
	"time"

	"github.com/lanternet/lanternet/internal/lab/workload"
)

// Figure is one thing that is predicted.
type Figure int

// The figures. Up to CPU they are for one message, over all nodes.
const (
	Hops Figure = iota
	Handshakes
	Links
	Frames
	KB
	CPU
	P50
	P99
	MiB
	Cores // that are busy on the median machine, with whatever
	LossKeys
	LossCPU
	LossCores
	HealCPU // in the worst 10 s
	HealCores
	HealMiB
	figures
)

var names = [figures]string{
	"hops", "ends of handshakes", "links checked", "frames", "kB", "CPU ms", "p50 ms", "p99 ms", "largest node MiB",
	"busy cores", "loss: new keys a second", "loss: CPU ms", "loss: busy cores",
	"healing: CPU ms", "healing: busy cores", "healing: largest node MiB",
}

func (f Figure) String() string { return names[f] }

// Figures holds one value of each Figure.
type Figures [figures]float64

func (f *Figures) add(other *Figures, weight float64) {
	for i, value := range other {
		f[i] += weight * value
	}
}

// Settled is the age of a network in which every section has exchanged mail with every other.
const Settled = time.Duration(math.MaxInt64)

// Model is what has been fitted to some runs.
type Model struct {
	changes float64 // of its key, by a section in a second
	prices  prices
	strain  strain
	rest    Figures // what the calculation leaves unexplained
}

// Fit returns the model of at least one run. Each run weighs as much as it has messages.
func Fit(runs ...*Run) *Model {
	m, messages, strained := new(Model), 0.0, 0.0
	for _, r := range runs {
		messages += r.messages
		if r.strain != (strain{}) {
			strained += r.messages
		}
	}
	for _, r := range runs {
		weight := r.messages / messages
		m.changes += weight * r.changes
		m.prices.add(&r.prices, weight)
		if r.strain != (strain{}) {
			m.strain.add(&r.strain, r.messages/strained)
		}
		m.rest.add(&r.Figures, weight)
		m.rest.add(counts(r.shape, r.changes, r.Age), -weight)
		m.rest.add(r.prices.of(&r.Figures, r.shape.sections), -weight)
	}
	return m
}

func counts(s shape, changes float64, age time.Duration) *Figures {
	return &Figures{Hops: s.hops(), Handshakes: s.handshakes(age), Links: changes * s.links(age)}
}

// Predict returns the figures of a network that has carried a workload for some time. The workload
// must be that of the fitted runs, scaled to any size.
func (m *Model) Predict(w *workload.Workload, age time.Duration) Figures {
	s, f := shapeOf(w), m.rest
	f.add(counts(s, m.changes, age), 1)
	for _, count := range []Figure{Hops, Handshakes, Links} {
		f[count] = max(f[count], 0) // the rest may be negative, and the network smaller than any that was run
	}
	f.add(m.prices.of(&f, s.sections), 1)
	m.strain.predict(&f, s, age)
	return f
}

// KeyChanges returns how often a section changes its key in an hour.
func (m *Model) KeyChanges() float64 { return m.changes * time.Hour.Seconds() }

// LostKeys returns how many sections make a new key after a workload's loss of machines.
func LostKeys(w *workload.Workload) (keys float64) {
	if f, ok := faultsOf(w); ok {
		for _, made := range shapeOf(w).evictions(f.lost) {
			keys += made
		}
	}
	return keys
}

// Sections returns how many sections a workload's nodes form.
func Sections(w *workload.Workload) int { return int(shapeOf(w).sections) }
