package quorum

import (
	"bytes"
	"crypto/sha256"

	edwards "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/lanternet/lanternet/internal/wire"
)

// A process cannot tell that its memory has been copied, and its copies would answer one commitment in different sessions.
// So no share shows s_i itself. Each two signers have a secret in common, from which and from their pads (pad.go) they derive a mask for the session.
// One adds it and the other takes it away. All that a coordinator learns is the sum of the honest signers' s_i,
// which has a fresh nonce in it as long as one of them has not been copied.

// cachedPairs bounds the secrets that a node keeps in common with others. It covers the rosters of several keys.
const cachedPairs = 4 * MaxSeats

// Mask is the point of what two signers mask their shares with. It lets a share be checked, and unmasks nothing.
type Mask [32]byte

// Code implements the canonical encoding.
func (m *Mask) Code(c *wire.Coder) { c.Fixed(m[:]) }

// adds reports whether a signer adds the mask that it has in common with another, who then takes it away.
func adds(signer, other PublicKey) bool { return bytes.Compare(signer[:], other[:]) < 0 }

// pair returns the secret that two keys have in common, by Diffie and Hellman.
func (c curve) pair(secret *Secret, other PublicKey) [32]byte {
	common, _ := secret.pairs.get(other, func() ([32]byte, bool) {
		var product [32]byte
		if point, ok := c.point(other); ok { // if it is no key, no session has it
			cleared := edwards.NewEdwardsPoint().MulByCofactor(point)
			product = encodePoint(edwards.NewEdwardsPoint().Mul(cleared, secret.private()))
		}
		low, high := secret.Public(), other
		if !adds(low, high) {
			low, high = high, low
		}
		hash := hashWide("lanternet/1/musig2/pair", low[:], high[:], product[:])
		return [32]byte(hash[:]), true
	})
	return common
}

// mask returns what a signer adds to its share for another's sake. The session is named by its b, which hashes all of it.
func (c curve) mask(secret *Secret, other PublicKey, b *scalar.Scalar) *scalar.Scalar {
	if other == secret.Public() {
		return scalar.New()
	}
	session, common := useOf(secret, b).session, c.pair(secret, other)
	low, high := secret.pads.with(other)
	const tag = "lanternet/1/musig2/signers-mask/session"
	text := append(append(make([]byte, 0, len(tag)+4*len(common)), tag...), common[:]...)
	bits := sha256.Sum256(append(append(append(text, low[:]...), high[:]...), session[:]...))
	// The group's order exceeds 2^252 by less than 2^125, so 252 bits are as good as a uniform scalar.
	bits[31] &= 0x0f
	mask, _ := scalar.NewFromBits(bits[:]) // the length is right
	if !adds(secret.Public(), other) {
		mask.Neg(mask)
	}
	return mask
}

// use names one signer's masks in one session.
type use struct {
	signer  PublicKey
	session [32]byte
}

func useOf(secret *Secret, b *scalar.Scalar) use {
	u := use{signer: secret.Public()}
	_ = b.ToBytes(u.session[:]) // the length is right
	return u
}

func (c curve) Masks(secret *Secret, s *Session) []Mask {
	_, b, _, ok := c.binding(s)
	if !ok {
		return nil
	}
	masks := make([]Mask, len(s.Signers))
	for i, other := range s.Signers {
		mask := scalar.New()
		if used := s.used[useOf(secret, b)]; used != nil {
			mask.Set(&used[i])
		} else {
			mask = c.mask(secret, other, b)
		}
		if !adds(secret.Public(), other) {
			mask.Neg(mask) // so that both show the same point
		}
		masks[i] = times(mask)
	}
	return masks
}

// sumMasks returns the point of all that a signer says it has added to its share.
func sumMasks(s *Session, signer PublicKey, masks []Mask) (*edwards.EdwardsPoint, bool) {
	if len(masks) != len(s.Signers) {
		return nil, false
	}
	sum := edwards.NewEdwardsPoint().Identity()
	for i, other := range s.Signers {
		switch point, ok := decodePoint(masks[i][:]); {
		case !ok:
			return nil, false
		case other == signer:
		case adds(signer, other):
			sum.Add(sum, point)
		default:
			sum.Sub(sum, point)
		}
	}
	return sum, true
}
