package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func TestWhatCannotBeProved(t *testing.T) {
	b := newBuilder()
	old := b.Renew(b.Genesis())
	behind := b.Verifier(home, chain.Home)
	middle := b.Renew(old)
	key := b.Renew(middle)
	prover, newcomer := b.Prover(), b.Verifier(home, chain.Home)
	if proof, ok := prover.Prove(middle.Ref, behind.Known(everywhere)); !ok || len(proof.Links) != 1 {
		t.Errorf("to a key that is not the head: %d links", len(proof.Links))
	}
	if proof, ok := prover.Prove(old.Ref, newcomer.Known(everywhere)); !ok || !proof.Empty() {
		t.Errorf("backwards: %d links", len(proof.Links))
	}
	if _, ok := behind.Prove(key.Ref, chain.Known{}); ok {
		t.Error("an unknown key is proved")
	}
	if _, ok := newcomer.Prove(key.Ref, behind.Known(everywhere)); ok {
		t.Error("a key is proved across a gap")
	}
}

func TestAMergeBeyondTheScopeWidensIt(t *testing.T) {
	b := newBuilder()
	b.SplitTo(4)
	v := b.Verifier(home, chain.Home)
	for len(b.Heads()) > 1 {
		for pair := range slices.Chunk(b.Heads(), 2) {
			b.Merge(pair[0], pair[1])
		}
	}
	b.SplitTo(4)
	prover, key := b.Prover(), b.At("0000")
	if proof, ok := prover.Prove(key.Ref, v.Known(key.Prefix)); !ok || proof.Widen == nil || *proof.Widen != everywhere {
		t.Fatalf("got %d links, and scope %v", len(proof.Links), proof.Widen)
	}
	if got, want := len(catchUp(t, b, prover, v, key)), 15*4+4; got != want {
		t.Errorf("%d links, want %d", got, want)
	}
}

func TestKnownFitsItsEncoding(t *testing.T) {
	b := newBuilder()
	b.SplitTo(11)
	v := b.Verifier(home, chain.Home)
	for around, heads := range map[string]int{"*": 1024, "00": 1024, "00000": 256} {
		known := v.Known(chaintest.Prefix(around))
		if got := len(reread(t, &known).Heads); got != heads {
			t.Errorf("around %s: %d heads, want %d", around, got, heads)
		}
	}
}

func TestAChainLongerThanThePool(t *testing.T) {
	b := newBuilder()
	b.Advance(24 * time.Hour)
	zero, one := b.Split(renew(b, b.Genesis(), 700))
	key := renew(b, b.Merge(renew(b, zero, 900), b.Renew(one)), 1400)
	prover, v := b.Prover(), open(t, b, kv.NewMemory(), chain.Home)
	if got := len(catchUp(t, b, prover, v, key)); got != len(b.Links) {
		t.Errorf("%d links were sent, of %d", got, len(b.Links))
	}
	if gap, ok := v.Gap(key.Ref); !ok || key.Generation-gap.Generation > 1024+chain.PageLinks {
		t.Fatalf("the gap is at %v, so more than 1024 links and a page were held", gap)
	}
	mend(t, prover, v, key)
	catchUp(t, b, v, open(t, b, kv.NewMemory(), chain.Home), key)
}

func TestPagesOfAcceptedLinksStillMakeProgress(t *testing.T) {
	b := newBuilder()
	b.Advance(24 * time.Hour)
	zero, one := b.Split(renew(b, b.Genesis(), 300))
	zero = renew(b, zero, 300)
	v := open(t, b, kv.NewMemory(), chain.Home)
	catchUp(t, b, b.Prover(), v, zero)
	// A prover that is told of no head starts from the first key.
	key, known := b.Renew(one), chain.Known{}
	for range 3 {
		proof, _ := b.Prover().Prove(key.Ref, known)
		v.Add(b.Now, &proof)
		known.Tips = v.Known(everywhere).Tips
	}
	expect(t, v, b.Now, key, "needs a trail")
}

