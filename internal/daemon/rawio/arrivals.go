package rawio

import "time"

// clockStep is the least by which the wall clock must part from the steady one to count as having been set.
const clockStep = time.Millisecond

// doubted is the wait beyond which a connection's timestamp is checked. That takes a system call, and a clock that may tick only this often.
const doubted = 4 * time.Millisecond

// Arrivals tells when the bytes that were last read from a socket reached this machine. On Linux that is the
// kernel's timestamp, which comes with the read, and elsewhere the time of the read. It belongs to the socket's reader.
type Arrivals struct {
	latest time.Time // never goes back
	read   time.Time
}

// Latest returns the time of arrival, on the steady clock.
func (a *Arrivals) Latest() time.Time { return a.latest }

// Resume says that the reader has been away by choice. Whatever has come meanwhile counts as arriving now.
func (a *Arrivals) Resume() { a.NotBefore(time.Now()) }

// NotBefore makes whatever came before some past time count as arriving then.
func (a *Arrivals) NotBefore(at time.Time) {
	if at.After(a.latest) {
		a.latest = at
	}
}

// note takes a read's timestamp, which is on the wall clock, and zero if there was none.
func (a *Arrivals) note(stamp time.Time) {
	now := time.Now()
	step := now.Round(0).Sub(a.read) - now.Sub(a.read)
	a.read = now
	a.advance(now, stamp, step)
}

// advance is given how far the wall clock was set since the read before. If it was,
// the timestamps of all that is in the socket may be wrong by as much.
func (a *Arrivals) advance(now, stamp time.Time, step time.Duration) {
	age := max(now.Sub(stamp), 0)
	if stamp.IsZero() || step.Abs() >= clockStep {
		age = 0
	}
	a.NotBefore(now.Add(-age))
}

// start asks the kernel for a socket's timestamps.
func (a *Arrivals) start(fd uintptr) {
	askForStamps(fd)
	a.read = time.Now()
	a.latest = a.read
}
