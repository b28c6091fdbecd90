package chain_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// clientAt returns a client's verifier that holds one key, which must be that of its own section.
func clientAt(t *testing.T, n *chain.Network, own chain.Trusted) *chain.Verifier {
	t.Helper()
	v := restart(t, n, kv.NewMemory())
	v.Follow(home, chain.Home)
	v.Inherit([]*chain.Key{own.Key})
	return v
}

// offerBase gives a verifier a base through the encoding, and checks whether its key then counts.
func offerBase(t *testing.T, v *chain.Verifier, now time.Time, proof *chain.Proof, want bool) error {
	t.Helper()
	_, verdict := v.Add(now, reread(t, proof))
	if _, err := v.Key(now, proof.Bases[0].Key.Ref(v.Network())); (err == nil) != want {
		t.Errorf("the base counts: %v (%v), want %v", err == nil, verdict, want)
	}
	return verdict
}

func TestOnlyAClientBelievesATableAndOnlyItsOwnSections(t *testing.T) {
	b := newBuilder()
	b.SplitTo(2)
	far, other := b.At("11"), b.At("10")
	b.Table = []chain.Trusted{far}
	own := b.Renew(b.At("00"))
	b.Table = []chain.Trusted{far}
	stranger := b.Renew(b.At("01"))
	enough, rival := own.Roster.Quorum(), b.Branch().Change(far)
	misnamed := b.Certified(own, enough, other)
	misnamed.Key = *far.Key
	rosterless := b.InRoot(own, far)
	rosterless.Key.Roster = append(far.Roster[:1:1], far.Roster...)
	for name, c := range map[string]struct {
		base            chain.Base
		counts, invalid bool
	}{
		"in the root":                   {base: b.InRoot(own, far), counts: true},
		"certified":                     {base: b.Certified(own, enough, far), counts: true},
		"another section's root":        {base: b.InRoot(stranger, far)},
		"another section's certificate": {base: b.Certified(stranger, enough, far)},
		"a rival with the real path":    {base: b.InRoot(own, rival), invalid: true},
		"too few signers":               {base: b.Certified(own, enough-1, far), invalid: true},
		"a certificate for another key": {base: misnamed, invalid: true},
		"one member in two seats":       {base: rosterless, invalid: true},
	} {
		t.Run(name, func(t *testing.T) {
			v := clientAt(t, b.Network, own)
			v.Inherit([]*chain.Key{stranger.Key})
			err := offerBase(t, v, b.Now, &chain.Proof{Bases: []chain.Base{c.base}}, c.counts)
			if (verdict(err) == "invalid") != c.invalid {
				t.Errorf("the verdict is %v", err)
			}
		})
	}
	t.Run("a node", func(t *testing.T) {
		v := clientAt(t, b.Network, own)
		v.Follow(home, chain.Neighbourhood)
		_ = offerBase(t, v, b.Now, &chain.Proof{Bases: []chain.Base{b.InRoot(own, far)}}, false)
	})
	t.Run("a retired key's certificate", func(t *testing.T) {
		v := clientAt(t, b.Network, own)
		v.Inherit([]*chain.Key{b.Renew(own).Key})
		late := b.Now.Add(b.Network.Params.Grace + b.Network.Params.Skew + time.Minute)
		_ = offerBase(t, v, late, &chain.Proof{Bases: []chain.Base{b.Certified(own, enough, far)}}, false)
	})
}

func TestOnlyAVerifierWhoseKeyHasExpiredStartsAtACheckpoint(t *testing.T) {
	b := newBuilder()
	b.SplitTo(1)
	old := b.At("0")
	start := func(proof *chain.Proof, key chain.Trusted, want bool) error {
		t.Helper()
		v := open(t, b, kv.NewMemory(), chain.Neighbourhood)
		v.Inherit([]*chain.Key{old.Key})
		_, verdict := v.Start(b.Now, home, reread(t, proof))
		if _, err := v.Key(b.Now, key.Ref); (err == nil) != want {
			t.Errorf("the base counts: %v (%v), want %v", err == nil, verdict, want)
		}
		return verdict
	}
	key := renew(b, old, 2)
	_ = start(b.Start(key), key, false)

	base := renew(b, key, 6)
	key = b.Change(base)
	proof, ok := b.Prover().StartFrom(b.Now, b.Checkpoint(base.Ref), key.Ref)
	if !ok || len(proof.Links) != 1 {
		t.Fatalf("the proof from the checkpoint has %d links, want 1", len(proof.Links))
	}
	_ = start(&proof, key, true)
	if _, ok := b.Prover().StartFrom(b.Now, b.Checkpoint(old.Ref), key.Ref); ok {
		t.Error("a prover starts from a key that has expired")
	}

	elsewhere := b.Renew(b.At("1"))
	_ = start(b.Start(elsewhere), elsewhere, false)
	misnamed, unsigned := b.Start(key), b.Start(key)
	misnamed.Checkpoint, unsigned.Checkpoint.Certificate = b.Checkpoint(base.Ref), b.Checkpoint(base.Ref).Certificate
	for _, proof := range []*chain.Proof{misnamed, unsigned} {
		if err := start(proof, key, false); verdict(err) != "invalid" {
			t.Errorf("a false checkpoint: %v", err)
		}
	}
}

func TestAClientTakesOnlyTheSiblingThatItsSectionHasMergedWith(t *testing.T) {
	b := newBuilder()
	b.SplitTo(1)
	own, sibling, since := b.At("0"), b.Change(b.At("1")), len(b.Links)
	forger := b.Branch()
	fake := forger.Change(sibling)
	forger.Ask(fake)
	merged := b.Merge(own, sibling)

	v := clientAt(t, b.Network, own)
	_ = offerBase(t, v, b.Now, &chain.Proof{Bases: []chain.Base{{Key: *sibling.Key, Warrant: chain.ByPledge}}}, false)
	for range 2 { // The first time, it learns of its own half.
		links := append([]chain.Link{forger.Last()}, b.Links[since:]...)
		proof := &chain.Proof{Bases: []chain.Base{{Key: *fake.Key, Warrant: chain.ByPledge}}, Links: links}
		_ = offerBase(t, v, b.Now, proof, false)
	}
	v.Add(b.Now, &chain.Proof{Bases: []chain.Base{{Key: *sibling.Key, Warrant: chain.ByPledge}}, Links: b.Links[since:]})
	expect(t, v, b.Now, merged, "accepted")
}

func TestAHeadThatClaimsToBeLaterThanABaseHoldsNoLinkBack(t *testing.T) {
	b := newBuilder()
	b.SplitTo(1)
	forger := b.Branch()
	rival := renew(forger, b.At("1"), 3)
	base := b.Change(b.At("1"))
	known := chain.Known{Heads: []chain.Ref{rival.Ref}}.With([]chain.Trusted{base})
	if len(known.Heads) != 1 || known.Heads[0] != base.Ref {
		t.Errorf("the heads are %v, want only %v", known.Heads, base.Ref)
	}
}
