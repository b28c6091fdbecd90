package clientcore

import (
	"slices"
	"time"
)

const (
	// sharedByte is the time of a byte on the slowest line, if other calls take half of that line.
	sharedByte = 2 * slowestByte
	// A further transfer may begin while those under way need less than pacerQueue.
	pacerQueue = 2 * time.Second
	// A measurement holds for measurementLife. So a line that has become too slow to end any transfer counts as slow.
	measurementLife = 10 * time.Second
)

// LineTime returns how long some bytes may take on the slowest line.
func LineTime(bytes int) time.Duration { return time.Duration(bytes) * sharedByte }

// Pacer lets large requests, or large answers, take turns on the client's own line. If they all shared the line, none
// would be whole in time. A transfer counts until it ends or its time is up, so a silent member holds up no other for
// longer than the line would have. A request that is hung up on counts on, since the kernel still sends it.
// The zero Pacer assumes the slowest line.
type Pacer struct {
	perByte   time.Duration // twice what the latest transfer took
	measured  time.Time
	transfers []*Transfer
}

// Transfer is a request or an answer that may be on the line.
type Transfer struct {
	Allowed time.Duration // for its bytes and those before it. It is zero for a small one
	bytes   int           // zero once it has ended
	began   time.Time
	repeat  bool // its like has been sent before, in vain
}

// left returns for how much longer the transfer counts.
func (t *Transfer) left(now time.Time) time.Duration {
	if t.bytes == 0 {
		return 0
	}
	return max(t.Allowed-now.Sub(t.began), 0)
}

// End says that the transfer is off the line.
func (t *Transfer) End() { t.bytes = 0 }

func (p *Pacer) byteTime(now time.Time) time.Duration {
	if now.Sub(p.measured) >= measurementLife {
		return sharedByte
	}
	return p.perByte
}

func (p *Pacer) queued(now time.Time) (needed time.Duration) {
	for _, t := range p.transfers {
		if t.left(now) > 0 {
			needed += time.Duration(t.bytes) * p.byteTime(now)
		}
	}
	return needed
}

// HasRoom reports whether a further transfer may begin.
func (p *Pacer) HasRoom(now time.Time) bool { return p.queued(now) < pacerQueue }

// occupied reports whether there is no room, and not only for repeats.
func (p *Pacer) occupied(now time.Time) bool {
	first := func(t *Transfer) bool { return t.left(now) > 0 && !t.repeat }
	return !p.HasRoom(now) && slices.ContainsFunc(p.transfers, first)
}

// Begin notes a transfer of at most so many bytes.
func (p *Pacer) Begin(now time.Time, bytes int) *Transfer {
	t := &Transfer{began: now}
	if bytes >= smallCall {
		p.transfers = slices.DeleteFunc(p.transfers, func(old *Transfer) bool { return old.left(now) == 0 })
		t.Allowed, t.bytes = p.queued(now)+time.Duration(bytes)*p.byteTime(now), bytes
		p.transfers = append(p.transfers, t)
	}
	return t
}

// Measure takes proof that so many bytes of a transfer have crossed the line.
func (p *Pacer) Measure(now time.Time, t *Transfer, bytes int) {
	if bytes >= smallCall {
		p.perByte, p.measured = min(2*now.Sub(t.began)/time.Duration(bytes), sharedByte), now
	}
}
