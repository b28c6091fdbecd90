package quorum

import (
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/lanternet/lanternet/internal/wire"
)

// cachedPlainSums bounds the plain sums remembered, at up to 1 KB each. It is for a
// section's own signers and its regular correspondents'. A stranger's cost little with a Hint.
const cachedPlainSums = 256

// Summed returns the domain in which a joint key is the plain sum of the signers' keys. That is far
// less work for a verifier that has not met them before.
//
// One key could then be chosen to cancel the others. So the plain sum is sound only for a roster that is known to be
// genuine, and for signers that were each admitted on a proof of possession. Any other signers keep MuSig2: see For.
//
// Keys are added as in SpeedyMuSig (Crites, Komlo and Maller, ePrint 2021/1375), and nonces as in MuSig2.
// No published proof covers that mixture: docs/security.md says exactly how it differs from each.
func (d Domain) Summed() Domain {
	d.summed = true
	return d
}

// For returns the scheme by which some keys sign jointly, and what they sign to certify a digest. It fails if the
// domain's scheme cannot sign jointly. No key of d.Unproven enters a plain sum.
//
// A plain sum does not fix whose it is, since hostile keys can add up to nothing, so the signers are named in what they
// sign. That also puts them in the nonces' coefficient b, as FROST3 does. MuSig2's joint key already names them.
func (d Domain) For(signers []PublicKey, digest Hash) (Cosigner, Hash, bool) {
	cosigner, able := d.Cosigner()
	if !able || !d.SumsPlainly(signers) {
		return cosigner, digest, able
	}
	const tag = "lanternet/1/summed"
	text := append(make([]byte, 0, len(tag)+(MaxSeats+1)*len(digest)), tag...)
	for i := range signers {
		text = append(text, signers[i][:]...)
	}
	return cosigner.Summed().(Cosigner), sha256.Sum256(append(text, digest[:]...)), true
}

// SumsPlainly reports whether the joint key of some signers is their plain sum.
func (d Domain) SumsPlainly(signers []PublicKey) bool {
	return d.summed && !slices.ContainsFunc(signers, d.Unproven.Has)
}

func (c curve) Summed() Scheme {
	c.summed = true
	return c
}

// Sound reports whether a key could be an honest node's: a point of the group's prime order, in its one
// spelling. Anybody can sign for a point of small order, and adding one to a key makes another with the same secret.
func (k PublicKey) Sound() bool {
	point, ok := decodePoint(k[:])
	return ok && encodePoint(point) == k && !point.IsSmallOrder() && point.IsTorsionFree()
}

// Possessed reports whether proof is from somebody who holds the secret of a sound key, which is therefore
// not made out of others. The digest must name the key, and have a purpose of its own.
func (d Domain) Possessed(key PublicKey, digest Hash, proof Signature) bool {
	return d.Signed(key, digest, proof) && key.Sound()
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
