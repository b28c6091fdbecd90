package clientcore

import (
	"slices"
	"time"
)

// A round costs the section the same however many messages share it. So where
// nodes are told to linger, the clients of all regions gather at one central
// member, the hub, if its shorter rounds make up for the way there.
const (
	// A member's reach counts for the outbox's round, for the inbox's, which
	// starts from the same region, and once more for the sake of gathering.
	reachCounts = 3
	// Each region's clients start at its first seat, which is nearly always among the first hubSeats.
	hubSeats = 10
	// A client that is sending asks the first seats for their reach this often.
	lookEvery = 15 * time.Second
	// Any member can claim to be central. With this many of those benched, the client stays near.
	maxFalseHubs = 2
	// A member that lingers is on a busy machine, so the first that a message is given to gets this much longer.
	hubSlack = 3 * time.Second
)

// wait estimates the longest wait for a receipt through m, apart from what all members share.
func (m *member) wait() time.Duration { return max(m.roundTrip, near) + reachCounts*m.pace.Reach }

// hub returns the member to send through: the nearest, unless another is clearly
// better. That margin makes all clients choose the same of equals, the first.
func (p *sender) hub(nearest *member, ruledOut func(*member) bool) *member {
	if !nearest.pace.Lingers {
		return nearest
	}
	s, now := &p.m.section, p.m.now
	p.look(now)
	best, benched := nearest, 0
	for _, m := range s.members {
		switch {
		case m.pace.Reach == 0:
		case m.benched(now):
			benched++
		case !ruledOut(m) && m.wait()+near < best.wait():
			best = m
		}
	}
	if benched >= maxFalseHubs {
		return nearest
	}
	return best
}

// look pings the first member at each distance, and those of the first seats whose distance is unknown.
func (p *sender) look(now time.Time) {
	if now.Before(p.nextLook) {
		return
	}
	p.nextLook = now.Add(p.m.jitter(lookEvery))
	s := &p.m.section
	var seen []time.Duration
	for seat, m := range s.members {
		distance := max(m.roundTrip, near)
		switch {
		case m.benched(now):
			continue
		case m.roundTrip == unmeasured:
			if seat < hubSeats {
				s.probe(m, firstPings)
			}
			continue
		case m.pace.Reach != 0 || !slices.ContainsFunc(seen, func(d time.Duration) bool { return (d - distance).Abs() < near }):
			s.probe(m, 1)
		}
		seen = append(seen, distance)
	}
}
