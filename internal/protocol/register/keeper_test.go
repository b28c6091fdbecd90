package register_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/quorum"
)

// More runs meet rarer orders of events, a gain that has no figure. It is off because they take minutes. Turn it on
// after a change to hearings. See journal/register.md.
var long = flag.Bool("long", false, "try 3,000 runs with a hostile anchor")

const everyAnchor = quorum.Seats(0b1111)

// known returns four anchors, and a key of seven seats that they have accepted.
func known(t *testing.T) (*anchors, *section) {
	a := newAnchors(t)
	s := a.section(chaintest.Prefix("01"), 7)
	a.trust(s)
	return a, s
}

// demand checks that just some anchors have signed a claim, and that none has signed another for its key.
func (s *section) demand(claim *entry.Claim, seats quorum.Seats) {
	a := s.anchors
	a.t.Helper()
	want := map[quorum.Hash]quorum.Seats{}
	if seats != 0 {
		want[claim.Statement.Digest(a.net)] = seats
	}
	if got := a.signers(s); !maps.Equal(got, want) {
		a.t.Fatalf("the anchors have signed %v, want %v", got, want)
	}
}

func (s *section) child(claim *entry.Claim) *section {
	children, err := claim.Children(s.anchors.net)
	if err != nil {
		s.anchors.t.Fatal(err)
	}
	return s.under(children[0])
}

func TestALiveKey(t *testing.T) {
	t.Run("HasOneSuccessorThroughARestart", func(t *testing.T) {
		a, s := known(t)
		first := s.renewal(1)
		s.file(first)
		a.settle()
		for _, n := range a.all {
			a.restart(n, n.Store)
		}
		s.file(s.renewal(2))
		a.settle()
		s.demand(first, everyAnchor)
	})
	t.Run("NeedsAQuorumsIntents", func(t *testing.T) {
		a, s := known(t)
		short, linked := s.renewal(1), s.renewal(2)
		*short.Intents = s.certify(entry.IntentDigest(a.net, short.Statement.Digest(a.net)), s.Roster.Quorum()-1)
		*linked.Intents = s.certify(linked.Statement.Digest(a.net), len(s.Roster))
		s.file(short)
		s.file(linked)
		a.settle()
		s.demand(nil, 0)
	})
	t.Run("GetsNoCheckpointAndNoRefounding", func(t *testing.T) {
		a, s := known(t)
		for range 12 {
			s.plead(0b1111111)
			a.run(2*time.Minute, 10*time.Second)
		}
		s.demand(nil, 0)
		claim := s.renewal(1)
		a.tell(s.Roster[0], a.entered(claim))
		s.file(claim)
		a.settle()
		for _, answer := range a.answers {
			if m, ok := answer.message.(*peer.Registered); ok && len(m.Checkpoints) > 0 {
				t.Fatal("an anchor vouched for the child of a live key")
			}
		}
	})
}

func TestTheAnchorsServeOnlyGenuineBoundKeys(t *testing.T) {
	a := newAnchors(t)
	invented, unbound := a.section(chaintest.Prefix("0"), 7), a.section(chaintest.Prefix("1"), 7)
	unbound.Register = 0
	unbound = unbound.under(unbound.Key)
	a.trust(unbound)
	for range 2 {
		for _, s := range []*section{invented, unbound} {
			s.file(s.renewal(1))
			a.settle()
			s.demand(nil, 0)
		}
		a.expire()
	}
}

