package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// The restarted sign no mail until the next key, and the liars use up each wait of the handover.
func TestMailIsInTimeThoughAllRestartInAHandoverBesideAHostileThird(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7, 32, 35, 31, 26} {
		w := New(Setup{Seed: seed, Params: Full(), Anchors: 1, Latency: 150 * time.Millisecond, Sync: 5 * time.Millisecond, Sections: []Section{{Prefix(""), 25}}})
		s := w.NewApp(Prefix("")).Open(w.NewApp(Prefix("")))
		members := w.ordinary("")
		w.Attack(attack.LieInSync, members[:8]...)
		w.Attack(attack.ClaimBusy, members[:8]...)
		s.Send(5, 100)
		w.Run(20 * time.Second)
		w.Join()
		s.Send(5, 100)
		w.Run(1500 * time.Millisecond)
		w.Kill(members[8:]...).Heal()
		s.Send(1, 100)
		if w.Await("the receipts", 2*Deadline, func() bool { return s.Pending() == 0 }); w.failed() {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

// A sealed key signs no mail, so the section must make its next one. Its only neighbour has no quorum meanwhile.
func TestMailIsInTimeThoughPowerFailsInAHandoverBesideAStoppedNeighbour(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}
	w := New(Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: time.Millisecond, Sections: sections})
	s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("0")))
	s.Send(5, 100)
	w.Run(10 * time.Second)
	w.Pause(w.ordinary("1")[:3]...)
	members := w.Members(Prefix("0").First())
	w.ordinary("0")[0].Leave()
	sealed := func() int {
		return len(slices.DeleteFunc(slices.Clone(members), func(n *Node) bool {
			status, _ := n.Status()
			return status.Stage != call.Sealed
		}))
	}
	for end := w.now + time.Minute; sealed() < 5; w.Run(time.Millisecond) {
		if w.now > end || w.failed() {
			t.Fatalf("no quorum has sealed the key: %v", w.violation)
		}
	}
	w.PowerOff(members...).For(250 * time.Millisecond)
	s.Send(1, 100)
	w.Await("the receipt", 2*Deadline, func() bool { return s.Pending() == 0 })
	knownbug.Expect(t, "HG74", `^P4 .* sections 0/\S+ to 0`, knownbug.If(w.failed(), "%v", w.violation))
}

// The same wait begins before the seal. The members have asked to close the key, so each may have sealed and forgotten it.
func TestMailIsInTimeThoughPowerFailsJustBeforeASealBesideAStoppedNeighbour(t *testing.T) {
	t.Parallel()
	begin := func() (*World, *Stream, []*Node) {
		sections := []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}
		w := New(Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: time.Millisecond, Sections: sections})
		s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("0")))
		s.Send(5, 100)
		w.Run(10 * time.Second)
		w.Pause(w.ordinary("1")[:3]...)
		w.ordinary("0")[0].Leave()
		return w, s, w.Members(Prefix("0").First())
	}
	sealed := func(n *Node) bool {
		status, _ := n.Status()
		return status.Stage == call.Sealed
	}
	rehearsal, _, members := begin()
	for end := rehearsal.now + time.Minute; !slices.ContainsFunc(members, sealed); rehearsal.Run(time.Millisecond) {
		if rehearsal.now > end || rehearsal.failed() {
			t.Fatalf("no member has sealed the key: %v", rehearsal.violation)
		}
	}
	w, s, members := begin()
	w.Run(rehearsal.now - time.Millisecond - w.now)
	if slices.ContainsFunc(members, sealed) {
		t.Fatal("a member has sealed the key before the power cut")
	}
	w.PowerOff(members...).For(250 * time.Millisecond)
	s.Send(1, 100)
	w.Await("the receipt", 2*Deadline, func() bool { return s.Pending() == 0 })
	knownbug.Expect(t, "HG74", `^P4 .* sections 0/\S+ to 0`, knownbug.If(w.failed(), "%v", w.violation))
}

// leadersOf returns a key's members in the order in which they lead its agreement.
func leadersOf(w *World, key chain.Trusted) (leaders []*Node) {
	config := agreement.Config{Generation: key.Generation, Roster: key.Roster}
	for round := range uint32(len(key.Roster)) {
		leaders = append(leaders, w.byKey[key.Roster[config.Leader(round)]])
	}
	return leaders
}

// The quorum needs the member that restarts, which signs no mail until the next key. The silent are that key's first leaders.
func TestMailIsInTimeThoughOneRestartsBesideSilentLeaders(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 24}, {Prefix("1"), 24}}
	w := New(Setup{Seed: 1, Params: Full(), Anchors: 1, Latency: 150 * time.Millisecond, Sync: 5 * time.Millisecond, Sections: sections})
	s := w.NewApp(Prefix("1")).Open(w.NewApp(Prefix("1")))
	s.Send(5, 100)
	w.Run(20 * time.Second)
	leaders := leadersOf(w, w.Sections()[1])
	w.Attack(attack.Silent, leaders[:7]...)
	w.Run(3 * time.Second)
	w.Kill(leaders[12]).Heal()
	s.Send(1, 100)
	if w.Await("the receipt", 2*Deadline, func() bool { return s.Pending() == 0 }); w.failed() {
		t.Error(w.violation)
	}
}

// A member that has lost its disk and joined another section is away from its own, as the silent are. With two restarts
// they are too many, so the section waits for its operators' word (BJ6).
func TestOperatorsCountAMemberThatHasStrayedAsAway(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 25}, {Prefix("1"), 26}}
	w := New(Setup{Seed: 1, Params: Full(), Anchors: 1, Latency: 20 * time.Millisecond, Sync: time.Millisecond, Sections: sections})
	s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("1")))
	s.Send(5, 100)
	w.Run(20 * time.Second)
	members := w.ordinary("1")
	stray := members[0]
	apart := w.Partition(w.ordinary("1", stray)...)
	down := w.Kill(stray)
	stray.Wipe()
	stray.aim = Prefix("0")
	down.Heal()
	w.catch(t, "a place in the other section", func() bool { return stray.strayedFrom(Prefix("1")) })
	apart.Heal()
	w.Attack(attack.Silent, members[1:8]...)
	w.Kill(members[8:10]...).Heal()
	s.Send(1, 100)
	if w.Await("the receipt", 2*Deadline, func() bool { return s.Pending() == 0 }); w.failed() {
		t.Error(w.violation)
	}
}
