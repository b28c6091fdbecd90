package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// eight returns a network of eight sections, and a verifier in 000 that has its whole history.
func eight(t testing.TB, b *chaintest.Builder, reach chain.Reach) (*chain.Verifier, *kv.Memory) {
	b.SplitTo(3)
	archive := kv.NewMemory()
	v, prover := open(t, b, archive, reach), b.Prover()
	for _, key := range b.Heads() {
		catchUp(t, b, prover, v, key)
	}
	b.Advance(10 * time.Minute)
	return v, archive
}

func last(b *chaintest.Builder, n int) []chain.Link { return b.Links[len(b.Links)-n:] }

func TestWhoIsFollowed(t *testing.T) {
	for _, c := range []struct {
		name       string
		change     func(b *chaintest.Builder)
		home, node string
	}{
		{"at rest", func(*chaintest.Builder) {}, "000", "000 001 010 100"},
		{"a neighbour splits", func(b *chaintest.Builder) { b.Split(b.At("100")) }, "000", "000 001 010 1000 1001"},
		{"a neighbour asks", func(b *chaintest.Builder) { b.Ask(b.At("100")) }, "000", "000 001 010 100 101"},
		{"a neighbour accepts", func(b *chaintest.Builder) { b.Accept(b.At("100")) }, "000", "000 001 010 100 101"},
		{"home accepts", func(b *chaintest.Builder) { b.Accept(b.At("000")) }, "000 001", "000 001 010 011 100 101"},
		{"a stranger asks", func(b *chaintest.Builder) { b.Ask(b.At("101")) }, "000", "000 001 010 100"},
		{"home asks", func(b *chaintest.Builder) { b.Ask(b.At("000")) }, "000 001", "000 001 010 011 100 101"},
		{"home asks a split sibling", func(b *chaintest.Builder) {
			b.Split(b.At("001"))
			b.Ask(b.At("000"))
		}, "000 0010 0011", "000 0010 0011 010 011 100 101"},
	} {
		b := newBuilder()
		b.SplitTo(3)
		c.change(b)
		for reach, want := range map[chain.Reach]string{chain.Home: c.home, chain.Neighbourhood: c.node} {
			if got := prefixes(b.Verifier(home, reach).Followed()); got != want {
				t.Errorf("%s: reach %d follows %s, want %s", c.name, reach, got, want)
			}
		}
	}
}

func TestANeighbourIsFollowedThroughItsMerge(t *testing.T) {
	b := newBuilder()
	v, archive := eight(t, b, chain.Neighbourhood)
	zero, one := b.Ask(b.At("100")), b.Accept(b.At("101"))
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "needs a trail")
	same(t, add(t, v, b.Now, chain.Proof{Links: last(b, 2)[:1]}, "accepted"), zero, one)

	merged := b.Merge(zero, one)
	same(t, add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "accepted"))
	if _, ok := v.Successor(one.Ref.ID); !ok {
		t.Fatal("half of the merge is not accepted")
	}
	if proof, ok := v.Prove(one.Ref, v.Known(one.Prefix)); !ok || !proof.Empty() {
		t.Fatal("the proof of a sealed head includes its half")
	}
	b.Advance(time.Hour)
	v = open(t, b, archive, chain.Neighbourhood)
	expect(t, v, b.Now, one, "accepted")
	same(t, add(t, v, b.Now, chain.Proof{Links: last(b, 2)[:1]}, "accepted"), merged)
	expect(t, v, b.Now, one, "retired")
	parents, _ := v.Parents(merged.Key)
	same(t, parents, zero, one)
}

func TestMissingSaysWhatIsMissing(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Neighbourhood)
	old := b.At("111")
	key := b.Change(b.Renew(old))
	_, err := v.Key(b.Now, key.Ref)
	if m, ok := errors.AsType[*chain.MissingError](err); !ok || m.Want != key.Ref || !m.Links || !slices.Contains(m.Known.Heads, old.Ref) {
		t.Fatalf("got %+v", err)
	}
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "needs links")
	if _, ok := v.Pending(key.Prefix.First()); ok || len(v.Known(everywhere).Tips) > 0 {
		t.Fatal("a child before its parent left a trace")
	}
	add(t, v, b.Now, chain.Proof{Links: last(b, 2)}, "needs a trail")
	expect(t, v, b.Now, key, "needs a trail")
	expect(t, v, b.Now.Add(6*time.Hour-time.Minute), key, "needs a checkpoint")
	expect(t, v, b.Now.Add(6*time.Hour), key, "retired")
	pending, _ := v.Pending(key.Prefix.First())
	same(t, []chain.Trusted{pending}, key)
	if link, ok := v.Candidate(old.Ref.ID); !ok || link.Kind != chain.Renew {
		t.Fatal("the candidate is not listed")
	}
	same(t, add(t, v, b.Now, chain.Proof{Trail: b.Trail(home, key.Ref)}, "accepted"), key)
	if _, ok := v.Candidate(old.Ref.ID); ok || len(v.Known(everywhere).Tips) > 0 {
		t.Fatal("an accepted link is still a candidate")
	}
}

