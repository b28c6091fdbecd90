package sim

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	register "github.com/lanternet/lanternet/internal/protocol/register/entry"
)

// newRegistered is a stricken network that keeps the register. Its first four nodes are the anchors.
func newRegistered(t *testing.T, params chain.Params, seats int, prefixes ...string) *stricken {
	base := Setup{Seed: 1, Register: true, anchorAt: []int{0, 1, 2, 3}}
	if os.Getenv("SIMLOG") != "" {
		base.Log = os.Stdout
	}
	return strickenFrom(t, base, params, seats, prefixes...)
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
