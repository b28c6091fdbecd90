package transport

import "time"

// Each write begins with a timestamp: a header with stampFlag set, and the milliseconds of the sender's steady clock.
const (
	stampFlag = 1 << 31
	// Two clocks may drift apart by a millisecond in driftEvery. The best transit is forgotten at that rate.
	driftEvery = time.Second
)

// started is the zero of this process's timestamps.
var started = time.Now()

func stamp(at time.Time) uint32 { return uint32(at.Sub(started).Milliseconds()) | stampFlag }

// transit times one connection's frames on their way, without knowing the offset between the two clocks.
type transit struct {
	sent    uint32    // the latest timestamp, or zero
	best    uint32    // the least that an arrival has been ahead of its timestamp
	drifted time.Time // up to when best allows for drift; zero before the first frame
}

// queued returns how much longer than the fastest a frame has taken.
func (t *transit) queued(arrived time.Time) time.Duration {
	if t.sent == 0 {
		return 0
	}
	took := stamp(arrived) - t.sent
	if !t.drifted.IsZero() {
		drift := arrived.Sub(t.drifted) / driftEvery
		t.best, t.drifted = t.best+uint32(drift), t.drifted.Add(drift*driftEvery)
		if excess := int32((took-t.best)<<1) >> 1; excess > 0 { // timestamps wrap round at 31 bits
			return time.Duration(excess) * time.Millisecond
		}
	}
	t.best, t.drifted = took, arrived
	return 0
}
