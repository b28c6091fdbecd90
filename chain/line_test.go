package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func flip(p address.Prefix, bit int) address.Prefix {
	a := p.First()
	a[bit/8] ^= 0x80 >> (bit % 8)
	return a.Prefix(p.Len())
}

// joined returns a verifier as it is after joining: it holds its own ancestry, and every other head without its chain.
func joined(t *testing.T, b *chaintest.Builder, prover *chain.Verifier, archive chain.Archive, own chain.Trusted, reach chain.Reach) *chain.Verifier {
	v := open(t, b, archive, reach)
	v.Follow(own.Prefix.First(), reach)
	proof, _ := prover.Prove(own.Ref, v.Known(everywhere))
	proof.Checkpoint = b.Checkpoint(own.Ref)
	add(t, v, b.Now, proof, "accepted")
	var table []*chain.Key
	for _, head := range b.Heads() {
		table = append(table, head.Key)
	}
	v.Inherit(table)
	return v
}

// untouched checks that the real heads, and no others, are the verifier's, and that they count.
func untouched(t *testing.T, b *chaintest.Builder, v *chain.Verifier) {
	t.Helper()
	same(t, v.Heads(everywhere), b.Heads()...)
	for _, head := range b.Heads() {
		expect(t, v, b.Now, head, "accepted")
	}
}

// The attacker has one section's vouch, and the long-expired keys "0" and "1" of the first split. Every other vouch is honest.
func TestOneFalseVouchAndAnOldQuorumDeposeNoKey(t *testing.T) {
	t.Parallel()
	const depth = 8
	b := newBuilder()
	b.Split(b.Genesis())
	firstSplit := b.Branch()
	b.SplitTo(depth)
	for range 3 {
		b.Advance(7 * 24 * time.Hour)
		b.RenewAll()
	}
	prover, hostile := b.Prover(), b.At("10110100")
	for _, reach := range []chain.Reach{chain.Neighbourhood, chain.Home} {
		for _, own := range b.Heads() {
			// The target puts the hostile section on the way: it is one of its neighbours, in the victim's other half.
			bit := 0
			for bit < depth && own.Prefix.Bit(bit) != hostile.Prefix.Bit(bit) {
				bit++
			}
			if bit == depth || own.Ref == hostile.Ref {
				continue
			}
			target, fake := flip(hostile.Prefix, bit).First(), firstSplit.Branch()
			fake.Now, fake.Links = b.Now, nil
			for range 20 { // to outrun the real generations
				fake.Renew(fake.Head(target))
			}
			for fake.Head(target).Prefix.Len() < depth {
				fake.Split(fake.Head(target))
			}
			trail := slices.Concat([]chain.Vouch{b.Vouch(hostile, fake.Head(target).Ref)}, b.Trail(own.Prefix.First(), hostile.Ref))
			v := joined(t, b, prover, kv.NewMemory(), own, reach)
			add(t, v, b.Now, chain.Proof{Links: fake.Links, Trail: trail}, "confirmed fork")
			if untouched(t, b, v); len(v.Forks())+len(v.Rivals()) == 0 {
				t.Fatalf("section %v has stored no report", own.Prefix)
			}
		}
	}
}

// The same vouch, with only the first key's quorum, which after "network init" is one person.
func TestOneFalseVouchAndTheFounderFreezeNoSection(t *testing.T) {
	b := newBuilder()
	founding := b.Branch()
	b.SplitTo(4)
	b.Advance(7 * 24 * time.Hour)
	b.RenewAll()
	hostile, own, archive := b.At("1000"), b.At("0000"), kv.NewMemory()
	v := joined(t, b, b.Prover(), archive, own, chain.Neighbourhood)
	founding.Now = b.Now
	_, one := founding.Split(founding.Genesis())
	_, key := founding.Split(one)
	trail := []chain.Vouch{b.Vouch(hostile, key.Ref), b.Vouch(own, hostile.Ref)}
	add(t, v, b.Now, chain.Proof{Links: founding.Links, Trail: trail}, "confirmed fork")
	v = open(t, b, archive, chain.Neighbourhood)
	if untouched(t, b, v); len(v.Forks()) != 1 {
		t.Errorf("%d forks after a restart", len(v.Forks()))
	}
}

