package client

import (
	"fmt"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// MaxPlaintext is the size of the largest payload that can be sent encrypted.
const MaxPlaintext = mail.MaxPayload - secrecy.Overhead

// seal encrypts a message so that its sender can later show what it holds: see Opening.
func seal(n *chain.Network, sender *quorum.Secret, to Identity, stream mail.Stream, after mail.Position, plaintext []byte) ([]byte, error) {
	info := secrecy.Info(n, stream, after)
	return sealWith(sealSeed(sender, info, plaintext), to, info, plaintext)
}

// sealSeed stands in for randomness. It is secret, and differs for each message and each content.
func sealSeed(sender *quorum.Secret, info, plaintext []byte) quorum.Hash {
	return secrecy.Derive(sender.Seed(), "seal-seed", info, plaintext)
}

// sealSecret is HPKE's randomness. It follows from a seed and the plaintext together. A receipt file shows the seed,
// which must not be enough for a node that stored the message to open it.
func sealSecret(seed quorum.Hash, plaintext []byte) quorum.Hash {
	return secrecy.Derive(seed, "seal-key", plaintext)
}

func sealWith(seed quorum.Hash, to Identity, info, plaintext []byte) ([]byte, error) {
	return encrypt(sealSecret(seed, plaintext), to, info, plaintext)
}

func encrypt(random quorum.Hash, to Identity, info, plaintext []byte) ([]byte, error) {
	key, ok := secrecy.PublicOf(quorum.PublicKey(to))
	if !ok {
		return nil, fmt.Errorf("%w: it is not a key", ErrIdentity)
	}
	sealed, err := secrecy.Encrypt([]byte(secrecy.Mark), random, key, info, plaintext)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrIdentity, err)
	}
	return sealed, nil
}
