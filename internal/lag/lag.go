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
	// A sample counts for this long, which covers two heartbeats.
	fresh = 25 * time.Second
	// What arrives this soon after a longer silence has waited out an outage, and says nothing of the load.
	backlog = 2 * time.Second
	maxLag  = 10 * time.Second
	// A best time is kept for one or two periods of this length, since routes and clocks change.
	period = time.Minute
)

// Gauge follows one section. The zero Gauge has no members, and reads zero.
type Gauge struct {
	members map[quorum.PublicKey]*member
	peaked  time.Time // when it last read Congested, if it has not eased since
}

type member struct {
	late    time.Duration
	at      time.Time
	resumed time.Time // when it was first heard after a silence
	// least is its shortest time one way, in this period and the one before. It
	// includes the difference between two clocks, which drops out.
	least [2]time.Duration
	since time.Time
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

// Late notes by how much a round trip to a member was longer than its best.
func (g *Gauge) Late(now time.Time, key quorum.PublicKey, by time.Duration) {
	m, ok := g.members[key]
	if !ok {
		return
	}
	if now.Sub(m.at) >= fresh {
		m.resumed = now
	}
	if m.late, m.at = min(by, maxLag), now; now.Sub(m.resumed) < backlog {
		m.late = 0
	}
}

// Sent notes that something has just arrived which left a member at a time on its own clock.
func (g *Gauge) Sent(now time.Time, key quorum.PublicKey, left time.Time) {
	m, ok := g.members[key]
	if !ok {
		return
	}
	took := now.Sub(left)
	switch {
	case now.Sub(m.since) >= 2*period:
		m.least, m.since = [2]time.Duration{took, took}, now
	case now.Sub(m.since) >= period:
		m.least, m.since = [2]time.Duration{took, m.least[0]}, now
	}
	m.least[0] = min(m.least[0], took)
	by := took - min(m.least[0], m.least[1])
	g.Late(now, key, 2*min(max(by, 0), maxLag)) // a wild stamp may overflow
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
