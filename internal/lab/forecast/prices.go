package forecast

import (
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/report"
)

// A report does not tell these apart. They are from BenchmarkGrowth: see journal/many-sections.md.
const (
	linkCPU = 0.65 // ms, to check and store a link
	// sectionMiB is the heap for a section's key, and the third by which a node lets its heap grow.
	sectionMiB = 1.2 / 1024 * 4 / 3
)

// prices say what one more of each thing adds to the figures.
type prices struct{ hop, handshake, link, section Figures }

func (p *prices) add(other *prices, weight float64) {
	p.hop.add(&other.hop, weight)
	p.handshake.add(&other.handshake, weight)
	p.link.add(&other.link, weight)
	p.section.add(&other.section, weight)
}

// of returns the part of the figures that is due to some counts of hops, handshakes and links, and to the sections.
func (p *prices) of(counts *Figures, sections float64) *Figures {
	sum := new(Figures)
	sum.add(&p.hop, counts[Hops])
	sum.add(&p.handshake, counts[Handshakes])
	sum.add(&p.link, counts[Links])
	sum.add(&p.section, sections)
	return sum
}

// pricesOf takes the prices from within one run. Those from a difference between two runs would
// mostly be the difference between their machines.
func pricesOf(part *report.Part, links float64) prices {
	relaying := kind(part, hop)
	hops, frames := float64(relaying.Count), float64(relaying.Frames)
	frameCPU := kind(part, report.Outside).CPU / float64(max(part.Counts[report.Frames], 1))
	return prices{
		hop: Figures{
			Frames: frames / hops, KB: float64(relaying.Bytes) / 1000 / hops, CPU: (relaying.CPU + frames*frameCPU) / hops,
			P50: slope(part.ByCrossed, func(s report.Spread) float64 { return s.P50 }),
			P99: slope(part.ByCrossed, func(s report.Spread) float64 { return s.P99 }),
		},
		handshake: Figures{CPU: cost.Fitted().Node[cost.Handshake] / 1e6},
		link:      Figures{CPU: linkCPU, KB: part.ProofBytes / 1000 / max(links, 1/float64(part.Delivered))},
		section:   Figures{MiB: sectionMiB},
	}
}

// slope returns the milliseconds that a further section on the path adds, by least squares over all messages.
func slope(byCrossed map[int]report.Spread, figure func(report.Spread) float64) float64 {
	var l line
	for _, crossed := range slices.Sorted(maps.Keys(byCrossed)) {
		l.add(float64(crossed), figure(byCrossed[crossed]), float64(byCrossed[crossed].Count))
	}
	return l.slope()
}

// line holds the sums for least squares.
type line struct{ n, x, y, xx, xy float64 }

func (l *line) add(x, y, weight float64) {
	*l = line{l.n + weight, l.x + weight*x, l.y + weight*y, l.xx + weight*x*x, l.xy + weight*x*y}
}

// slope is never negative, since that would be noise.
func (l *line) slope() float64 {
	if l.n*l.xx <= l.x*l.x {
		return 0
	}
	return max((l.n*l.xy-l.x*l.y)/(l.n*l.xx-l.x*l.x), 0)
}
