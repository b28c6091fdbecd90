package secrecy

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// MaxSecrets is how many letters one Unlock opens.
const MaxSecrets = 512

// Unlock opens some messages of one stream. It is the plaintext of a message in a stream that Unlocks.
type Unlock struct {
	Stream mail.Stream // as its sender names it
	Last   uint64      // the unlock is needed until the stream is acknowledged so far
	// Shared is the same in all of Secrets.
	Shared  bool
	Secrets []Secret
}

// Secret opens one message, and no other.
type Secret struct {
	Encapsulated Public // as in the payload
	Value        quorum.Hash
	// Shared says that Value is the result of X25519, and so comes from the recipient's own key. Otherwise it is the
	// sender's randomness for HPKE. A sender could choose a result under which its ciphertext has a second plaintext.
	Shared bool
}

// Code implements the canonical encoding. It leaves out Shared.
func (s *Secret) Code(c *wire.Coder) {
	c.Fixed(s.Encapsulated[:])
	s.Value.Code(c)
}

// Code implements the canonical encoding.
func (u *Unlock) Code(c *wire.Coder) {
	u.Stream.Code(c)
	c.Uint(&u.Last)
	c.Bool(&u.Shared)
	wire.List(c, &u.Secrets, MaxSecrets)
	for i := 0; c.Reading() && i < len(u.Secrets); i++ {
		u.Secrets[i].Shared = u.Shared
	}
}

// Encapsulated returns the key in an encrypted payload, or reports that the payload is none.
func Encapsulated(payload []byte) (_ Public, encrypted bool) {
	if len(payload) < Overhead || !bytes.HasPrefix(payload, []byte(Mark)) {
		return Public{}, false
	}
	return Public(payload[len(Mark):]), true
}

// IsVoid reports whether s is the recipient's word that a payload is no ciphertext. It opens nothing.
func (s Secret) IsVoid() bool { return s.Shared && s.Value == quorum.Hash{} }

// fits reports whether a sender's randomness gives the encapsulated key.
func (s Secret) fits() bool {
	derived := must(hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(s.Value[:]))
	return Public(derived.PublicKey().Bytes()) == s.Encapsulated
}

// Share returns the secret with which a device opens a message, given the identity's own key, or reports that the
// message needs none. The secret is void unless the payload opens in its place. So whoever copies the key of another
// message into a payload learns nothing about that message.
func (p Private) Share(n *chain.Network, m *mail.Message) (_ Secret, needed bool) {
	encapsulated, needed := Encapsulated(m.Payload)
	if !needed {
		return Secret{}, false
	}
	secret := Secret{Encapsulated: encapsulated, Shared: true}
	shared, _ := p.key.ECDH(must(ecdh.X25519().NewPublicKey(encapsulated[:])))
	copy(secret.Value[:], shared)
	if _, opens := open(n, exchange{p.key.PublicKey(), secret}, m); !opens {
		secret.Value = quorum.Hash{}
	}
	return secret, true
}

// Open is Private.Open for a device of some identity.
func (s Secret) Open(n *chain.Network, identity quorum.PublicKey, m *mail.Message) (payload []byte, encrypted bool) {
	public, _ := PublicOf(identity)
	return open(n, exchange{must(ecdh.X25519().NewPublicKey(public[:])), s}, m)
}

// exchange stands in for an identity's private key, for one message.
type exchange struct {
	identity *ecdh.PublicKey
	secret   Secret
}

func (e exchange) PublicKey() *ecdh.PublicKey { return e.identity }
func (exchange) Curve() ecdh.Curve            { return ecdh.X25519() }

func (e exchange) ECDH(encapsulated *ecdh.PublicKey) ([]byte, error) {
	if e.secret.IsVoid() {
		return nil, errors.New("the payload is no ciphertext")
	}
	if e.secret.Shared {
		return e.secret.Value[:], nil
	}
	derived := must(hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(e.secret.Value[:]))
	ephemeral := newPrivate([32]byte(must(derived.Bytes()))).key
	if !ephemeral.PublicKey().Equal(encapsulated) {
		return nil, errors.New("the secret is another message's")
	}
	return ephemeral.ECDH(e.identity)
}

// Payload returns that of the message after a position which carries u: the lock's key, and then u encrypted to that.
// It fails only for a lock of small order.
func (u *Unlock) Payload(
	n *chain.Network, signer *quorum.Secret, lock mail.Lock, name mail.Stream, after mail.Position,
) ([]byte, error) {
	key, info, plaintext := lock.Key(), Info(n, name, after), wire.Encode(u)
	return Encrypt(key[:], Derive(signer.Seed(), "unlock", key[:], info, plaintext), key, info, plaintext)
}

// ByOwner reports whether a stream is signed with its recipient's own key, which may unlock anyone's letters.
func ByOwner(s *mail.Stream) bool { return s.Grant.IsZero() && s.Owner(mail.Outbox) == s.Recipient }

// Ring is the secrets of the locks that a device has been given.
type Ring map[Public]Private

// Lacks reports whether a message of a stream that Unlocks names a lock which r lacks.
func (r Ring) Lacks(m *mail.Message) bool {
	return len(m.Payload) >= len(Public{}) && r[Public(m.Payload)].key == nil
}

// Open returns the Unlock in such a message, or nil if that is none, is false, or its signer may not give it.
// A sender unlocks only its own letters, and the recipient's own key any.
func (r Ring) Open(n *chain.Network, m *mail.Message) *Unlock {
	if len(m.Payload) < len(Public{}) || r.Lacks(m) {
		return nil
	}
	u := new(Unlock)
	plaintext, ok := decrypt(r[Public(m.Payload)].key, Info(n, m.Stream, m.After), m.Payload[len(Public{}):])
	if !ok || wire.Decode(plaintext, u) != nil || u.Stream.Recipient != m.Stream.Recipient || u.Stream.Unlocks {
		return nil
	}
	bySender := !u.Shared && u.Stream.Sender == m.Stream.Signer()
	if !ByOwner(&m.Stream) && !bySender {
		return nil
	}
	if !u.Shared && slices.ContainsFunc(u.Secrets, func(s Secret) bool { return !s.fits() }) {
		return nil // the letters stay locked, for the recipient's own key
	}
	return u
}
