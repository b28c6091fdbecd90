package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// These scenarios stop a section of the real size for good, or lose the use of its mail. Each has a
// control, which leaves out the one step that does the harm, and shows that the rest of the script is harmless.

// attempt runs one case of a scenario.
func attempt(t *testing.T, name string, script func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		script(t)
	})
}

// sectionsOf25 makes a network with the real rules, and a stream between two prefixes that has receipts for so many messages.
func sectionsOf25(seed uint64, messages int, from, to string, prefixes ...string) (*World, *Stream) {
	setup := Setup{Seed: seed, Params: Full(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond}
	for _, prefix := range prefixes {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), 25})
	}
	w := New(setup)
	s := w.NewApp(Prefix(from)).Open(w.NewApp(Prefix(to)))
	s.Send(messages, 100)
	w.Run(10 * time.Second)
	w.Await("the receipts", Deadline, func() bool { return s.Pending() == 0 })
	return w, s
}

// ordinary returns the members of a section that are not anchors, but for some.
func (w *World) ordinary(prefix string, except ...*Node) []*Node {
	return slices.DeleteFunc(w.Members(Prefix(prefix).First()), func(n *Node) bool { return n.anchor || slices.Contains(except, n) })
}

func awaitGeneration(w *World, generation uint64, limit time.Duration) {
	w.Await("a handover", limit, func() bool { return w.Section(address.Address{}).Generation >= generation })
}

// stages counts the honest nodes by their stages and generations.
func (w *World) stages() map[string]int {
	count := map[string]int{}
	for _, n := range w.nodes {
		if status, ok := n.Status(); ok && !n.hostile {
			count[fmt.Sprint(status.Stage, " at ", status.Ref)]++
		}
	}
	return count
}

// mustRecover demands that a section whose attacker has gone takes a further message, comes to rest, and can be read.
func mustRecover(t *testing.T, w *World, s *Stream) {
	t.Helper()
	stages := w.stages()
	s.Send(1, 100)
	if v := w.Finish().Violation; v != nil {
		t.Errorf("%v; the nodes were %v", v, stages)
	}
}

// mustBeReadable demands that a recipient that starts now reads all of a stream in time.
// Its section must attest that, unless the recipient has been told to salvage.
func mustBeReadable(t *testing.T, w *World, s *Stream, limit time.Duration) {
	t.Helper()
	s.to.Read(false, 3*time.Second)
	unread := func() uint64 { return s.sent() - max(s.read, s.salvaged) }
	w.runUntil(limit, func() bool { return unread() == 0 })
	if unread() > 0 || w.failed() {
		t.Errorf("%d messages could not be read; the nodes are %v; the checks say %v", unread(), w.stages(), w.violation)
	}
}

// One message reaches 8 inboxes just before the key that certified it retires, and the mole keeps the other 16
// from copying it in the handover that follows. From then on it cannot be proved, and 8 are too few to witness it.
func TestMailThatCanNoLongerBeProvedStopsNoHandover(t *testing.T) {
	t.Parallel()
	script := func(seed uint64, shield bool) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(seed, 5, "*", "*", "*")
			first := w.Section(address.Address{})
			leader := firstLeader(w, first, 1)
			plain := w.ordinary("*", leader, firstLeader(w, first, 0))
			z := newMole(w, plain[0])
			baits := z.baits(t, 1)
			awaitGeneration(w, first.Generation+1, 2*time.Hour) // any handover will do

			// The knock is timed so that the third key is born just after the first has retired.
			puppet, knock := z.puppet()
			w.Run(z.key().Birth.Add(w.Network.Params.Grace).Sub(w.Now()) - 100*time.Millisecond)
			z.plant(baits, plain[1:9])
			w.Run(100 * time.Millisecond)
			knock()
			if shield {
				z.shield(baits[0])
			}
			awaitGeneration(w, first.Generation+2, time.Minute)
			w.Run(3 * time.Second)
			z.node.Crash()
			puppet.Crash()
			w.Run(5 * time.Minute)
			w.PowerOff(w.Nodes()...).Heal()
			w.Run(5 * time.Minute)
			mustRecover(t, w, s)
		}
	}
	attempt(t, "control", script(1, false))
	for seed := uint64(1); seed <= 4; seed++ {
		attempt(t, fmt.Sprint("seed ", seed), script(seed, true))
	}
}

