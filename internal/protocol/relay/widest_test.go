package relay_test

import (
	"testing"
	"time"
)

// Only the widest packet is sure to get past a hostile third at each hop. A search goes at one width after another,
// and the outage that it waits out may end at any moment.
func TestASearchThatOutlastsAnOutageStillGoesAtFullWidthInEvery30Seconds(t *testing.T) {
	const widths, every = 3, 2 * time.Second
	b := newBench(t)
	start, widest := b.Now, b.Now
	for i := 0; b.Now.Sub(start) < 5*time.Minute; i++ {
		if packets, _ := b.ask(near, 1+i%widths, ignore); packets[0].Attempt == widths {
			widest = b.Now
		}
		if b.Now.Sub(widest) > 30*time.Second {
			t.Fatalf("after %v, none has gone at full width for 30 s", b.Now.Sub(start))
		}
		b.Now = b.Now.Add(every)
	}
}
