package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
)

// All disks fill while mail is accepted and has no receipt, and stay full through leaves, joins and kills.
// The senders never offer that mail again.
func TestAcceptedMailOutlastsFullDisksAndChurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		attempt(t, fmt.Sprint(seed), func(t *testing.T) { outlastFullDisks(t, seed+1) })
	}
}

func outlastFullDisks(t *testing.T, seed uint64) {
	w := New(Setup{
		Seed: seed, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond,
		Sections: []Section{{Prefix("0"), 7}, {Prefix("1"), 7}},
	})
	var streams []*Stream
	for range 5 {
		here, there := w.NewApp(Prefix("0")), w.NewApp(Prefix("1"))
		streams = append(streams, here.Open(there), there.Open(here))
	}
	for _, s := range streams {
		s.Send(1, 100)
	}
	w.Run(Deadline)
	cut := w.Partition(w.Members(Prefix("0").First())...)
	for _, s := range streams {
		s.Send(3, 20_000)
	}
	w.Await("the acceptances", Deadline, func() bool {
		return !slices.ContainsFunc(streams, func(s *Stream) bool { return s.promised < s.sent() })
	})

	var members []*Node
	for _, prefix := range []string{"0", "1"} {
		staying := slices.DeleteFunc(w.Members(Prefix(prefix).First()), (*Node).Anchor)
		for _, leaver := range staying[:2] {
			w.After(w.dice.between(0, time.Minute), leaver.Leave)
			w.After(w.dice.between(0, time.Minute), func() { w.JoinUnder(Prefix(prefix)) })
		}
		w.After(w.dice.between(0, 2*time.Minute), func() { w.Kill(staying[2]).For(5 * time.Second) })
		members = append(members, w.Members(Prefix(prefix).First())...)
	}
	setRoom(members, core.Disk{Full: true, Spent: seed%2 == 0})
	full := w.outage(members, func() { setRoom(members, core.Disk{}) })
	cut.For(w.dice.between(0, time.Minute))
	w.Run(200 * time.Second)
	t.Logf("%d messages of the first stream have no receipt", streams[0].Pending())

	full.Heal()
	if result := w.Finish(); !result.Passed() {
		t.Errorf("the checks say %v", w.violation)
	}
	for _, s := range streams {
		if s.Unread() > 0 {
			t.Errorf("%d accepted messages of %v were never read", s.Unread(), s)
		}
	}
}
