package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/mail"
)

// Each test here demands what another did before it was loosened. journal/test-runs.md lists the pairs.

func TestAllMailForASectionThatIsCutOffIsAcceptedDespiteStuffers(t *testing.T) {
	t.Parallel()
	stuffed(t, 1, func(t *testing.T, w *sim.World) {
		sender := w.NewApp(sim.Prefix("0"))
		sender.Open(sender).Send(1, 100) // to find its section, for which it may need an anchor
		w.Run(8 * time.Second)
		cut := w.Partition(w.Members(first("1"))...)
		var streams []*sim.Stream
		for range 200 {
			s := sender.Open(w.NewApp(sim.Prefix("1")))
			s.Send(1, 100)
			streams = append(streams, s)
		}
		w.Run(sim.Deadline)
		streams = slices.DeleteFunc(streams, func(s *sim.Stream) bool { return s.Slowest() > 0 && s.Pending() > 0 })
		if len(streams) > 0 {
			t.Errorf("%d messages were not accepted", len(streams))
		}
		cut.Heal()
		w.Drain()
	})
}

func TestSyncsShareOneAllowanceWhileMailIsTakenOver(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 7, "0", "1"))
	members := movable(w, w.Members(first("0")))
	w.Run(3 * time.Second) // until the syncs that members start with are over
	w.Attack(attack.StuffSync, members[:2]...)
	most := 0
	// Members deliver this mail while they copy more, so the peak is brief.
	for range 15 * 100 {
		w.Run(10 * time.Millisecond)
		for _, n := range members[2:] {
			status, _ := n.Status()
			most = max(most, status.Held)
		}
	}
	if check(t, w.Result()); most < 30_000 {
		t.Errorf("a member came to hold only %d messages", most)
	}
	knownbug.Expect(t, "K45", "came to hold", knownbug.If(most > 30_000+mail.Window, "a member came to hold %d messages", most))
}

func TestAnIdleMemberSoonFeelsCongestionAndItsEnd(t *testing.T) {
	t.Parallel()
	w := idle()
	soon := func(feels func(time.Duration) bool) bool {
		for range 150 {
			w.Run(100 * time.Millisecond)
			unaware := slices.DeleteFunc(w.Nodes(), func(n *sim.Node) bool {
				status, _ := n.Status()
				return feels(status.Lag)
			})
			if len(unaware) <= len(w.Nodes())/10 {
				return true
			}
		}
		return false
	}
	storm := w.Storm(sim.Weather{Reordering: 1, Delay: 300 * time.Millisecond})
	felt := soon(func(late time.Duration) bool { return late >= load.Busy })
	knownbug.Expect(t, "K45", "feeling the lag", knownbug.If(!felt, "feeling the lag took over 15 s"))
	if storm.Heal(); !soon(func(late time.Duration) bool { return late < load.Busy/4 }) {
		t.Error("feeling its end took over 15 s")
	}
	check(t, w.Result())
}
