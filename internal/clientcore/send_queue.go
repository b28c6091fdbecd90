package clientcore

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/timer"
)

// sender is the sending policy. The rest of the machine calls only changed and stop.
// It calls a stream's between, verify, record, refuse and abandon.
type sender struct {
	m *Machine

	// While the section refuses calls for overload, couriers take turns, and the oldest message goes first.
	// A refusal costs the section too, so the calls must not multiply with the streams that are waiting.
	refusals int
	streak   bool // the last answer was an acceptance
	lastTurn time.Time
	waiting  []*courier // oldest first
	gap      timer.Timer

	nextLook time.Time // for the hub
}

const (
	// After freeRefusals, the gap between turns grows with the square of the refusals: to 2 s in gapSteps.
	freeRefusals = 2
	gapStep      = 10 * time.Millisecond
	gapSteps     = 14
	// A stream that is owed a receipt waits no more than owedWait, since asking for that cannot be refused.
	owedWait = 3 * time.Second
)

// changed is told whenever a stream's queue has grown or shrunk.
func (p *sender) changed(s *Stream) {
	if s.courier == nil && len(s.queue) > 0 {
		s.courier = &courier{Stream: s, progressed: p.m.now}
	}
	if s.courier != nil {
		s.courier.nudge()
	}
}

// stop ends all calls for a stream.
func (p *sender) stop(s *Stream) {
	k := s.courier
	if k == nil {
		return
	}
	s.courier = nil
	p.m.end(&k.scope)
	p.m.timers.Stop(&k.alarm)
	if k.state == queueing {
		p.remove(k)
		p.giveTurns()
	}
}

func (p *sender) refused() { p.refusals, p.streak = min(p.refusals+1, freeRefusals+gapSteps), false }

func (p *sender) accepted() {
	if p.streak {
		p.refusals /= 2
	}
	p.refusals, p.streak = max(p.refusals-2, 0), true
	p.giveTurns()
}

// enqueue has a courier wait for its turn.
func (p *sender) enqueue(k *courier) {
	k.since = k.queue[0].since
	place, _ := slices.BinarySearchFunc(p.waiting, k.since, func(other *courier, since time.Time) int { return other.since.Compare(since) })
	p.waiting = slices.Insert(p.waiting, place, k)
	p.m.set(&k.owed, nil, owedWait, func() { p.hurry(k) })
	if place == 0 {
		p.giveTurns()
	}
}

// hurry lets a courier that is owed a receipt go out of turn.
func (p *sender) hurry(k *courier) {
	if k.accepted <= k.settled() {
		p.m.set(&k.owed, nil, owedWait, func() { p.hurry(k) })
		return
	}
	p.giveTurn(k)
	p.giveTurns()
}

// giveTurns gives the turns that are due, and sets the timer for the next.
func (p *sender) giveTurns() {
	p.m.timers.Stop(&p.gap)
	for len(p.waiting) > 0 {
		steps := time.Duration(max(p.refusals-freeRefusals, 0))
		wait := p.lastTurn.Add(p.m.jitter(steps * steps * gapStep)).Sub(p.m.now)
		if wait > 0 {
			p.m.set(&p.gap, nil, wait, p.giveTurns)
			return
		}
		p.giveTurn(p.waiting[0])
	}
}

func (p *sender) giveTurn(k *courier) {
	p.remove(k)
	p.lastTurn = p.m.now
	k.choose()
}

func (p *sender) remove(k *courier) {
	i := slices.Index(p.waiting, k)
	p.waiting = slices.Delete(p.waiting, i, i+1)
	p.m.timers.Stop(&k.owed)
}
