package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	register "github.com/lanternet/lanternet/internal/protocol/register/entry"
)

// newRegistered is a stricken network that keeps the register. Its first four nodes are the anchors.
func newRegistered(t *testing.T, params chain.Params, seats int, prefixes ...string) *stricken {
	setup := strickenSetup(params, []int{0, 1, 2, 3})
	setup.Register = true
	return strickenFrom(t, setup, seats, prefixes...)
}

// overnight is longer than any key lives.
func (s *stricken) overnight() time.Duration { return 3 * s.Network.Params.Lifetime }

// untilRefounded is the most that a refounding takes from now: the key's life, the wait for the absent, a handover.
func (s *stricken) untilRefounded() time.Duration {
	return s.Network.Params.Lifetime + 2*register.Patience(s.Network) + Deadline
}

// finishUnaided also demands that no person has stepped in, and that so many sections were refounded.
func (s *stricken) finishUnaided(refoundings int) {
	s.t.Helper()
	s.finish()
	others := func(link *chain.Link) bool { return link.Kind != chain.Refound }
	if made := len(slices.DeleteFunc(slices.Clone(s.ledger.links), others)); made != refoundings {
		s.t.Errorf("there were %d refoundings, and not %d", made, refoundings)
	}
	if faults := s.Result().Faults; faults["revival"]+faults["operator's word"]+faults["recall"] > 0 {
		s.t.Errorf("people have stepped in: %v", faults)
	}
}

func crash(nodes []*Node) {
	for _, n := range nodes {
		n.Crash()
	}
}

func TestTheRegisterRevives(t *testing.T) {
	t.Parallel()
	run := func(name string, do func(*stricken)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newRegistered(t, Small(), 7, "00", "01", "10", "11")
			do(s)
			s.exchange(Deadline)
			s.finishUnaided(0)
		})
	}
	outlast := func(s *stricken, outage *Outage) {
		s.staysStopped(s.overnight())
		outage.Heal()
	}
	run("AllOff", func(s *stricken) { outlast(s, s.PowerOff(s.nodes...)) })
	run("AllOffAndOneAnchorLost", func(s *stricken) {
		outage := s.PowerOff(s.nodes...)
		s.nodes[1].gone = true
		outlast(s, outage)
	})
	run("OverAThirdPaused", func(s *stricken) { outlast(s, s.Pause(s.lose(map[string]int{"11": 4})...)) })
	run("SectionCutOff", func(s *stricken) { outlast(s, s.Partition(s.ordinary("10")...)) })
	run("AnchorsCutOffFromEachOther", func(s *stricken) {
		first, second := s.Partition(s.nodes[0]), s.Partition(s.nodes[1])
		s.Run(s.overnight())
		s.staysStopped(time.Minute)
		first.Heal()
		second.Heal()
	})
}

// The power fails at each step of a handover, and stays off until every key has expired.
func TestTheRegisterRevivesInAHandover(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"Reachable", "Close", "Intent", "Registered", "Entered", "LinkVote", "Linked"} {
		for name, lost := range map[string]int{"": 0, "AndTheQuorumIsLost": 3} {
			t.Run(kind+name, func(t *testing.T) {
				t.Parallel()
				s := newRegistered(t, Small(), 7, "0", "1")
				var outage *Outage
				s.ambushOnce(kind, "1", func() { outage = s.PowerOff(s.nodes...) })
				s.Await("the ambush", s.Network.Params.Lifetime, func() bool { return outage != nil })
				crash(s.lose(map[string]int{"1": lost}))
				s.Run(s.overnight())
				outage.Heal()
				if lost == 0 {
					s.exchange(Deadline)
				} else {
					s.exchange(s.untilRefounded())
				}
				s.finishUnaided(min(lost, 1))
			})
		}
	}
}

// ambushOnce does something when a member of a section next sends or is sent some kind of message.
func (s *stricken) ambushOnce(kind, section string, do func()) {
	members := s.Members(Prefix(section).First())
	s.saboteur = &saboteur{w: s.World, seen: map[string]bool{}, ambush: map[string][]func(from, to *Node){}}
	var spring func(from, to *Node)
	spring = func(from, to *Node) {
		switch {
		case s.saboteur == nil:
		case slices.Contains(members, from) || slices.Contains(members, to):
			s.saboteur = nil
			do()
		default:
			s.saboteur.ambush[kind] = append(s.saboteur.ambush[kind], spring)
		}
	}
	s.saboteur.ambush[kind] = append(s.saboteur.ambush[kind], spring)
}

