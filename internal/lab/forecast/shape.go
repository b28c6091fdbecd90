package forecast

import (
	"math"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// shape is what follows from a workload alone: its tree of sections, and how often two of those exchange mail.
// It takes senders and recipients to be spread evenly over the addresses.
type shape struct {
	*workload.Workload
	sections float64
	levels   []level
	sizes    [chain.MaxNodes + 1]float64 // how many sections have so many nodes
}

// level is the sections whose prefixes have one length.
type level struct {
	depth    int
	sections float64
	members  float64 // of all those sections together
}

// share returns the part of the addresses that each section of the level holds.
func (l level) share() float64 { return math.Ldexp(1, -l.depth) }

func shapeOf(w *workload.Workload) shape {
	params, addresses := chain.DefaultParams(), make([]address.Address, w.Nodes)
	for i := range addresses {
		addresses[i] = w.Derive("address", i)
	}
	s := shape{Workload: w}
	var levels [chain.MaxDepth + 1]level
	for _, group := range genesis.Divide(params, addresses) {
		l := &levels[group.Prefix.Len()]
		l.depth = group.Prefix.Len()
		l.sections++
		l.members += float64(min(len(group.Nodes), params.MaxSeats))
		s.sizes[min(len(group.Nodes), chain.MaxNodes)]++
	}
	for _, l := range levels {
		if l.sections > 0 {
			s.sections, s.levels = s.sections+l.sections, append(s.levels, l)
		}
	}
	return s
}

// scattered returns the share of messages that go to a random address. The others stay in their section or
// go to its opposite, and so meet no stranger.
func (s shape) scattered() float64 { return 1 - s.Pairing.Near - s.Pairing.Far }

// hops returns the relays for a message: one for each bit of the prefix in which its two ends differ.
func (s shape) hops() float64 { return s.depth() * (s.Pairing.Far + s.scattered()/2) }

// depth returns the mean length of the prefix that holds an address.
func (s shape) depth() (depth float64) {
	for _, l := range s.levels {
		depth += l.sections * l.share() * float64(l.depth)
	}
	return depth
}

// meetings returns how many scattered messages pass between two sections in a second, either way.
func (s shape) meetings(a, b level) float64 {
	return 2 * s.Rate * s.scattered() * a.share() * b.share()
}

// met returns the chance that two sections have exchanged mail within so many seconds.
func (s shape) met(a, b level, seconds float64) float64 {
	return -math.Expm1(-s.meetings(a, b) * seconds)
}

// acquaintances returns how many sections one has exchanged mail with, within so many seconds.
func (s shape) acquaintances(a level, seconds float64) (count float64) {
	for _, b := range s.levels {
		count += b.sections * s.met(a, b, seconds)
	}
	return count
}

// connectionLife returns for how many seconds a leader keeps an idle connection to a distant section,
// in a network of some age. That is until core.Strangers others have been used since.
func (s shape) connectionLife(a level, age time.Duration) float64 {
	low, high := 0.0, age.Seconds()
	for high-low > 0.001 {
		if middle := (low + high) / 2; s.acquaintances(a, middle) < core.Strangers {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}

// handshakes returns the ends of handshakes for a message. Its two leaders make one unless both have kept the last.
func (s shape) handshakes(age time.Duration) (ends float64) {
	for _, a := range s.levels {
		for _, b := range s.levels {
			kept := s.met(a, b, min(s.connectionLife(a, age), s.connectionLife(b, age)))
			ends += 2 * s.scattered() * a.sections * a.share() * b.sections * b.share() * (1 - kept)
		}
	}
	return ends
}

// links returns how many links all nodes check for a message, if each section changes its key once a second.
// Every member checks another section's new links when the two next exchange mail. So links arrive at the rate
// at which they are made, from every section that has been met since the network started.
func (s shape) links(age time.Duration) (checks float64) {
	for _, l := range s.levels {
		checks += l.members * s.acquaintances(l, age.Seconds())
	}
	return checks / s.Rate
}
