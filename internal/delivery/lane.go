package delivery

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/relay"
)

const (
	// An errand that has failed this often has tried every width, and closes its lane.
	closeAfter = 3
	// So many stuck errands, for a region from which no receipt has come, close it at once. For all but their coordinator, one does.
	crowd = 3
	// The members then take turns to send one wide scout, this far apart.
	scoutTurn = 1500 * time.Millisecond
	// One member can close and open a lane at will, with mail of its own. So an errand that has
	// been let out this often waits no more, and is not parked again until it has tried every width.
	maxLetOut = 2
)

// lane is a part of the network that has stopped answering. Its errands wait while
// one at a time scouts, so that an outage costs little however large the backlog.
type lane struct {
	prefix  address.Prefix
	parked  []*errand
	crowded bool      // so the other members have closed it too
	turn    time.Time // this member's next, if so
	attempt int
	timer   env.Timer
}

func (d *Desk) closeLane(prefix address.Prefix, crowded bool) *lane {
	l := &lane{prefix: prefix, crowded: crowded}
	d.lanes[prefix] = l
	d.scoutAfter(l, maxPatience)
	return l
}

// laneFor returns the closed lane that an errand should wait in, if any, and whether it has only now been closed.
func (d *Desk) laneFor(e *errand) (l *lane, fresh bool) {
	if e.letOut >= maxLetOut && e.attempt <= closeAfter {
		return nil, false
	}
	section := d.Atlas.Head(e.stream.Recipient).Prefix
	if l, closed := d.lanes[section]; closed || e.freed {
		return l, false
	}
	region, dark := d.darkRegion(section, e.since)
	if !dark {
		return nil, false
	}
	for bits := section.Len() - 1; bits >= region.Len(); bits-- {
		if l, closed := d.lanes[section.Shorten(bits)]; closed {
			return l, false
		}
	}
	if (e.mine || e.reported == nil) && d.stuckWithin(region) < crowd {
		return nil, false
	}
	return d.closeLane(region, true), true
}

// waitInLane parks an errand if its lane is closed, and reports whether it is parked.
func (d *Desk) waitInLane(e *errand) bool {
	if e.lane == nil {
		if l, _ := d.laneFor(e); l != nil {
			d.park(l, e)
		}
	}
	return e.lane != nil
}

func (d *Desk) park(l *lane, e *errand) {
	d.Env.Stop(&e.timer)
	d.setCarrying(e, false)
	e.lane, l.parked = l, append(l.parked, e)
}

// lead has the errand that closed a lane scout it at once, in case it is only black holes that are in the way.
func (d *Desk) lead(l *lane, e *errand) {
	if (!e.mine && e.reported != nil) || d.congested() || !d.mayScout() {
		d.park(l, e)
		return
	}
	e.lane = l
	d.sendScout(l, e, relay.FirstGuarded)
}

// scout tries one of a lane's errands, if it is this member's place to.
func (d *Desk) scout(l *lane) {
	l.parked = slices.DeleteFunc(l.parked, func(e *errand) bool { return !d.alive(e) || e.lane != l || e.carrying })
	if len(l.parked) == 0 {
		delete(d.lanes, l.prefix)
		return
	}
	l.crowded = l.crowded || len(l.parked) >= crowd
	// They take turns, because the fault may lie with one stream, or with one part of a prefix that has since split.
	i, attempt := 0, l.attempt+1
	switch {
	case !l.crowded:
	case !l.turn.IsZero() && !d.Env.Now.Before(l.turn):
		i, attempt = d.anyDestination(l), d.Relay.AnyAttempt()
	default:
		// A narrow one costs next to nothing, at the member whose relays know the way.
		i, attempt = slices.IndexFunc(l.parked, func(e *errand) bool { return e.mine }), 0
	}
	if i < 0 || d.tooSoon(l.parked[i]) || !d.mayScout() {
		d.scoutAfter(l, d.Env.Jitter(maxPatience))
		return
	}
	e := l.parked[i]
	l.parked, l.attempt = slices.Delete(l.parked, i, i+1), max(l.attempt, attempt)
	d.sendScout(l, e, attempt)
}

// tooSoon reports whether another member's errand should still be left to that member.
func (d *Desk) tooSoon(e *errand) bool {
	age := d.Env.Now.Sub(e.since)
	return !e.mine && (age < takeoverAfter+d.forbearance() || d.wary() && age < waryFor)
}

func (d *Desk) sendScout(l *lane, e *errand, attempt int) {
	e.attempt = attempt
	wait := d.patience(e) + minPatience
	if l.crowded {
		wait = max(wait, 2*maxPatience)
	}
	d.scoutAfter(l, wait)
	d.carry(e)
}

// scoutAfter has a lane scouted again after a while, or at this member's turn.
func (d *Desk) scoutAfter(l *lane, wait time.Duration) {
	if l.crowded {
		l.turn = d.nextTurn()
		wait = min(wait, l.turn.Sub(d.Env.Now))
	}
	d.Env.Set(&l.timer, wait, func() { d.scout(l) })
}

// nextTurn returns when this member is next to scout. The key shuffles the order, since the hostile may sit together.
func (d *Desk) nextTurn() time.Time {
	own := d.Atlas.Own()
	order := rand.New(rand.NewPCG(binary.BigEndian.Uint64(own.Ref.ID[:]), 0)).Perm(len(own.Roster))
	lap := time.Duration(len(order)) * scoutTurn
	offset := time.Duration(order[max(0, own.Roster.Seat(d.Env.Self.Key))]) * scoutTurn
	return d.Env.Now.Add(-offset).Truncate(lap).Add(lap + offset)
}

// anyDestination picks the parked errand nearest to a random address, so that
// a backlog for one section that has stalled cannot keep the others waiting.
func (d *Desk) anyDestination(l *lane) int {
	target := d.Env.Rand.Uint64()
	distance := func(e *errand) uint64 { return binary.BigEndian.Uint64(e.stream.Recipient[:]) ^ target }
	return slices.Index(l.parked, slices.MinFunc(l.parked, func(a, b *errand) int { return cmp.Compare(distance(a), distance(b)) }))
}

// sign is what a receipt shows about a lane.
type sign int

const (
	drawnTooWide sign = iota // it was for fresh mail, which may never have been in trouble
	cleared                  // it was for an errand that was stuck too
	neglected                // and it took this member to get it, so the coordinators may be gone
)

// reopen lets the backlog go, now that a receipt has come from its destination.
func (d *Desk) reopen(shown sign, prefixes ...address.Prefix) {
	for _, prefix := range prefixes {
		for p := prefix; len(d.lanes) > 0; p = p.Parent() {
			if l, closed := d.lanes[p]; closed {
				d.Env.Stop(&l.timer)
				delete(d.lanes, p)
				d.unpark(l, shown)
			}
			if p.Len() == 0 {
				break
			}
		}
	}
}

func (d *Desk) unpark(l *lane, shown sign) {
	for _, e := range l.parked {
		if !d.alive(e) || e.lane != l || e.carrying {
			continue
		}
		if e.lane, e.attempt, e.freed = nil, 0, shown != drawnTooWide; d.waitInLane(e) {
			continue
		}
		switch e.letOut++; {
		case e.mine || e.letOut >= maxLetOut:
			d.enqueue(e)
		case shown == neglected:
			d.Env.Set(&e.timer, env.Unhurried, func() { d.enqueue(e) }) // unless they show otherwise
		default:
			d.watch(e)
		}
	}
}
