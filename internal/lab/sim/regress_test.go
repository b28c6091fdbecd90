package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// Each of these is a bug that some seed found, made independent of the seed.

func TestHistoryOutlivesTheSideThatLeavesAtAMerge(t *testing.T) {
	t.Parallel()
	setup := network(sim.Small(), 7, "0", "1")
	setup.Links = 5
	w := sim.New(setup)
	side := "0"
	if slices.ContainsFunc(w.Members(first(side)), (*sim.Node).Anchor) {
		side = "1"
	}
	for _, n := range w.Members(first(side)) {
		n.Leave()
	}
	w.Rest()
	w.Join() // it needs the whole chain of both sides
	if result := finish(t, w); result.Merges != 1 {
		t.Errorf("%d merges", result.Merges)
	}
}

func TestTimersRunOnWhenClocksAreSetBack(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 5, "0", "1"))
	w.Run(time.Second)
	for _, n := range w.Nodes() {
		n.Skew(-2 * time.Minute)
	}
	w.Kill(w.Nodes()...).Heal()
	dead := movable(w, w.Members(first("0")))[0]
	dead.Crash()
	w.Await("the eviction", time.Minute, func() bool { return !slices.Contains(w.Members(first("0")), dead) })
	finish(t, w)
}

func TestANetworkThatStoppedInAHandoverIsRevived(t *testing.T) {
	t.Parallel()
	params := sim.Small()
	params.Renewal, params.Lifetime = 10*time.Minute, time.Hour
	for writes := range 8 {
		w := sim.New(network(params, 6, "0", "1"))
		chat(w, both(w, "0", "1"), time.Second, time.Second)
		w.Run(2 * time.Second)
		members := movable(w, w.Members(first("0")))
		members[0].Leave()
		members[1].AtWrite(writes, true, func() { w.PowerOff(append(w.Nodes(), members[0])...) })
		w.Run(2 * params.Lifetime)
		finish(t, w)
	}
}

func TestAnOperatorMayComeLate(t *testing.T) {
	t.Parallel()
	params := sim.Small()
	params.Renewal, params.Lifetime = time.Minute, 10*time.Minute
	w := sim.New(network(params, 5, "*"))
	w.Kill(w.Nodes()...).For(2 * params.Lifetime)
	w.Run(5 * params.Lifetime) // the renewal that they agree on expires in its turn
	chat(w, both(w, "0", "1"), time.Second, time.Second)
	finish(t, w)
}

func TestASectionIsRevivedThoughOneMemberRenewedInTime(t *testing.T) {
	t.Parallel()
	params := sim.Small()
	params.Renewal, params.Lifetime = time.Minute, 10*time.Minute
	w := sim.New(network(params, 6, "*"))
	w.Run(time.Second)
	old, members := w.Section(first("*")), movable(w, w.Members(first("*")))
	members[0].Skew(-1900 * time.Millisecond) // for it alone, the key has not quite expired when they return
	outage := w.Kill(w.Nodes()...)
	w.Run(old.Expiry(w.Network).Sub(w.Now()))
	outage.Heal()
	w.Run(5 * time.Second)
	if status, _ := members[0].Status(); status.Ref == old.Ref {
		t.Fatal("the member with the slow clock has not moved on")
	}
	members[1].Crash() // the rest are too few to sign the link again
	w.Kill(w.Nodes()...).Heal()
	w.Run(2 * params.Lifetime)
	finish(t, w)
}

func TestAMemberCatchesUpWhenAllItKnewHaveGone(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 14, "*"))
	members := w.Members(first("*"))
	anchor := w.Nodes()[slices.IndexFunc(w.Nodes(), (*sim.Node).Anchor)]
	deaf := w.OneWay(false, anchor)
	w.Run(time.Second)
	for _, n := range movable(w, members) {
		n.Leave()
		w.Run(5 * time.Second)
	}
	deaf.Heal()
	finish(t, w)
}

func TestASectionServesOnWhenItsClocksAreSetBack(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 5, "0", "1"))
	w.Run(time.Second)
	for _, n := range w.Nodes() {
		n.Skew(-2 * time.Minute)
	}
	w.Kill(w.Nodes()...).Heal()
	chat(w, both(w, "0", "1"), time.Second, 5*time.Second)
	w.Run(5 * time.Second)
	finish(t, w)
}

