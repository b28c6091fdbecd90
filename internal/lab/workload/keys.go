package workload

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/lanternet/lanternet/quorum"
)

const (
	// An Ed25519 scalar has no bits set but 3 to 254, which is 21 digits of 12.
	lowBits, digits, digitBits = 3, 21, 12
	// keyBatch keys share one inversion.
	keyBatch = 256
	// manyKeys is where a keyTable begins to pay for itself.
	manyKeys = 1 << 13
)

// keyTable holds the multiples of the base point for each digit. It gives the same public keys as
// quorum.NewSecret in about half the time, which it does not keep constant: the lab's secrets are no secret.
type keyTable [digits][1 << digitBits]edwards25519.Point

func newKeyTable() *keyTable {
	t, unit := new(keyTable), edwards25519.NewGeneratorPoint()
	for range lowBits {
		unit.Add(unit, unit)
	}
	for d := range t {
		sum := edwards25519.NewIdentityPoint()
		for i := range t[d] {
			t[d][i].Set(sum)
			sum.Add(sum, unit)
		}
		unit = sum
	}
	return t
}

// point multiplies the base point by a seed's scalar, as RFC 8032 derives it.
func (t *keyTable) point(seed [32]byte, p *edwards25519.Point) {
	scalar := sha512.Sum512(seed[:])
	scalar[31] |= 1 << 6
	var terms [digits]edwards25519.Point // fetched together, since each is a miss in the processor's cache
	for d := range t {
		bit := lowBits + d*digitBits
		at := scalar[bit/8:]
		digit := (int(at[0]) | int(at[1])<<8 | int(at[2])<<16) >> (bit % 8) & (1<<digitBits - 1)
		terms[d].Set(&t[d][digit])
	}
	p.Set(&terms[0])
	for d := 1; d < digits; d++ {
		p.Add(p, &terms[d])
	}
}

// fill sets the key of each identity from its seed. A nil table does it the usual way.
func (t *keyTable) fill(ids []Identity) {
	if t == nil {
		for i := range ids {
			ids[i].Key = quorum.NewSecret(ids[i].Seed).Public()
		}
		return
	}
	// Each point must be divided by its Z. The inverse of their product gives all of theirs.
	points, before := make([]edwards25519.Point, len(ids)), make([]field.Element, len(ids))
	product := new(field.Element).One()
	for i := range ids {
		t.point(ids[i].Seed, &points[i])
		_, _, z, _ := points[i].ExtendedCoordinates()
		before[i].Set(product)
		product.Multiply(product, z)
	}
	product.Invert(product)
	for i := len(ids) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		inverse := before[i].Multiply(&before[i], product)
		product.Multiply(product, z)
		ids[i].Key = quorum.PublicKey(y.Multiply(y, inverse).Bytes())
		ids[i].Key[31] |= byte(x.Multiply(x, inverse).IsNegative() << 7)
	}
}
