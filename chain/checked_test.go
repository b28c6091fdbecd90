package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/quorum"
)

func TestOnlyGenuineEvidenceBecomesChecked(t *testing.T) {
	b := newBuilder()
	b.SplitTo(1)
	v, own, far := b.Verifier(home, chain.Neighbourhood), b.At("0"), b.At("1")
	for _, named := range []chain.Ref{far.Ref, own.Ref} {
		checkpoint, vouch := b.Checkpoint(far.Ref), b.Vouch(own, far.Ref)
		checkpoint.For, vouch.For = named, named
		kept, first := b.Network.CheckCheckpoint(b.Now, *checkpoint)
		_, second := v.SoundCheckpoint(b.Now, checkpoint)
		_, third := v.CheckVouch(b.Now, vouch)
		genuine := named == far.Ref
		for i, err := range []error{first, second, third} {
			if (err == nil) != genuine {
				t.Errorf("check %d of evidence that is genuine (%v): %v", i, genuine, err)
			}
		}
		if (kept.Get().For == named) != genuine {
			t.Errorf("the checkpoint that is kept names %v", kept.Get().For)
		}
	}
	if _, err := v.CheckVouch(own.Expiry(b.Network), b.Vouch(own, far.Ref)); err == nil {
		t.Error("an expired key's vouch is kept")
	}
}

func TestABundleAnswersOnlyItsOwnChallenges(t *testing.T) {
	b := newBuilder()
	var challenges []*chain.Challenge
	for i := range 5 {
		at := b.Now.Add(time.Duration(i) * time.Second)
		challenges = append(challenges, &chain.Challenge{Nonce: quorum.Hash{byte(i)}, Time: at, Ahead: at})
	}
	bundle, among := chain.NewBundle(b.Network, challenges[:4])
	answer := b.Checkpoint(reread(t, bundle).Ref(b.Network))
	for i, challenge := range challenges {
		for j := range among {
			if got := challenge.Answered(b.Network, answer, reread(t, &among[j])); got != (i == j) {
				t.Errorf("challenge %d is answered by path %d: %v", i, j, got)
			}
		}
	}
	// A node that bundles may state times that the anchors agree with, and that its client's clock is far from.
	bundle.Latest, among[3].Latest = bundle.Earliest, bundle.Earliest
	if challenges[3].Answered(b.Network, b.Checkpoint(bundle.Ref(b.Network)), &among[3]) {
		t.Error("a bundle answers for a time that it does not cover")
	}
}

func TestOnlyRealStepsMakeAKey(t *testing.T) {
	b := newBuilder()
	zero, one := b.Split(b.Genesis())
	split := []chain.Step{{Parent: *b.Genesis().Key, Link: b.Last()}}
	merged := b.Merge(zero, one)
	halves := b.Prover().History(merged.Ref)[:2]
	slices.SortFunc(halves, func(a, b chain.Step) int { return a.Parent.Prefix.Compare(b.Parent.Prefix) })
	if !chain.Make(b.Network, split, one.Ref) || !chain.Make(b.Network, halves, merged.Ref) {
		t.Error("a key's own steps do not make it")
	}
	for _, steps := range [][]chain.Step{nil, split, halves[:1], halves[1:]} {
		if chain.Make(b.Network, steps, merged.Ref) {
			t.Errorf("%d other steps make the merged key", len(steps))
		}
	}
}

func TestOnlyAGenuineJointCertificateReplacesAList(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	key := b.Genesis()
	link := chain.Link{Statement: chain.Statement{Parent: key.Ref.ID, Birth: b.Now}}
	digest, enough := link.Digest(b.Network), key.Roster.Quorum()
	link.Certificate = b.Certify(key.Roster, enough, digest)
	v := b.Verifier(home, chain.Neighbourhood)
	add(t, v, b.Now, proofOf(link), "accepted")
	for i, c := range []struct {
		signers  int
		replaces bool
	}{{enough - 1, false}, {enough, true}, {enough, false}} {
		joint := b.CertifyJointly(key.Roster, c.signers, digest)
		if replaced, err := v.Compact(key.Ref.ID, &joint); replaced != c.replaces {
			t.Errorf("certificate %d replaces the link's: %v (%v)", i, replaced, err)
		}
	}
	if kept, _ := v.Successor(key.Ref.ID); !kept.Certificate.Joint || kept.Certified(b.Network, key.Key) != nil {
		t.Error("the link that is kept has no good joint certificate")
	}
}