func TestFakesDoNotHideTheRealBranch(t *testing.T) {
	b := newBuilder()
	b.Advance(24 * time.Hour)
	key := renew(b, b.Genesis(), 600)
	prover, v := b.Prover(), open(t, b, kv.NewMemory(), chain.Home)
	attacker := b.Branch()
	flood := func(parent chain.Trusted, pages int) {
		for range pages {
			for range chain.PageLinks {
				attacker.Advance(time.Millisecond)
				attacker.Renew(parent)
			}
			v.Add(b.Now, &chain.Proof{Links: last(attacker, chain.PageLinks)})
		}
	}
	flood(b.Genesis(), 12)
	if tips := len(v.Known(everywhere).Tips); tips != chain.MaxMarks {
		t.Fatalf("%d tips after a flood", tips)
	}
	// After each real page, its last key is given fake children of its own.
	links := catchUp(t, b, prover, v, key, func() {
		if tips := v.Known(everywhere).Tips; len(tips) > 0 {
			if tip, ok := prover.Lookup(tips[len(tips)-1].ID); ok {
				flood(tip, 4)
			}
		}
	})
	if len(links) != len(b.Links) {
		t.Errorf("%d links were sent, of %d", len(links), len(b.Links))
	}
	mend(t, prover, v, key)
}

// Whoever has an old key's quorum gets more fake branches to the verifier between two real pages than it keeps.
func TestEndlessFakesDoNotKeepAVerifierFromCatchingUp(t *testing.T) {
	b := newBuilder()
	b.Advance(24 * time.Hour)
	key := renew(b, b.Genesis(), 2*chain.PageLinks)
	prover, v, attacker := b.Prover(), open(t, b, kv.NewMemory(), chain.Home), b.Branch()
	for range 4 {
		proof, _ := prover.Prove(key.Ref, v.Known(key.Prefix))
		proof.Checkpoint = b.Checkpoint(key.Ref)
		v.AddFrom("honest", b.Now, &proof)
		for host := range chain.MaxMarks/chain.PageLinks + 1 {
			for range chain.PageLinks {
				attacker.Advance(time.Millisecond)
				attacker.Renew(b.Genesis())
			}
			v.AddFrom(host, b.Now, &chain.Proof{Links: last(attacker, chain.PageLinks)})
		}
	}
	expect(t, v, b.Now, key, "accepted")
}

func TestCandidatesAreForgottenInTime(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	old := b.At("111")
	b.Renew(old)
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "needs a trail")
	key := renew(b, b.At("000"), 7)
	add(t, v, b.Now, chain.Proof{Links: last(b, 7), Checkpoint: b.Checkpoint(key.Ref)}, "accepted")
	if _, ok := v.Candidate(old.Ref.ID); ok || len(v.Known(everywhere).Tips) > 0 {
		t.Error("a candidate outlived a key's lifetime")
	}
}

// reads counts an archive's look-ups.
type reads struct {
	*kv.Memory
	n int
}

func (r *reads) Get(key []byte) ([]byte, bool) {
	r.n++
	return r.Memory.Get(key)
}

func TestGapRemembersHowFarHistoryIsComplete(t *testing.T) {
	b := newBuilder()
	key := renew(b, b.Genesis(), 200)
	archive := &reads{Memory: kv.NewMemory()}
	v := open(t, b, archive, chain.Home)
	v.Inherit([]*chain.Key{key.Key})
	mend(t, b.Prover(), v, key)
	key = renew(b, key, 1)
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "accepted")
	v, archive.n = open(t, b, archive, chain.Home), 0
	if _, ok := v.Gap(key.Ref); ok || archive.n > 10 {
		t.Errorf("gap %v after %d reads", ok, archive.n)
	}
}

