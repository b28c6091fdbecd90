package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The asker is off for as long as its sibling doubles in size, loses members and carries mail.
func TestASectionThatAcceptedADeadSiblingGoesOnWorking(t *testing.T) {
	t.Parallel()
	w, s := sectionsOf25(1, 5, "1", "1", "0", "1")
	for _, n := range w.ordinary("0")[:6] {
		n.Leave()
	}
	w.catch(t, "the acceptance", func() bool { return w.Section(Prefix("1").First()).Absorbs })
	off := w.PowerOff(w.ordinary("0")[6:]...)
	for i := range 40 {
		w.JoinUnder(Prefix("1").Child(i % 2))
	}
	w.Run(3 * time.Minute)
	crashAll(w.ordinary("1")[:4])
	leavers := w.ordinary("1")[4:8]
	for _, n := range leavers {
		n.Leave()
	}
	w.Run(2 * time.Minute)
	s.Send(5, 100)
	w.Await("the receipts", Deadline, func() bool { return s.Pending() == 0 })
	status, _ := w.ordinary("1")[0].Status()
	t.Logf("%v has %d members and %d reserves; it has accepted: %v", status.Ref, len(status.Census.Members), len(status.Census.Reserves), status.Key.Absorbs)
	if slices.ContainsFunc(leavers, (*Node).Up) {
		t.Error("a leaver could not go")
	}
	off.Heal()
	mustPass(w, t)
	t.Log("sections in the end:", len(w.Sections()))
}

// As TestMailThatCanNoLongerBeProvedStopsNoHandover, with other numbers of holders, and with evidence that has expired.
func TestInboxHeadsWhoseEvidenceHasExpiredStopNoHandover(t *testing.T) {
	t.Parallel()
	for _, holders := range []int{1, 8, 9, 12, 16} {
		for _, outage := range []time.Duration{time.Minute, 7 * time.Hour} {
			attempt(t, fmt.Sprint(holders, " holders, off for ", outage), func(t *testing.T) {
				w, s := sectionsOf25(1, 5, "*", "*", "*")
				plain := w.ordinary("*")
				z := newMole(w, plain[0])
				baits := z.baits(t, 1)
				z.plant(baits, plain[1:1+holders])
				w.Run(200 * time.Millisecond)
				z.node.Crash()
				w.PowerOff(w.Nodes()...).For(outage)
				w.Run(outage + time.Minute)
				before := w.Section(address.Address{})
				plain[20].Leave()
				w.Heal()
				awaitGeneration(w, before.Generation+1, time.Minute)
				mustRecover(t, w, s)
			})
		}
	}
}

// The asker stops when it yields. The sibling has not sealed then, so each of its silent leaders is given the time to prepare.
func TestSilentLeadersOfTheSiblingDoNotHoldUpASectionThatHasYielded(t *testing.T) {
	t.Parallel()
	script := func(silent int) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(1, 5, "0", "0", "0", "1")
			sibling := w.Section(Prefix("1").First())
			config := agreement.Config{Generation: sibling.Generation + 1, Roster: sibling.Roster} // of the key that accepts
			var leaders []*Node
			for round := range uint32(silent) {
				leaders = append(leaders, w.byKey[sibling.Roster[config.Leader(round)]])
			}
			for _, n := range w.ordinary("0")[:6] {
				n.Leave()
			}
			w.catch(t, "the acceptance", func() bool { return w.Section(Prefix("1").First()).Absorbs })
			for _, n := range leaders {
				newMole(w, n).mute = func(m peer.Message) bool {
					switch m.(type) {
					case *peer.Prepare, *peer.Ballot:
						return true
					}
					return false
				}
			}
			w.catch(t, "the yield", func() bool { return w.yielded("0") })
			began := w.now
			s.Send(1, 100)
			w.runUntil(2*time.Minute, func() bool { return s.Pending() == 0 })
			if t.Log((w.now - began).Round(time.Second / 10)); s.Pending() > 0 || w.failed() {
				t.Errorf("the checks say %v; the nodes are %v", w.violation, w.stages())
			}
		}
	}
	attempt(t, "control", script(0))
	attempt(t, "five", script(5))
	attempt(t, "eight", script(8))
}

// Each hostile leader proposes a mere renewal, and they are the first leaders of the sibling's next keys.
func TestLeadersThatRenewDoNotHoldUpASectionThatHasYielded(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 25}, {Prefix("1"), 27}}
	w := New(Setup{Seed: 1, Params: Full(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond})
	s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("0")))
	sibling := w.Section(Prefix("1").First())
	var usurpers []*Node
	for ahead := uint64(1); len(usurpers) < 8; ahead++ {
		if n := firstLeader(w, sibling, ahead); !slices.Contains(usurpers, n) {
			usurpers = append(usurpers, n)
		}
	}
	w.Run(10 * time.Second)
	w.Attack(attack.Usurp, usurpers...)
	w.Run(15 * time.Second)
	for _, n := range w.ordinary("0")[:6] {
		n.Leave()
	}
	w.catch(t, "the yield", func() bool { return w.yielded("0") })
	s.Send(1, 100)
	if w.Await("the receipt", Deadline, func() bool { return s.Pending() == 0 }); w.failed() {
		t.Error(w.violation)
	}
}