func TestNothingIsCheckedTwice(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	key := b.Renew(b.Renew(b.Renew(b.At("111"))))
	trail := b.Trail(home, key.Ref)
	for _, step := range []struct {
		proof   chain.Proof
		verdict string
		cost    int
	}{
		{chain.Proof{Links: last(b, 3)[:1], Trail: trail}, "needs links", 2}, // only the last vouch is new
		{chain.Proof{Links: last(b, 3)[:2], Trail: trail}, "needs links", 1},
		{chain.Proof{Links: last(b, 3)}, "accepted", 1},
		{chain.Proof{Links: b.Links, Trail: trail, Checkpoint: b.Checkpoint(key.Ref)}, "accepted", 0},
	} {
		if got := cost(b, func() { add(t, v, b.Now, step.proof, step.verdict) }); got != step.cost {
			t.Errorf("%d links cost %d certificates, want %d", len(step.proof.Links), got, step.cost)
		}
	}
	if n := testing.AllocsPerRun(10, func() { v.Key(b.Now, key.Ref) }); n > 0 {
		t.Errorf("looking up a head allocates %v times", n)
	}
}

func TestKeySince(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	old := b.At("000")
	end := b.Renew(old).Birth.Add(b.Network.Params.Grace)
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "accepted")
	now := b.Now.Add(48 * time.Hour)
	if _, err := v.KeySince(end.Add(-time.Millisecond), now, old.Ref); err != nil {
		t.Error(err)
	}
	if _, err := v.KeySince(end, now, old.Ref); !errors.Is(err, chain.ErrRetired) {
		t.Errorf("got %v", err)
	}
	for _, ref := range []chain.Ref{{Prefix: everywhere, Generation: old.Generation, ID: old.Ref.ID}, {Prefix: old.Prefix, Generation: 99, ID: old.Ref.ID}} {
		if _, err := v.Key(b.Now, ref); verdict(err) != "invalid" {
			t.Errorf("%v: got %v", ref, err)
		}
	}
}

func TestAnInheritedKeyRetiresTheWiderOne(t *testing.T) {
	b := newBuilder()
	b.SplitTo(2)
	v := open(t, b, kv.NewMemory(), chain.Neighbourhood)
	v.Inherit([]*chain.Key{b.At("00").Key})
	same(t, v.Heads(everywhere), b.Genesis(), b.At("00"))
	same(t, v.Heads(chaintest.Prefix("00")), b.At("00"))
	b.Advance(b.Network.Params.Grace)
	expect(t, v, b.Now, b.Genesis(), "retired")

	attacker := b.Branch()
	attacker.Change(b.Genesis())
	add(t, v, b.Now, chain.Proof{Links: last(attacker, 1)}, "needs a trail")
	// The links behind an inherited key need no trail: it has fixed them.
	add(t, v, b.Now, chain.Proof{Links: b.Links[:2]}, "fork")
	same(t, v.Heads(chaintest.Prefix("0")), b.At("00"), b.At("01"))
}

