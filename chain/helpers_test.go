package chain_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The attacks on a verifier are in internal/vectors, which also publishes them.

var (
	home       address.Address
	everywhere address.Prefix
)

// counter is a cheap stand-in for Ed25519 that counts the certificates it checks.
type counter struct{ checks int }

func stamp(key quorum.PublicKey, digest quorum.Hash) (s quorum.Signature) {
	sum := sha256.Sum256(append(key[:], digest[:]...))
	copy(s[:], sum[:])
	return s
}

func (*counter) Sign(secret *quorum.Secret, digest quorum.Hash) quorum.Signature {
	return stamp(secret.Public(), digest)
}

func (c *counter) Verify(digest quorum.Hash, keys []quorum.PublicKey, signatures []quorum.Signature) bool {
	c.checks++
	return slices.EqualFunc(keys, signatures, func(k quorum.PublicKey, s quorum.Signature) bool { return s == stamp(k, digest) })
}

func newBuilder() *chaintest.Builder { return chaintest.New(chaintest.Config{Scheme: new(counter)}) }

// cost returns how many certificates f checks.
func cost(b *chaintest.Builder, f func()) int {
	c := b.Network.Scheme.(*counter)
	before := c.checks
	f()
	return c.checks - before
}

// tester is what testing and rapid have in common.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

func open(t tester, b *chaintest.Builder, archive chain.Archive, reach chain.Reach) *chain.Verifier {
	t.Helper()
	v, err := chain.NewVerifier(b.Network, archive)
	if err != nil {
		t.Fatalf("%v", err)
	}
	v.Follow(home, reach)
	return v
}

func verdict(err error) string {
	var missing *chain.MissingError
	var fork *chain.ForkError
	switch {
	case err == nil:
		return "accepted"
	case errors.As(err, &missing) && missing.Links:
		return "needs links"
	case missing != nil && missing.Checkpoint:
		return "needs a checkpoint"
	case missing != nil:
		return "needs a trail"
	case errors.As(err, &fork) && fork.Confirmed:
		return "confirmed fork"
	case fork != nil:
		return "fork"
	case errors.Is(err, chain.ErrRetired):
		return "retired"
	case errors.Is(err, chain.ErrInvalid):
		return "invalid"
	}
	return err.Error()
}

func add(t tester, v *chain.Verifier, now time.Time, proof chain.Proof, want string) []chain.Trusted {
	t.Helper()
	heads, err := v.Add(now, &proof)
	if verdict(err) != want {
		t.Fatalf("Add: %s (%v), want %s", verdict(err), err, want)
	}
	return heads
}

func expect(t tester, v *chain.Verifier, now time.Time, key chain.Trusted, want string) {
	t.Helper()
	if _, err := v.Key(now, key.Ref); verdict(err) != want {
		t.Fatalf("key %v: %s, want %s", key.Ref, verdict(err), want)
	}
}

func refs(keys []chain.Trusted) (refs []chain.Ref) {
	for _, key := range keys {
		refs = append(refs, key.Ref)
	}
	return refs
}

func same(t tester, got []chain.Trusted, want ...chain.Trusted) {
	t.Helper()
	if !slices.Equal(refs(got), refs(want)) {
		t.Fatalf("got keys %v, want %v", refs(got), refs(want))
	}
}

func prefixes(keys []chain.Trusted) string {
	var names []string
	for _, key := range keys {
		names = append(names, key.Prefix.String())
	}
	return strings.Join(names, " ")
}

// renew makes n renewals, an hour apart.
func renew(b *chaintest.Builder, key chain.Trusted, n int) chain.Trusted {
	for range n {
		b.Advance(time.Hour)
		key = b.Renew(key)
	}
	return key
}

// catchUp fetches pages until v trusts key, and returns the links that it took.
// Each page bears a checkpoint for the home section, or else a trail. The
// verifier's answers pass through the encoding, as they would on the wire.
func catchUp(t tester, b *chaintest.Builder, prover, v *chain.Verifier, key chain.Trusted, between ...func()) (links []chain.Link) {
	t.Helper()
	around := key.Prefix
	for range 100 {
		if _, err := v.Key(b.Now, key.Ref); err == nil {
			return links
		}
		known := v.Known(around)
		proof, ok := prover.Prove(key.Ref, *reread(t, &known))
		if !ok {
			t.Fatalf("no proof of %v", key.Ref)
		}
		if proof.Widen != nil {
			around = *proof.Widen
			continue
		}
		if proof.Trail = b.Trail(home, key.Ref); proof.Trail == nil {
			proof.Checkpoint = b.Checkpoint(key.Ref)
		}
		if _, err := v.Add(b.Now, reread(t, &proof)); errors.Is(err, chain.ErrInvalid) {
			t.Fatalf("a good page is refused: %v", err)
		}
		if v.Unseconded(b.Now, key.Ref) {
			if _, err := v.Add(b.Now, &chain.Proof{Trail: b.SecondTrail(home, key.Ref)}); errors.Is(err, chain.ErrInvalid) {
				t.Fatalf("the second trail is refused: %v", err)
			}
		}
		page, _ := prover.Sift(proof.Links)
		links = append(links, page...)
		for _, f := range between {
			f()
		}
	}
	t.Fatalf("paging to %v does not end", key.Ref)
	return nil
}

func reread[T any, P interface {
	*T
	wire.Value
}](t tester, v P) P {
	t.Helper()
	again := P(new(T))
	if err := wire.Decode(wire.Encode(v), again); err != nil {
		t.Fatalf("%v", err)
	}
	return again
}

// mend fills the gaps behind a key.
func mend(t tester, prover, v *chain.Verifier, key chain.Trusted) {
	t.Helper()
	for range 100 {
		gap, ok := v.Gap(key.Ref)
		if !ok {
			return
		}
		if err := v.Backfill(prover.History(gap)); err != nil {
			t.Fatalf("%v", err)
		}
	}
	t.Fatalf("the gap behind %v does not close", key.Ref)
}

// dump returns all of an archive.
func dump(archive *kv.Memory) string {
	var all strings.Builder
	archive.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		fmt.Fprintf(&all, "%x=%x\n", key, value)
		return true
	})
	return all.String()
}
