package quorum_test

import (
	"crypto/sha512"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/lanternet/lanternet/quorum"
)

// crafter makes signatures that no honest signer would, with another library than the one under test.
type crafter struct {
	*rand.Rand
	small   []*edwards25519.Point // the eight points of small order
	spelt   [][32]byte            // every spelling of them, canonical or not
	secrets []*edwards25519.Scalar
}

func newCrafter(t *testing.T) *crafter {
	t.Helper()
	c := &crafter{Rand: rand.New(rand.NewPCG(215, 0))}
	var order8 quorum.Hash
	err := order8.UnmarshalText([]byte("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
	generator, errPoint := new(edwards25519.Point).SetBytes(order8[:])
	if err := errors.Join(err, errPoint); err != nil {
		t.Fatal(err)
	}
	ys := [][32]byte{{}, {}} // p and p + 1
	for i := range ys {
		ys[i] = [32]byte(slices.Concat([]byte{0xed + byte(i)}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for p := edwards25519.NewIdentityPoint(); len(c.small) < 8; p = new(edwards25519.Point).Add(p, generator) {
		c.small, ys = append(c.small, p), append(ys, [32]byte(p.Bytes()))
	}
	for _, y := range ys {
		for range 2 {
			if y[31] ^= 0x80; !slices.Contains(c.spelt, y) {
				c.spelt = append(c.spelt, y)
			}
		}
	}
	if len(c.spelt) != 14 {
		t.Fatalf("%d spellings, where ZIP-215 has 14", len(c.spelt))
	}
	c.secrets = []*edwards25519.Scalar{c.scalar(), c.scalar(), c.scalar()}
	return c
}

func reduce(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(parts...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(sum[:]) // the length is right
	return s
}

func (c *crafter) scalar() *edwards25519.Scalar { return reduce(big.NewInt(c.Int64()).Bytes()) }

// point returns a secret and its public point: a plain one, one with a part of small order, or only such a part.
func (c *crafter) point(x *edwards25519.Scalar) (*edwards25519.Scalar, [32]byte) {
	p := new(edwards25519.Point).ScalarBaseMult(x)
	switch c.IntN(4) {
	case 0:
		return edwards25519.NewScalar(), c.spelt[c.IntN(len(c.spelt))]
	case 1:
		p.Add(p, c.small[c.IntN(len(c.small))])
	}
	return x, [32]byte(p.Bytes())
}

// company returns good signatures in runs by one key, with keys that come back.
func (c *crafter) company(size int) (all []quorum.Signed) {
	x, key := c.point(c.secrets[0])
	for range size {
		if c.IntN(3) == 0 {
			x, key = c.point(c.secrets[c.IntN(len(c.secrets))])
		}
		r, commitment := c.point(c.scalar())
		digest := quorum.Hash(c.scalar().Bytes())
		s := edwards25519.NewScalar().MultiplyAdd(reduce(commitment[:], key[:], digest[:]), x, r)
		all = append(all, quorum.Signed{Key: key, Digest: digest, Signature: quorum.Signature(append(commitment[:], s.Bytes()...))})
	}
	return all
}

func shift(one *quorum.Signed, by *edwards25519.Scalar) {
	s, _ := edwards25519.NewScalar().SetCanonicalBytes(one.Signature[32:]) // it is a good signature's
	copy(one.Signature[32:], s.Add(s, by).Bytes())
}

// spoil changes a signature, and perhaps its neighbour. Under a key of small order some changes do no harm.
func (c *crafter) spoil(one, neighbour *quorum.Signed) {
	switch c.IntN(8) {
	case 0:
		one.Signature[c.IntN(64)] ^= 1 << c.IntN(8)
	case 1:
		one.Key[c.IntN(32)] ^= 1 << c.IntN(8)
	case 2:
		one.Digest[c.IntN(32)] ^= 1 << c.IntN(8)
	case 3: // it joins the neighbour's run
		one.Key = neighbour.Key
	case 4: // it is checked under the neighbour's key, if the end of a run is missed
		*one = *neighbour
		one.Key = quorum.PublicKey(new(edwards25519.Point).ScalarBaseMult(c.scalar()).Bytes())
	case 5: // errors that cancel under equal weights
		by := c.scalar()
		shift(one, by)
		shift(neighbour, by.Negate(by))
	case 6:
		one.Signature, neighbour.Signature = neighbour.Signature, one.Signature
	case 7: // the same s, plus the order of the group
		order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
		s := one.Signature[32:]
		slices.Reverse(s)
		slices.Reverse(order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s))
	}
}

// good is ZIP-215's rule: 8(sG - cK - R) = 0.
func good(one quorum.Signed) bool {
	key, errKey := new(edwards25519.Point).SetBytes(one.Key[:])
	r, errR := new(edwards25519.Point).SetBytes(one.Signature[:32])
	s, errS := edwards25519.NewScalar().SetCanonicalBytes(one.Signature[32:])
	if errors.Join(errKey, errR, errS) != nil {
		return false
	}
	p := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(reduce(one.Signature[:32], one.Key[:], one.Digest[:]), key.Negate(key), s)
	return p.MultByCofactor(p.Subtract(p, r)).Equal(edwards25519.NewIdentityPoint()) == 1
}

func TestAllSignedAgreesWithAnotherLibraryInAnyCompany(t *testing.T) {
	c, domain, verdicts := newCrafter(t), quorum.Domain{Scheme: quorum.Ed25519()}, map[bool]int{}
	const trials = 1000
	for trial := range trials {
		size := 2 + c.IntN(8)
		if trial%50 == 0 { // a long sum is worked out by another method
			size = 150 + c.IntN(900)
		}
		all := c.company(size)
		if !domain.AllSigned(all) {
			t.Fatalf("trial %d: %d good signatures were refused", trial, size)
		}
		i := c.IntN(size)
		one, neighbour := &all[i], &all[(i+size-1+2*c.IntN(2))%size]
		c.spoil(one, neighbour)
		want := good(*one) && good(*neighbour)
		alone := domain.Signed(one.Key, one.Digest, one.Signature) && domain.Signed(neighbour.Key, neighbour.Digest, neighbour.Signature)
		if together := domain.AllSigned(all); alone != want || together != want {
			t.Fatalf("trial %d: %v alone and %v at %d of %d, want %v", trial, alone, together, i, size, want)
		}
		verdicts[want]++
	}
	if t.Log(verdicts); verdicts[true] == 0 || verdicts[false] < trials/2 {
		t.Error("the changes were too harmless, or never so")
	}
}