// In each case the verifier holds the expired key "1" without its link, and comes to hold the real key "1" of generation 6.
func TestABranchThatStepsOverAKeyIsRefusedWhicheverCameFirst(t *testing.T) {
	for name, c := range map[string]struct {
		length    int
		fakeFirst bool
	}{
		"in the key's own place":           {5, false},
		"beyond the key":                   {9, false},
		"seen first":                       {9, true},
		"longer than the pool":             {1200, false},
		"longer than the pool, seen first": {1200, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder()
			_, old := b.Split(b.Genesis())
			archive, attacker := kv.NewMemory(), b.Branch()
			v := open(t, b, archive, chain.Home)
			v.Inherit([]*chain.Key{b.At("0").Key, old.Key})
			b.Advance(24 * time.Hour)
			genuine := renew(b, old, 5)
			attacker.Now, attacker.Links = b.Now, nil
			for range c.length {
				attacker.Renew(attacker.At("1"))
			}
			fake := attacker.At("1")
			peddle := func() {
				for page := range slices.Chunk(attacker.Links, chain.PageLinks) {
					v.Add(b.Now, &chain.Proof{Links: page})
				}
			}
			if c.fakeFirst {
				peddle()
			}
			v.Inherit([]*chain.Key{genuine.Key})
			if c.fakeFirst {
				v.Add(b.Now, &chain.Proof{Checkpoint: b.Checkpoint(fake.Ref)})
				same(t, v.Heads(old.Prefix), genuine)
			}
			peddle()
			add(t, v, b.Now, chain.Proof{Checkpoint: b.Checkpoint(fake.Ref)}, "confirmed fork")
			v = open(t, b, archive, chain.Home)
			same(t, v.Heads(old.Prefix), genuine)
			expect(t, v, b.Now, genuine, "accepted")
			if rivals := v.Rivals(); len(rivals) != 1 || rivals[0].Held != genuine.Ref {
				t.Errorf("after a restart the reports are %v", rivals)
			}
		})
	}
}

func TestAMergeCannotStepOverAKey(t *testing.T) {
	b := newBuilder()
	zero, one := b.Split(b.Genesis())
	v, attacker := open(t, b, kv.NewMemory(), chain.Home), b.Branch()
	v.Inherit([]*chain.Key{zero.Key, one.Key})
	b.Advance(24 * time.Hour)
	genuine := renew(b, one, 5)
	v.Inherit([]*chain.Key{genuine.Key})
	// The side ending in 0 supplies the generations, and the verifier holds nothing newer there.
	attacker.Links = nil
	fake := attacker.Merge(renew(attacker, zero, 29), one)
	add(t, v, b.Now, chain.Proof{Links: attacker.Links, Checkpoint: b.Checkpoint(fake.Ref)}, "confirmed fork")
	same(t, v.Heads(everywhere), zero, genuine)
}

// Such a key would count for the grace after the head's birth, and its links would make the real ones rivals.
func TestAConfirmedKeyThatAHeadHasOvertakenIsNotAccepted(t *testing.T) {
	b := newBuilder()
	_, old := b.Split(b.Genesis())
	v, attacker := open(t, b, kv.NewMemory(), chain.Home), b.Branch()
	v.Inherit([]*chain.Key{b.At("0").Key, old.Key})
	v.Inherit([]*chain.Key{renew(b, old, 9).Key})
	attacker.Now = b.Now
	fake := attacker.Change(old)
	v.Add(b.Now, &chain.Proof{Links: last(attacker, 1), Checkpoint: b.Checkpoint(fake.Ref)})
	expect(t, v, b.Now, fake, "retired")
}

func TestALongChainIsFetchedAgainIfAKeyInItsDroppedPartIsAccepted(t *testing.T) {
	b := newBuilder()
	middle := renew(b, b.Genesis(), 30)
	key := renew(b, middle, 1200)
	v := open(t, b, kv.NewMemory(), chain.Home)
	for page := range slices.Chunk(b.Links, chain.PageLinks) {
		v.Add(b.Now, &chain.Proof{Links: page})
	}
	v.Inherit([]*chain.Key{middle.Key})
	if catchUp(t, b, b.Prover(), v, key); len(v.Rivals()) > 0 {
		t.Errorf("the real chain is reported: %v", v.Rivals())
	}
}

func TestOnlyTheSoundPartOfATrailIsChecked(t *testing.T) {
	b := newBuilder()
	b.SplitTo(3)
	v, key := b.Verifier(home, chain.Neighbourhood), b.At("111")
	for spoilt := range 4 {
		trail := b.Trail(home, key.Ref)
		if spoilt < len(trail) {
			trail[spoilt].Certificate.Signatures[0][0] ^= 1
		}
		if got := len(v.SoundPart(b.Now, key.Ref, trail).Get()); got != spoilt {
			t.Errorf("with vouch %d spoilt, %d are sound", spoilt, got)
		}
	}
	if got := v.SoundPart(b.Now, b.At("110").Ref, b.Trail(home, key.Ref)).Get(); len(got) > 0 {
		t.Error("a trail is sound for another key")
	}
}

func TestABranchThatCameBeforeAnInheritedKeyIsReported(t *testing.T) {
	for _, length := range []int{10, 1100} {
		b := newBuilder()
		v, _ := eight(t, b, chain.Neighbourhood)
		b.Advance(b.Network.Params.Lifetime)
		former := b.Branch()
		for range length {
			former.Change(former.At("111"))
		}
		for page := range slices.Chunk(last(former, length), chain.PageLinks) {
			add(t, v, b.Now, chain.Proof{Links: page}, "needs a checkpoint")
		}
		v.Inherit([]*chain.Key{renew(b, b.At("111"), 10).Key})
		if len(v.Rivals()) != 1 {
			t.Errorf("a branch of %d links is not reported", length)
		}
	}
}
