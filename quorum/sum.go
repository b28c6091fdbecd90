package quorum

import (
	"crypto/sha256"
	"sync/atomic"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/lanternet/lanternet/internal/wire"
)

// cachedPlainSums bounds the plain sums remembered, at up to 1 KB each. It is for a
// section's own signers and its regular correspondents'. A stranger's cost little with a Hint.
const cachedPlainSums = 256

// Summed returns the domain in which a joint key is the plain sum of the signers' keys, as in
// FROST3 (Ruffing and others, CCS 2022) with every signer needed. That is far less work for a
// verifier that has not met them before.
//
// One key could then be chosen to cancel the others. So it is sound only for a roster
// that is known to be genuine, and whose members were each admitted on a proof of possession.
func (d Domain) Summed() Domain {
	if cosigner, ok := d.Cosigner(); ok {
		d.Scheme = cosigner.Summed()
	}
	return d
}

func (c curve) Summed() Scheme {
	c.summed = true
	return c
}

// Possessed reports whether proof is from somebody who holds the secret of key, which is therefore
// not made out of others. The digest must name the key, and have a purpose of its own.
func (d Domain) Possessed(key PublicKey, digest Hash, proof Signature) bool {
	return d.Signed(key, digest, proof)
}

// Hint is the x coordinates of some signers' keys, which their encoding leaves out. Finding them is
// nearly all the work of a plain sum, and checking them is next to none. A hint never changes a verdict.
type Hint []byte

const coordinateSize = 32

// Code implements the canonical encoding.
func (h *Hint) Code(c *wire.Coder) { c.Bytes((*[]byte)(h), MaxSeats*coordinateSize) }

// Hint returns what would spare others the work of adding up some keys, if this node has had
// to do that work and has not passed it on yet. Otherwise they most likely have the sum already.
func (d Domain) Hint(signers []PublicKey) Hint {
	if s, ok := d.Scheme.(Shortcuts); ok {
		return s.Hint(signers)
	}
	return nil
}

func (c curve) Hint(signers []PublicKey) Hint {
	if sum, ok := c.plainSums.peek(nameOf(signers)); ok {
		if hint := sum.hint.Swap(nil); hint != nil {
			return *hint
		}
	}
	return nil
}

// TakeHint adds up some keys, ready for their certificate, unless the hint is wrong.
func (d Domain) TakeHint(signers []PublicKey, hint Hint) {
	if s, ok := d.Scheme.(Shortcuts); ok {
		s.TakeHint(signers, hint)
	}
}

func (c curve) TakeHint(signers []PublicKey, hint Hint) {
	if len(hint) == len(signers)*coordinateSize {
		c.plainSums.get(nameOf(signers), func() (*plainSum, bool) {
			key, ok := addKeys(signers, hint)
			return &plainSum{key: key}, ok
		})
	}
}

type plainSum struct {
	key  PublicKey
	hint atomic.Pointer[Hint]
}

func (c curve) plainSum(keys []PublicKey) (PublicKey, bool) {
	sum, ok := c.plainSums.get(nameOf(keys), func() (sum *plainSum, ok bool) {
		sum = new(plainSum)
		if hint, found := findHint(keys); found {
			sum.hint.Store(&hint)
			sum.key, ok = addKeys(keys, hint)
		}
		return sum, ok
	})
	return sum.key, ok
}

func nameOf(keys []PublicKey) [32]byte {
	text := make([]byte, 0, MaxSeats*len(PublicKey{}))
	for i := range keys {
		text = append(text, keys[i][:]...)
	}
	return sha256.Sum256(text)
}

// findHint takes a square root for each key, and fails if one is not a point.
func findHint(keys []PublicKey) (Hint, bool) {
	hint := make(Hint, 0, len(keys)*coordinateSize)
	for i := range keys {
		var point edwards25519.Point
		if _, err := point.SetBytes(keys[i][:]); err != nil {
			return nil, false
		}
		x, _, _, _ := point.ExtendedCoordinates() // Z is 1, and addKeys would notice if it were not
		hint = append(hint, x.Bytes()...)
	}
	return hint, true
}

// addKeys fails unless the hint has just the x coordinates that ZIP-215 would find.
// For each y the curve has only x and -x, and a key's last bit says which.
func addKeys(keys []PublicKey, hint Hint) (PublicKey, bool) {
	var x, y, t, zero field.Element
	var point edwards25519.Point
	sum, one := edwards25519.NewIdentityPoint(), new(field.Element).One()
	for i := range keys {
		_, _ = x.SetBytes(hint[i*coordinateSize:][:coordinateSize]) // the lengths are right
		_, _ = y.SetBytes(keys[i][:])
		if x.IsNegative() != int(keys[i][31]>>7) && x.Equal(&zero) == 0 {
			return PublicKey{}, false
		}
		if _, err := point.SetExtendedCoordinates(&x, &y, one, t.Multiply(&x, &y)); err != nil {
			return PublicKey{}, false
		}
		sum.Add(sum, &point)
	}
	return PublicKey(sum.Bytes()), true
}