func TestALeaverGetsOutOfASmallestSectionWithASilentMember(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 5, "0", "1"))
	members := movable(w, w.Members(first("0")))
	members[0].Leave()
	w.Rest()
	w.Attack(attack.Silent, members[1])
	members[2].Leave()
	w.Await("the departure", 20*time.Second, func() bool { return !members[2].Up() })
	finish(t, w)
}

func TestLeaversKeepTheirSeatsUntilTheMerge(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 7, "0", "1"))
	w.Run(time.Second)
	outage := w.Pause(w.Members(first("1"))...)
	leavers := movable(w, w.Members(first("0")))[:5]
	for _, n := range leavers {
		n.Leave()
	}
	w.Run(5 * time.Minute)
	if seated := len(w.Members(first("0"))); seated != w.Network.Params.MinSeats {
		t.Errorf("%d members wait for the merge", seated)
	}
	outage.Heal()
	w.Await("the departures", 30*time.Second, func() bool { return !slices.ContainsFunc(leavers, (*sim.Node).Up) })
	finish(t, w)
}

// Whoever hands over a neighbour's parcel may be the only way to that neighbour.
func TestMailComesFromANeighbourWhoseKnownMembersHaveAllGone(t *testing.T) {
	t.Parallel()
	setup := network(sim.Small(), 7, "0", "1")
	setup.Sections[0].Nodes = 14
	w := sim.New(setup)
	for slices.ContainsFunc(w.Members(first("0")), (*sim.Node).Anchor) { // which must stay
		setup.Seed += 1000
		w = sim.New(setup)
	}
	from, to := setup.Sections[0].Prefix, setup.Sections[1].Prefix
	sender, recipient, known := w.NewApp(from), w.NewApp(to), w.Members(from.First())
	warm := sender.Open(sender) // keeps the sender up to date on its own section
	warm.Send(1, 100)
	w.Run(5 * time.Second)
	cut := w.Partition(w.Members(to.First())...)
	for _, n := range known {
		n.Leave()
		warm.Send(1, 100)
		w.Run(3 * time.Second)
	}
	var streams []*sim.Stream
	for range 20 {
		streams = append(streams, sender.Open(recipient))
		streams[len(streams)-1].Send(1, 100)
	}
	w.Run(10 * time.Second)
	cut.Heal()
	w.Await("the mail", 10*time.Second, func() bool { return !slices.ContainsFunc(streams, func(s *sim.Stream) bool { return s.Pending() > 0 }) })
	finish(t, w)
}

// Its own section's key has expired, and nobody else could sign a checkpoint. But a neighbour's key is younger.
func TestTheOnlyAnchorFindsItsWayBackByANeighboursVouch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		setup := network(sim.Small(), 7, "0", "1")
		setup.Seed += seed
		setup.Params.Renewal, setup.Params.Lifetime, setup.Params.Grace, setup.Params.Skew = 2*time.Minute, 8*time.Minute, time.Minute, time.Second
		w := sim.New(setup)
		home, away := first("0"), first("1")
		if !slices.ContainsFunc(w.Members(home), (*sim.Node).Anchor) {
			home, away = away, home
		}
		anchor, key := w.Members(home)[slices.IndexFunc(w.Members(home), (*sim.Node).Anchor)], w.Section(home)
		w.Await("a renewal", 5*time.Minute, func() bool { return w.Section(home).Ref != key.Ref })
		w.Run(100 * time.Second)
		w.Members(away)[0].Leave()
		w.Run(5 * time.Second)
		w.Pause(anchor).For(380 * time.Second)
		w.Run(380 * time.Second)
		w.Await("the anchor's return", sim.Deadline, func() bool {
			status, _ := anchor.Status()
			return status.Stage.Ready() && status.Key.Live(w.Network, w.Now())
		})
		finish(t, w)
	}
}

