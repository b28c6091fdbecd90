package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// No promise holds in these scenarios, since section 000 of eight is beyond the assumptions. They measure how far
// the harm spreads, and fail if it goes further than docs/security.md says.

// harm is what was found two minutes after a section fell.
type harm struct {
	// Of the streams between every two sections, these count those without a receipt. 15 have an end in the fallen section, and 49 do not.
	lateWithin, lateElsewhere int
	// These count the honest nodes that trust a key which no section made, of 16 or none in the fallen section and of 175 in the others.
	misledWithin, misledElsewhere int
}

// fallen is a network of eight sections of 25, in which the checks go on after they have failed.
type fallen struct {
	*World
	apps   []*App
	broken map[Promise]string // the first failure of each
	// twice says that the attacker has a captured section on each of two ways to every victim, which is what it takes to mislead one.
	twice bool
}

func newFallen(stale bool) fallen {
	f := newFallenOf(Full(), 25, 1, stale)
	f.Run(10 * time.Second)
	return f
}

func newFallenOf(params chain.Params, seats, anchors int, stale bool) fallen {
	setup := Setup{Seed: 1, Params: params, Anchors: anchors, Links: 12, Stale: stale, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Resend: true}
	for i := range 8 {
		setup.Sections = append(setup.Sections, Section{address.Address{byte(i << 5)}.Prefix(3), seats})
	}
	f := fallen{World: New(setup), broken: map[Promise]string{}}
	for _, section := range setup.Sections {
		a := f.NewApp(section.Prefix)
		a.Open(a).Send(1, 0) // so that it has found its section
		f.apps = append(f.apps, a)
	}
	return f
}

func (f fallen) endure(span time.Duration) {
	for end := f.now + span; f.now < end; f.violation = nil {
		f.Run(end - f.now)
		if v := f.violation; v != nil && f.broken[v.Promise] == "" {
			f.broken[v.Promise] = v.Detail
		}
	}
}

// survey has every other section hand over, so that the fallen one is asked to vouch, and then sends mail between all of them.
func (f fallen) survey(t *testing.T) (h harm) {
	t.Helper()
	for _, section := range f.setup.Sections[1:] {
		f.JoinUnder(section.Prefix)
	}
	f.endure(90 * time.Second)
	var streams []*Stream
	for _, from := range f.apps {
		for _, to := range f.apps {
			streams = append(streams, from.Open(to))
			streams[len(streams)-1].Send(1, 100)
		}
	}
	f.endure(Deadline)
	for _, s := range streams {
		if s.from == f.apps[0] || s.to == f.apps[0] {
			h.lateWithin += s.Pending()
		} else {
			h.lateElsewhere += s.Pending()
		}
	}
	for i, n := range f.nodes[:8*25] {
		if n.hostile || !slices.ContainsFunc(n.verifier().Heads(address.Prefix{}), madeUp) {
			continue
		}
		if i < 25 {
			h.misledWithin++
		} else {
			h.misledElsewhere++
		}
	}
	t.Logf("%+v; the checks found %q", h, f.broken)
	return h
}

// madeUp knows a false key by its roster, in which an attacker sits alone.
func madeUp(key chain.Trusted) bool { return len(key.Roster) == 1 }

func (h harm) mustBeAtMost(t *testing.T, most harm) {
	t.Helper()
	late := h.lateWithin > most.lateWithin || h.lateElsewhere > most.lateElsewhere
	if late || h.misledWithin > most.misledWithin || h.misledElsewhere > most.misledElsewhere {
		t.Errorf("the harm is %+v, and was at most %+v", h, most)
	}
}

func TestHowFarTheHarmOfNineInTwentyFiveSpreads(t *testing.T) {
	t.Parallel()
	liars := []attack.Kind{attack.Equivocate, attack.LieInSync, attack.BlackHole, attack.SpoilLinks, attack.Forge, attack.OldKeyFork}
	for name, c := range map[string]struct {
		hostile int
		kinds   []attack.Kind
		most    harm
	}{
		"eight are silent":     {8, []attack.Kind{attack.Silent}, harm{}},
		"nine are silent":      {9, []attack.Kind{attack.Silent}, harm{lateWithin: 15}},
		"nine lie":             {9, liars, harm{lateWithin: 15}},
		"eight poison a table": {8, []attack.Kind{attack.PoisonTable}, harm{}},
		"nine poison a table":  {9, []attack.Kind{attack.PoisonTable}, harm{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFallen(false)
			group := f.ordinary("000")[:c.hostile]
			for i, n := range group {
				for _, kind := range c.kinds {
					if i == 0 || gainsByNumbers(kind) {
						f.enemy.order(n, kind, group)
					}
				}
				n.relaunch()
			}
			f.endure(10 * time.Second)
			f.survey(t).mustBeAtMost(t, c.most)
			if slices.Contains(c.kinds, attack.PoisonTable) && f.Result().Attacks["poison_table: false tables"] == 0 {
				t.Error("no false table was sent")
			}
		})
	}
}

