package delivery

import (
	"time"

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

// due is when an errand's receipt counts as late. Slack is only for one that has been in no
// trouble. Black holes can make a message need many attempts, and it would be paid at each.
func (d *Desk) due(e *errand) time.Duration {
	queues := min(lagsOnPath*d.Env.Lag(), maxQueueing)
	if e.attempt == 0 && !e.excused && d.Env.Now.Sub(e.since) < maxPatience {
		queues += d.Env.Slack()
	}
	if d.pace.mean == 0 {
		return firstDue + queues
	}
	return d.pace.mean*3/2 + leeway + queues
}

// chaseAfter is when an errand's parcel is chased. A narrow scout is not: it is known where those stop.
func (d *Desk) chaseAfter(e *errand) time.Duration {
	if e.lane != nil && e.lane.crowded {
		return time.Hour
	}
	return d.due(e)
}

// patience is how long to wait for an errand's receipt before trying again.
func (d *Desk) patience(e *errand) time.Duration {
	wait := 2*d.due(e) + max(minPatience, 4*d.pace.deviation)
	wait = min(wait+time.Duration(e.attempt)*wait/2, maxPatience)
	if d.wary() && e.lane == nil {
		wait = max(2*wait, d.due(e))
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

// forbearance is how much longer a coordinator is left to its errands, where nodes linger.
func (d *Desk) forbearance() time.Duration { return 5 * d.Env.Slack() }

// watch waits for this node's turn to take over an errand.
func (d *Desk) watch(e *errand) {
	d.setCarrying(e, false)
	e.attempt = 0
	if d.serves(e.slot) != nil {
		return
	}
	roster := d.Atlas.Own().Roster
	rank := (roster.Seat(d.Env.Self.Key) + int(e.slot[len(e.slot)-1])) % len(roster)
	d.Env.Set(&e.timer, takeoverAfter+d.forbearance()+time.Duration(rank)*takeoverTurn, func() { d.enqueue(e) })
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
	d.report(e)
	switch l, fresh := d.laneFor(e); {
	case fresh:
		d.lead(l, e)
	case l != nil:
		d.park(l, e)
	case e.attempt > closeAfter:
		l = d.closeLane(d.Atlas.Head(e.stream.Recipient).Prefix, false)
		l.attempt = e.attempt
		d.park(l, e)
		d.scout(l)
	default:
		if e.lane = nil; e.freed && e.attempt == 1 {
			e.attempt = relay.FirstGuarded // it has waited long enough, and the way may be full of black holes
		}
		d.enqueue(e)
	}
}
