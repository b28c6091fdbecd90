package load

import (
	"math"
	"time"
)

// A question goes wide when its answer is late, and answers are late when some machines on the way are full. The asker's
// own may have CPU to spare. So wide packets shrink long before any lag, or they would feed themselves.

// From strained on, the slowest machines of a network are nearly full.
const strained Utilization = 40

// Strained reports whether the node's machine or its median voter's is, so that an answer is more likely late than lost.
func (g *Gauge) Strained(now time.Time) bool {
	for _, u := range [...]usage{g.voters, g.machine} {
		if now.Sub(u.at) < staleAfter && u.Utilization >= strained {
			return true
		}
	}
	return false
}

// MostCopies are passed on by a machine that is strained, but not crowded.
const MostCopies = 3

// Copies returns to how many nodes of the next section a relay passes a wide packet. With a third of each section
// silent, the widest still crosses 13 hops in 999 tries of 1,000 with three copies, and in 98 of 100 with two.
func (g *Gauge) Copies(now time.Time) int {
	switch u := g.machine.Utilization; {
	case now.Sub(g.machine.at) >= staleAfter, u < strained:
		return math.MaxInt
	case u < crowded:
		return MostCopies
	case u < saturated:
		return 2
	}
	return 1
}
