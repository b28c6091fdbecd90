package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// turn makes some members of every section attackers, all in one group.
func turn(w *sim.World, kind attack.Kind, share func(members int) int) (group []*sim.Node) {
	for _, key := range w.Sections() {
		members := w.Members(key.Prefix.First())
		group = append(group, movable(w, slices.Clone(members))[:share(len(members))]...)
	}
	w.Attack(kind, group...)
	return group
}

func underAThird(members int) int { return (members - 1) / 3 }

// fired fails a test in which the attacker did not do, or see, each of some things.
func fired(t *testing.T, result sim.Result, kind attack.Kind, things ...string) {
	t.Helper()
	for _, what := range things {
		if result.Attacks[string(kind)+": "+what] == 0 {
			t.Errorf("%s never counted %q", kind, what)
		}
	}
}

// Finish demands every message within 30 s of its posting.
func TestMessagesCrossLongPathsWithUnderAThirdOfEverySectionHostile(t *testing.T) {
	t.Parallel()
	for kind, things := range map[attack.Kind][]string{
		attack.Silent:     {"packets dropped", "proposals ignored"},
		attack.BlackHole:  {"packets acknowledged and dropped", "false confirmations", "false greetings", "offers swallowed", "floods of answers", "spoilt copies"},
		attack.Forge:      {"receipts to sources", "parcels altered", "proofs"},
		attack.OldKeyFork: {"receipts to sources", "endless pages", "heard itself reported"},
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			depth := scale(7, 12)
			if kind == attack.Forge || kind == attack.OldKeyFork {
				depth = scale(5, 12) // each of these keeps all its neighbours busy
			}
			setup := network(sim.Full(), scale(10, 25), lopsided(depth)...)
			setup.Params.MinSeats, setup.Params.SplitSeats = scale(7, 20), scale(8, 22)
			setup.Links, setup.Stale, setup.Resend = 10, true, true
			w := sim.New(setup)
			turn(w, kind, underAThird)
			w.Run(15 * time.Second)
			chat(w, both(w, strings.Repeat("0", depth), strings.Repeat("1", depth)), time.Second, 40*time.Second)
			w.Run(40 * time.Second)
			result := finish(t, w)
			if fired(t, result, kind, things...); result.Hops < depth+1 {
				t.Errorf("the longest path had %d sections", result.Hops)
			}
		})
	}
}

// The times are simulated, and so the same on any machine.
func TestSilentMembersSoonCostLittleOnALongPath(t *testing.T) {
	t.Parallel()
	slowest := func(share func(int) int) (worst time.Duration) {
		depth := scale(7, 12)
		setup := network(sim.Full(), scale(10, 25), lopsided(depth)...)
		setup.Params.MinSeats, setup.Params.SplitSeats, setup.Resend = scale(7, 20), scale(8, 22), true
		w := sim.New(setup)
		streams := both(w, strings.Repeat("0", depth), strings.Repeat("1", depth))
		chat(w, streams, time.Second/2, 20*time.Second)
		w.After(10*time.Second, func() { turn(w, attack.Silent, share) })
		w.Run(20 * time.Second)
		for i := range 20 {
			start, s := w.Now(), streams[i%2]
			s.Send(1, 100)
			w.Await("a receipt", sim.Deadline, func() bool { return s.Pending() == 0 })
			worst = max(worst, w.Now().Sub(start))
		}
		check(t, w.Result())
		return worst
	}
	healthy, silent := slowest(func(int) int { return 0 }), slowest(underAThird)
	if t.Logf("healthy %v, silent %v", healthy, silent); silent > 3*healthy {
		t.Error("that is over three times as long")
	}
}

func TestHandoversGoOnWithUnderAThirdOfEverySectionHostile(t *testing.T) {
	t.Parallel()
	for kind, things := range map[attack.Kind][]string{
		attack.Silent:     {"ballots ignored"},
		attack.Equivocate: {"rival successors", "ballots mirrored", "votes for rival messages"},
		attack.LieInSync:  {"boxes hidden", "trees withheld", "invented boxes fetched", "boxes overstated", "pieces spoilt"},
		attack.Usurp:      {"leads taken"},
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			setup := network(sim.Full(), scale(10, 25), "0", "1")
			setup.Params.MinSeats = scale(7, 20)
			w := sim.New(setup)
			turn(w, kind, underAThird)
			w.Load(8, 5, 2*time.Minute)
			every(w, 15*time.Second, 2*time.Minute, func() { w.Join() })
			w.Run(2 * time.Minute)
			fired(t, finish(t, w), kind, things...)
		})
	}
}

