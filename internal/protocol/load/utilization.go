package load

import (
	"slices"
	"time"
)

// The lag rises only when a machine is nearly full, and by then a handover or a burst tips it over. Utilization shows
// long before that whether CPU is scarce. It sets how long batches wait, and how soon a first attempt is repeated.

// Utilization is the percentage of the time for which a machine's CPUs, or a node's disk, have been busy.
type Utilization uint8

// Full is the highest Utilization.
const Full Utilization = 100

const (
	// Up to ample there is CPU to spare. From moderate on, a machine of half the speed has little left for a handover,
	// and at halfFull it has nearly none.
	ample, moderate, halfFull Utilization = 20, 30, 40
	// A machine that is burdened, and leastExcess busier than the median, is no place for a leader.
	burdened, leastExcess = 45, 12
	// The excess is a mean over about so many readings, of up to mostExcess each. So one reading is never enough.
	excessReadings, mostExcess = 4, 40
	// A crowded machine has none to spare. From saturated on, packets may be queueing for its CPUs.
	crowded, saturated Utilization = 70, 85
	// A reading says nothing after staleAfter.
	staleAfter = 30 * time.Second

	// With CPU to spare a receipt may take promptTrips round trips to most of the section: one for each of two rounds,
	// and one for the client. Beyond promptWait the members are spread so wide that one round counts only what it takes.
	promptTrips, promptWait = 3, 500 * time.Millisecond
	// At a moderate load it may take thriftyTrips, up to thriftyWait, which keeps nearly all receipts within 800 ms.
	thriftyTrips, thriftyWait = 5, 600 * time.Millisecond
	// Beyond that, room for a fault comes first, and a receipt may take up to longestTrips or longestTarget.
	longestTrips, longestTarget = 7, time.Second
)

// Share returns the Utilization of something that was busy for part of a period.
func Share(busy, period time.Duration) Utilization {
	return Utilization(time.Duration(Full) * min(max(busy, 0), period) / max(period, 1))
}

// between returns the part of a duration that u has come from one utilization to another.
func (u Utilization) between(from, to Utilization, d time.Duration) time.Duration {
	return d * time.Duration(min(max(u, from), to)-from) / time.Duration(to-from)
}

// usage is a Utilization and its time.
type usage struct {
	Utilization
	at time.Time
}

// Utilized notes that of the node's own machine, and how much of it is this node's doing. A process causes about as
// much work again in its machine's network.
func (g *Gauge) Utilized(now time.Time, machine, own Utilization) {
	g.machine = usage{min(machine, Full), now}
	excess := float64(min(int(machine)-2*int(own)-int(g.voters.Utilization), mostExcess))
	if now.Sub(g.voters.at) >= staleAfter {
		excess = 0
	}
	g.excess += (excess - g.excess) / excessReadings
}

// Excess returns by how much the node's machine has lately been busier than its median voter's, even without this
// node, if that is worth a change of leader.
func (g *Gauge) Excess() Utilization {
	if g.machine.Utilization < burdened || g.excess < leastExcess {
		return 0
	}
	return Utilization(g.excess)
}

// Utilization returns that of the node's own machine.
func (g *Gauge) Utilization() Utilization { return g.machine.Utilization }

// Credible returns how much of a frame's delay on its way counts as a wait for the CPU. On an overloaded machine
// packets queue before they reach a socket, where no clock of the node's can time them. But a peer can feign such a
// delay, and so lengthen every timeout. So it counts only if the machine has no CPU to spare.
func (g *Gauge) Credible(queued time.Duration) time.Duration {
	if g.machine.Utilization < saturated {
		return 0
	}
	return queued
}

// VotersUtilized notes what a quorum has said of its machines. It sorts them.
func (g *Gauge) VotersUtilized(now time.Time, all []Utilization) {
	slices.Sort(all)
	g.voters = usage{all[len(all)/2], now}
}

// Thrift returns the part of a wait that is worth spending to save CPU: none while the median voter has ample, and all
// once its load is moderate.
func (g *Gauge) Thrift(now time.Time, wait time.Duration) time.Duration {
	return g.ramp(now, ample, moderate, wait)
}

// ramp returns the part of a wait that the median voter has come from one utilization to another. A node that has
// coordinated nothing lately goes by its own machine.
func (g *Gauge) ramp(now time.Time, from, to Utilization, wait time.Duration) time.Duration {
	for _, u := range [...]usage{g.voters, g.machine} {
		if now.Sub(u.at) < staleAfter {
			return u.between(from, to, wait)
		}
	}
	return 0
}

// Scarce reports whether saving CPU is worth a further round trip.
func (g *Gauge) Scarce(now time.Time) bool { return g.Thrift(now, time.Second) >= time.Second/2 }

// Target returns how long a receipt may take, given the round trips to a quorum and to most members. A message waits
// for a batch only for as long as its receipt would still meet that.
func (g *Gauge) Target(now time.Time, toQuorum, toMost time.Duration) time.Duration {
	prompt := min(promptTrips*toMost, max(promptWait, (promptTrips-1)*toMost+toQuorum))
	thrifty := max(min(thriftyTrips*toMost, thriftyWait), prompt)
	longest := max(min(longestTrips*toMost, longestTarget), thrifty)
	return prompt + g.Thrift(now, thrifty-prompt) + g.ramp(now, moderate, halfFull, longest-thrifty)
}