// Former members have all the secrets of a key that has been replaced and has expired.
func TestLeakedSecretsReviveNoKey(t *testing.T) {
	for name, disturb := range map[string]func(a *anchors, s *section, real *entry.Claim, backups []*kv.Memory){
		"ThoughNoAnchorSawTheLink": func(*anchors, *section, *entry.Claim, []*kv.Memory) {},
		"AfterItsRecordHasGone": func(a *anchors, s *section, real *entry.Claim, _ []*kv.Memory) {
			next := s.child(real)
			next.file(next.renewal(3), a.all[:3]...)
		},
		"ThoughThreeDisksWereRolledBack": func(a *anchors, s *section, real *entry.Claim, backups []*kv.Memory) {
			a.tell(s.Roster[0], a.entered(real))
			a.settle()
			a.passes = func(_, _ *anchor) bool { return false } // so that they copy nothing
			for i, n := range a.all[1:] {
				a.restart(n, backups[i+1])
			}
			a.expire()
			a.passes = nil
		},
		"ThoughDisksWereRolledBackInTheNextHandover": func(a *anchors, s *section, real *entry.Claim, backups []*kv.Memory) {
			a.tell(s.Roster[0], a.entered(real))
			a.settle()
			next := s.child(real)
			next.file(next.renewal(3)) // The section stops before it shows this entry.
			for i, n := range a.all {
				a.settle()
				a.restart(n, backups[i])
			}
			a.settle()
		},
		"ThoughEachDiskWasRolledBackInTurn": func(a *anchors, s *section, real *entry.Claim, backups []*kv.Memory) {
			for i := range 2 * peer.PageEntries { // whose entries come first
				other := a.section(address.Address{0, byte(i)}.Prefix(16), 1)
				a.tell(other.Roster[0], a.entered(other.renewal(1)))
			}
			a.tell(s.Roster[0], a.entered(real))
			for i, n := range a.all {
				a.settle()
				a.restart(n, backups[i])
			}
			a.settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, s := known(t)
			var backups []*kv.Memory
			for _, n := range a.all {
				backups = append(backups, n.Store.(*kv.Memory).Clone())
			}
			real := s.renewal(1)
			s.file(real, a.all[:3]...)
			a.settle()
			disturb(a, s, real, backups)
			if s.Live(a.net, a.now) {
				a.expire()
			}
			for range 12 {
				s.file(s.renewal(2))
				s.plead(0b1111111)
				a.run(2*time.Minute, time.Second)
			}
			signed := a.signers(s)
			if delete(signed, real.Statement.Digest(a.net)); len(signed) > 0 {
				t.Fatalf("anchors have signed rivals: %v", signed)
			}
		})
	}
}

// One anchor has missed a statement that the others hold, and is shown a rival. For one of them that is its turn to lead.
func TestAnAnchorVotesForNoRivalOfWhatItHolds(t *testing.T) {
	for missed := range 4 {
		a, s := known(t)
		a.settle() // so that the copies after the start are over
		real := s.renewal(1)
		s.file(real, slices.Delete(slices.Clone(a.all), missed, missed+1)...)
		a.expire()
		s.file(s.renewal(2), a.all[missed])
		a.settle()
		s.demand(real, everyAnchor)
	}
}

// Two honest anchors and a liar make an entry, which no anchor is shown. One of the two then loses its disk, and copies
// the others. The other is away when leaked secrets bring a rival.
func TestACopyHasWhatAnotherAnchorHasOnlySigned(t *testing.T) {
	for name, sign := range map[string]func(*anchors, *section){
		"Held": func(a *anchors, s *section) {
			s.file(s.renewal(1))
			a.settle()
			a.expire()
		},
		"Decided": func(a *anchors, s *section) {
			a.expire()
			s.file(s.renewal(1))
			a.settle()
		},
		"Refounded": func(a *anchors, s *section) {
			a.expire()
			s.refounded(0b1111, 16*time.Minute, func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, s := known(t)
			a.settle() // in which they copy each other, as they do after any start
			restored, witness, liar, absent := a.all[0], a.all[1], a.all[2], a.all[3]
			backup, pretence := restored.Store.(*kv.Memory).Clone(), liar.Store.(*kv.Memory).Clone()
			a.all = []*anchor{restored, witness, liar}
			if sign(a, s); len(a.signers(s)) != 1 {
				t.Fatalf("the anchors have signed %v", a.signers(s))
			}
			a.run(time.Hour, time.Minute)
			a.all = []*anchor{restored, witness, absent}
			a.restart(restored, backup)
			a.settle()
			a.all = []*anchor{restored, liar, absent}
			a.restart(liar, pretence)
			for range 3 {
				s.file(s.renewal(2))
				a.settle()
			}
			if signed := a.signers(s); len(signed) > 1 {
				t.Fatalf("anchors have signed rivals: %v", signed)
			}
		})
	}
}