// With exactly a third hostile no progress is promised, so this run is not
// finished. The forgers do vote, though, and so there is mail to mistake.
func TestNothingForgedByExactlyAThirdIsAccepted(t *testing.T) {
	t.Parallel()
	setup := network(sim.Full(), scale(9, 30), "00", "01", "10", "11")
	setup.Params.MinSeats, setup.Params.SplitSeats = scale(7, 20), scale(8, 22)
	setup.Params.Renewal, setup.Params.Grace, setup.Resend = 40*time.Second, 20*time.Second, true
	w := sim.New(setup)
	turn(w, attack.Forge, func(members int) int { return members / 3 })
	w.Load(24, 10, time.Minute)
	w.Run(90 * time.Second)
	result := w.Result()
	check(t, result)
	t.Logf("%+v", result.Figures)
	fired(t, result, attack.Forge, "parcels", "parcels altered", "proposals declined", "receipts to members", "receipts to sources",
		"receipts to clients", "mail to clients", "mail altered", "proofs", "proofs to clients", "links", "vouches", "replays",
		"forwarded calls", "answers to forwarded calls", "receipts for certificates", "parcels answered",
		"forwarded calls altered", "certificates altered", "acceptances altered", "receipts altered", "deliveries altered")
	if result.Receipts == 0 || result.Reads == 0 || result.Handovers == 0 {
		t.Error("the network did no real work")
	}
}

// Applications and newcomers know only the first key, and the nodes know distant
// sections only as they were ten links ago. Any of them may ask a forker first.
func TestStalePartiesMeetARivalBranchFirst(t *testing.T) {
	t.Parallel()
	setup := network(sim.Small(), 7, "00", "01", "10", "11")
	setup.Links, setup.Stale, setup.Resend = scale(10, 400), true, true
	w := sim.New(setup)
	turn(w, attack.OldKeyFork, func(int) int { return 1 })
	w.Load(40, 5, 15*time.Second)
	every(w, 2*time.Second, 10*time.Second, func() { w.Join() })
	w.Run(15 * time.Second)
	fired(t, finish(t, w), attack.OldKeyFork, "proofs to clients", "asked again with the branch held", "proposals declined", "heard itself reported")
}

// While the destination is cut off, the outbox alone has the mail, and nobody
// will send it again. Hostile members swear that it is delivered, handovers let
// them say so in a sync, and the member that took it from the client dies.
func TestAFalseReceiptReleasesNothing(t *testing.T) {
	t.Parallel()
	result := falseReceipt(t, *seed)
	fired(t, result, attack.Forge, "receipts to members")
	fired(t, result, attack.LieInSync, "pieces spoilt")
	for more := range uint64(3) { // a node that believes a liar in a sync is caught in only about half of the seeds
		for what, count := range falseReceipt(t, *seed+1+more).Attacks {
			result.Attacks[what] += count
		}
	}
	fired(t, result, attack.LieInSync, "boxes overstated") // a liar draws its lie, so one run may go without this one
}

func falseReceipt(t *testing.T, seed uint64) sim.Result {
	setup := network(sim.Full(), 25, "0", "1")
	setup.Seed = seed
	w := sim.New(setup)
	hostile := movable(w, w.Members(first("0")))[:6]
	w.Attack(attack.Forge, hostile[:3]...)
	w.Attack(attack.LieInSync, hostile[3:]...)
	w.Run(5 * time.Second)
	sender := w.NewApp(sim.Prefix("0"))
	stream := sender.Open(w.NewApp(sim.Prefix("1")))
	w.Partition(w.Members(first("1"))...).For(time.Minute)
	every(w, time.Second, 10*time.Second, func() { stream.Send(1, 100) })
	w.Run(20 * time.Second)
	if coordinator := sender.Coordinator(); coordinator != nil {
		w.Kill(coordinator).Heal()
	}
	every(w, 8*time.Second, 30*time.Second, func() { movable(w, slices.DeleteFunc(w.Members(first("0")), (*sim.Node).Hostile))[0].Leave() })
	w.Run(40 * time.Second)
	return finish(t, w)
}

