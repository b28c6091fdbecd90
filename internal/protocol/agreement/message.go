package agreement

import (
	"math"
	"math/rand/v2"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// MaxValue bounds a value. It covers the largest proposal, which merges two sections that are full of reserves.
const MaxValue = 2100 << 10

// Step says how far a member has come in a round, and which kind a vote is.
type Step uint8

// The steps of a round, in order.
const (
	Waiting Step = iota // for the leader's proposal
	Prevote
	Precommit
)

// Position is a round and a step in it. An honest member's only advances.
type Position struct {
	Round uint32
	Step  Step
}

// Before reports whether p comes before other.
func (p Position) Before(other Position) bool {
	return p.Round < other.Round || p.Round == other.Round && p.Step < other.Step
}

// Vote is a signature for a value. A vote for nothing proves nothing to a
// third member, so it is not signed: it is a step taken without a Vote.
type Vote struct {
	Hash      quorum.Hash // of the value
	Signature quorum.Signature
}

// Proof is a quorum of votes for one value at one position. One of prevotes is
// called a polka, and one of precommits is a decision.
type Proof struct {
	Position
	Hash        quorum.Hash
	Certificate quorum.Certificate
}

// Status is where a member stands, and how it has voted in that round.
type Status struct {
	Position
	Prevote, Precommit *Vote
	// Proof is the best that the member knows and holds the value of.
	Proof *Proof
}

// Message is what members send each other. Each holds the sender's whole
// status, so the latest makes up for any that were lost. A proposal is the
// prevote of the round's leader, together with its value.
type Message struct {
	Status
	Value []byte       // of the sender's Prevote or Proof, if the receiver may lack it
	Want  *quorum.Hash // a value that has a quorum, and that the sender lacks
	// Again marks a repeat, which a decided member answers even if the sender
	// has decided too. Answers are not marked, so an exchange ends.
	Again bool
}

// Code implements the canonical encoding.
func (p *Position) Code(c *wire.Coder) {
	wire.Small(c, &p.Round, math.MaxUint32)
	wire.Small(c, &p.Step, Precommit)
}

// Code implements the canonical encoding.
func (v *Vote) Code(c *wire.Coder) {
	v.Hash.Code(c)
	v.Signature.Code(c)
}

// Code implements the canonical encoding.
func (p *Proof) Code(c *wire.Coder) {
	p.Position.Code(c)
	c.Require(p.Step != Waiting, "a proof of no votes")
	p.Hash.Code(c)
	p.Certificate.Code(c)
}

// Code implements the canonical encoding.
func (s *Status) Code(c *wire.Coder) {
	s.Position.Code(c)
	wire.Optional(c, &s.Prevote)
	wire.Optional(c, &s.Precommit)
	wire.Optional(c, &s.Proof)
}

// Code implements the canonical encoding.
func (m *Message) Code(c *wire.Coder) {
	m.Status.Code(c)
	c.Bytes(&m.Value, MaxValue)
	wire.Optional(c, &m.Want)
	c.Bool(&m.Again)
}

// decides reports whether p, which may be nil, is a decision.
func (p *Proof) decides() bool { return p != nil && p.Step == Precommit }

// proves reports whether p, which may be nil, is for the value with this hash.
func (p *Proof) proves(hash quorum.Hash) bool { return p != nil && p.Hash == hash }

// improves reports whether a quorum at p would be worth more than best, which may be nil.
func (p Position) improves(best *Proof) bool {
	return best == nil || !best.decides() && (p.Step == Precommit || p.Round > best.Round)
}

// Hash names a value in votes.
func (c *Config) Hash(value []byte) quorum.Hash {
	return c.Domain.Digest("agreement value", wire.Func(func(c *wire.Coder) { c.Fixed(value) }))
}

// Digest returns what a member signs to vote at a position.
func (c *Config) Digest(at Position, hash quorum.Hash) quorum.Hash {
	return c.Domain.Digest("agreement vote", &c.Key, &at, &hash)
}

// Decides reports whether p, which may be nil, shows that some value has been decided. It needs no seat.
func (c *Config) Decides(p *Proof) bool {
	return p.decides() && c.Domain.Verify(c.Roster, c.Digest(p.Position, p.Hash), &p.Certificate) == nil
}

// Vote signs a vote with c.Secret.
func (c *Config) Vote(at Position, hash quorum.Hash) *Vote {
	return &Vote{Hash: hash, Signature: c.Domain.Sign(c.Secret, c.Digest(at, hash))}
}

// Leader returns the seat that proposes in a round. The first changes from key
// to key, so that one bad member does not delay every handover. It must not
// depend on anything that the last leader chose, or that one could keep the lead.
//
// The others follow in an order that changes too, since members that joined together sit side by side.
func (c *Config) Leader(round uint32) int {
	const golden = 0x9e3779b97f4a7c15 // scatters generations, so that neighbouring seats do not follow each other
	size := uint64(len(c.Roster))
	first, turn := c.Generation*golden>>48, uint64(round)%size
	var offsets [quorum.MaxSeats]uint64
	for i := range size {
		offsets[i] = i
	}
	random := rand.NewPCG(c.Generation, golden)
	for i := uint64(1); i <= turn; i++ {
		j := i + random.Uint64()%(size-i)
		offsets[i], offsets[j] = offsets[j], offsets[i]
	}
	return int((first + offsets[turn]) % size)
}
