package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func TestGrowsFromOneNodeAndShrinksToOneSection(t *testing.T) {
	t.Parallel()
	params, nodes := scale(sim.Small(), sim.Full()), scale(50, 200)
	w := sim.New(network(params, 0))
	w.Load(8, 2, time.Duration(nodes)*3*time.Second)
	for range nodes - 1 {
		w.Join()
		w.Run(time.Second)
	}
	w.Rest()
	grown := len(w.Sections())
	for len(w.Nodes()) > params.MinSeats+1 && w.Result().Violation == nil {
		movable(w, w.Nodes())[0].Leave()
		w.Run(2 * time.Second)
	}
	finish(t, w)
	if grown < 4 || layout(w) != "*" {
		t.Errorf("grew to %d sections, and ended as %s", grown, layout(w))
	}
}

func TestMergesWithASiblingThatHasSplit(t *testing.T) {
	t.Parallel()
	params := scale(sim.Small(), sim.Full())
	w := sim.New(network(params, params.SplitSeats, "00", "010", "0110", "0111", "1"))
	chat(w, both(w, "00", "0111"), 300*time.Millisecond, time.Minute)
	chat(w, both(w, "010", "1"), 300*time.Millisecond, time.Minute)
	w.Run(5 * time.Second)
	starve(w, "00")
	w.Run(time.Minute)
	if result := finish(t, w); result.Merges != 3 || layout(w) != "0 1" {
		t.Errorf("%d merges led to %s", result.Merges, layout(w))
	}
}

// Were 10 to split, the merge that 0 needs would have further to go, and might never catch up.
func TestASectionDoesNotSplitWhileANeighbourWaitsToMerge(t *testing.T) {
	t.Parallel()
	params := sim.Small()
	w := sim.New(network(params, params.SplitSeats, "0", "10", "11"))
	// The only anchor stays awake wherever it is, since no newcomer can join without its checkpoint. Alone it is no quorum.
	outage := w.Pause(movable(w, w.Members(first("11")))...)
	starve(w, "0")
	w.Await("the request to merge", time.Minute, func() bool { return w.Section(first("0")).Asking() })
	for range params.SplitSeats {
		w.JoinUnder(sim.Prefix("100"))
		w.JoinUnder(sim.Prefix("101"))
	}
	w.Run(2 * time.Minute)
	status, _ := w.Members(first("10"))[0].Status()
	var halves [2]int
	for _, node := range status.Census.Nodes() {
		halves[node.Address.Prefix(3).Bit(2)]++
	}
	if layout(w) != "0 10 11" || min(halves[0], halves[1]) < params.SplitSeats {
		t.Errorf("the sections are %s, and the second has halves of %v nodes", layout(w), halves)
	}
	if splits := w.Result().Splits; splits > 0 { // it may have merged again since
		t.Errorf("there were %d splits", splits)
	}
	outage.Heal()
	finish(t, w)
}

func TestFiveThousandMessagesCrossASplitAndAMerge(t *testing.T) {
	t.Parallel()
	params := scale(sim.Small(), sim.Full())
	w := sim.New(network(params, params.SplitSeats, "0", "1"))
	var streams []*sim.Stream
	for i := range 25 {
		pair := both(w, []string{"00", "01"}[i%2], []string{"00", "01", "1"}[i%3])
		streams = append(streams, pair[:]...)
	}
	// Each stream is kept topped up, so that the link falls in the thick of the mail.
	through := func(what string, done func() bool) {
		w.Await(what, 10*time.Minute, func() bool {
			for _, s := range streams {
				s.Send(max(100-s.Pending(), 0), 16)
			}
			return done()
		})
		w.Drain()
	}
	for range 6 * params.SplitSeats {
		w.Join()
	}
	through("a split", func() bool { return w.Section(first("0")).Prefix.Len() > 1 })
	w.Rest()
	for len(w.Members(first("0"))) > params.MinSeats && w.Result().Violation == nil {
		movable(w, w.Members(first("0")))[0].Leave()
		w.Rest()
	}
	starve(w, "0")
	through("a merge", func() bool { return w.Result().Merges > 0 })
	finish(t, w)
}

// lopsided returns the smallest tree in which the way from 00…0 to 11…1 corrects one bit at a time.
func lopsided(depth int) (prefixes []string) {
	var grow func(at string)
	grow = func(at string) {
		if len(at) == depth || strings.Contains(at, "01") {
			prefixes = append(prefixes, at)
			return
		}
		grow(at + "0")
		grow(at + "1")
	}
	grow("")
	return prefixes
}

