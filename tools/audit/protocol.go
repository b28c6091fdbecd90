package main

// This file follows sections 1 to 3 of docs/protocol.md, and the layouts in the others.

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"filippo.io/edwards25519"
)

// prefix is spelt as its bits, or as * if it has none.
type prefix string

func (p prefix) bits() string { return strings.TrimSuffix(string(p), "*") }

func (p prefix) overlaps(q prefix) bool {
	return strings.HasPrefix(p.bits(), q.bits()) || strings.HasPrefix(q.bits(), p.bits())
}

func (p prefix) contains(address hash) bool { return strings.HasPrefix(bitsOf(address), p.bits()) }

// bitsOf returns more of an address's first bits than any prefix has.
func bitsOf(address hash) string { return fmt.Sprintf("%064b", binary.BigEndian.Uint64(address[:])) }

func addressOf(publicKey hash) hash {
	return sha256.Sum256(append([]byte("lanternet/1/address"), publicKey[:]...))
}

// encoding is the canonical spelling of what has been added to it.
type encoding []byte

func (e encoding) uint(n uint64) encoding    { return binary.AppendUvarint(e, n) }
func (e encoding) count(n int) encoding      { return e.uint(uint64(n)) }
func (e encoding) time(t time.Time) encoding { return e.uint(uint64(t.UnixMilli())) }
func (e encoding) text(s string) encoding    { return append(e.count(len(s)), s...) }
func (e encoding) hash(h hash) encoding      { return append(e, h[:]...) }
func (e encoding) sum() hash                 { return sha256.Sum256(e) }

func (e encoding) bool(b bool) encoding {
	if b {
		return e.uint(1)
	}
	return e.uint(0)
}

func (e encoding) hashes(list []hash) encoding {
	e = e.count(len(list))
	for _, h := range list {
		e = e.hash(h)
	}
	return e
}

func (e encoding) prefix(p prefix) encoding {
	packed := make([]byte, (len(p.bits())+7)/8)
	for i, bit := range p.bits() {
		packed[i/8] |= byte(bit&1) << (7 - i%8)
	}
	return append(e.count(len(p.bits())), packed...)
}

func (e encoding) place(s stream, p position) encoding {
	e = append(e.hash(s.Sender).hash(s.Recipient), s.Nonce[:]...)
	return e.uint(p.Number).hash(p.Hash)
}

// network is a network's ID, which is part of every digest.
type network hash

func (n network) digest(purpose string) encoding {
	return encoding{}.text("lanternet/1/" + purpose).hash(hash(n))
}

func (n network) id(k *key) hash {
	e := n.digest("key").prefix(k.Prefix).uint(k.Generation).time(k.Birth).
		hashes(k.Roster).hash(k.Census).hash(k.Root).hashes(k.Origins).bool(k.pledged())
	if k.pledged() {
		e = e.hash(k.Pledge).bool(k.Absorbs)
	}
	return e.sum()
}

func (n network) statement(l *link) hash {
	e := n.digest("link").hash(l.Parent).uint(l.Kind).time(l.Birth).hash(l.Roots[0])
	if l.Kind == split {
		e = e.hash(l.Roots[1])
	}
	for _, d := range l.Children {
		e = e.uint(uint64(d.Kept)).hashes(d.Added).hash(d.Census)
	}
	if h := l.Half; h != nil {
		e = e.hash(h.Pledges[0]).hash(h.Pledges[1]).hash(h.Yield)
	}
	return e.sum()
}

// ranked returns what a sender signs for a message.
func (n network) ranked(p position, rank uint64) hash {
	if rank == 0 {
		return p.Hash
	}
	return n.digest("ranked").uint(rank).hash(p.Hash).sum()
}

// content returns a message's content hash, given the SHA-256 of its payload.
func content(payload hash, salt uint64) hash {
	if salt == 0 {
		return payload
	}
	return sha512.Sum512_256(append(binary.BigEndian.AppendUint64(nil, salt), payload[:]...))
}

// next returns the position of the message that follows p.
func (n network) next(s stream, p position, payload hash) position {
	return position{p.Number + 1, n.digest("message").place(s, p).hash(payload).sum()}
}

// held returns what a quorum signs in an attestation.
func (n network) held(a *attestation) hash {
	const othersFollow = 2
	claim := n.digest("claim").uint(a.Box).place(a.Stream, a.Position).bool(a.Full || a.Kept)
	if a.Box != inbox && !a.Crowded && a.Others != 0 {
		claim = claim.uint(othersFollow).uint(a.Others)
	} else {
		claim = claim.bool(a.Crowded)
	}
	h := claim.sum()
	for _, branch := range a.Path {
		left, right := h, branch.Hash
		if branch.Left {
			left, right = right, left
		}
		h = n.digest("branch").hash(left).hash(right).sum()
	}
	return n.digest("hold").hash(a.Key.ID).hash(h).sum()
}

