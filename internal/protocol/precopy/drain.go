package precopy

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/env"
)

// Honest members differ by the mail that is in flight, which nobody can tell from junk. If that is more than the
// throttle's window, they would copy each other for many seconds, under a throttle that passes a fraction of their mail.
//
// So the leader of a hot section lets every member copy its first snapshot at the full rate of mail. It then has the
// coordinators take no new mail, and waits until their last rounds have reached it. Only then does it impose the
// throttle and take the final snapshot. A member drains once under a key, until the seal and for a timeout at most.
// A hostile leader could stop mail for longer by a seal.

const (
	// The leader waits up to so many ticks for the last members to copy its first snapshot.
	firstCopyTicks = 2 * ticksPerTimeout
	// A member of a hot section gives the leader so many for the final one.
	hotTicks = firstCopyTicks + ticksPerTimeout
)

type drainState uint8

const (
	undrained drainState = iota
	// landing is a leader that waits for the coordinators' last rounds.
	landing
	// drained has begun to drain, and waits for nothing.
	drained
)

// drain is a member's one drain under a key.
type drain struct {
	env  *env.Env
	book *allowance.Book

	state  drainState
	landed env.Timer
	ends   env.Timer
}

// due reports whether the section is hot, and yet to be drained.
func (d *drain) due() bool { return d.state == undrained && d.book.Intake.Hot(d.env.Now) }

// patience is how many ticks a member that has started waits for the final snapshot.
func (d *drain) patience() int {
	if d.due() || d.book.Draining {
		return hotTicks
	}
	return ticksPerTimeout
}

// begin has the member take no new mail for a while, unless it has done so before.
func (d *drain) begin(longest time.Duration) {
	if d.state == undrained {
		d.state, d.book.Draining = drained, true
		d.env.Set(&d.ends, longest, func() { d.book.Draining = false })
	}
}

// land has a leader wait for the last rounds.
func (d *drain) land(wait time.Duration, then func()) {
	d.state = landing
	d.env.Set(&d.landed, wait, func() {
		d.state = drained
		then()
	})
}

// stop ends the drain, or rules one out.
func (d *drain) stop() {
	d.env.Stop(&d.landed)
	d.env.Stop(&d.ends)
	d.state, d.book.Draining = drained, false
}

// leadDrain takes the drain one step on, for a leader that has a quorum's Levels. It reports whether that is over.
// Mail may be waiting for a hurried handover already, so that has none.
func (p *Precopy) leadDrain() (over bool) {
	leads := p.Leader.Key == p.env.Self.Key && !p.Hurried
	if !leads || p.book.Throttle.Imposed() || !p.drain.due() {
		return p.drain.state != landing
	}
	if p.ticks < firstCopyTicks && !p.allPresent(func(f *member) bool { return f.heard }) {
		return false
	}
	p.drain.begin(ticksPerTimeout * p.tickEvery())
	p.drain.land(p.Trip+p.tickEvery()/2, func() { p.dirty = true })
	p.own.Drain = true
	p.announce()
	p.own.Drain = false
	return false
}
