package chain_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// everyKind returns a verifier's archive, and links of every kind for a distant section, all of which key needs.
func everyKind(t testing.TB, b *chaintest.Builder) (archive *kv.Memory, key chain.Trusted, links []chain.Link) {
	_, archive = eight(t, b, chain.Home)
	start := len(b.Links)
	key = b.Renew(b.Merge(b.Split(b.Change(b.At("111")))))
	return archive, key, b.Links[start:]
}

func TestCorruptingAnyByteOfAProof(t *testing.T) {
	b := chaintest.New(chaintest.Config{Seats: 2})
	archive, key, links := everyKind(t, b)
	before := dump(archive)
	for name, good := range map[string]chain.Proof{
		"trail":      {Links: links, Trail: b.Trail(home, key.Ref)},
		"checkpoint": {Links: links, Checkpoint: b.Checkpoint(key.Ref)},
	} {
		encoded, verdicts := wire.Encode(&good), map[string]int{}
		for i := range encoded {
			bad, proof := bytes.Clone(encoded), new(chain.Proof)
			if bad[i] ^= 1 << (i % 8); wire.Decode(bad, proof) != nil {
				verdicts["malformed"]++
				continue
			}
			copied := archive.Clone()
			v := open(t, b, copied, chain.Home)
			heads, err := v.Add(b.Now, proof)
			verdicts[verdict(err)]++
			if err == nil || len(heads) > 0 || dump(copied) != before {
				t.Fatalf("%s, byte %d: %v, with %d new heads", name, i, err, len(heads))
			}
			if verdict(err) == "invalid" && len(v.Known(everywhere).Tips) > 0 {
				t.Fatalf("%s, byte %d: an invalid proof left candidates", name, i)
			}
			if i%16 == 0 {
				same(t, add(t, v, b.Now, good, "accepted"), key)
			}
		}
		t.Logf("%s: %d bytes: %v", name, len(encoded), verdicts)
	}
}

func TestAnInvalidProofUndoesEvenItsFollowedLinks(t *testing.T) {
	b := newBuilder()
	v, archive := eight(t, b, chain.Home)
	before := dump(archive)
	b.Renew(b.At("000"))
	key := b.Renew(b.At("111"))
	trail := b.Trail(home, key.Ref)
	trail[1].Certificate = trail[0].Certificate
	add(t, v, b.Now, chain.Proof{Links: last(b, 2), Trail: trail}, "invalid")
	add(t, v, b.Now, chain.Proof{Links: slices.Repeat(last(b, 2), chain.PageLinks)}, "invalid")
	if dump(archive) != before {
		t.Fatal("the archive changed")
	}
}

func TestCorruptingAnyByteOfAStep(t *testing.T) {
	b := chaintest.New(chaintest.Config{Seats: 2})
	_, key, _ := everyKind(t, b)
	steps, archive := b.Prover().History(key.Ref), kv.NewMemory()
	v := open(t, b, archive, chain.Home)
	v.Inherit([]*chain.Key{key.Key})
	before, encoded := dump(archive), wire.Encode(&steps[2])
	for i := range encoded {
		bad, step := bytes.Clone(encoded), chain.Step{}
		if bad[i] ^= 1 << (i % 8); wire.Decode(bad, &step) != nil {
			continue
		}
		if err := v.Backfill([]chain.Step{steps[0], steps[1], step}); verdict(err) != "invalid" || dump(archive) != before {
			t.Fatalf("byte %d: %v", i, err)
		}
	}
}

func TestABadCertificateDoesNotReplaceAGoodOne(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	key := b.Renew(b.At("111"))
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "needs a trail")
	add(t, v, b.Now, chain.Proof{Links: []chain.Link{{Statement: b.Last().Statement}}, Trail: b.Trail(home, key.Ref)}, "accepted")
	if link, _ := v.Successor(b.Last().Parent); link.Certificate.Signers != b.Last().Certificate.Signers {
		t.Error("the unchecked certificate was archived")
	}
}

func TestBackfillTakesOnlyAncestors(t *testing.T) {
	b := newBuilder()
	v, attacker := b.Verifier(home, chain.Home), b.Branch()
	fake := attacker.Renew(attacker.Change(b.Genesis()))
	if err := v.Backfill(attacker.Prover().History(fake.Ref)); verdict(err) != "invalid" {
		t.Errorf("got %v", err)
	}
	same(t, v.Heads(everywhere), b.Genesis())
}

// FuzzAdd takes every signature as good, except those of the followed key and
// the anchors. Whatever all others sign, no head may move.
func FuzzAdd(f *testing.F) {
	b := newBuilder()
	archive, key, links := everyKind(f, b)
	trail := b.Trail(home, key.Ref)
	f.Add(wire.Encode(&chain.Proof{Links: links[:4]}), wire.Encode(&chain.Proof{Links: links[4:], Trail: trail}))
	f.Add(wire.Encode(&chain.Proof{Checkpoint: b.Checkpoint(key.Ref)}), wire.Encode(&chain.Proof{Links: links}))
	b.Network.Scheme = gullible{b.Network.Scheme.(*counter), slices.Concat(b.At("000").Roster, b.Network.Latest().Signers())}
	before := open(f, b, archive, chain.Home).Heads(everywhere)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		copied := archive.Clone()
		v := open(t, b, copied, chain.Home)
		for _, data := range [][]byte{first, second} {
			if proof := new(chain.Proof); wire.Decode(data, proof) == nil {
				v.Add(b.Now, proof)
			}
		}
		same(t, open(t, b, copied, chain.Home).Heads(everywhere), before...)
	})
}

type gullible struct {
	*counter
	silent quorum.Roster
}

func (g gullible) Verify(_ quorum.Hash, keys []quorum.PublicKey, _ []quorum.Signature) bool {
	return !slices.ContainsFunc(keys, g.silent.Has)
}
