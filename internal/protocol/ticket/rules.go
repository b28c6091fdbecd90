// Package ticket makes a place in the network cost IPv4 addresses, and not CPU.
//
// An address has a few numbered slots. The anchors dial it back for some hours, and then sign one Claim
// for one slot. Only for a claim that most of them have signed do they give the outputs of their verifiable
// random functions (VRFs, RFC 9381), and the hash of those is the place. Each anchor lacks one of the VRF
// keys, and any two hold all. So a claim has one place, which no single anchor can foresee or withhold.
//
// A network whose file has no Rules is open: it has no tickets, and its nodes choose their own addresses.
//
// These are the rules alone. Package admission has the nodes that follow them.
package ticket

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cloudflare/circl/hpke"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MaxSlots bounds the slots of an address, and so what an anchor stores for it.
	MaxSlots = 64
	// maxKeys is how many VRF keys there are, if there are as many anchors. More would not withstand two hostile ones.
	maxKeys = 4
	// maxShare has room for all of them, sealed.
	maxShare = 256
	// checks is how often an applicant is dialled back for one ticket.
	checks = 48
)

// Limits are the price of a place. With no slots, the network is open.
type Limits struct {
	Slots    int           // tickets that an address may hold at once
	DialBack time.Duration // for how long the address must answer, for each of them
	Lifetime time.Duration // of a ticket
}

// DefaultLimits returns the price that the security argument is made for.
func DefaultLimits() Limits {
	return Limits{Slots: 4, DialBack: 4 * time.Hour, Lifetime: 7 * 24 * time.Hour}
}

func (l Limits) valid() bool {
	return l.Slots > 0 && l.Slots <= MaxSlots && l.DialBack > 0 && l.Lifetime/2 >= l.DialBack && l.Lifetime <= chain.RevisionLifetime
}

// Every is how often an applicant asks to be dialled back.
func (l Limits) Every() time.Duration { return max(l.DialBack/checks, time.Second) }

// Lapse is the longest time between two answers that still counts as answering. It allows for one that is lost.
func (l Limits) Lapse() time.Duration { return 3 * l.Every() }

// Rules are what a revision of the network file says about admission.
type Rules struct {
	Limits
	Keys   []quorum.PublicKey // of the VRFs
	Shares []Share            // for each anchor
}

// Share is the VRF secrets of one anchor, sealed to its signing key with HPKE (RFC 9180).
type Share []byte

// Code implements the canonical encoding.
func (s *Share) Code(c *wire.Coder) { c.Bytes((*[]byte)(s), maxShare) }

// Code implements the canonical encoding. Durations are in nanoseconds.
func (r *Rules) Code(c *wire.Coder) {
	wire.Small(c, &r.Slots, MaxSlots)
	wire.Small(c, &r.DialBack, math.MaxInt64)
	wire.Small(c, &r.Lifetime, math.MaxInt64)
	wire.List(c, &r.Keys, maxKeys)
	wire.List(c, &r.Shares, quorum.MaxSeats)
}

// ErrUnreadable says that a revision has rules which admit nobody here. A later version of the program may understand them.
var ErrUnreadable = errors.New("this program cannot read the network's rules of admission")

// Of returns the rules of a revision, or nil if the network is open under it.
func Of(terms *chain.Terms) (*Rules, error) {
	if len(terms.Admission) == 0 {
		return nil, nil
	}
	r := new(Rules)
	if wire.Decode(terms.Admission, r) != nil || !r.valid() || len(r.Shares) != len(terms.Anchors) || len(r.Keys) != min(len(r.Shares), maxKeys) {
		return nil, ErrUnreadable
	}
	return r, nil
}

var (
	suite    = hpke.NewSuite(hpke.KEM_X25519_HKDF_SHA256, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)
	kem      = hpke.KEM_X25519_HKDF_SHA256.Scheme()
	sealInfo = []byte("lanternet/1/share")
)

// holds reports whether an anchor gets a VRF key. A lone anchor has to hold the only one.
func holds(anchor, key, keys int) bool { return keys == 1 || anchor%keys != key }

// Deal writes rules into some terms, with new VRF keys for their anchors. It must be
// done again whenever those change. Whoever knows the seed can foresee every place, so it must be random, and forgotten.
func Deal(terms *chain.Terms, limits Limits, seed [32]byte) error {
	if terms.Admission = nil; limits.Slots == 0 {
		return nil
	}
	if !limits.valid() {
		return fmt.Errorf("an address has at most %d slots, and a ticket must last from twice its dialling back to a year", MaxSlots)
	}
	r, random := &Rules{Limits: limits}, rand.NewChaCha8(sha256.Sum256(seed[:]))
	secrets := make([][32]byte, min(len(terms.Anchors), maxKeys))
	for i := range secrets {
		_, _ = random.Read(secrets[i][:]) // it never fails
		r.Keys = append(r.Keys, quorum.NewSecret(secrets[i]).Public())
	}
	for seat, anchor := range terms.Anchors {
		var held []byte
		for i := range secrets {
			if holds(seat, i, len(secrets)) {
				held = append(held, secrets[i][:]...)
			}
		}
		share, err := seal(anchor.Signer, held, random)
		if err != nil {
			return fmt.Errorf("anchor %.8s: %w", anchor.Signer, err)
		}
		r.Shares = append(r.Shares, share)
	}
	terms.Admission = wire.Encode(r)
	return nil
}

func seal(to quorum.PublicKey, secrets []byte, random *rand.ChaCha8) (Share, error) {
	point, _ := x25519.EdPublicKeyToX25519(to[:]) // nil, and so refused next, if it is not a key
	key, err := kem.UnmarshalBinaryPublicKey(point)
	if err != nil {
		return nil, err
	}
	sender, err := suite.NewSender(key, sealInfo)
	if err != nil {
		return nil, err
	}
	encapsulated, sealer, err := sender.Setup(random)
	if err != nil {
		return nil, err
	}
	sealed, err := sealer.Seal(secrets, nil)
	return slices.Concat(encapsulated, sealed), err
}

func (s Share) open(signer *quorum.Secret) ([]byte, error) {
	seed, size := signer.Seed(), min(len(s), kem.CiphertextSize())
	key, err := kem.UnmarshalBinaryPrivateKey(x25519.EdPrivateKeyToX25519(ed25519.NewKeyFromSeed(seed[:])))
	if err != nil {
		return nil, err
	}
	receiver, err := suite.NewReceiver(key, sealInfo)
	if err != nil {
		return nil, err
	}
	opener, err := receiver.Setup(s[:size])
	if err != nil {
		return nil, err
	}
	return opener.Open(s[size:], nil)
}

// Secrets are an anchor's VRF keys, in the order of Rules.Keys. The one that it lacks is nil.
type Secrets []ed25519.PrivateKey

// Open returns the VRF keys that were dealt to the anchor in a seat.
func (r *Rules) Open(seat int, signer *quorum.Secret) (Secrets, error) {
	seeds, err := r.Shares[seat].open(signer)
	if err != nil {
		return nil, fmt.Errorf("this anchor's VRF keys were sealed for another: %w", err)
	}
	secrets := make(Secrets, len(r.Keys))
	for i, key := range r.Keys {
		if !holds(seat, i, len(r.Keys)) {
			continue
		}
		if len(seeds) < ed25519.SeedSize || quorum.NewSecret([32]byte(seeds)).Public() != key {
			return nil, errors.New("this anchor was dealt the wrong VRF keys")
		}
		secrets[i], seeds = ed25519.NewKeyFromSeed(seeds[:ed25519.SeedSize]), seeds[ed25519.SeedSize:]
	}
	return secrets, nil
}
