package delivery

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/relay"
)

const (
	// The first member in turn takes over after takeoverAfter, which leaves time
	// for an unhurried release, and each further one takeoverTurn later.
	takeoverAfter = env.Unhurried + 2*time.Second
	takeoverTurn  = 750 * time.Millisecond

	// A parcel is chased once it has taken half as long again as usual, and leeway more.
	leeway   = 100 * time.Millisecond
	firstDue = 500 * time.Millisecond
	// When the machines are busy, a parcel and its receipt wait about this many times the lag.
	lagsOnPath  = 16
	maxQueueing = 15 * time.Second
	// A retry costs many times what a chase does, so it leaves this long for one to work.
	minPatience = 600 * time.Millisecond
	maxPatience = 4 * time.Second
	// slowGrace is added, once, for a parcel that is said to have arrived. A relay may be
	// lying, so if that is in vain, only a congested section tries it again within gulledFor.
	slowGrace = 3 * time.Second
	gulledFor = 5 * time.Minute
	// A congested section takes on only what it soon clears, so an errand this old may well be lost.
	lostAfter = 2 * maxPatience
	// An errand that has failed this often has tried every width, and closes its lane.
	closeAfter = 3
)

// pace estimates how long a receipt takes, as TCP does for a segment.
type pace struct {
	mean, deviation time.Duration
}

func (p *pace) observe(took time.Duration) {
	if p.mean == 0 {
		p.mean, p.deviation = took, took/2
	}
	p.deviation += ((took - p.mean).Abs() - p.deviation) / 4
	p.mean += (took - p.mean) / 8
}

// due is when a receipt counts as late.
func (d *Desk) due() time.Duration {
	queues := min(lagsOnPath*d.Env.Lag(), maxQueueing)
	if d.pace.mean == 0 {
		return firstDue + queues
	}
	return d.pace.mean*3/2 + leeway + queues
}

// patience is how long to wait for an errand's receipt before trying again.
func (d *Desk) patience(e *errand) time.Duration {
	wait := 2*d.due() + max(minPatience, 4*d.pace.deviation)
	wait = min(wait+time.Duration(e.attempt)*wait/2, maxPatience)
	if d.wary() && e.lane == nil {
		wait = max(2*wait, d.due())
	}
	if e.lane != nil {
		wait = max(wait, maxPatience/2)
		if !e.mine {
			wait *= 3 // all the members are scouting
		}
	}
	return wait
}

func (d *Desk) lost(e *errand) bool { return d.Env.Now.Sub(e.since) >= lostAfter }

// effort is the attempt as which a parcel is routed. Under congestion few may go
// wide, so those are the ones that seem lost, and at a width that no liar can spoil.
func (d *Desk) effort(e *errand) int {
	switch {
	case e.attempt == 0 || !d.Env.Congested():
		return e.attempt
	case d.lost(e):
		return relay.FirstGuarded
	}
	return 0
}

// watch waits for this node's turn to take over an errand.
func (d *Desk) watch(e *errand) {
	d.setCarrying(e, false)
	e.attempt = 0
	if d.serves(e.slot) != nil {
		return
	}
	roster := d.Atlas.Own().Roster
	rank := (roster.Seat(d.Env.Self.Key) + int(e.slot[len(e.slot)-1])) % len(roster)
	d.Env.Set(&e.timer, takeoverAfter+time.Duration(rank)*takeoverTurn, func() { d.enqueue(e) })
}

// lane is a destination that has stopped answering. Its errands wait while one
// at a time scouts, so that an outage costs little however large the backlog.
type lane struct {
	prefix  address.Prefix
	parked  []*errand
	attempt int
	timer   env.Timer
}

func (d *Desk) timeout(e *errand) {
	if d.retire(e) {
		return
	}
	if e.rounds > 0 {
		d.Env.Stop(&e.timer) // it is our own section that is slow, and the round sets the timer again
		return
	}
	if !e.excused && e.attempt == 0 && e.trip.Arrived() && (d.wary() || d.Env.Now.Sub(d.gulled) > gulledFor) {
		e.excused = true
		d.Env.Set(&e.timer, slowGrace, func() {
			d.gulled = d.Env.Now
			d.timeout(e)
		})
		return
	}
	d.Env.Counters.Retries++
	if !d.congested() || (d.Env.Congested() && d.lost(e) && d.Relay.Allows(relay.FirstGuarded)) {
		e.attempt++ // otherwise it is more likely slow than lost, and going wider would make that worse
	}
	prefix := d.Atlas.Head(e.stream.Recipient).Prefix
	l, closed := d.lanes[prefix]
	switch {
	case closed:
		d.park(l, e)
	case e.attempt > closeAfter:
		l = &lane{prefix: prefix, attempt: e.attempt}
		d.lanes[prefix] = l
		d.park(l, e)
		d.scout(l)
	default:
		e.lane = nil
		d.enqueue(e)
	}
}

func (d *Desk) park(l *lane, e *errand) {
	d.Env.Stop(&e.timer)
	d.setCarrying(e, false)
	e.lane, l.parked = l, append(l.parked, e)
}

// scout tries the errand that has waited longest. They take turns, because the
// fault may lie with one stream, or with one part of a prefix that has since split.
func (d *Desk) scout(l *lane) {
	l.parked = slices.DeleteFunc(l.parked, func(e *errand) bool { return !d.alive(e) || e.lane != l || e.carrying })
	if len(l.parked) == 0 {
		delete(d.lanes, l.prefix)
		return
	}
	if d.Rounds.Strained() || !d.hasRoom(1) || !d.mayScout() {
		d.Env.Set(&l.timer, d.Env.Jitter(maxPatience), func() { d.scout(l) })
		return
	}
	e := l.parked[0]
	l.parked, l.attempt = l.parked[1:], l.attempt+1
	e.attempt = l.attempt
	d.Env.Set(&l.timer, d.patience(e)+minPatience, func() { d.scout(l) })
	d.carry(e)
}

// reopen lets the backlog go, now that a receipt has come from its destination.
func (d *Desk) reopen(prefixes ...address.Prefix) {
	for _, prefix := range prefixes {
		for p := prefix; len(d.lanes) > 0; p = p.Parent() {
			if l, closed := d.lanes[p]; closed {
				d.Env.Stop(&l.timer)
				delete(d.lanes, p)
				d.unpark(l)
			}
			if p.Len() == 0 {
				break
			}
		}
	}
}

func (d *Desk) unpark(l *lane) {
	for _, e := range l.parked {
		if !d.alive(e) || e.lane != l || e.carrying {
			continue
		}
		if e.lane, e.attempt = nil, 0; e.mine {
			d.enqueue(e)
		} else {
			d.watch(e)
		}
	}
}
