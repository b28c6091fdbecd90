// Package lag tells a node how busy its section's machines and links are.
//
// Slowness looks like loss, and every answer to loss costs more than the first
// attempt did. A node that cannot tell them apart makes a busy network busier,
// until it delivers nothing. So each node notes how much longer than its best
// each fellow member takes to reach it, and goes by the median. A third of the
// members can neither raise that nor hide it, and an outage does not raise it.
package lag

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

const (
	// Calm is the lag up to which it is only the noise of disks and links.
	Calm = 3 * time.Millisecond
	// Congested is the lag from which a missing answer is more likely queued than lost.
	Congested = 50 * time.Millisecond
	// Congestion lasts until the lag is down to eased, or has been below Congested for easeFor.
	eased   = Congested / 4
	easeFor = time.Minute
	// A sample counts for this long, which covers a node's laps of its section.
	fresh = 10 * time.Minute
	// A trip that takes longer has waited out an outage, and says nothing of the load.
	maxTrip = 10 * time.Second
	// A best time is kept for one or two periods, since routes change. A period has at least so many trips.
	period      = time.Minute
	periodTrips = 2
)

// Trip is a kind of round trip. Each has its own best time, since a vote includes a sync.
type Trip int

// The kinds of trip.
const (
	Probe Trip = iota
	Vote
)

// Gauge follows one section. The zero Gauge has no members, and reads zero.
type Gauge struct {
	members map[quorum.PublicKey]*member
	peaked  time.Time // when it last read Congested, if it has not eased since
}

type member struct {
	late time.Duration
	at   time.Time
	best [Vote + 1]best
}

// best is the shortest of some trips, in this period and the one before.
type best struct {
	least [2]time.Duration
	since time.Time // zero until the first trip
	trips int
}

func (b *best) known() bool { return !b.since.IsZero() }

func (b *best) time() time.Duration { return min(b.least[0], b.least[1]) }

func (b *best) observe(now time.Time, took time.Duration) {
	if b.trips >= periodTrips && now.Sub(b.since) >= period {
		*b = best{least: [2]time.Duration{took, b.least[0]}, since: now}
	}
	b.least[0], b.trips = min(b.least[0], took), b.trips+1
}

// Follow sets whose lateness counts.
func (g *Gauge) Follow(roster quorum.Roster) {
	if g.members == nil {
		g.members = map[quorum.PublicKey]*member{}
	}
	maps.DeleteFunc(g.members, func(key quorum.PublicKey, _ *member) bool { return !roster.Has(key) })
	for _, key := range roster {
		if g.members[key] == nil {
			g.members[key] = new(member)
		}
	}
}

// Took notes a round trip to a member.
func (g *Gauge) Took(now time.Time, key quorum.PublicKey, trip Trip, took time.Duration) {
	m, ok := g.members[key]
	if !ok || took < 0 || took > maxTrip {
		return
	}
	b := &m.best[trip]
	if b.known() {
		b.observe(now, took)
		m.late, m.at = took-b.time(), now
		return
	}
	// A first trip has nothing to be compared with, and must not pass for a prompt one, now or later.
	// It is taken to be as late as the section is, though nothing can be quicker than a probe.
	if probe := &m.best[Probe]; probe.known() {
		took = min(took, max(took-g.Read(now), probe.time()))
	}
	*b = best{least: [2]time.Duration{took, took}, since: now}
}

// Forget drops the sample of a member that has stopped answering.
func (g *Gauge) Forget(key quorum.PublicKey) {
	if m, ok := g.members[key]; ok {
		m.at = time.Time{}
	}
}

// Surprise is 1 if a member has just been far later than the gauge reads, -1 if it has been far less so, and otherwise 0.
func (g *Gauge) Surprise(now time.Time, key quorum.PublicKey) int {
	m, ok := g.members[key]
	if !ok || !m.at.Equal(now) {
		return 0
	}
	switch read := g.Read(now); {
	case m.late > max(2*read, read+Congested/2):
		return 1
	case read > max(2*m.late, m.late+eased):
		return -1
	}
	return 0
}

// Read returns how much longer than its best a round trip takes to the median member.
func (g *Gauge) Read(now time.Time) time.Duration {
	lates := make([]time.Duration, 0, quorum.MaxSeats)
	for _, m := range g.members {
		if now.Sub(m.at) < fresh {
			lates = append(lates, m.late)
		}
	}
	half := len(g.members)/2 + 1
	if len(lates) < half {
		return 0
	}
	slices.Sort(lates)
	return lates[len(lates)-half]
}

// Congested reports whether the section is. When work piles up on a few members, the
// median falls back a little though nothing is better, so it takes much more to end than to begin.
func (g *Gauge) Congested(now time.Time) bool {
	switch late := g.Read(now); {
	case late >= Congested:
		g.peaked = now
	case late < eased:
		g.peaked = time.Time{}
	}
	return now.Sub(g.peaked) < easeFor
}