func TestTheRegisterRefounds(t *testing.T) {
	t.Parallel()
	t.Run("TwelveOf25Lost", func(t *testing.T) {
		t.Parallel()
		s := newRegistered(t, Full(), 25, "0", "1")
		crash(s.lose(map[string]int{"1": 12}))
		s.exchange(s.untilRefounded())
		s.finishUnaided(1)
	})
	t.Run("FarFromTheAnchors", func(t *testing.T) { // The run ends with the refounding, whose link is then on its way.
		t.Parallel()
		setup := strickenSetup(Small(), []int{0, 1, 2, 3})
		setup.Register, setup.Latency = true, 300*time.Millisecond
		s := strickenFrom(t, setup, 7, "0", "1")
		crash(s.lose(map[string]int{"1": 3}))
		s.Heal()
		s.finishUnaided(1)
	})
	t.Run("RestartBesideTheDeadAsTheRunEnds", func(t *testing.T) {
		t.Parallel()
		s := newRegistered(t, Small(), 7, "0", "1")
		crash(s.lose(map[string]int{"1": 2}))
		s.Kill(s.Members(Prefix("1").First())...)
		s.send()
		s.Heal()
		s.finishUnaided(1)
	})
	t.Run("RestartBesideTheDead", func(t *testing.T) {
		t.Parallel()
		s := newRegistered(t, Full(), 25, "")
		off := s.lose(map[string]int{"": 9})
		outage := s.PowerOff(off...)
		crash(off[4:])
		s.Run(10 * time.Second)
		outage.Heal()
		s.exchange(s.untilRefounded())
		s.finishUnaided(1)
	})
	t.Run("RestartBesideAStoppedNeighbour", func(t *testing.T) {
		t.Parallel()
		s := newRegistered(t, Small(), 7, "0", "1")
		outage := s.PowerOff(s.Members(Prefix("0").First())...)
		crash(s.lose(map[string]int{"0": 1, "1": 3}))
		s.Run(5 * time.Second)
		outage.Heal()
		s.exchange(s.untilRefounded())
		s.finishUnaided(1)
	})
	t.Run("BesideLiars", func(t *testing.T) {
		t.Parallel()
		s := newRegistered(t, Full(), 25, "0", "1")
		chosen := s.lose(map[string]int{"1": 13})
		s.Attack(attack.LieInSync, chosen[:4]...)
		s.exchange(Deadline)
		crash(chosen[4:])
		s.exchange(s.untilRefounded())
		s.finishUnaided(1)
	})
	t.Run("RestartBesideLiarsThatOnlyAskForIt", func(t *testing.T) {
		t.Parallel()
		s := newRegistered(t, Full(), 25, "")
		lost := s.lose(map[string]int{"": 12})
		crash(lost)
		s.Kill(s.Nodes()...).Heal()
		var plead func()
		plead = func() {
			key := s.Sections()[0]
			for _, liar := range lost[:4] {
				word := register.NewWord(s.Network, liar.secret, register.Stalled, key.Ref.ID, s.Now())
				for _, anchor := range s.nodes[:4] {
					anchor.input(core.Frame{From: liar.Contact.Key, Data: peer.Encode(&peer.Register{Key: key.Ref, Stalled: &word})})
				}
			}
			s.After(5*time.Second, plead)
		}
		plead()
		s.exchange(s.untilRefounded() + 3*register.Patience(s.Network))
		s.finishUnaided(1)
	})
	t.Run("TheAbsentReturn", func(t *testing.T) {
		t.Parallel()
		s := newRegistered(t, Small(), 7, "0", "1")
		away := s.Partition(s.lose(map[string]int{"1": 3})...)
		s.exchange(s.untilRefounded())
		away.Heal()
		s.exchange(Deadline)
		s.finishUnaided(1)
	})
	t.Run("HalfLostNeedPeople", func(t *testing.T) {
		t.Parallel()
		s := newRegistered(t, Small(), 6, "0", "1")
		crash(s.lose(map[string]int{"1": 3}))
		s.staysStopped(s.overnight())
		s.Order().Deliver()
		s.exchange(2 * Deadline)
		s.finish()
	})
}

// A section serves until its key expires, and does not seal for a handover that it cannot finish.
func TestMailFlowsWhileTheAnchorsAreAway(t *testing.T) {
	t.Parallel()
	s := newRegistered(t, Small(), 7, "0", "1")
	s.Await("new keys", s.Network.Params.Lifetime, func() bool {
		return !slices.ContainsFunc(s.Sections(), func(key chain.Trusted) bool { return s.Now().Sub(key.Birth) > time.Minute })
	})
	s.Run(5 * time.Second)
	away, before := s.PowerOff(s.nodes[:2]...), s.Sections()
	for range 7 {
		s.Run(time.Minute)
		s.exchange(Deadline)
	}
	if !slices.EqualFunc(before, s.Sections(), func(a, b chain.Trusted) bool { return a.Ref == b.Ref }) {
		t.Fatal("a key got a successor with no entry")
	}
	away.Heal()
	s.Run(s.Network.Params.Lifetime)
	s.exchange(Deadline)
	s.finishUnaided(0)
}