func TestBackfillFindsARivalBehindAnInheritedKey(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	attacker := b.Branch()
	attacker.Change(b.At("000"))
	add(t, v, b.Now, chain.Proof{Links: last(attacker, 1)}, "accepted")
	key := renew(b, b.At("000"), 3)
	v.Inherit([]*chain.Key{key.Key})
	if err := v.Backfill(b.Prover().History(key.Ref)); verdict(err) != "confirmed fork" {
		t.Fatalf("got %v", err)
	}
	if expect(t, v, b.Now, key, "accepted"); len(v.Forks()) != 1 {
		t.Errorf("%d forks are stored", len(v.Forks()))
	}
}

func TestPrune(t *testing.T) {
	b := newBuilder()
	v, archive := eight(t, b, chain.Home)
	sibling, distant := b.Renew(b.At("001")), b.Renew(b.At("111"))
	b.Split(b.Merge(b.At("000"), sibling))
	sizes := map[int]bool{}
	for round := range 4 {
		renew(b, b.At("111"), 20)
		b.Renew(b.At("000"))
		b.Renew(b.At("100"))
		b.Renew(b.At("110"))
		b.Renew(b.At("010"))
		b.Renew(b.At("011"))
		own, key, prover := b.At("000"), b.At("111"), b.Prover()
		catchUp(t, b, prover, v, own)
		catchUp(t, b, prover, v, key)
		v.Gap(key.Ref)
		heads, before := v.Heads(everywhere), len(dump(archive))
		v.Prune(b.Now)
		v = open(t, b, archive, chain.Home)
		same(t, v.Heads(everywhere), heads...)
		if _, gap := v.Gap(own.Ref); gap {
			t.Fatal("the own history has a gap")
		}
		if _, gap := v.Gap(key.Ref); !gap {
			t.Fatal("a pruned history is taken as complete")
		}
		if parents, ok := v.Parents(key.Key); !ok || !parents[0].Live(b.Network, b.Now) {
			t.Fatal("a key that has not expired is gone")
		}
		if round > 0 {
			sizes[before-len(dump(archive))] = true
		}
	}
	if len(sizes) != 1 || sizes[0] {
		t.Errorf("equal rounds freed %v bytes", sizes)
	}
	if _, ok := v.Lookup(distant.Ref.ID); ok {
		t.Error("an old distant key is kept")
	}
	if _, ok := v.Lookup(sibling.Ref.ID); !ok {
		t.Error("an ancestor through a merge is gone")
	}
	count := func(shelf string) int { return strings.Count("\n"+dump(archive), fmt.Sprintf("\n%x", shelf)) }
	if origins, keys := count("co"), count("ck"); origins > keys {
		t.Errorf("%d origins are left for %d keys", origins, keys)
	}
	mend(t, b.Prover(), v, b.At("111"))
}

func TestAnAcceptedHalfOfAMergeIsNotSentAgain(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Neighbourhood)
	near := b.Ask(b.At("100"))
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "accepted")
	far := b.Accept(renew(b, b.At("101"), 2))
	merged := b.Merge(near, far)
	add(t, v, b.Now, chain.Proof{Links: last(b, 2)[:1]}, "accepted")
	links := catchUp(t, b, b.Prover(), v, merged)
	if len(links) != 4 || links[3].Parent != far.Ref.ID {
		t.Errorf("two renewals, an acceptance and a half came as %d links", len(links))
	}
}

// Anybody can give a verifier candidates, and so more tips than it can name.
func TestFakesDoNotHideAnAcceptedHalfOfAMerge(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Neighbourhood)
	near := b.Ask(b.At("100"))
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "accepted")
	b.Merge(near, b.Accept(b.At("101")))
	add(t, v, b.Now, chain.Proof{Links: last(b, 2)[:1]}, "accepted")
	half := v.Known(everywhere).Tips[0]

	attacker := b.Branch()
	for range chain.MaxMarks {
		attacker.Advance(time.Millisecond)
		attacker.Renew(b.At("111"))
		v.Add(b.Now, &chain.Proof{Links: last(attacker, 1)})
	}
	if tips := v.Known(everywhere).Tips; len(tips) != chain.MaxMarks || !slices.Contains(tips, half) {
		t.Errorf("it names %d tips, and the half among them: %v", len(tips), slices.Contains(tips, half))
	}
}

