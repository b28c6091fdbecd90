package client

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"slices"

	circl "github.com/cloudflare/circl/hpke"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An encrypted payload is sealMark, then HPKE's encapsulated key and ciphertext
// (RFC 9180, base mode: X25519, HKDF-SHA256, AES-128-GCM, which browsers have too).
const (
	sealMark     = "LNT\x01"
	sealOverhead = len(sealMark) + 32 + 16
	// MaxPlaintext is the size of the largest payload that can be sent encrypted.
	MaxPlaintext = mail.MaxPayload - sealOverhead
)

// sealingKey returns the X25519 form of an identity.
func sealingKey(id Identity) (hpke.PublicKey, error) {
	point, ok := x25519.EdPublicKeyToX25519(id[:])
	if !ok {
		return nil, fmt.Errorf("%w: it is not a key", ErrIdentity)
	}
	return hpke.DHKEM(ecdh.X25519()).NewPublicKey(point)
}

// openingKey returns the X25519 form of a secret: the scalar with which Ed25519 signs.
func openingKey(secret *quorum.Secret) (hpke.PrivateKey, error) {
	seed := secret.Seed()
	expanded := sha512.Sum512(seed[:])
	return hpke.DHKEM(ecdh.X25519()).NewPrivateKey(expanded[:32])
}

// sealInfo ties a ciphertext to its place, so that nobody can pass it off as a message of their own.
func sealInfo(n *chain.Network, stream mail.Stream, after mail.Position) []byte {
	stream, after = stream.Original(), stream.OriginalPosition(after)
	digest := n.Digest("seal", &stream, &after)
	return digest[:]
}

// seal encrypts a message so that its sender can later show what it holds: see Opening.
func seal(n *chain.Network, sender *quorum.Secret, to Identity, stream mail.Stream, after mail.Position, plaintext []byte) ([]byte, error) {
	info := sealInfo(n, stream, after)
	return sealWith(sealSeed(sender, info, plaintext), to, info, plaintext)
}

// sealSeed stands in for randomness. It is secret, and differs for each message and each content.
func sealSeed(sender *quorum.Secret, info, plaintext []byte) quorum.Hash {
	key := sender.Seed()
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte("lanternet/1/seal-seed"))
	mac.Write(info)
	mac.Write(plaintext)
	return quorum.Hash(mac.Sum(nil))
}

// sealWith derives the ephemeral key from a seed and the plaintext together. A receipt
// file shows the seed, which must not be enough for a node that stored the message to open it.
func sealWith(seed quorum.Hash, to Identity, info, plaintext []byte) ([]byte, error) {
	mac := hmac.New(sha256.New, seed[:])
	mac.Write([]byte("lanternet/1/seal-key"))
	mac.Write(plaintext)
	return encrypt(quorum.Hash(mac.Sum(nil)), to, info, plaintext)
}

// encrypt takes HPKE's randomness as given, which the standard library does not allow.
func encrypt(random quorum.Hash, to Identity, info, plaintext []byte) ([]byte, error) {
	recipient, err := sealingKey(to)
	if err != nil {
		return nil, err
	}
	const kem = circl.KEM_X25519_HKDF_SHA256
	key, err := kem.Scheme().UnmarshalBinaryPublicKey(recipient.Bytes())
	if err != nil {
		return nil, err
	}
	sender, err := circl.NewSuite(kem, circl.KDF_HKDF_SHA256, circl.AEAD_AES128GCM).NewSender(key, info)
	if err != nil {
		return nil, err
	}
	encapsulated, sealer, err := sender.Setup(bytes.NewReader(random[:]))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrIdentity, err)
	}
	ciphertext, err := sealer.Seal(plaintext, nil)
	return slices.Concat([]byte(sealMark), encapsulated, ciphertext), err
}

// unseal returns m's plaintext, or its payload as it is if that was not encrypted to key.
func unseal(n *chain.Network, key hpke.PrivateKey, m *mail.Message) (payload []byte, encrypted bool) {
	if sealed, ok := bytes.CutPrefix(m.Payload, []byte(sealMark)); ok {
		if plaintext, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), sealInfo(n, m.Stream, m.After), sealed); err == nil {
			return plaintext, true
		}
	}
	return m.Payload, false
}
