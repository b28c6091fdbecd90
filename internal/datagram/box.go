package datagram

import (
	"crypto/ecdh"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/nacl/secretbox"
	"golang.org/x/crypto/salsa20/salsa"

	"github.com/lanternet/lanternet/quorum"
)

// A datagram is a header and then NaCl's box, from the sender's node key to the receiver's. The keys are
// converted from Ed25519 to X25519 as libsodium does, which is safe beside signing (Thormarker, IACR eprint 2021/509).
const (
	headerBytes = len(quorum.PublicKey{}) + 8 + 8
	// Overhead is what a datagram adds to a frame, and the size of an acknowledgement.
	Overhead = headerBytes + secretbox.Overhead
	// MaxBytes fit in the smallest packet that IPv6 guarantees.
	MaxBytes = 1232
)

// ID names a datagram. It is random, so only one who has received the datagram can acknowledge it.
type ID uint64

type header struct {
	from  quorum.PublicKey
	stamp uint64 // grows with each of the sender's datagrams, and is zero in an acknowledgement
	id    ID     // its own, or that of the one acknowledged
}

func headerOf(datagram []byte) header {
	rest := datagram[len(quorum.PublicKey{}):]
	return header{quorum.PublicKey(datagram), binary.BigEndian.Uint64(rest), ID(binary.BigEndian.Uint64(rest[8:]))}
}

// boxes seals and opens one node's datagrams.
type boxes struct {
	self    quorum.PublicKey
	private *ecdh.PrivateKey
	context string
}

func newBoxes(secret *quorum.Secret, context string) boxes {
	seed := secret.Seed()
	scalar := sha512.Sum512(seed[:])
	private, _ := ecdh.X25519().NewPrivateKey(scalar[:32]) // which fails only for another length
	return boxes{secret.Public(), private, context}
}

// agree returns the key that this node shares with another, as box.Precompute would at twice the cost. It is nearly all the work.
func (b *boxes) agree(other quorum.PublicKey) (key [32]byte, ok bool) {
	point, err := new(edwards25519.Point).SetBytes(other[:])
	if err != nil {
		return key, false
	}
	public, _ := ecdh.X25519().NewPublicKey(point.BytesMontgomery()) // likewise
	shared, err := b.private.ECDH(public)
	if err != nil {
		return key, false
	}
	salsa.HSalsa20(&key, new([16]byte), (*[32]byte)(shared), &salsa.Sigma)
	return key, true
}

// nonce covers all that is not in the box. So a datagram cannot be turned round, or taken to another network or version.
func (b *boxes) nonce(header []byte, to quorum.PublicKey) *[24]byte {
	text := append(make([]byte, 0, 256), "lanternet datagram\x00"...)
	sum := sha256.Sum256(append(append(append(text, header...), to[:]...), b.context...))
	return (*[24]byte)(sum[:])
}

func (b *boxes) seal(key *[32]byte, to quorum.PublicKey, stamp uint64, id ID, frame []byte) []byte {
	d := append(make([]byte, 0, Overhead+len(frame)), b.self[:]...)
	d = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(d, stamp), uint64(id))
	return secretbox.Seal(d, frame, b.nonce(d, to), key)
}

func (b *boxes) open(key *[32]byte, datagram []byte) (frame []byte, ok bool) {
	return secretbox.Open(nil, datagram[headerBytes:], b.nonce(datagram[:headerBytes], b.self), key)
}
