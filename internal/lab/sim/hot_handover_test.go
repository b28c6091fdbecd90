package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// hotSpan is for how long section 0 takes 12 MB a second.
const hotSpan = 5 * time.Second

func newHotSection(untimed bool) *World {
	return New(Setup{
		Seed: 1, Params: Small(), Sections: []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}, Anchors: 1,
		Latency: 110 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: untimed,
	})
}

// heat opens streams to section 0, and has them send from now on for hotSpan.
func heat(w *World) []*Stream {
	const every = 4 * time.Millisecond
	reader, streams := w.NewApp(Prefix("0")), make([]*Stream, 50)
	for i := range streams {
		streams[i] = w.NewApp(Prefix("1")).Open(reader)
		streams[i].Send(1, 0)
	}
	w.Run(10 * time.Second)
	for i := range int(hotSpan / every) {
		w.After(time.Duration(i)*every, func() { streams[i%len(streams)].Send(1, 48<<10) })
	}
	return streams
}

// slowestOfHot waits for all receipts, and returns the longest wait of the mail after each stream's first.
func slowestOfHot(w *World, streams []*Stream, limit time.Duration) (slowest time.Duration) {
	pending := func(s *Stream) bool { return s.Pending() > 0 }
	w.Await("the receipts", limit, func() bool { return !slices.ContainsFunc(streams, pending) })
	for _, l := range w.post.letters[len(streams):] {
		slowest = max(slowest, l.receipted-l.posted)
	}
	return slowest
}

// More is in flight than the throttle lets the section's members differ by.
func TestAHandoverDelaysAHotSectionsMailByLittle(t *testing.T) {
	t.Parallel()
	w := newHotSection(false)
	streams := heat(w)
	key := w.Section(address.Address{}).Ref
	w.Run(time.Second)
	w.ordinary("0")[0].Leave()
	w.Run(hotSpan - time.Second)
	if w.Section(address.Address{}).Ref == key {
		t.Error("there has been no handover while the mail flowed")
	}
	slowest := slowestOfHot(w, streams, Deadline)
	if t.Log(slowest); w.failed() || slowest > 2500*time.Millisecond {
		t.Errorf("a message waited %v, and the checks say %v", slowest, w.violation)
	}
}

// The black hole boasts, and so takes the lead.
func TestAHotSectionKeepsUpBehindAHostileLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("it sends 60 MB")
	}
	t.Parallel()
	w := newHotSection(true)
	w.Attack(attack.BlackHole, w.ordinary("0")[1])
	streams := heat(w)
	w.Run(hotSpan)
	slowest := slowestOfHot(w, streams, restLimit)
	if w.failed() {
		t.Fatal(w.violation)
	}
	knownbug.Expect(t, "HT1", "a message waited", knownbug.If(slowest > Deadline, "a message waited %v", slowest))
}
