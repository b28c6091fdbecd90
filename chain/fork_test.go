package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
)

func TestTwoSuccessorsOfAFollowedKeyAreBothRefused(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	old, attacker := b.At("000"), b.Branch()
	attacker.Change(old)
	key := b.Renew(old)
	same(t, add(t, v, b.Now, chain.Proof{Links: []chain.Link{attacker.Last(), b.Last()}}, "fork"))
	same(t, add(t, v, b.Now, chain.Proof{Checkpoint: b.Checkpoint(key.Ref)}, "fork"), key)
}

func TestForkEvidence(t *testing.T) {
	b := newBuilder()
	v, archive := eight(t, b, chain.Home)
	stranger := b.Verifier(home, chain.Home)
	parent := b.Renew(b.At("111"))
	attacker := b.Branch()
	attacker.Change(parent)
	b.Renew(parent)

	// Anyone can make up a key and fork it, so that counts only once the key does.
	add(t, v, b.Now, chain.Proof{Links: append(last(attacker, 2), b.Last())}, "needs a trail")
	if len(v.Forks()) > 0 {
		t.Fatal("evidence about a candidate key is stored")
	}
	add(t, v, b.Now, chain.Proof{Trail: b.Trail(home, parent.Ref)}, "fork")
	forks := open(t, b, archive, chain.Home).Forks()
	if len(forks) != 1 {
		t.Fatalf("%d forks after a restart", len(forks))
	}
	evidence := reread(t, forks[0])
	if culprits, err := evidence.Check(b.Network); err != nil || !slices.Equal(culprits, parent.Roster[:3]) {
		t.Fatalf("culprits %v, %v", culprits, err)
	}

	if news, err := stranger.AddFork(evidence); news || verdict(err) != "needs links" {
		t.Fatalf("about an unknown key: %v, %v", news, err)
	}
	stranger.Inherit([]*chain.Key{parent.Key})
	forged := reread(t, evidence)
	forged.Links[1].Birth = b.Now.Add(time.Second)
	if news, err := stranger.AddFork(forged); news || verdict(err) != "invalid" {
		t.Fatalf("forged: %v, %v", news, err)
	}
	for _, want := range []bool{true, false} {
		if news, err := stranger.AddFork(evidence); news != want || err != nil {
			t.Fatalf("news %v, %v; want %v", news, err, want)
		}
	}
	// The key is live and now followed, but is known to have signed twice.
	stranger.Follow(parent.Prefix.First(), chain.Home)
	same(t, add(t, stranger, b.Now, chain.Proof{Links: last(attacker, 1)}, "needs a trail"))
}

func TestAConfirmedRivalIsRefusedAndFreezesNothing(t *testing.T) {
	for _, c := range []struct {
		name       string
		length     int
		rivalFirst bool
	}{{"short", 2, false}, {"seen first", 2, true}, {"longer than the pool", 1200, false}} {
		t.Run(c.name, func(t *testing.T) {
			b := newBuilder()
			v, archive := eight(t, b, chain.Home)
			start, attacker := len(b.Links), b.Branch()
			rival := attacker.Change(b.At("000"))
			for range c.length {
				rival = attacker.Renew(rival)
			}
			key := b.Renew(b.At("000"))
			genuine := chain.Proof{Links: last(b, 1), Checkpoint: b.Checkpoint(key.Ref)}
			if c.rivalFirst {
				v.Follow(key.Prefix.Sibling().First(), chain.Home)
			} else {
				add(t, v, b.Now, genuine, "accepted")
			}
			for page := range slices.Chunk(attacker.Links[start:], chain.PageLinks) {
				v.Add(b.Now, &chain.Proof{Links: page})
			}
			v.Add(b.Now, &genuine)
			add(t, v, b.Now, chain.Proof{Checkpoint: b.Checkpoint(rival.Ref)}, "confirmed fork")
			v = open(t, b, archive, chain.Home)
			same(t, v.Heads(key.Prefix), key)
			expect(t, v, b.Now, key, "accepted")
			expect(t, v, b.Now, rival, "needs links")
			expect(t, v, b.Now, b.At("001"), "accepted")
			if len(v.Forks())+len(v.Rivals()) == 0 {
				t.Error("the restart has lost the report")
			}
		})
	}
}

func TestOnlyThoseWhoSignedBothSidesAreBlamed(t *testing.T) {
	b := newBuilder()
	key := b.Genesis()
	b.Renew(key)
	b.Change(key)
	evidence := chain.Fork{Key: *key.Key, Links: [2]chain.Link(b.Links)}
	all := b.Certify(key.Roster, 4, b.Links[1].Digest(b.Network))
	evidence.Links[1].Certificate.Signers, evidence.Links[1].Certificate.Signatures = 0b1110, all.Signatures[1:]
	if culprits, err := evidence.Check(b.Network); err != nil || !slices.Equal(culprits, key.Roster[1:3]) {
		t.Errorf("culprits %v, %v", culprits, err)
	}
}

func TestARivalIsRememberedThroughAMerge(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	start, attacker := len(b.Links), b.Branch()
	rival := attacker.Merge(attacker.Change(b.At("110")), b.At("111"))
	for range 1200 {
		rival = attacker.Renew(rival)
	}
	key := b.Renew(b.At("110"))
	catchUp(t, b, b.Prover(), v, key)
	for page := range slices.Chunk(attacker.Links[start:], chain.PageLinks) {
		v.Add(b.Now, &chain.Proof{Links: page})
	}
	add(t, v, b.Now, chain.Proof{Checkpoint: b.Checkpoint(rival.Ref)}, "confirmed fork")
}
