package spec

// This file follows section 3 of docs/protocol.md.

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	ed "filippo.io/edwards25519"
)

// Quorum is more than two thirds of n members.
func Quorum(n int) int { return 2*n/3 + 1 }

// Witnesses is more than a third of n members.
func Witnesses(n int) int { return n/3 + 1 }

// Certificate is the signatures of some seats, as a list or jointly.
type Certificate struct {
	Seats      uint32
	Joint      bool
	Stated     []byte // the joint key, if it is stated
	Signatures []byte
}

func (d *Decoder) certificate() Certificate {
	v := d.uint(1<<34 - 1)
	d.need(v>>32 != 2, "certificate form")
	c := Certificate{Seats: uint32(v), Joint: v>>32 != 0}
	if v>>32 == 3 {
		c.Stated = d.take(32)
	}
	if c.Joint {
		c.Signatures = d.take(64)
	} else {
		c.Signatures = d.take(64 * bits.OnesCount32(c.Seats))
	}
	return c
}

// keySum says how the signers' keys make a joint key.
type keySum int

const (
	weighted keySum = iota // MuSig2's: for links, checkpoints and tables
	plain                  // for attestations and vouches, unless a founder signs
)

// attesting returns how the keys of an attestation's or a vouch's signers add up.
func (k *Key) attesting(c Certificate) keySum {
	for _, member := range seated(k.Roster, uint64(c.Seats)) {
		if slices.Contains(k.network.Founders, member) {
			return weighted
		}
	}
	return plain
}

// good reports whether enough members of a roster have signed a digest.
func (c Certificate) good(roster []Hash, enough int, digest Hash, sum keySum) bool {
	if bits.Len32(c.Seats) > len(roster) || bits.OnesCount32(c.Seats) < enough {
		return false
	}
	var keys [][]byte
	for _, member := range seated(roster, uint64(c.Seats)) {
		keys = append(keys, member[:])
	}
	if c.Joint {
		form := fmt.Appendln(nil, sum, len(keys), len(c.Stated))
		verify := func() bool { return c.verifyJoint(keys, digest, sum) }
		return remembered(verify, form, digest[:], cat(keys...), c.Stated, c.Signatures)
	}
	for i, key := range keys {
		if !signed(Hash(key), digest, c.Signatures[64*i:64*i+64]) {
			return false
		}
	}
	return true
}

func (c Certificate) verifyJoint(keys [][]byte, digest Hash, sum keySum) bool {
	if sum == plain {
		digest = sha256.Sum256(cat([]byte("lanternet/1/summed"), cat(keys...), digest[:]))
	}
	list := sha512.Sum512(cat([]byte("lanternet/1/musig2/list"), cat(keys...)))
	joint := ed.NewIdentityPoint()
	for _, key := range keys {
		p, err := new(ed.Point).SetBytes(key)
		if err != nil {
			return false
		}
		if sum == weighted {
			p.ScalarMult(scalar([]byte("lanternet/1/musig2/key"), list[:], key), p)
		}
		joint.Add(joint, p)
	}
	if c.Stated == nil {
		return zip215(joint.Bytes(), digest, c.Signatures)
	}
	stated, err := new(ed.Point).SetBytes(c.Stated)
	return err == nil && near(stated, joint) && zip215(c.Stated, digest, c.Signatures)
}

// verdicts holds the outcome of each verification, by the hash of its inputs. Every member of a section serves the
// same signatures, so most come many times.
var verdicts sync.Map

func remembered(verify func() bool, inputs ...[]byte) bool {
	id := sha256.Sum256(cat(inputs...))
	verdict, known := verdicts.Load(id)
	if !known {
		verdict = verify()
		verdicts.Store(id, verdict)
	}
	return verdict.(bool)
}

func signed(key, digest Hash, signature []byte) bool {
	return remembered(func() bool { return zip215(key[:], digest, signature) }, key[:], digest[:], signature)
}

// zip215 verifies one signature: 8(SB - kA - R) = 0.
func zip215(key []byte, digest Hash, signature []byte) bool {
	a, errA := new(ed.Point).SetBytes(key)
	r, errR := new(ed.Point).SetBytes(signature[:32])
	s, errS := ed.NewScalar().SetCanonicalBytes(signature[32:])
	if errA != nil || errR != nil || errS != nil {
		return false
	}
	return near(new(ed.Point).VarTimeDoubleScalarBaseMult(scalar(signature[:32], key, digest[:]), a.Negate(a), s), r)
}

// near reports whether 8(p - q) = 0.
func near(p, q *ed.Point) bool {
	difference := new(ed.Point).Subtract(p, q)
	return difference.MultByCofactor(difference).Equal(ed.NewIdentityPoint()) == 1
}

func scalar(parts ...[]byte) *ed.Scalar {
	sum := sha512.Sum512(cat(parts...))
	s, _ := ed.NewScalar().SetUniformBytes(sum[:]) // fails only for another length
	return s
}

func seated(roster []Hash, seats uint64) (members []Hash) {
	for i, member := range roster {
		if seats>>i&1 == 1 {
			members = append(members, member)
		}
	}
	return members
}

// ValidRoster reports whether a roster has members, and they differ.
func ValidRoster(roster []Hash) bool {
	distinct := map[Hash]bool{}
	for _, member := range roster {
		distinct[member] = true
	}
	return len(roster) > 0 && len(distinct) == len(roster)
}