func TestAnEvictedAnchorTakesItsTrustToItsNewPlace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		setup := network(sim.Small(), 5, "000", "001", "010", "011", "100", "101", "110", "111")
		setup.Seed += seed
		setup.Params.Renewal, setup.Params.Lifetime, setup.Params.Grace, setup.Params.Skew = 30*time.Second, 2*time.Minute, 15*time.Second, time.Second
		w := sim.New(setup)
		anchor := w.Nodes()[slices.IndexFunc(w.Nodes(), (*sim.Node).Anchor)]
		w.Run(setup.Params.Lifetime) // the keys that it does not follow expire
		before, _ := anchor.Status()
		outage := w.Kill(anchor)
		w.Await("the eviction", time.Minute, func() bool { return !slices.Contains(w.Members(before.Node.Address), anchor) })
		outage.For(time.Second)
		w.Await("the anchor's return", time.Minute, func() bool {
			status, up := anchor.Status()
			return up && status.Node.Address != before.Node.Address && status.Stage.Ready() && status.Key.Live(w.Network, w.Now())
		})
		finish(t, w)
	}
}

func TestANewcomerKeepsItsPlaceWhenItsClockSteps(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 5, "0", "1"))
	newcomer := w.Join()
	var before call.Status
	w.Await("a place", time.Minute, func() bool {
		before, _ = newcomer.Status()
		return before.Stage == call.Knocking
	})
	newcomer.Skew(130 * time.Second)
	w.Rest()
	if after, _ := newcomer.Status(); after.Node.Address != before.Node.Address {
		t.Error("the newcomer drew another place")
	}
	finish(t, w)
}

// With one message at a time nothing can cross in flight, so no link may come twice.
func TestLinksRideAlongOnce(t *testing.T) {
	t.Parallel()
	params := sim.Small()
	params.Renewal, params.Lifetime = 30*time.Second, 10*time.Minute
	w := sim.New(network(params, 5, "00", "01", "10", "11"))
	// The sender finds its section first. The node that it asks learns that key on the way, which no member can know.
	sender := w.NewApp(sim.Prefix("00"))
	sender.Read(false, time.Hour)
	w.Run(40 * time.Second)
	stream := sender.Open(w.NewApp(sim.Prefix("11")))
	every(w, 3*time.Second, 100*time.Second, func() { stream.Send(1, 100) })
	w.Run(100 * time.Second)
	for _, n := range w.Nodes() {
		if status, _ := n.Status(); status.Counters.RepeatedLinks > 0 {
			t.Errorf("%v had %d of the %d links that it was sent", n, status.Counters.RepeatedLinks, status.Counters.Links)
		}
	}
	finish(t, w)
}

// A sender's first question may teach a far node a key behind its section's back. That excuses the first message alone.
func TestLinksRideAlongOnceAfterAStrangersFirstMessage(t *testing.T) {
	t.Parallel()
	params := sim.Small()
	params.Renewal, params.Lifetime = 30*time.Second, 10*time.Minute
	w := sim.New(network(params, 5, "00", "01", "10", "11"))
	repeated := func() (links uint64) {
		for _, n := range w.Nodes() {
			status, _ := n.Status()
			links += status.Counters.RepeatedLinks
		}
		return links
	}
	w.Run(40 * time.Second)
	stream := both(w, "00", "11")[0]
	every(w, 3*time.Second, 100*time.Second, func() { stream.Send(1, 100) })
	w.Run(5 * time.Second)
	first := repeated()
	if w.Run(95 * time.Second); repeated() > first {
		t.Errorf("%d links were repeated for the first message, and %d later", first, repeated()-first)
	}
	finish(t, w)
}

// It never followed the other side of the merge, so it needs a vouch for the merged key, and no relay lies between.
func TestASectionThatSleptThroughANeighboursMergeCatchesUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		setup := network(sim.Small(), 5, "00", "01", "10", "11")
		setup.Seed, setup.Links, setup.Stale = setup.Seed+seed, 10, true
		w := sim.New(setup)
		w.Run(time.Second)
		sleepers := w.Members(first("11"))
		off := w.Kill(sleepers...)
		starve(w, "00")
		w.Run(20 * time.Second)
		off.Heal()
		merged := w.Section(first("0")).Ref
		w.Await("catching up", sim.Deadline, func() bool {
			return !slices.ContainsFunc(sleepers, func(n *sim.Node) bool {
				status, _ := n.Status()
				return !slices.Contains(status.Neighbours, merged)
			})
		})
		finish(t, w)
	}
}

