package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// stuffed runs a script against several ways of filling the outboxes of section 0.
// The stuffers do not vote, and leave it so many honest members beyond a quorum.
func stuffed(t *testing.T, spare int, script func(t *testing.T, w *sim.World)) {
	t.Helper()
	for kind, thing := range map[attack.Kind]string{
		attack.Stuff:       "outboxes brought",
		attack.StuffFew:    "outboxes brought",
		attack.StuffRivals: "rivals brought",
		attack.StuffSync:   "outboxes fetched",
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			size := scale(7, 25)
			w := sim.New(network(scale(sim.Small(), sim.Full()), size, "0", "1"))
			w.Attack(kind, movable(w, w.Members(first("0")))[:underAThird(size)-spare]...)
			script(t, w)
			result := w.Result()
			check(t, result)
			fired(t, result, kind, thing)
		})
	}
}

// The times are simulated, and so the same on any machine.
func TestStuffedOutboxesCloseNoEntrance(t *testing.T) {
	t.Parallel()
	const span, limit = 15 * time.Second, 2 * time.Second
	stuffed(t, 0, func(t *testing.T, w *sim.World) {
		var streams []*sim.Stream
		for range 8 {
			s := both(w, "0", "1")[0]
			every(w, time.Second/2, span, func() { s.Send(1, 100) })
			streams = append(streams, s)
		}
		w.Run(span)
		w.Drain()
		var slowest time.Duration
		for _, s := range streams {
			slowest = max(slowest, s.Slowest())
		}
		if t.Logf("slowest %v", slowest); slowest > limit {
			t.Errorf("a message waited %v to be accepted, which is over %v", slowest, limit)
		}
	})
}

// orphan has the member that took some mail die while the destination is cut off,
// and returns how long that mail then takes. Nobody sends it again.
func orphan(t *testing.T, w *sim.World) time.Duration {
	t.Helper()
	sender := w.NewApp(sim.Prefix("0"))
	sender.Open(sender).Send(1, 100) // to find its section, for which it may need an anchor
	// A burst widens the leader's window, so that it takes all the mail below before its circuit breaker opens.
	for range 300 {
		sender.Open(w.NewApp(sim.Prefix("1"))).Send(1, 100)
	}
	w.Run(8 * time.Second)
	cut := w.Partition(w.Members(first("1"))...)
	var streams []*sim.Stream
	for range 200 {
		s := sender.Open(w.NewApp(sim.Prefix("1")))
		s.Send(1, 100)
		streams = append(streams, s)
	}
	w.Await("acceptance", sim.Deadline, func() bool {
		streams = slices.DeleteFunc(streams, func(s *sim.Stream) bool { return s.Slowest() > 0 && s.Pending() > 0 })
		return len(streams) == 0
	})
	check(t, w.Result())
	sender.Coordinator().Crash()
	cut.Heal()
	healed := w.Now()
	w.Drain()
	t.Logf("delivered after %v", w.Now().Sub(healed))
	return w.Now().Sub(healed)
}

func TestStuffedOutboxesBuryNoAcceptedMail(t *testing.T) {
	t.Parallel()
	stuffed(t, 1, func(t *testing.T, w *sim.World) { orphan(t, w) })
}

// The first takeover comes after 5 s. One stuffer cannot bring enough to miss the deadline, but a third could.
func TestThousandsOfStuffedStreamsDoNotDelayATakeover(t *testing.T) {
	t.Parallel()
	const limit = 12 * time.Second
	w := sim.New(network(sim.Small(), 7, "0", "1"))
	w.Attack(attack.StuffMany, movable(w, w.Members(first("0")))[0])
	if took := orphan(t, w); took > limit {
		t.Errorf("the mail took %v, which is over %v", took, limit)
	}
	check(t, w.Result())
	fired(t, w.Result(), attack.StuffMany, "outboxes brought")
}