// awaitRegister waits until every section's key names one register.
func (s *stricken) awaitRegister(number uint64) {
	s.t.Helper()
	s.Await("keys of the register", 2*s.Network.Params.Renewal+Deadline, func() bool {
		return !slices.ContainsFunc(s.Sections(), func(key chain.Trusted) bool { return key.Register != number })
	})
	s.Run(5 * time.Second)
	s.exchange(Deadline)
}

// survivesANight demands that the network comes back by itself.
func (s *stricken) survivesANight() {
	s.t.Helper()
	outage := s.PowerOff(s.Nodes()...)
	s.Run(s.overnight())
	outage.Heal()
	s.exchange(Deadline)
}

func TestARevisionChangesTheRegister(t *testing.T) {
	t.Parallel()
	replace := func(s *stricken, overlap time.Duration) (old []chain.Anchor) {
		old = s.Network.Latest().Anchors
		name := appoint(s.World, s.lose(map[string]int{"01": 1, "10": 1, "11": 2})...)
		s.Run(Deadline)
		publish(s.World, s.nodes[20], func(t *chain.Terms) { name(t); t.Retires = s.Now().Add(overlap) })
		return old
	}
	network := func(t *testing.T, register bool) *stricken {
		t.Parallel()
		setup := strickenSetup(Small(), []int{0, 7, 14, 21})
		setup.Register = register
		return strickenFrom(t, setup, 7, "00", "01", "10", "11")
	}
	t.Run("On", func(t *testing.T) {
		s := network(t, false)
		publish(s.World, s.nodes[20], func(t *chain.Terms) { t.Register = true })
		s.awaitRegister(2)
		s.survivesANight()
		s.finishUnaided(0)
	})
	for name, cure := range map[string]bool{"OnByARivalAndTheCure": true, "OnByARivalAlone": false} {
		t.Run(name, func(t *testing.T) {
			s := network(t, false)
			misled, rival := s.ordinary("11"), s.draft(func(t *chain.Terms) { t.Register = true })
			cut := s.Partition(misled...)
			s.rivals = append(s.rivals, must(s.Network.Revise(&rival)))
			for _, n := range misled {
				n.answer(call.Revise{Revisions: []chain.Revision{rival}})
			}
			publish(s.World, s.nodes[0], func(*chain.Terms) {})
			s.Run(10 * time.Second)
			cut.Heal()
			s.Await("a bound key", s.Network.Params.Lifetime, func() bool { return s.key("11").Register > 0 })
			publish(s.World, s.nodes[0], func(t *chain.Terms) { t.Register = cure })
			s.Run(s.Network.Params.Lifetime + time.Minute)
			s.exchange(Deadline)
			s.finishUnaided(0)
		})
	}
	t.Run("Off", func(t *testing.T) {
		s := network(t, true)
		publish(s.World, s.nodes[20], func(t *chain.Terms) { t.Register = false })
		s.awaitRegister(0)
		away := s.PowerOff(s.nodes[0], s.nodes[7])
		s.Run(s.overnight())
		s.exchange(Deadline)
		away.Heal()
		outage := s.PowerOff(s.nodes...)
		s.Run(s.overnight())
		outage.Heal()
		s.staysStopped(s.untilRefounded())
	})
	t.Run("OffWhileASectionIsStopped", func(t *testing.T) {
		s := network(t, true)
		away := s.PowerOff(s.ordinary("00")...)
		publish(s.World, s.nodes[20], func(t *chain.Terms) { t.Register = false })
		s.Run(s.overnight())
		away.Heal()
		s.exchange(Deadline)
		s.awaitRegister(0)
		s.finishUnaided(0)
	})
	t.Run("Renewed", func(t *testing.T) {
		s := network(t, true)
		publish(s.World, s.nodes[20], func(*chain.Terms) {})
		awaitRevision(s.World, Deadline)
		s.survivesANight()
		s.awaitRegister(1)
		s.finishUnaided(0)
	})
	t.Run("OtherAnchors", func(t *testing.T) {
		s := network(t, true)
		old := replace(s, time.Hour*24)
		s.awaitRegister(2)
		switchOff(s.World, old)
		s.survivesANight()
		s.finishUnaided(0)
	})
	t.Run("OtherAnchorsWhileASectionIsStopped", func(t *testing.T) {
		s := network(t, true)
		away := s.PowerOff(s.ordinary("00")...)
		replace(s, time.Hour*24)
		s.Run(s.overnight())
		away.Heal()
		s.exchange(Deadline)
		s.awaitRegister(2)
		s.finishUnaided(0)
	})
	t.Run("TheAnchorsAreLost", func(t *testing.T) {
		s := network(t, true)
		for _, n := range []*Node{s.nodes[0], s.nodes[7]} {
			n.anchor = false
			n.Crash()
		}
		s.Run(s.Network.Params.Renewal)
		replace(s, 0)
		s.awaitRegister(2)
		s.survivesANight()
		s.finishUnaided(0)
	})
}