// The mole, as a key's first leader, dates the successor four minutes ahead, which the allowed skew of five
// permits. Evidence under the key before then counts for voters, who judge it as of now, but not as of that birth.
func TestAKeyDatedAheadStopsNoHandover(t *testing.T) {
	t.Parallel()
	script := func(ahead time.Duration) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(1, 5, "*", "*", "*")
			first := w.Section(address.Address{})
			z := newMole(w, firstLeader(w, first, 1))
			baits := z.baits(t, 4)
			awaitGeneration(w, first.Generation+1, 2*time.Hour) // the hourly renewal
			w.Run(12 * time.Second)
			z.node.Skew(ahead)
			w.Join() // any churn will do, and a first leader can also propose a renewal unasked
			awaitGeneration(w, first.Generation+2, time.Minute)
			w.Run(2 * time.Second)
			t.Logf("the new key's birth is %v from now", z.key().Birth.Sub(w.Now()).Round(time.Second))
			z.plant(baits, z.fellows())
			w.Run(2 * time.Second)
			z.node.Crash()
			w.Run(10 * time.Minute)
			w.PowerOff(w.Nodes()...).Heal()
			w.Run(10 * time.Minute)
			mustBeReadable(t, w, s, time.Minute)
			mustRecover(t, w, s)
		}
	}
	attempt(t, "control", script(0))
	attempt(t, "four minutes ahead", script(4*time.Minute))
}

// The mole, which need not lead, gives everyone the last page of an inbox whose middle it withholds.
// Two such inboxes, each begun on half of the members, divide the section into halves that cannot sync.
func TestALastPageWithoutTheRestStopsNoHandover(t *testing.T) {
	t.Parallel()
	script := func(seed uint64, lastPages bool, stay time.Duration) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(seed, 5, "*", "*", "*")
			first := w.Section(address.Address{})
			leader := firstLeader(w, first, 0)
			plain := w.ordinary("*", leader)
			z := newMole(w, plain[0])
			began := z.overstate(z.baits(t, 2), lastPages)
			plain[1].Leave()
			awaitGeneration(w, first.Generation+1, time.Minute)
			w.Run(stay)
			if !*began {
				t.Fatal("the mole saw no handover, so the attack would prove nothing")
			}
			z.node.Crash()
			w.Run(30 * time.Minute)
			mustRecover(t, w, s)
		}
	}
	attempt(t, "control", script(1, false, 20*time.Second))
	for seed := uint64(1); seed <= 3; seed++ {
		attempt(t, fmt.Sprint("seed ", seed), script(seed, true, 20*time.Second))
	}
	attempt(t, "the mole stays", script(1, true, 10*time.Minute))
}

// A section that has fallen under 20 commits to merge, and then loses its quorum. Its sibling has lost nobody.
func TestASectionThatDiesInAMergeLeavesItsSiblingWorking(t *testing.T) {
	t.Parallel()
	script := func(crashes int) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(1, 5, "1", "1", "0", "1")
			for _, n := range w.ordinary("0")[:6] {
				n.Leave()
			}
			w.Await("the commitment", 2*time.Minute, func() bool { return w.Section(address.Address{}).Pledged() })
			w.Run(400 * time.Millisecond)
			left := w.ordinary("0")
			for _, n := range left[len(left)-crashes:] {
				n.Crash()
			}
			w.Run(10 * time.Minute)
			s.Send(1, 100)
			w.runUntil(2*time.Minute, func() bool { return s.Pending() == 0 })
			if s.Pending() > 0 {
				t.Errorf("a message within the sibling has no receipt; the nodes are %v", w.stages())
			}
			mustBeReadable(t, w, s, 2*time.Minute)
		}
	}
	attempt(t, "control", script(0))
	attempt(t, "eight crash", script(8))
}

// With 12 of 25 gone the section makes no new key, and after six hours its last has expired.
func TestMailStaysReadableLongAfterTwelveOfTwentyFiveHaveGone(t *testing.T) {
	t.Parallel()
	script := func(wait time.Duration, salvage bool) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(1, 50, "0", "1", "0", "1")
			for _, n := range w.ordinary("1")[:12] {
				n.Crash()
			}
			w.Run(wait)
			t.Log("checkpoints that the operator could sign:", w.Revive())
			s.to.Salvage = salvage
			mustBeReadable(t, w, s, 2*time.Minute)
		}
	}
	attempt(t, "control", script(time.Minute, false))
	attempt(t, "after the key has expired", script(6*time.Hour+time.Minute, true))
}

// The 12 go just as the section has sealed its key.
func TestMailStaysReadableWhenTwelveOfTwentyFiveGoInAHandover(t *testing.T) {
	t.Parallel()
	script := func(afterSealing time.Duration, salvage bool) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(1, 50, "0", "1", "0", "1")
			members := w.ordinary("1")
			members[20].Leave()
			for end := w.now + time.Minute; ; w.Run(5 * time.Millisecond) {
				if status, _ := members[15].Status(); status.Stage == call.Sealed {
					break
				}
				if w.now > end || w.failed() {
					t.Fatalf("the section did not seal: %v", w.violation)
				}
			}
			w.Run(afterSealing)
			for _, n := range members[:12] {
				n.Crash()
			}
			s.to.Salvage = salvage
			mustBeReadable(t, w, s, 10*time.Minute)
		}
	}
	attempt(t, "control", script(10*time.Second, false))
	attempt(t, "just after the seal", script(50*time.Millisecond, true))
}
