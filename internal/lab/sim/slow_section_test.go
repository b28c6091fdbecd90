package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// Slow disks make each certificate take over a second. The client must not take that for a slow line of its own,
// or it would send one large message at a time.
func TestASlowSectionDoesNotMakeLargeMailGoSingly(t *testing.T) {
	t.Parallel()
	w := New(Setup{
		Seed: 1, Params: Small(), Sections: []Section{{Prefix("*"), 5}}, Anchors: 1,
		Latency: 150 * time.Millisecond, Sync: 700 * time.Millisecond, untimed: true,
	})
	s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("1")))
	s.Send(1, 100)
	w.Run(15 * time.Second)
	s.Send(40, mail.MaxPayload)
	start := w.now
	if !w.runUntil(Deadline, func() bool { return s.delivered == 41 }) || w.failed() {
		t.Errorf("%d of 41 messages have receipts; the checks say %v", s.delivered, w.violation)
	}
	t.Log(w.now - start)
}