func TestADamagedArchiveIsRefused(t *testing.T) {
	b := newBuilder()
	_, archive := eight(t, b, chain.Home)
	id := b.At("101").Ref.ID
	for name, damage := range map[string]func(a *kv.Memory){
		"a lost key":    func(a *kv.Memory) { a.Delete(append([]byte("ck"), id[:]...)) },
		"a changed key": func(a *kv.Memory) { a.Put(append([]byte("ck"), id[:]...), wire.Encode(b.At("100").Key)) },
		"a lost head":   func(a *kv.Memory) { a.Delete(append([]byte("ch"), id[:]...)) },
	} {
		damaged := archive.Clone()
		damage(damaged)
		if _, err := chain.NewVerifier(b.Network, damaged); err == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
	if _, err := chain.NewVerifier(chaintest.New(chaintest.Config{Name: "other"}).Network, archive); err == nil {
		t.Error("another network took the archive")
	}
}

func TestACandidateHalfJoinsAnAcceptedOne(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	merged := b.Merge(b.At("000"), b.At("001"))
	links := last(b, 4)
	add(t, v, b.Now, chain.Proof{Links: []chain.Link{links[1], links[3]}}, "accepted")
	v.Follow(b.At("111").Prefix.First(), chain.Home)
	add(t, v, b.Now, chain.Proof{Links: []chain.Link{links[0], links[2]}, Checkpoint: b.Checkpoint(merged.Ref)}, "accepted")
	expect(t, v, b.Now, merged, "accepted")
}

func TestInheritIgnoresWhatIsNotNewer(t *testing.T) {
	b := newBuilder()
	old := b.Renew(b.Genesis())
	rival, key := b.Branch().Change(old), b.Renew(old)
	v := b.Verifier(home, chain.Home)
	v.Inherit([]*chain.Key{old.Key, rival.Key})
	expect(t, v, b.Now, old, "retired")
	expect(t, v, b.Now, rival, "retired")
	expect(t, v, b.Now, key, "accepted")
}

func TestKeysThatArriveLateAreAlreadySuperseded(t *testing.T) {
	b := newBuilder()
	zero, one := b.Split(b.Genesis())
	zero, one = b.Accept(zero), b.Ask(one)
	merged := b.Merge(zero, one)
	left, right := b.Split(merged)
	b.Advance(10 * time.Minute)
	left, right = b.Renew(left), b.Renew(right)
	v, prover := b.Verifier(home, chain.Home), b.Prover()

	// The split's other child is known to be older than a head, though not by how much.
	if err := v.Backfill(prover.History(left.Ref)); err != nil {
		t.Fatal(err)
	}
	for _, key := range []chain.Trusted{zero, one, merged} {
		expect(t, v, b.Now, key, "retired")
	}
	sibling, _ := prover.Parents(right.Key)
	expect(t, v, b.Now, sibling[0], "accepted")
	expect(t, v, b.Now.Add(b.Network.Params.Grace), sibling[0], "retired")
}

func TestAClockThatIsSetBackRevivesNoKey(t *testing.T) {
	b, archive := newBuilder(), kv.NewMemory()
	v, first := open(t, b, archive, chain.Home), b.Genesis()
	expect(t, v, v.Clock(b.Now), first, "accepted")
	expect(t, v, v.Clock(first.Expiry(b.Network)), first, "retired")
	expect(t, v, v.Clock(b.Now), first, "retired")
	v = open(t, b, archive, chain.Home)
	expect(t, v, v.Clock(b.Now), first, "retired")
}

func TestOnlyTheAnchorsAnswerToItsOwnChallengeRewindsTheClock(t *testing.T) {
	b, archive := newBuilder(), kv.NewMemory()
	v := open(t, b, archive, chain.Home)
	old, far := b.Split(b.Genesis())
	b.Advance(time.Minute)
	own, then := b.Renew(old), b.Now
	far = renew(b, far, 1)
	catchUp(t, b, b.Prover(), v, own)
	catchUp(t, b, b.Prover(), v, far)
	answer := func(c *chain.Challenge) *chain.Checkpoint { return b.Checkpoint(c.Ref(b.Network)) }
	v.Clock(b.Now.Add(time.Hour))
	earlier := v.Challenge(b.Now, quorum.Hash{1})
	now, ahead := b.Now, v.Clock(b.Now.Add(1000*time.Hour))
	asked, early := v.Challenge(now, quorum.Hash{1}), v.Challenge(then, quorum.Hash{1})
	forged := answer(asked)
	forged.Certificate = b.Certify(own.Roster, own.Roster.Quorum(), chain.CheckpointDigest(b.Network, forged.For))
	for name, try := range map[string]struct {
		challenge *chain.Challenge
		answer    *chain.Checkpoint
	}{
		"no answer":                       {asked, nil},
		"the members' signatures":         {asked, forged},
		"a checkpoint for the own key":    {asked, b.Checkpoint(own.Ref)},
		"the answer to another challenge": {asked, answer(v.Challenge(now, quorum.Hash{2}))},
		"an answer that was kept back":    {earlier, answer(earlier)},
		"a time before an accepted key":   {early, answer(early)},
	} {
		if v.Rewind(try.challenge.Time, try.challenge, try.answer, nil) || !v.Clock(now).Equal(ahead) {
			t.Fatalf("the clock went back on %s", name)
		}
	}
	if !v.Rewind(now, asked, answer(asked), nil) || !open(t, b, archive, chain.Home).Clock(now).Equal(now) {
		t.Error("the clock is still ahead")
	}
}

// Anyone can get a checkpoint, and attach it unasked.
func TestACheckpointForALiveKeyRevivesNoOther(t *testing.T) {
	b := newBuilder()
	v := open(t, b, kv.NewMemory(), chain.Home)
	own, far := b.Split(b.Genesis())
	catchUp(t, b, b.Prover(), v, own)
	catchUp(t, b, b.Prover(), v, far)
	b.Now = far.Expiry(b.Network).Add(-time.Hour)
	own = b.Renew(own)
	catchUp(t, b, b.Prover(), v, own)
	setBack := b.Now
	expect(t, v, v.Clock(b.Now.Add(2*time.Hour)), far, "retired")

	_ = v.Offer(setBack, &chain.Proof{Checkpoint: b.Checkpoint(own.Ref)})
	expect(t, v, v.Clock(setBack), far, "retired")
}
