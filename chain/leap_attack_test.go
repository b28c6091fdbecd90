package chain_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// splicer has every old secret, one anchor of three, a trail for any key, and all that the honest anchors have signed.
type splicer struct {
	*absence
	keys    []chain.Trusted // real and false
	genuine map[quorum.Hash]bool
	starts  []chain.LeapStart
	word    []chain.Inclusion
	pasts   [][]quorum.Hash
	branch  []chain.Link
}

// overhear keeps the parts of the real leap to the section's present key.
func (s *splicer) overhear(stale chain.Known) {
	leap := s.b.Leap(s.key, stale)
	s.keys, s.starts = append(s.keys, s.key), append(s.starts, leap.Starts...)
	s.word, s.pasts = append(s.word, leap.Inclusions...), append(s.pasts, leap.Inclusions[0].Past)
}

func newSplicer(t *rapid.T) *splicer {
	s := &splicer{absence: newAbsence(newBuilder(), 34), genuine: map[quorum.Hash]bool{}}
	stale := s.v.Known(s.old.Prefix)
	if rapid.Bool().Draw(t, "forks among the skipped links") {
		s.forger = s.b.Branch()
	}
	s.overhear(stale) // whose roots will have expired
	s.goOn(8)
	s.overhear(stale)
	s.key = s.b.Renew(s.key)
	s.overhear(stale)
	fake, _ := s.fake(40)
	forged := s.forger.Leap(fake, stale)
	s.keys, s.starts = append(s.keys, fake, s.b.At("110")), append(s.starts, forged.Starts...)
	s.pasts = append(s.pasts, forged.Inclusions[0].Past, []quorum.Hash{forged.Starts[0].Link.Digest(s.b.Network)})
	s.word = append(s.word, s.b.Inclusions(s.b.Prover(), s.b.At("110").Ref)...)
	proof, _ := s.forger.Prover().Prove(fake.Ref, stale)
	s.branch = proof.Links
	for i := range s.b.Links {
		s.genuine[s.b.Links[i].Digest(s.b.Network)] = true
	}
	return s
}

// inclusion draws one of the hostile anchor's for a key, or an honest one, which it may alter.
func (s *splicer) inclusion(t *rapid.T, key chain.Ref) chain.Inclusion {
	n, past := s.b.Network, rapid.SampledFrom(s.pasts).Draw(t, "past")
	own := chain.SignRoot(n, s.b.Secret(n.Latest().Signers()[2]), s.b.Now, []chain.Ref{key}, [][]quorum.Hash{past})[0]
	in := rapid.SampledFrom(s.word).Draw(t, "word")
	switch rapid.IntRange(0, 7).Draw(t, "trick") {
	case 0, 1:
		return own
	case 2:
		in.Past = past
	case 3:
		in.Time = own.Time
	case 4:
		own.Key = in.Key
		return own
	}
	return in
}

func TestNoSpliceOfOldKeysTrailsAndOneAnchorMisleadsAVerifier(t *testing.T) {
	taken := 0
	rapid.Check(t, func(t *rapid.T) {
		s := newSplicer(t)
		if rapid.Bool().Draw(t, "shows the branch first") {
			s.v.Add(s.b.Now, &chain.Proof{Links: s.branch})
		}
		for range 40 {
			key := rapid.SampledFrom(s.keys).Draw(t, "key")
			leap := &chain.Leap{Key: *key.Key, Starts: []chain.LeapStart{rapid.SampledFrom(s.starts).Draw(t, "start")}}
			if rapid.IntRange(0, 3).Draw(t, "path") == 0 {
				leap.Starts[0].Path = rapid.SampledFrom(append(slices.Clone(s.starts), chain.LeapStart{})).Draw(t, "other").Path
			}
			for range 3 {
				leap.Inclusions = append(leap.Inclusions, s.inclusion(t, key.Ref))
			}
			leapt, _ := s.v.Leap(s.b.Now, leap, s.b.Trail(home, key.Ref))
			if _, err := s.v.CheckIncluded(s.b.Now, key.Ref, leap.Inclusions); err == nil && !s.genuine[key.Origins[0]] {
				t.Fatalf("it has taken the anchors' word for the false key %v", key.Ref)
			}
			for _, head := range leapt {
				if taken++; !s.genuine[head.Origins[0]] {
					t.Fatalf("it has taken the false key %v", head.Ref)
				}
			}
			if link, linked := s.v.Successor(s.old.Ref.ID); linked && !s.genuine[link.Digest(s.b.Network)] {
				t.Fatal("it has taken a false link")
			}
		}
	})
	if taken == 0 {
		t.Error("no splice was good, so the test may prove nothing")
	}
}

func TestRetiredAnchorsMakeNoLeap(t *testing.T) {
	for overlap, want := range map[time.Duration]string{0: "needs links", time.Hour: "accepted"} {
		a := newAbsence(newBuilder(), 40)
		former := a.leap()
		revision := a.b.Revise(a.b.NewAnchors, func(terms *chain.Terms) { terms.Retires = a.b.Now.Add(overlap) })
		if err := a.v.Revise([]chain.Revision{*revision}); err != nil {
			t.Fatal(err)
		}
		mixed := a.leap()
		mixed.Inclusions[0] = former.Inclusions[0] // One anchor of each revision is no threshold of either.
		a.offer(t, mixed, "needs links")
		a.offer(t, former, want)
	}
}

// Most anchors are hostile, and no section is captured.
func TestTheAnchorsAloneMakeNoLeapToAFalseKey(t *testing.T) {
	a := newAbsence(newBuilder(), 40)
	fake, _ := a.fake(50)
	forged, genuine := a.forger.Leap(fake, a.v.Known(fake.Prefix)), a.b.Trail(home, a.key.Ref)
	renamed := slices.Clone(genuine)
	renamed[0].For = fake.Ref
	for name, trail := range map[string][]chain.Vouch{
		"the real key's":   genuine,
		"a renamed":        renamed,
		"an expired key's": a.forger.Trail(home, fake.Ref),
		"its own":          {a.forger.Vouch(fake, fake.Ref)},
	} {
		if heads, _ := a.v.Leap(a.b.Now, forged, trail); len(heads) > 0 {
			t.Fatalf("it leaps with %s trail", name)
		}
	}
	a.stays(t)
}