func TestAnExpiredKey(t *testing.T) {
	t.Run("GetsTheSuccessorThatOneAnchorHolds", func(t *testing.T) {
		a, s := known(t)
		claim := s.renewal(1)
		s.file(claim, a.all[2])
		a.expire()
		s.file(nil)
		a.settle()
		s.demand(claim, everyAnchor)
	})
	t.Run("IsKnownByItsParentsEntry", func(t *testing.T) {
		a, s := known(t)
		first := s.renewal(1)
		a.tell(s.Roster[0], a.entered(first), a.all[0])
		a.expire()
		next := s.child(first)
		claim := next.renewal(2)
		for range 2 {
			next.file(claim)
			a.settle()
		}
		next.demand(claim, everyAnchor)
	})
	t.Run("IsKnownByThatEntryAtAnAnchorThatHoldsItsSuccessor", func(t *testing.T) {
		a, s := known(t)
		a.settle() // so that the copies after the start are over
		first := s.renewal(1)
		a.tell(s.Roster[0], a.entered(first), a.all[0])
		a.settle()
		next := s.child(first)
		claim := next.renewal(2)
		next.file(claim, a.all[0])
		a.settle()
		a.expire()
		for range 2 {
			next.file(claim)
			a.settle()
		}
		next.demand(claim, everyAnchor)
	})
	for silent := range 4 {
		t.Run("IsRevivedWithoutOneAnchor", func(t *testing.T) {
			a, s := known(t)
			a.expire()
			a.all = slices.Delete(a.all, silent, silent+1)
			claim := s.renewal(1)
			s.file(claim)
			a.settle()
			s.demand(claim, everyAnchor&^(1<<silent))
		})
	}
}

// refounded returns the seats that a refounding keeps, if some members ask for so long. Beside runs each time.
func (s *section) refounded(askers quorum.Seats, span time.Duration, beside func()) quorum.Seats {
	a := s.anchors
	for end := a.now.Add(span); a.now.Before(end); a.run(2*time.Minute, 250*time.Millisecond) {
		s.plead(askers)
		beside()
	}
	for _, answer := range a.answers {
		if m, ok := answer.message.(*peer.Registered); ok && m.Statement.Parent == s.Ref.ID {
			return m.Statement.Children[0].Kept
		}
	}
	return 0
}

func TestARefounding(t *testing.T) {
	stalled := func(t *testing.T) *section {
		a, s := known(t)
		a.expire()
		return s
	}
	nothing := func() {}
	t.Run("TakesAMajorityAndTenMinutes", func(t *testing.T) {
		s := stalled(t)
		if kept := s.refounded(0b111, time.Hour, nothing); kept != 0 {
			t.Fatalf("three of seven were refounded as %b", kept)
		}
		if kept := s.refounded(0b1111, 8*time.Minute, nothing); kept != 0 {
			t.Fatalf("the absent were not waited for: %b", kept)
		}
		if kept := s.refounded(0b11111, 6*time.Minute, nothing); kept != 0b11111 {
			t.Fatalf("it keeps %b", kept)
		}
	})
	t.Run("IsNotHeldUpByLiarsThatAskOneAnchorEach", func(t *testing.T) {
		s := stalled(t)
		a := s.anchors
		a.all = a.all[:3]
		lie := func() {
			s.plead(1<<5, a.all[0])
			s.plead(1<<6, a.all[1])
		}
		if kept := s.refounded(0b1111, 14*time.Minute, lie); kept != 0b1101111 {
			t.Fatalf("it keeps %b", kept)
		}
	})
}

// A stalled section whose secrets are all in one hand may choose its successor, but not take its sibling's addresses.
func TestAnAbsorptionNeedsTheSiblingsOwnYield(t *testing.T) {
	a := newAnchors(t)
	host, guest := a.section(chaintest.Prefix("0"), 7), a.section(chaintest.Prefix("1"), 7)
	host.Pledge, host.Absorbs, guest.Pledge = quorum.Hash{1}, true, quorum.Hash{2}
	host, guest = host.under(host.Key), guest.under(guest.Key)
	a.trust(host, guest)
	pledges := [2]quorum.Hash{host.Pledge, guest.Pledge}
	absorption := func(of *section) *entry.Claim {
		yield := of.claim(chain.Statement{Kind: chain.Yield, Half: &chain.Half{Pledges: pledges}}).Statement
		link := chain.Link{Statement: yield, Certificate: of.certify(yield.Digest(a.net), len(of.Roster))}
		claim := host.claim(chain.Statement{
			Kind: chain.Absorb, Children: []chain.Diff{chain.NewDiff(a.net, host.Roster, host.census)},
			Half: &chain.Half{Pledges: pledges, Yield: yield.Digest(a.net)},
		})
		claim.Yield = &chain.Step{Parent: *of.Key, Link: link}
		return claim
	}
	invented := *guest.Key
	invented.Generation++
	guest.file(guest.renewal(1))
	for range 2 {
		a.settle()
		host.file(absorption(guest))
		host.file(absorption(guest.under(&invented)))
		a.settle()
		host.demand(nil, 0)
		a.expire()
	}
}

