package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
)

// A third of a hot section turn hostile, and they are all of its crew. The audit demands each receipt within 30 s.
func TestAHostileCrewDelaysNoMailBeyondItsDeadline(t *testing.T) {
	t.Parallel()
	for _, kind := range []attack.Kind{attack.BlackHole, attack.GreetIdle, attack.DropHalf} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			setup := Setup{Seed: *abuseSeed, Params: Full(), Anchors: 1, Latency: abuseLatency, Resend: true}
			prefixes := []string{"00", "01", "10", "11"}
			for _, prefix := range prefixes {
				setup.Sections = append(setup.Sections, Section{Prefix(prefix), 25})
			}
			w := New(setup)
			var streams []*Stream
			for i := range 16 {
				streams = append(streams, w.NewApp(Prefix(prefixes[i%4])).Open(w.NewApp(Prefix("11"))))
			}
			w.Run(settling)
			const gap, span, run = 50 * time.Millisecond, 8 * time.Second, 110
			for i := range int(span / gap) {
				w.after(time.Duration(i)*gap, func() { streams[i%len(streams)].Send(run, 1) })
			}
			w.Run(3 * time.Second)
			rounds := func(n *Node) uint64 {
				status, _ := n.Status()
				return status.Counters.Rounds
			}
			members := w.ordinary("11")
			slices.SortStableFunc(members, func(a, b *Node) int { return cmp.Compare(rounds(b), rounds(a)) })
			if rounds(members[1]) == 0 {
				t.Fatal("the section has no crew")
			}
			w.Attack(kind, members[:third]...)
			w.Run(span)
			w.Drain()
			if w.holdings.checkHeld(); w.failed() {
				t.Error(w.violation)
			}
			suffering{World: w, honest: streams}.latency(t, 0)
		})
	}
}