// The power fails at each link of a merge or a split, and stays off until every key has expired.
func TestTheRegisterRevivesAMergeAndASplit(t *testing.T) {
	t.Parallel()
	for links := range 5 {
		for _, kind := range []string{"Intent", "Entered", "LinkVote"} {
			t.Run(fmt.Sprint(kind, links), func(t *testing.T) {
				t.Parallel()
				s := newRegistered(t, Small(), 5, "0", "10", "11")
				made, section := len(s.ledger.links), []string{"11", "10", "11", "10", "1"}[links]
				for _, n := range s.lose(map[string]int{"11": 2}) {
					n.Leave()
				}
				reshapes := func() (count int) {
					for _, link := range s.ledger.links[made:] {
						if link.Kind >= chain.Ask {
							count++
						}
					}
					return count
				}
				for end := s.now + time.Minute; reshapes() < links && s.now < end; {
					s.Run(5 * time.Millisecond)
				}
				if links == 4 {
					s.Run(Deadline)
					for range 3 {
						s.JoinUnder(Prefix("11"))
					}
					s.Await("the newcomers", time.Minute, func() bool { return !slices.ContainsFunc(s.Nodes(), unplaced) })
				}
				var outage *Outage
				s.ambushOnce(kind, section, func() { outage = s.PowerOff(s.Nodes()...) })
				s.Await("the ambush", s.Network.Params.Lifetime, func() bool { return outage != nil })
				s.Run(s.overnight())
				outage.Heal()
				s.exchange(Deadline)
				s.finishUnaided(0)
			})
		}
	}
}

func unplaced(n *Node) bool { return !placed(n) }

// Former members with all of a replaced key's secrets ask the anchors to revive it, before and after a night without power.
func TestTheRegisterRefusesOldKeys(t *testing.T) {
	t.Parallel()
	s := newRegistered(t, Small(), 7, "0", "1")
	s.Attack(attack.OldKeyFork, s.lose(map[string]int{"1": 1})...)
	s.Run(time.Minute)
	s.survivesANight()
	s.Run(time.Minute)
	s.enemy.checkBreaches()
	s.finishUnaided(0)
	if s.enemy.counts()["old_key_fork: revivals"] == 0 {
		t.Error("the attacker asked for no revival")
	}
}

// pause returns the mean time from the first request to seal a key until its successor is accepted, over some handovers.
func pause(t *testing.T, register bool, seed uint64, handovers int) (mean time.Duration) {
	params := Full()
	params.Renewal = time.Minute
	w := New(Setup{
		Seed: seed, Params: params, Anchors: 4, Register: register, Latency: 150 * time.Millisecond, Sync: 5 * time.Millisecond,
		Sections: []Section{{Prefix("0"), 25}, {Prefix("1"), 25}},
	})
	s := &stricken{World: w, t: t}
	for range handovers {
		var sealed time.Duration
		w.Run(10 * time.Second)
		s.ambushOnce("Close", "1", func() { sealed = w.now })
		before := w.Section(Prefix("1").First()).Ref
		w.Await("a handover", 2*params.Renewal, func() bool { return w.Section(Prefix("1").First()).Ref != before })
		mean += (w.ledger.keys[w.Section(Prefix("1").First()).Ref.ID].seen - sealed) / time.Duration(handovers)
	}
	if w.failed() {
		t.Fatal(w.violation)
	}
	return mean
}

func TestTheRegisterAddsUnderHalfASecondToAHandover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		without, with := pause(t, false, seed, 6), pause(t, true, seed, 6)
		if t.Logf("seed %d: %v without the register, and %v with it", seed, without, with); with-without > time.Second/2 {
			t.Errorf("seed %d: the pause grows by %v", seed, with-without)
		}
	}
}

// The anchors go just as a section has decided. It has sealed, so its mail waits for them.
func TestNoLinkIsSignedWithoutItsEntry(t *testing.T) {
	t.Parallel()
	s := newRegistered(t, Small(), 7, "0", "1")
	var away *Outage
	s.ambushOnce("Preview", "1", func() { away = s.PowerOff(s.nodes[:2]...) })
	s.Await("the ambush", s.Network.Params.Lifetime, func() bool { return away != nil })
	sealed := s.Section(Prefix("1").First()).Ref
	if s.Run(2 * time.Minute); s.Section(Prefix("1").First()).Ref != sealed {
		t.Fatal("a key got a successor with no entry")
	}
	away.Heal()
	s.exchange(Deadline)
	s.finishUnaided(0)
}
