package sim

import (
	"math/rand/v2"
	"time"
)

// clock is simulated time and all that is due to happen in it.
type clock struct {
	now    time.Duration // since the start of the run
	events []event       // a binary heap; container/heap would allocate for each
	count  uint64
}

type event struct {
	at    time.Duration
	order uint64 // breaks ties, first come first served
	do    func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.order < o.order }

func (c *clock) after(d time.Duration, do func()) { c.at(c.now+d, do) }

func (c *clock) at(t time.Duration, do func()) {
	c.count++
	c.events = append(c.events, event{max(t, c.now), c.count, do})
	for i := len(c.events) - 1; i > 0 && c.events[i].before(&c.events[(i-1)/2]); i = (i - 1) / 2 {
		c.events[i], c.events[(i-1)/2] = c.events[(i-1)/2], c.events[i]
	}
}

// step runs the next event. If none is due by limit, it moves there and reports false.
func (c *clock) step(limit time.Duration) bool {
	if len(c.events) == 0 || c.events[0].at > limit {
		c.now = limit
		return false
	}
	next, last := c.events[0], len(c.events)-1
	c.events[0], c.events[last] = c.events[last], event{}
	c.events = c.events[:last]
	for i := 0; ; {
		child := 2*i + 1
		if child+1 < last && c.events[child+1].before(&c.events[child]) {
			child++
		}
		if child >= last || !c.events[child].before(&c.events[i]) {
			break
		}
		c.events[i], c.events[child], i = c.events[child], c.events[i], child
	}
	c.now = max(c.now, next.at) // the world's own events wait for a barrier
	next.do()
	return true
}

// dice is the source of every choice in a run.
type dice struct{ *rand.Rand }

func newDice(seed, purpose uint64) dice { return dice{rand.New(rand.NewPCG(seed, purpose))} }

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

func (d dice) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(d.Int64N(int64(hi-lo)+1))
}

func (d dice) seed() (seed [32]byte) {
	for i := range seed {
		seed[i] = byte(d.Uint32())
	}
	return seed
}

func pick[T any](d dice, from []T) T { return from[d.IntN(len(from))] }

// shuffled returns a copy of list in random order.
func shuffled[T any](d dice, list []T) []T {
	out := make([]T, len(list))
	for i, j := range d.Perm(len(list)) {
		out[i] = list[j]
	}
	return out
}