// The attacker holds all of section 000, and the quorum of every key that has expired. The section vouches
// for a false key of each of its neighbours, and the attacker takes that to everyone whose trails may pass it.
func TestHowFarTheHarmOfACapturedSectionSpreads(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stale bool
		most  harm
	}{
		"all know each other's keys": {false, harm{}},
		// A node whose newest key of a section has expired cannot tell the false branch from the real one by its links.
		"distant keys are known only old": {true, harm{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFallen(c.stale)
			for _, n := range f.Members(address.Address{}) {
				n.hostile = true
			}
			for _, target := range []string{"100", "010", "001"} {
				f.impersonate(t, Prefix(target))
			}
			f.endure(10 * time.Second)
			f.survey(t).mustBeAtMost(t, c.most)
		})
	}
}

// The false keys are born now and far ahead in generation, so nothing but their expiry and the anchors can undo them.
func TestFalseKeysAreReplacedOnceTheyHaveExpired(t *testing.T) {
	t.Parallel()
	params := Small()
	params.Renewal, params.Lifetime, params.Grace, params.Skew = time.Minute, 5*time.Minute, 20*time.Second, 20*time.Second
	f := newFallenOf(params, 5, 1, true)
	f.twice = true
	f.Run(time.Second)
	misled := func() (count int) {
		for _, n := range f.nodes[5:] {
			if slices.ContainsFunc(n.verifier().Heads(address.Prefix{}), madeUp) {
				count++
			}
		}
		return count
	}
	f.impersonate(t, Prefix("100"))
	before := misled()
	f.endure(params.Lifetime + 4*params.Renewal)
	var streams []*Stream
	for _, a := range f.apps[1:] {
		streams = append(streams, a.Open(f.apps[4]), f.apps[4].Open(a))
	}
	for _, s := range streams {
		s.Send(1, 100)
	}
	f.endure(Deadline)
	late := len(slices.DeleteFunc(streams, func(s *Stream) bool { return s.Pending() == 0 }))
	if after := misled(); before == 0 || after > 0 || late > 0 {
		t.Errorf("%d nodes were misled, %d still are, and %d streams have no receipt", before, after, late)
	}
	reports := func(n *Node) bool {
		return slices.ContainsFunc(n.verifier().Rivals(), func(r chain.Rival) bool { return r.Replaced })
	}
	if reported := len(slices.DeleteFunc(slices.Clone(f.nodes[5:]), func(n *Node) bool { return !reports(n) })); reported < before {
		t.Errorf("%d nodes were misled, and only %d report the replacement", before, reported)
	}
}

// An anchor is misled while its key of a distant section has lapsed. Two others can make a checkpoint without it, and else its operator must.
func TestAMisledAnchorIsHealedByACheckpoint(t *testing.T) {
	t.Parallel()
	params := Small()
	params.Renewal, params.Lifetime, params.Grace, params.Skew = time.Minute, 5*time.Minute, 20*time.Second, 20*time.Second
	for name, anchors := range map[string]int{"by the others": 3, "by its operator": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFallenOf(params, 5, anchors, true)
			f.twice = true
			anchor, target := f.misleadAnAnchor(t)
			if f.endure(params.Lifetime + 2*params.Renewal); anchors == 1 {
				if !madeUp(anchor.verifier().Head(target)) {
					t.Fatal("the false key has gone with no checkpoint")
				}
				key := f.Section(target).Ref
				signed := f.signAll([]*quorum.Secret{anchor.signer}, chain.CheckpointDigest(f.Network, key))
				checkpoint := chain.Checkpoint{For: key, Under: f.Network.LatestID(), Certificate: signed}
				for _, n := range f.Members(target) {
					n.input(core.Call{ID: n.host.newCall(), Request: call.Revive{Checkpoint: checkpoint}})
				}
				f.endure(params.Renewal)
			}
			v := anchor.verifier()
			if head := v.Head(target); madeUp(head) || !head.Live(f.Network, f.Now()) {
				t.Errorf("the anchor still holds %v", head.Ref)
			}
			if !slices.ContainsFunc(v.Rivals(), func(r chain.Rival) bool { return r.Replaced }) {
				t.Error("it reports no replacement")
			}
		})
	}
}

// misleadAnAnchor has one take a false key for a neighbour of the fallen section, and returns an address there.
func (f fallen) misleadAnAnchor(t *testing.T) (*Node, address.Address) {
	t.Helper()
	for _, anchor := range f.nodes[5:] {
		status, _ := anchor.Status()
		for _, target := range []address.Prefix{Prefix("100"), Prefix("010"), Prefix("001")} {
			if !anchor.Anchor() || status.Ref.Prefix.Neighbours(target) || status.Ref.Prefix == target {
				continue
			}
			deaf := true // so that the false branch comes before the real one
			anchor.machine = &mole{Machine: anchor.machine, swallow: func(_ quorum.PublicKey, m peer.Message) bool {
				_, routed := m.(*peer.Answer)
				_, direct := m.(*peer.Tell)
				return deaf && (routed || direct)
			}}
			f.Run(time.Second)
			f.impersonateTo(t, target, func(n *Node) bool { return n == anchor })
			if deaf = false; madeUp(anchor.verifier().Head(target.First())) {
				return anchor, target.First()
			}
		}
	}
	t.Fatal("no anchor is misled, so the test would prove nothing")
	return nil, address.Address{}
}