// A third lead the yield first. They have the key sealed, and then propose nothing. So do a third in the absorption.
func TestHostileLeadersOfBothHalvesOfAMergeMakeNoMailLate(t *testing.T) {
	t.Parallel()
	w, s := sectionsOf25(1, 5, "0", "0", "0", "1")
	for _, n := range w.ordinary("0")[:6] {
		n.Leave()
	}
	w.catch(t, "the acceptance", func() bool { return w.Section(Prefix("1").First()).Absorbs })
	for _, key := range w.Sections() {
		for _, n := range leadersOf(w, key)[:len(key.Roster)-key.Roster.Quorum()] {
			newMole(w, n).mute = func(m peer.Message) bool {
				_, votes := m.(*peer.Ballot)
				return votes
			}
		}
	}
	sealed := func(n *Node) bool { return inStage(n, call.Sealed) }
	w.catch(t, "the seal", func() bool { return slices.ContainsFunc(w.ordinary("0"), sealed) })
	s.Send(1, 100)
	w.runUntil(2*Deadline, func() bool { return s.Pending() == 0 })
	knownbug.Expect(t, "SD2", "P4 at", knownbug.If(w.failed(), "%v", w.violation))
}

// A section of 25 with 8 hostile members absorbs one that is down to 20, whose last 6 are hostile. Five seats are free, which in the
// asker's order go to honest nodes. The one who leads the absorption ignores the requests of all that are honest.
func TestALeaderCannotChooseWhichOfAnAbsorbedSectionsNodesAreListed(t *testing.T) {
	t.Parallel()
	script := func(cheats bool) func(*testing.T) {
		return func(t *testing.T) {
			sections := []Section{{Prefix("0"), 22}, {Prefix("1"), 25}}
			w := New(Setup{Seed: 1, Params: Full(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true})
			w.Run(15 * time.Second)
			asker := w.ordinary("0")
			leader := firstLeader(w, w.Section(Prefix("1").First()), 1) // of the key that has accepted
			hostile := slices.Concat(asker[len(asker)-6:], w.ordinary("1", leader)[:7], []*Node{leader})
			if cheats {
				newMole(w, leader).swallow = func(_ quorum.PublicKey, m peer.Message) bool {
					join, ok := m.(*peer.Join)
					return ok && !slices.Contains(hostile, w.byKey[join.Contact.Key])
				}
			}
			for _, n := range asker[:3] {
				n.Leave()
			}
			w.Await("the merge", time.Minute, func() bool { return len(w.Sections()) == 1 })
			status, _ := w.byKey[w.Sections()[0].Roster[0]].Status()
			for status.Ref.Prefix.Len() > 0 && !w.failed() {
				w.Run(100 * time.Millisecond)
				status, _ = w.byKey[w.Sections()[0].Roster[0]].Status()
			}
			w.Await("full seats", time.Minute, func() bool { return len(w.Sections()[0].Roster) == 30 })
			key := w.Sections()[0]
			seated := w.ledger.count(key.Key, func(n *Node) bool { return slices.Contains(hostile, n) })
			if t.Logf("the link lists %d of the 19 that asked", len(status.Census.Reserves)); 3*seated > len(key.Roster) || w.failed() {
				t.Errorf("%d of the %d members of %v are hostile; the checks say %v", seated, len(key.Roster), key.Ref, w.violation)
			}
		}
	}
	attempt(t, "control", script(false))
	attempt(t, "the leader picks", script(true))
}

// Section 11 must merge so that 0 can. Its members tell its reserves of its own keys, and nobody tells them that 10 has accepted.
func TestTheReservesOfASectionThatYieldsKeepTheirPlaces(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 5}, {Prefix("10"), 5}, {Prefix("11"), 9}}
	w := New(Setup{Seed: 1, Params: Small(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond})
	w.Run(3 * time.Second)
	var reserves []chain.Node
	for _, n := range w.Nodes() {
		if listed, _ := n.listing(); inStage(n, call.Reserve) {
			reserves = append(reserves, listed)
			overhear(w, n, func(_ *Node, m peer.Message) bool {
				_, vouched := m.(*peer.Vouched)
				return !vouched
			})
		}
	}
	for _, n := range w.ordinary("0")[:2] {
		n.Leave()
	}
	w.Await("the merges", time.Minute, func() bool { return len(w.Sections()) == 1 })
	w.Run(time.Second)
	status, _ := w.Members(address.Address{})[0].Status()
	for _, reserve := range reserves {
		if listed, _ := status.Census.Find(reserve.Key); listed != reserve {
			t.Errorf("%v has lost its place", w.byKey[reserve.Key])
		}
	}
	if len(reserves) != 2 || w.failed() {
		t.Errorf("there were %d reserves; the checks say %v", len(reserves), w.violation)
	}
}
