package delivery

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/allowance"
	"github.com/lanternet/lanternet/internal/stream"
)

const (
	// maxCarried errands are beyond what one coordinator's rounds have in flight.
	maxCarried = 1024
	// So many fit in a round or two. To refuse them would only send their
	// clients to other members, for a round each.
	minCarried = 64
	// maxTakeovers keeps a merely slow coordinator's work from being done many times over.
	maxTakeovers = 48
	// While the section is congested, a member begins only one in this time.
	takeoverEvery = 8 * time.Second
	// For calmAfter since the section was last strained or lagging, it counts as congested.
	// From then on the limit doubles every such period, even with no receipts.
	calmAfter = 3 * time.Second
	// For waryFor since then, an errand with no receipt is probably just waiting
	// its turn somewhere. It is left to its coordinator until it is that old.
	waryFor = 15 * time.Second
	// A resend is acted on sooner, and is not rationed as takeovers are: it goes to one member, and shows that someone still waits.
	stuckAfter = 10 * time.Second
)

// throttle limits the errands that a node carries at once, as TCP's window does
// segments: strain halves the limit, and each receipt raises it by one.
//
// Without it a section that falls behind never catches up. Slowness looks like
// loss, and every retry and takeover costs several times a first attempt.
type throttle struct {
	limit              int
	carried, takeovers int
	strained, grown    time.Time
	troubled           time.Time // when the section was last strained or lagging
	scouted, tookOver  time.Time

	own    []*errand // that wait for room, oldest first
	others []pile    // likewise, to be taken over; none is empty
}

// pile is the errands of one account.
type pile struct {
	payer   allowance.Account
	errands []*errand
}

func (d *Desk) setCarrying(e *errand, carrying bool) {
	if carrying == e.carrying {
		return
	}
	change := -1
	if carrying {
		change = 1
	}
	if d.throttle.carried += change; !e.mine {
		d.throttle.takeovers += change
	}
	e.carrying = carrying
}

func (d *Desk) carries(slot stream.Slot) bool {
	e, ok := d.errands[slot]
	return ok && e.carrying
}

// adjust brings the limit up to date.
func (d *Desk) adjust() {
	t, now := &d.throttle, d.Env.Now
	if d.Rounds.Strained() || d.Env.Congested() {
		t.troubled = now
	}
	if d.Rounds.Strained() {
		if now.Sub(t.strained) >= time.Second {
			t.limit, t.strained, t.grown = max(min(t.limit, t.carried)/2, minCarried), now, now
		}
		return
	}
	for t.limit < maxCarried && now.Sub(t.grown) >= calmAfter {
		t.limit, t.grown = min(2*t.limit, maxCarried), t.grown.Add(calmAfter)
	}
}

func (d *Desk) congested() bool {
	d.adjust()
	return d.Env.Now.Sub(d.throttle.troubled) < calmAfter
}

func (d *Desk) wary() bool { return d.Env.Now.Sub(d.throttle.troubled) < waryFor }

// widen notes a receipt for an errand that this node carried.
func (d *Desk) widen() {
	if d.Env.Now.Sub(d.throttle.strained) >= calmAfter {
		d.throttle.limit = min(d.throttle.limit+1, maxCarried)
	}
}

// hasRoom reports whether the node may carry another errand, given some places beyond the limit.
func (d *Desk) hasRoom(extra int) bool {
	d.adjust()
	return d.throttle.carried < d.throttle.limit+extra
}

// enqueue has an errand carried once there is room.
func (d *Desk) enqueue(e *errand) {
	d.Env.Stop(&e.timer)
	d.setCarrying(e, false)
	switch t := &d.throttle; {
	case e.queued:
	case e.mine:
		t.own = append(t.own, e)
	default:
		payer := d.Book.Payer(e.slot)
		i := slices.IndexFunc(t.others, func(p pile) bool { return p.payer == payer })
		if i < 0 {
			i, t.others = len(t.others), append(t.others, pile{payer: payer})
		}
		t.others[i].errands = append(t.others[i].errands, e)
	}
	e.queued = true
}

// next takes an errand from the queues. Every member has the same ones to take
// over, so each draws at random, and few do the same work. It draws the account
// first, or what one member has stuffed in would bury what a dead one has left.
func (d *Desk) next() (e *errand) {
	t := &d.throttle
	if len(t.own) > 0 {
		e, t.own[0], t.own = t.own[0], nil, t.own[1:]
	} else if len(t.others) > 0 && d.mayTakeOver() {
		p := &t.others[d.Env.Rand.IntN(len(t.others))]
		i, last := d.Env.Rand.IntN(len(p.errands)), len(p.errands)-1
		e, p.errands[i] = p.errands[i], p.errands[last]
		p.errands[last], p.errands = nil, p.errands[:last]
		t.others = slices.DeleteFunc(t.others, func(p pile) bool { return len(p.errands) == 0 })
	}
	return e
}

// mayScout lets one scout go at a time under congestion, however many lanes are closed.
func (d *Desk) mayScout() bool {
	if d.Rounds.Strained() || !d.hasRoom(1) {
		return false
	}
	if t := &d.throttle; d.congested() {
		if d.Env.Now.Sub(t.scouted) < maxPatience {
			return false
		}
		t.scouted = d.Env.Now
	}
	return true
}

func (d *Desk) mayTakeOver() bool {
	if t := &d.throttle; d.congested() {
		return t.takeovers == 0 && !d.Rounds.Strained() && d.Env.Now.Sub(t.tookOver) >= takeoverEvery
	}
	return d.throttle.takeovers < maxTakeovers
}

// takeUp starts on as many waiting errands as there is room for.
func (d *Desk) takeUp() {
	for len(d.throttle.own)+len(d.throttle.others) > 0 && d.hasRoom(0) {
		e := d.next()
		if e == nil {
			return
		}
		if e.queued = false; !d.alive(e) || e.carrying || e.lane != nil || d.serves(e.slot) != nil {
			continue
		}
		if l, fresh := d.laneFor(e); fresh {
			d.lead(l, e)
			continue
		} else if l != nil {
			d.park(l, e)
			continue
		}
		if !e.mine && d.wary() && d.Env.Now.Sub(e.since) < waryFor {
			d.watch(e)
			continue
		}
		if !e.mine && e.attempt == 0 {
			d.Env.Counters.Takeovers++
		}
		if !e.mine {
			d.throttle.tookOver = d.Env.Now
		}
		d.carry(e)
	}
}