// impersonate offers every node a false branch of a section, from each of two expired keys:
// the one that a stale node still holds, and the last before the section's ancestors split.
func (f fallen) impersonate(t *testing.T, target address.Prefix) {
	t.Helper()
	f.impersonateTo(t, target, func(*Node) bool { return true })
}

func (f fallen) impersonateTo(t *testing.T, target address.Prefix, chosen func(*Node) bool) {
	t.Helper()
	g := f.ledger.genesis
	section := g.Section(target.First())
	steps := section.Steps()
	ancestor := steps[slices.IndexFunc(steps, func(step chain.Step) bool { return step.Parent.Prefix.Len() == 1 })].Parent
	for _, old := range []*chain.Key{&ancestor, section.Former()} {
		if !f.expired(old) {
			t.Fatalf("key %v has not expired", old.Ref(f.Network))
		}
		links, fake := f.falseBranch(old, target)
		for _, victim := range g.Sections[1:] {
			trails := [][]chain.Vouch{f.trailThroughTheFallen(victim.Key.Prefix, fake)}
			if f.twice {
				trails = f.trailsApart(victim.Key.Prefix, fake)
			}
			members := f.ledger.members(victim.Key)
			for seat, n := range members {
				for i := 0; i < len(trails) && chosen(n); i++ {
					// Only a fellow can make a node read a trail unasked, so the attacker is lent a seat.
					offer := attack.Hand(victim.Key.Prefix, chain.Proof{Links: links, Trail: trails[i]})
					members[(seat+1)%len(members)].send(core.Send{To: n.Contact, Data: peer.Encode(offer)})
				}
			}
		}
		f.endure(2 * time.Second)
	}
}

// falseBranch outruns the real generations from an old key, and then splits down to a prefix.
func (f fallen) falseBranch(key *chain.Key, target address.Prefix) (links []chain.Link, end chain.Ref) {
	const ahead = 30
	holder := f.nodes[0].secret
	secrets, alone := f.ledger.genesis.Secrets(key), chain.Diff{Added: quorum.Roster{holder.Public()}}
	for len(links) < ahead || key.Prefix != target {
		statement, side := chain.Statement{Parent: key.ID(f.Network), Kind: chain.Change, Birth: chain.Millis(f.Now()), Children: []chain.Diff{alone}}, 0
		if len(links) >= ahead {
			statement.Kind, statement.Children, side = chain.Split, []chain.Diff{alone, alone}, target.Bit(key.Prefix.Len())
		}
		links = append(links, chain.Link{Statement: statement, Certificate: f.signAll(secrets, statement.Digest(f.Network))})
		key, secrets = must(statement.Apply(f.Network, key))[side], []*quorum.Secret{holder}
	}
	return links, key.Ref(f.Network)
}

// trailThroughTheFallen starts with section 000's vouch for a false key. The rest are
// honest sections' vouches for their neighbours' real keys, which anybody can have for the asking.
func (f fallen) trailThroughTheFallen(victim address.Prefix, fake chain.Ref) []chain.Vouch {
	return f.trailFrom(0, victim, fake, 0x20, 0x40, 0x80)
}

// trailsApart starts with the vouches of two of the false key's neighbours, unless the victim is one itself.
func (f fallen) trailsApart(victim address.Prefix, fake chain.Ref) [][]chain.Vouch {
	at := fake.Prefix.First()[0]
	bits := slices.DeleteFunc([]byte{0x20, 0x40, 0x80}, func(bit byte) bool { return (victim.First()[0]^at)&bit == 0 })
	if len(bits) < 2 {
		return nil
	}
	first := f.trailFrom(at^bits[0], victim, fake, bits...)
	slices.Reverse(bits)
	return [][]chain.Vouch{first, f.trailFrom(at^bits[0], victim, fake, bits...)}
}

// trailFrom goes from one section to the victim, and crosses the bits in which they differ in some order.
func (f fallen) trailFrom(at byte, victim address.Prefix, fake chain.Ref, bits ...byte) (trail []chain.Vouch) {
	g := f.ledger.genesis
	vouch := func(at byte, key chain.Ref) chain.Ref {
		by := g.Section(address.Address{at}).Key
		trail = append(trail, chain.Vouch{By: *by, For: key, Certificate: f.signAll(g.Secrets(by), chain.VouchDigest(f.Network, by.ID(f.Network), key))})
		return by.Ref(f.Network)
	}
	last := vouch(at, fake)
	for _, bit := range bits {
		if (victim.First()[0]^at)&bit != 0 {
			at ^= bit
			last = vouch(at, last)
		}
	}
	return trail
}

func (f fallen) signAll(secrets []*quorum.Secret, digest quorum.Hash) (certificate quorum.Certificate) {
	for seat, secret := range secrets {
		certificate.Signers = certificate.Signers.With(seat)
		certificate.Signatures = append(certificate.Signatures, f.Network.Sign(secret, digest))
	}
	return certificate
}
