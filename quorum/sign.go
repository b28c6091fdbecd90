package quorum

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"

	edwards "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/lanternet/lanternet/internal/wire"
)

// Hash is a SHA-256 digest.
type Hash [32]byte

// PublicKey is an Ed25519 public key. It is a node's or an application's identity.
type PublicKey [32]byte

// Signature is an Ed25519 signature of a Hash.
type Signature [64]byte

// Code implements the canonical encoding.
func (h *Hash) Code(c *wire.Coder) { c.Fixed(h[:]) }

// Code implements the canonical encoding.
func (k *PublicKey) Code(c *wire.Coder) { c.Fixed(k[:]) }

// Code implements the canonical encoding.
func (s *Signature) Code(c *wire.Coder) { c.Fixed(s[:]) }

func (h Hash) String() string      { return hex.EncodeToString(h[:]) }
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return (*Hash)(k).UnmarshalText(text) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("want %d hexadecimal digits, got %d", 2*len(h), len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Secret is a private key.
type Secret struct {
	key   ed25519.PrivateKey
	pairs *memo[[32]byte] // what it has in common with other keys
	pads  *Pads
}

// NewSecret derives a private key from an Ed25519 seed.
func NewSecret(seed [32]byte) *Secret {
	s := &Secret{key: ed25519.NewKeyFromSeed(seed[:]), pairs: &memo[[32]byte]{limit: cachedPairs}}
	s.pads = &Pads{self: s.Public(), pairs: map[PublicKey]*padPair{}}
	return s
}

// GenerateSecret returns a random private key.
func GenerateSecret() *Secret {
	var seed [32]byte
	rand.Read(seed[:])
	return NewSecret(seed)
}

// Format implements fmt.Formatter, so that a secret that strays into a log shows only its public half.
func (s *Secret) Format(f fmt.State, _ rune) { _, _ = fmt.Fprintf(f, "secret of %v", s.Public()) }

// Seed returns what NewSecret needs to make s again.
func (s *Secret) Seed() [32]byte { return [32]byte(s.key[:32]) }

// Public returns the matching public key.
func (s *Secret) Public() PublicKey { return PublicKey(s.key[32:]) }

// Scheme makes and checks signatures. Real networks use Ed25519; the interface
// lets a simulator spend its time on the protocol instead of on curves.
type Scheme interface {
	Sign(secret *Secret, digest Hash) Signature
	// Verify reports whether each key made the signature at the same index.
	Verify(digest Hash, keys []PublicKey, signatures []Signature) bool
}

// cachedKeys covers a node's own section and its neighbours, at about 1.5 KB a key.
const cachedKeys = 1024

// Ed25519 returns the real scheme. It is safe for concurrent use.
//
// It follows ZIP-215, under which single and batch checks agree on every
// input. Otherwise a signer could craft a certificate that some nodes accept
// and others refuse.
func Ed25519() Scheme {
	return curve{
		keys:      cache.NewVerifier(cache.NewLRUCache(cachedKeys)),
		sums:      &memo[PublicKey]{limit: cachedSums},
		plainSums: &memo[*plainSum]{limit: cachedPlainSums},
		points:    &memo[*edwards.EdwardsPoint]{limit: cachedPoints},
	}
}

type curve struct {
	keys      *cache.Verifier
	sums      *memo[PublicKey]
	plainSums *memo[*plainSum]
	points    *memo[*edwards.EdwardsPoint]
	summed    bool // joint keys are plain sums
}

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func (curve) Sign(secret *Secret, digest Hash) Signature {
	return Signature(ed25519.Sign(secret.key, digest[:]))
}

func (c curve) Verify(digest Hash, keys []PublicKey, signatures []Signature) bool {
	if len(keys) == 1 {
		// Most single signatures are senders', which would only flush the cache.
		return ed25519.VerifyWithOptions(keys[0][:], digest[:], signatures[0][:], zip215)
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(keys))
	for i := range keys {
		c.keys.AddWithOptions(batch, keys[i][:], digest[:], signatures[i][:], zip215)
	}
	return batch.VerifyBatchOnly(rand.Reader)
}

// Signed is a signature with what it takes to check it.
type Signed struct {
	Key       PublicKey
	Digest    Hash
	Signature Signature
}

// Shortcuts are a Scheme's ways to reach the same verdicts with less work.
// One that has them makes joint signatures that are ordinary ones.
type Shortcuts interface {
	// Hint and TakeHint do the work of Domain's methods of those names.
	Hint(signers []PublicKey) Hint
	TakeHint(signers []PublicKey, hint Hint)
}

// batcher is a Scheme that checks many signatures at once.
type batcher interface {
	VerifyAll(all []Signed) bool
}

// AllSigned reports whether every signature is good. Many at once cost half as
// much each, and less still where neighbours in the list have the same key.
func (d Domain) AllSigned(all []Signed) bool {
	c, batches := d.Scheme.(batcher)
	if !batches || len(all) < 2 {
		return !slices.ContainsFunc(all, func(s Signed) bool { return !d.Signed(s.Key, s.Digest, s.Signature) })
	}
	return c.VerifyAll(all)
}

// Purpose says what a digest is for. It is hashed in, so a signature made for
// one purpose is worthless for any other.
type Purpose string

// Domain binds digests and signatures to one network.
type Domain struct {
	ID     Hash
	Scheme Scheme
	// Unproven are the keys that can have a seat without a proof of possession.
	Unproven Roster
	summed   bool // see Summed
}

// Digest hashes "lanternet/1/" and the purpose, as one string, then the
// network's identity, then the encoding of each part.
func (d Domain) Digest(purpose Purpose, parts ...wire.Value) Hash {
	const family = "lanternet/1/"
	buf := make([]byte, 0, 256)
	buf = append(buf, byte(len(family)+len(purpose)))
	buf = append(append(append(buf, family...), purpose...), d.ID[:]...)
	return wire.Sum(buf, parts...)
}

// Sign signs a digest.
func (d Domain) Sign(secret *Secret, digest Hash) Signature { return d.Scheme.Sign(secret, digest) }

// Signed reports whether key made signature over digest.
func (d Domain) Signed(key PublicKey, digest Hash, signature Signature) bool {
	return d.Scheme.Verify(digest, []PublicKey{key}, []Signature{signature})
}