func TestMessagesCrossLongPaths(t *testing.T) {
	t.Parallel()
	depth := scale(9, 14)
	setup := network(sim.Small(), 5, lopsided(depth)...)
	setup.Links, setup.Stale = 5, true
	w := sim.New(setup)
	chat(w, both(w, strings.Repeat("0", depth), strings.Repeat("1", depth)), 500*time.Millisecond, 20*time.Second)
	every(w, time.Second, 15*time.Second, func() { w.Join() })
	w.Run(20 * time.Second)
	if result := finish(t, w); result.Hops < depth+1 {
		t.Errorf("the longest path had %d sections", result.Hops)
	}
}

func TestAVerifierCatchesUpOnFourHundredHandovers(t *testing.T) {
	t.Parallel()
	// At full size these are the real hour and six hours, and the wait is three weeks.
	params := sim.Small()
	params.Renewal = scale(10*time.Second, time.Hour)
	params.Lifetime, params.Grace, params.Skew = scale(10*time.Minute, 6*time.Hour), scale(5*time.Second, params.Grace), scale(time.Second, params.Skew)
	w := sim.New(network(params, 6, "00", "01", "10", "11"))
	streams := both(w, "00", "11")
	chat(w, streams, time.Second, time.Second)
	w.Run(time.Second)
	w.Drain()
	before := w.Section(first("11"))
	for range 21 {
		if members := movable(w, w.Members(first("11"))); len(members) > params.MinSeats {
			members[0].Leave()
			w.Join()
		}
		w.Run(24 * params.Renewal)
	}
	chat(w, streams, time.Second, 5*time.Second)
	w.Run(5 * time.Second)
	finish(t, w)
	if after := w.Section(first("11")); after.Generation-before.Generation < 400 || slices.Equal(before.Roster, after.Roster) {
		t.Errorf("the section went only from %v to %v", before.Ref, after.Ref)
	}
}

// Every member is replaced, so in the end the history is kept by nodes that were not there when most of it was made.
func TestLinksEndUpJointUnderChurn(t *testing.T) {
	t.Parallel()
	params := scale(sim.Small(), sim.Full())
	w := sim.New(network(params, params.MinSeats+2, "0", "1"))
	for _, n := range movable(w, w.Nodes()) {
		w.Join()
		w.Rest()
		n.Leave()
		w.Rest()
	}
	if result := finish(t, w); result.Archived < 100 || 50*result.Lists > result.Archived {
		t.Errorf("%d of %d archived links are lists", result.Lists, result.Archived)
	}
}

func TestACheckpointRevivesANetworkAfterWeeks(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 5, "00", "01", "10", "11"))
	streams := both(w, "00", "11")
	chat(w, streams, 100*time.Millisecond, 2*time.Second)
	w.Run(2 * time.Second) // some mail is still in flight
	off := w.PowerOff(w.Nodes()...)
	w.Run(3 * 7 * 24 * time.Hour)
	before := w.Sections()
	off.Heal()
	w.Run(time.Minute)
	for i, key := range w.Sections() {
		if key.Ref != before[i].Ref {
			t.Errorf("%v was accepted without a checkpoint", key.Ref)
		}
	}
	if signed := w.Revive(); signed != len(before) {
		t.Errorf("%d of %d sections offered a renewal", signed, len(before))
	}
	w.Run(time.Second)
	chat(w, streams, time.Second, 5*time.Second)
	w.Run(5 * time.Second)
	finish(t, w)
}

func TestOneSilentReserveDoesNotKeepASectionFromSplitting(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Small(), 7, "*"))
	silent := w.Join()
	w.Rest()
	w.Attack(attack.Silent, silent)
	for range 5 {
		w.JoinUnder(sim.Prefix("0"))
		w.JoinUnder(sim.Prefix("1"))
	}
	w.Await("the split", 3*time.Minute, func() bool { return len(w.Sections()) > 1 })
	finish(t, w)
}

// The members that the application knows still answer it, with a key that is live. Only the sibling knows better.
func TestAnApplicationFindsTheSiblingThatHasAbsorbedItsSectionBehindAPartition(t *testing.T) {
	t.Parallel()
	setup := network(sim.Small(), 5, "0", "1")
	setup.Resend = true
	w := sim.New(setup)
	app := w.NewApp(sim.Prefix("0"))
	s := app.Open(app)
	s.Send(1, 100)
	w.Drain()
	asker, absorber := w.Members(first("0")), w.Members(first("1"))[0]
	starve(w, "0")
	for end := w.Now().Add(time.Minute); w.Now().Before(end); w.Run(5 * time.Millisecond) {
		if status, _ := absorber.Status(); status.Key.Absorbs && status.Stage == call.Sealed {
			break
		}
	}
	w.Partition(asker...)
	w.Run(10 * time.Second)
	if status, _ := asker[len(asker)-1].Status(); layout(w) != "*" || !status.Key.Asking() {
		t.Fatalf("the sections are %s, and the asker is at %v, so the test would prove nothing", layout(w), status.Ref)
	}
	s.Send(1, 100)
	w.Drain()
	check(t, w.Result())
}
