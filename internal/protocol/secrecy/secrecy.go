// Package secrecy encrypts mail, and lets an identity's devices open it without the identity's key.
//
// All mail is encrypted to the X25519 form of its recipient's key. No device may have that form, since it also signs.
// So a sender whose receipt names a mail.Lock sends an Unlock, which opens only the letters that the receipt covers.
// list.go gives the secret of the lock to the present devices.
package secrecy

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"crypto/sha512"
	"slices"

	circl "github.com/cloudflare/circl/hpke"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An encrypted payload is Mark, then HPKE's encapsulated key and ciphertext
// (RFC 9180, base mode: X25519, HKDF-SHA256, AES-128-GCM, which browsers have too).
const (
	Mark     = "LNT\x01"
	Overhead = len(Mark) + mail.WrapBytes
)

// Public is an X25519 public key.
type Public = [32]byte

// PublicOf returns the X25519 form of a key, unless that is no point.
func PublicOf(key quorum.PublicKey) (_ Public, ok bool) {
	point, ok := x25519.EdPublicKeyToX25519(key[:])
	if !ok {
		return Public{}, false
	}
	return Public(point), true
}

// Private is an X25519 private key.
type Private struct{ key *ecdh.PrivateKey }

// PrivateOf returns the X25519 form of a secret: the scalar with which Ed25519 signs.
func PrivateOf(secret *quorum.Secret) Private {
	seed := secret.Seed()
	expanded := sha512.Sum512(seed[:])
	return newPrivate([32]byte(expanded[:]))
}

func newPrivate(scalar [32]byte) Private {
	return Private{must(ecdh.X25519().NewPrivateKey(scalar[:]))}
}

// must is for X25519's keys, of which any 32 bytes are one.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Public returns the key's public half.
func (p Private) Public() Public { return Public(p.key.PublicKey().Bytes()) }

// Info ties a ciphertext to its place, so that nobody can pass it off as a message of their own.
func Info(n *chain.Network, stream mail.Stream, after mail.Position) []byte {
	stream, after = stream.Original(), stream.OriginalPosition(after)
	digest := n.Digest("seal", &stream, &after)
	return digest[:]
}

// Derive returns the HMAC of a purpose and some parts.
func Derive(key [32]byte, purpose string, parts ...[]byte) quorum.Hash {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte("lanternet/1/" + purpose))
	for _, part := range parts {
		mac.Write(part)
	}
	return quorum.Hash(mac.Sum(nil))
}

// Encrypt returns a prefix, the encapsulated key and the ciphertext. It takes HPKE's randomness as given, which the
// standard library does not allow. It fails only for a key of small order.
func Encrypt(prefix []byte, random quorum.Hash, to Public, info, plaintext []byte) ([]byte, error) {
	const kem = circl.KEM_X25519_HKDF_SHA256
	key, err := kem.Scheme().UnmarshalBinaryPublicKey(to[:])
	if err != nil {
		return nil, err
	}
	sender, err := circl.NewSuite(kem, circl.KDF_HKDF_SHA256, circl.AEAD_AES128GCM).NewSender(key, info)
	if err != nil {
		return nil, err
	}
	encapsulated, sealer, err := sender.Setup(bytes.NewReader(random[:]))
	if err != nil {
		return nil, err
	}
	ciphertext, err := sealer.Seal(plaintext, nil)
	return slices.Concat(prefix, encapsulated, ciphertext), err
}

func decrypt(key ecdh.KeyExchanger, info, sealed []byte) ([]byte, bool) {
	plaintext, err := hpke.Open(must(hpke.NewDHKEMPrivateKey(key)), hpke.HKDFSHA256(), hpke.AES128GCM(), info, sealed)
	return plaintext, err == nil
}

// Open returns m's plaintext, or its payload as it is if that was not encrypted to p.
func (p Private) Open(n *chain.Network, m *mail.Message) (payload []byte, encrypted bool) {
	return open(n, p.key, m)
}

func open(n *chain.Network, key ecdh.KeyExchanger, m *mail.Message) (payload []byte, encrypted bool) {
	if sealed, marked := bytes.CutPrefix(m.Payload, []byte(Mark)); marked {
		if plaintext, ok := decrypt(key, Info(n, m.Stream, m.After), sealed); ok {
			return plaintext, true
		}
	}
	return m.Payload, false
}