// One anchor is two copies that hear different peers, and would sign anything. Rival claims and pleas reach some anchors
// just as the key expires, while frames are lost and honest anchors restart.
func TestNoKeyGetsTwoEntries(t *testing.T) {
	const liar = 3
	runs := 40
	if *long {
		runs = 3000
	}
	entered := 0
	for seed := range uint64(runs) {
		a, s := known(t)
		random := rand.New(rand.NewPCG(seed, 0))
		a.add(liar)
		a.trust(s)
		a.random, a.passes = random, func(_, _ *anchor) bool { return random.IntN(4) > 0 }
		a.run(a.net.Params.Lifetime-time.Minute, a.net.Params.Lifetime-time.Minute)
		rivals := []*entry.Claim{s.renewal(1), s.renewal(2)}
		early, late := random.IntN(4), random.IntN(12)+30
		for step := range 50 {
			n := a.all[random.IntN(len(a.all))]
			if step < early || step > late {
				s.file(rivals[random.IntN(2)], n)
			}
			if random.IntN(25) == 0 {
				a.restart(n, n.Store)
			}
			if step%6 == 0 {
				s.plead(0b1111)
			}
			a.run(20*time.Second, 500*time.Millisecond)
		}
		count := 0
		for _, seats := range a.signers(s) {
			if seats.With(liar).Len() >= 3 {
				count++
			}
		}
		if entered += count; count > 1 {
			t.Fatalf("seed %d: two statements can have entries: %v", seed, a.signers(s))
		}
	}
	if entered < runs*3/4 {
		t.Errorf("only %d of %d runs made an entry", entered, runs)
	}
}

// BenchmarkAllSections has every section of the target register at once, and reports the busiest anchor's time.
func BenchmarkAllSections(b *testing.B) {
	const sections, depth, seats = 8000, 13, 25
	for _, state := range []string{"live", "expired"} {
		b.Run(state, func(b *testing.B) {
			for b.Loop() {
				a := newAnchors(b)
				var all []*section
				for i := range sections {
					all = append(all, a.section(address.Address{byte(i >> 5), byte(i << 3)}.Prefix(depth), seats))
				}
				a.trust(all...)
				if state == "expired" {
					a.expire()
				}
				var claims []*entry.Claim
				for _, s := range all {
					claims = append(claims, s.renewal(1))
					if state == "live" {
						s.file(nil)
					}
					s.file(claims[len(claims)-1]) // from each of the two collectors
					s.file(claims[len(claims)-1])
				}
				a.run(time.Second, 50*time.Millisecond)
				signed := map[quorum.Hash]quorum.Seats{}
				for _, answer := range a.answers {
					if m, ok := answer.message.(*peer.Registered); ok {
						signed[m.Statement.Parent] = signed[m.Statement.Parent].With(answer.by.seat)
					}
				}
				for i, s := range all {
					if signed[s.Ref.ID] != everyAnchor {
						b.Fatalf("anchors %b have signed for %v", signed[s.Ref.ID], s.Ref)
					}
					a.tell(s.Roster[0], a.entered(claims[i]))
				}
				a.run(time.Second, 50*time.Millisecond)
				busiest := slices.MaxFunc(a.all, func(x, y *anchor) int { return int(x.busy - y.busy) })
				b.ReportMetric(busiest.busy.Seconds(), "s/anchor")
			}
		})
	}
}

// Frames are lost and reordered, and the members are gone before they can make the entry.
func TestTheAnchorsFallSilentAfterAHearing(t *testing.T) {
	for seed := range uint64(8) {
		a, s := known(t)
		a.expire()
		a.random = rand.New(rand.NewPCG(seed, 0))
		frames := 0
		a.passes = func(_, _ *anchor) bool {
			frames++
			return a.random.IntN(4) > 0
		}
		s.file(s.renewal(1))
		a.run(2*time.Minute, 100*time.Millisecond)
		frames = 0
		if a.run(time.Minute, 100*time.Millisecond); frames > 0 || len(a.signers(s)) != 1 {
			t.Errorf("seed %d: they have signed %v, and sent each other %d more frames", seed, a.signers(s), frames)
		}
	}
}
