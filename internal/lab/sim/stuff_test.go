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
		streams := eightSenders(w, span)
		w.Run(span)
		w.Drain()
		mustBeAcceptedWithin(t, streams, limit)
	})
}

// orphan has the member that took some mail die while the destination is cut off,
// and returns how long that mail then takes. Nobody sends it again.
func orphan(t *testing.T, w *sim.World) time.Duration {
	t.Helper()
	sender := w.NewApp(sim.Prefix("0"))
	sender.Open(sender).Send(1, 100) // to find its section, for which it may need an anchor
	w.Run(time.Second)               // until the section has chosen its leader, each member serves its own clients
	// A burst widens the leader's window, so that it takes all the mail below before its circuit breaker opens.
	for range 300 {
		sender.Open(w.NewApp(sim.Prefix("1"))).Send(1, 100)
	}
	w.Run(7 * time.Second)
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

// Under the first message path this kept clients out for as long as the stuffer liked.
func TestOneStufferClosesNoEntranceWhereLinksJitter(t *testing.T) {
	t.Parallel()
	const span, limit = 40 * time.Second, 10 * time.Second
	w := sim.New(network(scale(sim.Small(), sim.Full()), scale(7, 25), "0", "1"))
	w.Attack(attack.Stuff, movable(w, w.Members(first("0")))[0])
	storm := w.Storm(sim.Weather{Reordering: 1, Delay: 300 * time.Millisecond})
	streams := eightSenders(w, span)
	w.Run(span)
	storm.Heal()
	w.Drain()
	mustBeAcceptedWithin(t, streams, limit)
	check(t, w.Result())
	fired(t, w.Result(), attack.Stuff, "outboxes brought")
}

func TestMailForADeadSectionHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	const span, limit = time.Minute, 2 * time.Second
	w := sim.New(network(sim.Small(), 7, "0", "10", "11"))
	sender := w.NewApp(sim.Prefix("0"))
	var doomed []*sim.Stream
	for range 100 {
		doomed = append(doomed, sender.Open(w.NewApp(sim.Prefix("11"))))
		doomed[len(doomed)-1].Send(1, 100)
	}
	w.Drain()
	dead := w.Pause(w.Members(first("11"))...)
	for _, s := range doomed {
		s.Send(20, 100)
	}
	others := []*sim.Stream{sender.Open(w.NewApp(sim.Prefix("10"))), both(w, "0", "10")[0]}
	w.Run(5 * time.Second)
	for _, s := range others {
		every(w, time.Second, span, func() { s.Send(1, 100) })
	}
	w.Run(span + limit)
	for _, s := range others {
		if t.Logf("slowest %v", s.Slowest()); s.Pending() > 0 || s.Slowest() > limit {
			t.Errorf("%v has %d messages without a receipt, and one waited %v to be accepted", s, s.Pending(), s.Slowest())
		}
	}
	dead.Heal()
	w.Drain()
	check(t, w.Result())
}

// eightSenders has so many streams from section 0 to section 1 each send two messages a second, for a while.
func eightSenders(w *sim.World, span time.Duration) (streams []*sim.Stream) {
	for range 8 {
		s := both(w, "0", "1")[0]
		every(w, time.Second/2, span, func() { s.Send(1, 100) })
		streams = append(streams, s)
	}
	return streams
}

func mustBeAcceptedWithin(t *testing.T, streams []*sim.Stream, limit time.Duration) {
	t.Helper()
	var slowest time.Duration
	for _, s := range streams {
		slowest = max(slowest, s.Slowest())
	}
	if t.Logf("slowest %v", slowest); slowest > limit {
		t.Errorf("a message waited %v to be accepted, which is over %v", slowest, limit)
	}
}