// A reserve signs nothing, and so used never to sync.
func TestAReserveKeepsItsTrustThroughACrash(t *testing.T) {
	t.Parallel()
	setup := network(sim.Small(), 9, "0", "1")
	setup.Params.Renewal, setup.Params.Grace = 30*time.Second, 15*time.Second
	w := sim.New(setup)
	for range 10 {
		w.Run(setup.Params.Renewal)
		for _, n := range w.Nodes() {
			before, _ := n.Status()
			if before.Stage != call.Reserve {
				continue
			}
			w.Run(time.Second)
			w.PowerOff(n).Heal()
			if after, _ := n.Status(); after.Ref.Generation < before.Ref.Generation {
				t.Errorf("%v went back from %v to %v", n, before.Ref, after.Ref)
			}
		}
	}
	finish(t, w)
}

// It works on a key of one section, draws a place in the other, and has an address for nobody there.
func TestANewcomerGoesBackToItsSeedsWhenAllItKnowsHaveGone(t *testing.T) {
	t.Parallel()
	tried := 0
	for seed := range uint64(40) {
		setup := network(sim.Small(), 5, "0", "1")
		setup.Seed, setup.Links = setup.Seed+seed, 3
		w := sim.New(setup)
		w.Run(time.Second)
		newcomer := w.Join()
		var status call.Status
		for status.Stage != call.Knocking && w.Result().Violation == nil {
			w.Run(time.Millisecond)
			status, _ = newcomer.Status()
		}
		visited := w.Members(w.Section(status.Node.Address).Prefix.Sibling().First())
		if (status.Key.Generation > 0 && len(status.Census.Members) > 0) || slices.ContainsFunc(visited, (*sim.Node).Anchor) {
			continue
		}
		tried++
		w.Kill(visited...)
		w.Await("admission", 2*time.Minute, func() bool {
			status, _ = newcomer.Status()
			return status.Stage.Ready()
		})
		check(t, w.Result())
	}
	if tried == 0 {
		t.Error("no newcomer drew such a place")
	}
}

// It has learnt who is in its section, and sleeps while all of them are replaced.
func TestANewcomerGoesBackToItsSeedsWhenItsSectionHasBeenReplaced(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 5, "0", "1"))
	w.Run(time.Second)
	prefix := "1"
	if slices.ContainsFunc(w.Members(first(prefix)), (*sim.Node).Anchor) {
		prefix = "0"
	}
	members, newcomer := w.Members(first(prefix)), w.JoinUnder(sim.Prefix(prefix))
	var status call.Status
	for status.Stage != call.Knocking || status.Key.Generation == 0 || len(status.Census.Members) == 0 {
		w.Run(time.Millisecond)
		check(t, w.Result())
		status, _ = newcomer.Status()
	}
	asleep := w.Pause(newcomer)
	for _, n := range members {
		w.JoinUnder(sim.Prefix(prefix))
		n.Leave()
	}
	w.Await("the departures", 5*time.Minute, func() bool { return !slices.ContainsFunc(members, (*sim.Node).Up) })
	asleep.Heal()
	w.Await("admission", 2*time.Minute, func() bool {
		status, _ = newcomer.Status()
		return status.Stage.Ready()
	})
	check(t, w.Result())
}

// Otherwise it may be admitted once it has gone, and seated dead.
func TestANewcomerThatLeavesSeesItsKnockThrough(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 3*time.Second; wait += 100 * time.Millisecond {
		w := sim.New(network(sim.Small(), 5, "*"))
		w.Run(time.Second)
		newcomer := w.Join()
		w.Run(wait)
		newcomer.Leave()
		w.Await("the departure", 20*time.Second, func() bool { return !newcomer.Up() })
		w.Run(5 * time.Second)
		status, _ := w.Nodes()[0].Status()
		if _, listed := status.Census.Find(newcomer.Contact.Key); listed {
			t.Errorf("a newcomer that left after %v is listed", wait)
		}
		check(t, w.Result())
	}
}

// It has the only copy of the mail, and to say that it has left is to say that its disk may go.
func TestTheLastFourNodesOfANetworkWaitForAnHeir(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 5, "*"))
	chat(w, both(w, "0", "1"), time.Second, 3*time.Second)
	w.Run(5 * time.Second)
	movable(w, w.Nodes())[0].Leave()
	w.Rest()
	last := w.Nodes()[0]
	last.Leave()
	if w.Run(90 * time.Second); !last.Up() { // by now its notice is urgent
		t.Fatal("a node left a network of four")
	}
	w.Join()
	w.Await("the departure", time.Minute, func() bool { return !last.Up() })
	finish(t, w)
}
