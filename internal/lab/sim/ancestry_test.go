package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// ancestryHolders counts the running nodes, anywhere, that hold a section's whole ancestry.
func ancestryHolders(w *World, prefix string) (holders int) {
	for _, n := range w.Nodes() {
		v := w.archived(n)
		if _, gap := v.Gap(v.Head(Prefix(prefix).First()).Ref); !gap && v.Head(Prefix(prefix).First()).Generation > 100 {
			holders++
		}
	}
	return holders
}

// A section of seven has a year's history. Two members crash, which is under a third, and are evicted and replaced.
// Then the next two do. The section has its quorum and all its mail throughout.
func TestTheAncestrySurvivesCrashesOfOneMinorityAfterAnother(t *testing.T) {
	t.Parallel()
	script := func(between time.Duration) func(*testing.T) {
		return func(t *testing.T) {
			setup := Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Links: 25_000}
			setup.Sections = []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}
			w := New(setup)
			w.Run(3 * time.Second)
			victim := "1"
			if len(w.ordinary(victim)) < 7 {
				victim = "0"
			}
			old, began := w.ordinary(victim), w.now
			t.Log("holders at first:", ancestryHolders(w, victim))
			for _, size := range []int{2, 2, 2, 1} {
				wave := old[:size]
				old = old[size:]
				for _, n := range wave {
					n.Crash()
					w.JoinUnder(Prefix(victim).Child(0))
				}
				w.Await("their replacement", 10*time.Minute, func() bool {
					members := w.Members(Prefix(victim).First())
					return len(members) == 7 && !slices.ContainsFunc(members, func(n *Node) bool { return !inStage(n, call.Member) })
				})
				if w.Run(between); len(old) > 0 {
					t.Log("the next crash is at", (w.now - began).Round(time.Second))
				}
			}
			w.Run(10 * time.Minute)
			if ancestryHolders(w, victim) == 0 || w.failed() {
				t.Errorf("ten minutes later no node of the network holds the section's ancestry; the checks say %v", w.violation)
			}
		}
	}
	attempt(t, "control", script(time.Minute))
	attempt(t, "in quick succession", script(0))
}

// A stranger that holds the history sends a newcomer one step of it every 400 ms, unasked.
func TestAStrangerCannotSlowTheCopyingOfTheAncestry(t *testing.T) {
	t.Parallel()
	script := func(trickle bool) func(*testing.T) {
		return func(t *testing.T) {
			w := aged(2000, false)
			anchor, far := w.anchor()
			history := w.archived(w.ordinary(far.String())[0])
			n := w.JoinUnder(far)
			w.Await("a place", time.Minute, func() bool { return placed(n) })
			status, _ := anchor.Status()
			stranger := w.ordinary(status.Ref.Prefix.String())[0]
			stranger.hostile = true
			for end := w.now + 5*time.Minute; w.now < end && !w.rooted(n, far); w.Run(400 * time.Millisecond) {
				v := w.archived(n)
				gap, _ := v.Gap(v.Head(far.First()).Ref)
				if steps := history.History(gap); trickle && len(steps) > 0 {
					stranger.send(core.Send{To: n.Contact, Data: peer.Encode(&peer.History{Steps: []chain.Step{steps[0]}})})
				}
			}
			if t.Log("it ended at", w.now.Round(time.Second)); !w.rooted(n, far) {
				v := w.archived(n)
				gap, _ := v.Gap(v.Head(far.First()).Ref)
				t.Errorf("after five minutes the newcomer lacks %d of 2,000 links", gap.Generation)
			}
		}
	}
	attempt(t, "control", script(false))
	attempt(t, "a trickle", script(true))
}

// A section with a year's history grows and splits twice. Then the few old members that are in one quarter of it crash.
func TestTheAncestrySurvivesOneMinorityAfterTwoSplits(t *testing.T) {
	t.Parallel()
	script := func(crash bool) func(*testing.T) {
		return func(t *testing.T) {
			setup := Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Links: 25_000}
			setup.Sections = []Section{{Prefix("0"), 7}, {Prefix("1"), 5}}
			w := New(setup)
			w.Run(3 * time.Second)
			old, began := w.Members(Prefix("1").First()), w.now
			for i := range 20 {
				w.JoinUnder(Prefix([]string{"100", "101", "100", "101", "11"}[i%5]))
			}
			w.Await("the splits", 20*time.Minute, func() bool { return w.Section(Prefix("100").First()).Prefix.Len() == 3 })
			w.Run(2 * time.Second)
			for _, prefix := range []string{"100", "101"} {
				members := w.Members(Prefix(prefix).First())
				lost := slices.DeleteFunc(slices.Clone(members), func(n *Node) bool { return !slices.Contains(old, n) || !crash })
				t.Logf("at %v, %d of the %d members of %s crash", (w.now - began).Round(time.Second), len(lost), len(members), prefix)
				crashAll(lost)
			}
			w.Run(10 * time.Minute)
			for _, prefix := range []string{"100", "101"} {
				if !slices.ContainsFunc(w.Members(Prefix(prefix).First()), func(n *Node) bool { return w.rooted(n, Prefix(prefix)) }) || w.failed() {
					t.Errorf("ten minutes later no member of %s holds its ancestry, though %d other nodes do; the checks say %v", prefix, ancestryHolders(w, prefix), w.violation)
				}
			}
		}
	}
	attempt(t, "control", script(false))
	attempt(t, "the old members crash", script(true))
}

// An operator wipes one member after another, and waits only until each is ready.
func TestTheAncestrySurvivesARollingWipe(t *testing.T) {
	t.Parallel()
	w := New(Setup{Seed: 1, Params: Small(), Anchors: 4, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Links: 5000, Sections: []Section{{Prefix(""), 4}}})
	w.Run(3 * time.Second)
	for _, n := range w.Nodes() {
		outage := w.Kill(n)
		n.Wipe()
		n.forgot = -1 // or the checks would take it for hostile, and end the run
		outage.Heal()
		w.Await("a wiped member to be ready", 5*time.Minute, func() bool {
			status, ok := n.Status()
			return ok && status.Ready()
		})
	}
	if holders := ancestryHolders(w, ""); holders != 4 || w.failed() {
		t.Errorf("%d of four hold the section's ancestry; the checks say %v", holders, w.violation)
	}
}

func TestAReserveIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	params := Small()
	params.SplitSeats = params.MaxSeats // so that a full section does not split
	w := New(Setup{Seed: 1, Params: params, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Sections: []Section{{Prefix(""), params.MaxSeats}}})
	members, reserve := w.Nodes(), w.Join()
	ready := func() bool {
		status, ok := reserve.Status()
		return ok && status.Stage == call.Reserve && status.Ready()
	}
	w.Await("a reserve", time.Minute, ready)
	outage := w.Kill(members...)
	w.Kill(reserve).Heal()
	for range 20 {
		if w.Run(500 * time.Millisecond); ready() {
			t.Fatal("it has restarted and heard from nobody, and is ready")
		}
	}
	outage.Heal()
	if w.Await("the reserve to catch up", time.Minute, ready); w.failed() {
		t.Error(w.violation)
	}
}