var errSignature = errors.New("a signature does not verify")

// check returns why c is not a quorum's certificate for a digest.
func (c *certificate) check(roster []hash, digest hash, jointKey keySum) error {
	signers, ok := seated(roster, c.Signers)
	if !ok {
		return errors.New("a signer has no seat")
	}
	if 3*len(signers) <= 2*len(roster) {
		return fmt.Errorf("%d of %d are no quorum", len(signers), len(roster))
	}
	if c.Joint {
		joint, err := c.signingKey(signers, jointKey)
		if err != nil {
			return err
		}
		signers, digest = []hash{joint}, jointKey.signed(signers, digest)
	} else if c.Key != nil {
		return errors.New("a list states a joint key")
	}
	if len(c.Signatures) != len(signers) {
		return fmt.Errorf("it has %d signatures, not %d", len(c.Signatures), len(signers))
	}
	for i, signer := range signers {
		if !verify(signer, digest, c.Signatures[i]) {
			return errSignature
		}
	}
	return nil
}

// seated returns the members in some seats, and whether all those seats exist.
func seated(roster []hash, seats uint32) (members []hash, ok bool) {
	for i, member := range roster {
		if seats>>i&1 == 1 {
			members = append(members, member)
		}
	}
	return members, len(members) == bits.OnesCount32(seats)
}

// signingKey returns what a joint signature must verify under. A stated key may be off by a point of small order.
func (c *certificate) signingKey(signers []hash, jointKey keySum) (hash, error) {
	joint, err := jointKey.add(signers)
	if err != nil {
		return hash{}, err
	}
	if c.Key == nil {
		return hash(joint.Bytes()), nil
	}
	if stated, err := new(edwards25519.Point).SetBytes(c.Key[:]); err != nil || !near(stated, joint) {
		return hash{}, errors.New("the stated key is not the signers'")
	}
	return *c.Key, nil
}

// near reports whether 8(p - q) = 0.
func near(p, q *edwards25519.Point) bool {
	difference := new(edwards25519.Point).Subtract(p, q)
	return difference.MultByCofactor(difference).Equal(edwards25519.NewIdentityPoint()) == 1
}

// keySum says how signers' keys make a joint key.
type keySum int

const (
	weighted keySum = iota // for a link
	plain                  // for an attestation
)

func (k keySum) add(signers []hash) (*edwards25519.Point, error) {
	if k == plain {
		return plainSum(signers)
	}
	return weightedSum(signers)
}

// signed returns what is signed under the joint key. With a plain sum, that names the signers.
func (k keySum) signed(signers []hash, digest hash) hash {
	if k != plain {
		return digest
	}
	text := []byte("lanternet/1/summed")
	for _, signer := range signers {
		text = append(text, signer[:]...)
	}
	return sha256.Sum256(append(text, digest[:]...))
}

// plainSum is the joint key of an attestation.
func plainSum(signers []hash) (*edwards25519.Point, error) {
	sum := edwards25519.NewIdentityPoint()
	for _, signer := range signers {
		point, err := new(edwards25519.Point).SetBytes(signer[:])
		if err != nil {
			return nil, err
		}
		sum.Add(sum, point)
	}
	return sum, nil
}

// weightedSum is that of a link.
func weightedSum(signers []hash) (*edwards25519.Point, error) {
	list := []byte("lanternet/1/musig2/list")
	for _, signer := range signers {
		list = append(list, signer[:]...)
	}
	l := sha512.Sum512(list)
	var weights []*edwards25519.Scalar
	var points []*edwards25519.Point
	for _, signer := range signers {
		point, err := new(edwards25519.Point).SetBytes(signer[:])
		if err != nil {
			return nil, err
		}
		weights, points = append(weights, scalar([]byte("lanternet/1/musig2/key"), l[:], signer[:])), append(points, point)
	}
	return edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(weights, points), nil
}

func scalar(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(parts...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(sum[:]) // fails only for another length
	return s
}

// verify checks a signature by the rules of ZIP-215: 8(SB - kA - R) = 0.
func verify(signer, digest hash, signature [64]byte) bool {
	a, errA := new(edwards25519.Point).SetBytes(signer[:])
	r, errR := new(edwards25519.Point).SetBytes(signature[:32])
	s, errS := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if errors.Join(errA, errR, errS) != nil {
		return false
	}
	return near(new(edwards25519.Point).VarTimeDoubleScalarBaseMult(scalar(signature[:32], signer[:], digest[:]), a.Negate(a), s), r)
}
