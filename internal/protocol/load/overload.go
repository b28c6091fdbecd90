package load

import "time"

// The lag misses an overload that retries keep up. A kernel runs a follower promptly until its machine is quite full,
// so followers would go on retrying with a calm machine's timeouts, and fill whatever CPU the mail leaves. Slow machines
// would then never catch up. So late mail on a crowded machine counts as a lag, which lengthens batches and timeouts.
// See journal/late-mail-on-crowded-machines.md.

const (
	// Late mail counts as no lag on a machine that is just crowded, and as backlogLag on one that is saturated.
	// That is under Busy, so the section takes as much mail as before.
	backlogLag = 50 * time.Millisecond
	// A leader is swamped if its work waits for over swampedLag, and its machine is swampedExcess busier than the median.
	swampedLag, swampedExcess = 200 * time.Millisecond, 5
)

// Backlogged notes that the section has late mail for several others, while the machine's CPUs are so busy. A coordinator also knows its
// median voter's machine, and goes by the less busy of the two.
func (g *Gauge) Backlogged(now time.Time, cpus Utilization) {
	if now.Sub(g.voters.at) < staleAfter {
		cpus = min(cpus, g.voters.Utilization)
	}
	g.backlog = reading{cpus.between(crowded, saturated, backlogLag), now}
	g.notePeak(now)
}

// Swamped reports whether the node's work queues for a full machine, while most of its voters' machines have more room.
func (g *Gauge) Swamped(now time.Time) bool {
	if g.own.read(now) <= swampedLag || now.Sub(g.voters.at) >= staleAfter {
		return false
	}
	return g.machine.Utilization >= max(saturated, g.voters.Utilization+swampedExcess)
}