// Seeds 12066 and 13559 found the whole chain sent again, from the first key.
func TestAChainThatAnInheritedKeyPassedOverIsNotSentAgain(t *testing.T) {
	b := newBuilder()
	_, archive := eight(t, b, chain.Home)
	start := len(b.Links)
	zero, one := b.Split(b.Merge(b.At("110"), b.At("111")))
	open(t, b, archive, chain.Home).Inherit([]*chain.Key{b.Renew(one).Key})
	restarted := open(t, b, archive, chain.Home)
	if links, lacked := catchUp(t, b, b.Prover(), restarted, zero), len(b.Links)-start-1; len(links) != lacked {
		t.Errorf("it lacked %d links, and was sent %d", lacked, len(links))
	}
}

func TestGapGoesOnFromWhereItStopped(t *testing.T) {
	b := newBuilder()
	key := renew(b, b.Genesis(), 10*chain.PageLinks)
	archive, prover := &reads{Memory: kv.NewMemory()}, b.Prover()
	v, asked := open(t, b, archive, chain.Home), 0
	v.Inherit([]*chain.Key{key.Key})
	for gap, open := v.Gap(key.Ref); open; asked += archive.n {
		if err := v.Backfill(prover.History(gap)); err != nil {
			t.Fatal(err)
		}
		archive.n = 0
		gap, open = v.Gap(key.Ref)
	}
	if asked > 5*len(b.Links) {
		t.Errorf("finding the gaps behind %d links took %d reads", len(b.Links), asked)
	}
}

func TestFullPagesAndTheLastTakeAVerifierAllTheWayWithoutAskingAgain(t *testing.T) {
	for _, links := range []int{1, chain.PageLinks, chain.PageLinks + 1, 3*chain.PageLinks - 3} {
		b := chaintest.New(chaintest.Config{})
		b.SplitTo(2)
		v := b.Verifier(address.Address{}, chain.Home)
		for i := range links {
			if key := b.Renew(b.At("11")); i == chain.PageLinks-4 {
				b.Merge(b.Split(key))
			}
		}
		prover, target := b.Prover(), b.At("11").Ref
		pages, known := prover.FullPages(target, v.Known(target.Prefix), 7)
		last, _ := prover.Prove(target, known)
		last.Checkpoint = b.Checkpoint(target)
		sent := 0
		for _, page := range append(pages, last) {
			sent += len(page.Links)
			_, _ = v.Add(b.Now, &page)
		}
		if _, err := v.Key(b.Now, target); err != nil || sent != len(b.Links)-3 {
			t.Errorf("after %d of %d links in %d pages the verdict is %v", sent, len(b.Links)-3, len(pages)+1, err)
		}
	}
}

// A wide head may have newer ones nested in it, which a Known lists only within its scope.
func TestAProverDoesNotTakeAWideHeadForAllThatItsReceiverHolds(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	b.SplitTo(5)
	v, err := chain.NewVerifier(b.Network, kv.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	for _, parent := range []string{"0000", "0001", "0010", "0011", "000", "001"} {
		b.Merge(b.At(parent+"0"), b.At(parent+"1"))
	}
	v.Inherit([]*chain.Key{b.At("001").Key})
	target := b.Merge(b.At("000"), b.At("001")).Ref
	if proof, _ := b.Prover().Prove(target, v.Known(chaintest.Prefix("00000"))); proof.Widen == nil {
		t.Errorf("it sends %d links, without asking about the other half", len(proof.Links))
	}
}
