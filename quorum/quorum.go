// Package quorum holds signatures, rosters, and the certificates by which a
// roster speaks with one voice.
//
// A certificate names its signers. That costs bytes, but a roster can change
// without generating a key, and two conflicting certificates show who signed both.
package quorum

import (
	"errors"
	"iter"
	"math"
	"math/bits"

	"github.com/lanternet/lanternet/internal/wire"
)

// MaxSeats is the size of the largest roster that a certificate can name.
const MaxSeats = 32

// ErrCertificate is wrapped by every reason to refuse a certificate.
var ErrCertificate = errors.New("bad certificate")

// Roster lists the members of a section. A member's index is its seat.
type Roster []PublicKey

// Code implements the canonical encoding.
func (r *Roster) Code(c *wire.Coder) {
	const rest = 128 // of a key, which is where rosters mostly are
	c.Reserve(len(*r)*len(PublicKey{}) + rest)
	wire.List(c, (*[]PublicKey)(r), MaxSeats)
}

// Quorum is the least number of members that is more than two thirds. Any two
// quorums share more than a third of the roster, and so an honest member.
func (r Roster) Quorum() int { return 2*len(r)/3 + 1 }

// Witnesses is the least number of members that is more than a third, and so
// includes an honest one.
func (r Roster) Witnesses() int { return len(r)/3 + 1 }

// Spare is how many members may be silent while all others restart. With any minority they are fewer than a quorum.
func (r Roster) Spare() int { return r.Quorum() - 1 - (len(r)-1)/2 }

// Seat returns the seat of a member, or -1.
func (r Roster) Seat(member PublicKey) int {
	for seat := range r {
		if r[seat][0] == member[0] && r[seat] == member { // the first test saves a call
			return seat
		}
	}
	return -1
}

// Has reports whether member has a seat.
func (r Roster) Has(member PublicKey) bool { return r.Seat(member) >= 0 }

// Valid reports whether r has from 1 to MaxSeats members, all different.
func (r Roster) Valid() bool {
	for seat, member := range r {
		if r.Seat(member) != seat {
			return false
		}
	}
	return len(r) >= 1 && len(r) <= MaxSeats
}

// Members returns those who hold the given seats.
func (r Roster) Members(seats Seats) Roster {
	members := make(Roster, 0, seats.Len())
	for seat, member := range r {
		if seats.Has(seat) {
			members = append(members, member)
		}
	}
	return members
}

// Seats is a set of seats. Seat i is the bit of value 2^i.
type Seats uint32

// Code implements the canonical encoding.
func (s *Seats) Code(c *wire.Coder) { wire.Small(c, s, math.MaxUint32) }

// With returns s and seat.
func (s Seats) With(seat int) Seats { return s | 1<<seat }

// Has reports whether seat is in s.
func (s Seats) Has(seat int) bool { return s>>seat&1 == 1 }

// Len is the number of seats in s.
func (s Seats) Len() int { return bits.OnesCount32(uint32(s)) }

// Before is the number of seats in s that come before seat.
func (s Seats) Before(seat int) int { return (s & (1<<seat - 1)).Len() }

// All yields the seats in order.
func (s Seats) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for s != 0 && yield(bits.TrailingZeros32(uint32(s))) {
			s &= s - 1
		}
	}
}

// Certificate is the signatures of some members over one digest. Signers are
// a set, so nobody can be counted twice.
type Certificate struct {
	Signers Seats
	// Joint says that all the signers made one signature between them: see Cosigner.
	Joint bool
	// Key, if set, is the signers' joint key. It is not believed, but lets a Batch put off checking it.
	Key        *PublicKey  `json:",omitempty"`
	Signatures []Signature // that one, or one for each signer in seat order
}

func (cert *Certificate) size() int {
	if cert.Joint {
		return 1
	}
	return cert.Signers.Len()
}

// Code implements the canonical encoding: the signers, plus 2^32 if joint and
// 2^33 more if the key is stated, then that key, then the signatures.
func (cert *Certificate) Code(c *wire.Coder) {
	const joint, stated = 1 << MaxSeats, 2 << MaxSeats
	head := int64(cert.Signers)
	if cert.Joint {
		head |= joint
	}
	if cert.Key != nil {
		head |= stated
	}
	wire.Small(c, &head, 2*stated-1)
	c.Require(head&(joint|stated) != stated, "a list has no joint key")
	if c.Reading() && head != 0 {
		cert.Signers, cert.Joint = Seats(head), head&joint != 0
		cert.Signatures = make([]Signature, cert.size())
		if head&stated != 0 {
			cert.Key = new(PublicKey)
		}
	}
	c.Require(len(cert.Signatures) == cert.size(), "a certificate does not fit its signers")
	if cert.Key != nil {
		cert.Key.Code(c)
	}
	for i := range cert.Signatures {
		cert.Signatures[i].Code(c)
	}
}

// Verify checks that a quorum of roster signed digest.
func (d Domain) Verify(roster Roster, digest Hash, cert *Certificate) error {
	return d.VerifyAtLeast(roster.Quorum(), roster, digest, cert)
}

// VerifyAtLeast checks that at least need members of roster signed digest, and
// that the certificate holds nothing else.
func (d Domain) VerifyAtLeast(need int, roster Roster, digest Hash, cert *Certificate) error {
	batch := Batch{Domain: d}
	if err := batch.add(need, roster, digest, cert); err != nil {
		return err
	}
	return batch.Verify()
}

// Tally gathers signatures over one digest until they make a certificate.
// It checks them together when there are enough, which costs half as much as
// checking each on arrival.
type Tally struct {
	domain     Domain
	roster     Roster
	digest     Hash
	signatures []Signature // by seat
	have       Seats
	checked    Seats
}

// NewTally starts an empty tally.
func (d Domain) NewTally(roster Roster, digest Hash) *Tally {
	return &Tally{domain: d, roster: roster, digest: digest, signatures: make([]Signature, len(roster))}
}

// Add records a member's signature. Outsiders and repeats are ignored, so the
// caller must know that it really came from that member.
func (t *Tally) Add(member PublicKey, signature Signature) {
	if seat := t.roster.Seat(member); seat >= 0 && !t.have.Has(seat) {
		t.have, t.signatures[seat] = t.have.With(seat), signature
	}
}

// Seats returns who has signed, as far as is known.
func (t *Tally) Seats() Seats { return t.have }

// Certificate returns a certificate once at least need signatures are good.
func (t *Tally) Certificate(need int) (Certificate, bool) {
	if t.have.Len() >= need {
		t.dropBad()
	}
	if t.have.Len() < need {
		return Certificate{}, false
	}
	return Certificate{Signers: t.have, Signatures: t.of(t.have)}, true
}

func (t *Tally) dropBad() {
	fresh := t.have &^ t.checked
	if fresh != 0 && !t.domain.Scheme.Verify(t.digest, t.roster.Members(fresh), t.of(fresh)) {
		for seat := range fresh.All() {
			if !t.domain.Signed(t.roster[seat], t.digest, t.signatures[seat]) {
				t.have &^= 1 << seat
			}
		}
	}
	t.checked = t.have
}

func (t *Tally) of(seats Seats) []Signature {
	signatures := make([]Signature, 0, seats.Len())
	for seat := range seats.All() {
		signatures = append(signatures, t.signatures[seat])
	}
	return signatures
}
