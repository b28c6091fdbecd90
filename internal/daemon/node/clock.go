package node

import "time"

// leastStep is the least change of the wall clock that is noticed. The two clocks are not read at the same instant.
const leastStep = time.Millisecond

// wallClock gives the wall clock, which goes on while the machine sleeps, as a key's
// lifetime does. It compares that with the monotonic clock, to see when it has been set.
type wallClock struct {
	started time.Time // with its monotonic reading
	origin  time.Time // when that was, by the wall clock as it is set at present
}

// start returns the first time.
func (c *wallClock) start() time.Time {
	c.started = time.Now()
	c.origin = c.started.Round(0)
	return c.origin
}

// read returns the time, and by how much the clock has been set since it was last read.
func (c *wallClock) read() (now time.Time, set time.Duration) {
	both := time.Now()
	return both.Round(0), c.compare(both.Round(0), both.Sub(c.started))
}

func (c *wallClock) compare(wall time.Time, running time.Duration) (set time.Duration) {
	if set = wall.Sub(c.origin) - running; set.Abs() < leastStep {
		return 0
	}
	c.origin = c.origin.Add(set)
	return set
}
