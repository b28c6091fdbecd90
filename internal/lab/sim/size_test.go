package sim

import (
	"testing"
	"time"
)

// The payloads are as large as the stand-in's are on average, and each has a stream of its own, as most of those have.
func TestUnreadMailIsKeptOnceAndNotByEachMember(t *testing.T) {
	t.Parallel()
	const messages, payload, limit = 1500, 1900, 6500
	w := New(Setup{Seed: 1, Params: Full(), Sections: []Section{{Prefix("0"), 25}, {Prefix("1"), 25}}, Latency: 10 * time.Millisecond, Resend: true})
	from, to := w.NewApp(Prefix("0")), w.NewApp(Prefix("1"))
	disks := func() int {
		size := w.pool.Bytes()
		for _, n := range w.nodes {
			size += n.disk.Bytes()
		}
		return size
	}
	w.Run(time.Second)
	before := disks()
	for range messages / 100 {
		for range 100 {
			from.Open(to).Send(1, payload)
		}
		w.Drain()
	}
	w.holdings.checkHeld()
	each := (disks() - before) / messages
	if t.Logf("%d bytes a message", each); w.failed() || each > limit {
		t.Errorf("that is over %d, or else %v", limit, w.violation)
	}
}
