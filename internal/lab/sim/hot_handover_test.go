package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
)

// The section takes 12 MB a second, so more is in flight than the throttle lets its members differ by.
func TestAHandoverDelaysAHotSectionsMailByLittle(t *testing.T) {
	t.Parallel()
	const every, span = 4 * time.Millisecond, 5 * time.Second
	w := New(Setup{
		Seed: 1, Params: Small(), Sections: []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}, Anchors: 1,
		Latency: 110 * time.Millisecond, Sync: 2 * time.Millisecond,
	})
	reader, streams := w.NewApp(Prefix("0")), make([]*Stream, 50)
	for i := range streams {
		streams[i] = w.NewApp(Prefix("1")).Open(reader)
		streams[i].Send(1, 0)
	}
	w.Run(10 * time.Second)
	key := w.Section(address.Address{}).Ref
	for i := range int(span / every) {
		w.After(time.Duration(i)*every, func() { streams[i%len(streams)].Send(1, 48<<10) })
	}
	w.Run(time.Second)
	w.ordinary("0")[0].Leave()
	w.Run(span - time.Second)
	if w.Section(address.Address{}).Ref == key {
		t.Error("there has been no handover while the mail flowed")
	}
	pending := func(s *Stream) bool { return s.Pending() > 0 }
	w.Await("the receipts", Deadline, func() bool { return !slices.ContainsFunc(streams, pending) })
	var slowest time.Duration
	for _, l := range w.post.letters[len(streams):] {
		slowest = max(slowest, l.receipted-l.posted)
	}
	if t.Log(slowest); w.failed() || slowest > 2500*time.Millisecond {
		t.Errorf("a message waited %v, and the checks say %v", slowest, w.violation)
	}
}