// Mail is certified by the barest quorum, in which liars take part. Those who
// missed it come back just as the key changes, and the liars say that they hold
// nothing. None of them may sign under the new key without that mail.
func TestMembersThatMissedMailFindItAtAHandover(t *testing.T) {
	t.Parallel()
	setup := network(sim.Full(), 10, "*")
	setup.Params.Renewal, setup.Params.Grace, setup.Resend = 20*time.Second, 10*time.Second, true
	w := sim.New(setup)
	turn(w, attack.LieInSync, underAThird)
	app := w.NewApp(sim.Prefix("*"))
	for range 60 { // it takes luck for a liar to hide, and to be heard before any honest holder
		key := w.Sections()[0]
		w.Run(key.Birth.Add(setup.Params.Renewal - 4*time.Second).Sub(w.Now()))
		cut := w.Partition(slices.DeleteFunc(w.Members(app.Address), func(n *sim.Node) bool { return n.Hostile() || n == app.Node() || n == app.Coordinator() })[:3]...)
		app.Open(app).Send(1, 100)
		w.Run(3 * time.Second)
		cut.Heal()
		w.Await("a handover", time.Minute, func() bool { return w.Sections()[0].Ref != key.Ref })
		later := app.Open(app)
		every(w, time.Second/2, 8*time.Second, func() { later.Send(1, 100) })
		w.Run(8 * time.Second)
	}
	fired(t, finish(t, w), attack.LieInSync, "boxes hidden")
}

// Links that jitter must not be taken for busy machines, for which retries are slower.
// Such weather is an outage to the audit, so the test has a deadline of its own.
func TestBlackHolesDoNotHideBehindLag(t *testing.T) {
	t.Parallel()
	const depth = 6
	setup := network(sim.Full(), 10, lopsided(depth)...)
	setup.Params.MinSeats, setup.Params.SplitSeats, setup.Resend = 7, 8, true
	w := sim.New(setup)
	turn(w, attack.BlackHole, underAThird)
	w.Storm(sim.Weather{Reordering: 1, Delay: 300 * time.Millisecond})
	w.Run(time.Minute)
	var streams []*sim.Stream
	for range 8 {
		s := both(w, strings.Repeat("0", depth), strings.Repeat("1", depth))[0]
		s.Send(1, 100)
		streams = append(streams, s)
	}
	w.Await("the receipts", sim.Deadline, func() bool {
		return !slices.ContainsFunc(streams, func(s *sim.Stream) bool { return s.Pending() > 0 })
	})
	check(t, w.Result())
}

// The forker sits in a section whose table is live, and offers a branch from a key of long ago to all who will listen.
func TestAnOldKeyForkAddsLittleToTheLinksThatHonestNodesTakeIn(t *testing.T) {
	t.Parallel()
	takenIn := func(attacked bool) (links uint64) {
		setup := network(sim.Small(), 7, "00", "01", "10", "11")
		setup.Links, setup.Resend = 200, true
		w := sim.New(setup)
		if attacked {
			w.Attack(attack.OldKeyFork, movable(w, w.Members(first("01")))[0])
		}
		w.Load(40, 5, 30*time.Second)
		for _, prefix := range []string{"00", "01", "10", "11", "00", "10", "11"} { // so that both runs make the same number of real links
			movable(w, slices.DeleteFunc(w.Members(first(prefix)), (*sim.Node).Hostile))[0].Leave()
			w.Run(5 * time.Second)
		}
		for _, n := range slices.DeleteFunc(w.Nodes(), (*sim.Node).Hostile) {
			status, _ := n.Status()
			links += status.Counters.Links
		}
		if result := finish(t, w); attacked {
			fired(t, result, attack.OldKeyFork, "proofs", "parcels", "proposals declined", "heard itself reported")
		}
		return links
	}
	calm, attacked := takenIn(false), takenIn(true)
	if t.Logf("%d links, and %d with the fork", calm, attacked); attacked > calm+calm/10 {
		t.Error("that is over a tenth more")
	}
}

// Every section is far behind on the one across from it, and has a forker who answers in its name.
func TestFalseLeapsMisleadNoStaleSection(t *testing.T) {
	t.Parallel()
	setup := network(sim.Small(), 7, "000", "001", "010", "011", "100", "101", "110", "111")
	setup.Links, setup.Stale, setup.Resend = scale(60, 400), true, true
	setup.ForkStale = true
	w := sim.New(setup)
	turn(w, attack.OldKeyFork, func(int) int { return 2 })
	w.Run(15 * time.Second)
	w.Load(40, 10, 15*time.Second)
	w.Run(15 * time.Second)
	fired(t, finish(t, w), attack.OldKeyFork,
		"leaps with false roots", "leaps with the real key's roots", "leaps with false paths", "false roots to members", "heard itself reported")
}
