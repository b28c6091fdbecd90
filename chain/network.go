package chain

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Params are the rules that all nodes of a network share.
type Params struct {
	Lifetime   time.Duration // a key is live for this long from its birth
	Renewal    time.Duration // a section replaces a key of this age
	Grace      time.Duration // a superseded key counts for this long, for what is in flight
	Skew       time.Duration // honest clocks differ by at most this
	Silence    time.Duration // a node that is silent for this long is evicted
	Batch      time.Duration // a join, or one eviction, may wait this long to share a handover
	MinSeats   int           // a section that cannot seat this many merges
	MaxSeats   int           // further nodes wait as reserves
	SplitSeats int           // a section splits when both halves can seat this many
}

// DefaultParams returns the rules that the security argument is made for.
func DefaultParams() Params {
	return Params{
		Lifetime: 6 * time.Hour, Renewal: time.Hour, Grace: 2 * time.Minute, Skew: 5 * time.Minute,
		Silence: 30 * time.Second, Batch: 10 * time.Minute, MinSeats: 20, MaxSeats: 30, SplitSeats: 22,
	}
}

// LeastMembers is the smallest roster that survives the loss of one member, and in which no member signs alone.
const LeastMembers = 4

// Floor returns the number of members under which a section releases and evicts nobody.
// The only section of a network cannot merge, so its floor is lower.
func (p *Params) Floor(section address.Prefix) int {
	if section.Len() == 0 {
		return min(p.MinSeats, LeastMembers)
	}
	return p.MinSeats
}

// Code implements the canonical encoding. Durations are in nanoseconds.
func (p *Params) Code(c *wire.Coder) {
	for _, d := range []*time.Duration{&p.Lifetime, &p.Renewal, &p.Grace, &p.Skew, &p.Silence, &p.Batch} {
		wire.Small(c, d, math.MaxInt64)
	}
	for _, n := range []*int{&p.MinSeats, &p.MaxSeats, &p.SplitSeats} {
		wire.Small(c, n, 64)
	}
}

// Charter is what a network is founded with. All of it makes up the network's identity.
type Charter struct {
	Name    string
	Params  Params
	Founded time.Time
	// Founders are the members of the first key. Their addresses are given, and this list is their first ticket.
	Founders []Node
	// First is the first revision. Network.Latest says what holds now.
	First Terms
}

// Network is a checked Charter with the revisions since. It is immutable.
type Network struct {
	Charter
	quorum.Domain
	genesis     *Key
	revisions   []Revision
	revisionIDs []quorum.Hash
}

// NewNetwork checks a charter. The scheme is quorum.Ed25519 outside simulations.
func NewNetwork(charter Charter, scheme quorum.Scheme) (*Network, error) {
	n := &Network{Charter: charter, Domain: quorum.Domain{Scheme: scheme}}
	n.Founded, n.Founders = Millis(n.Founded), slices.Clone(n.Founders)
	p, census := &n.Params, n.GenesisCensus()
	switch {
	case p.Renewal <= 0 || p.Lifetime <= p.Renewal || p.Grace < 0 || p.Skew < 0 || p.Silence <= 0:
		return nil, errors.New("network: durations must be positive, and keys must be renewed before they expire")
	case p.Batch < 0:
		return nil, errors.New("network: the wait to share a handover cannot be negative")
	case p.MinSeats < 1 || p.SplitSeats < p.MinSeats || p.MaxSeats < p.MinSeats || p.MaxSeats > quorum.MaxSeats || p.SplitSeats > 64:
		return nil, errors.New("network: section sizes are out of order or out of range")
	case !census.Roster().Valid() || len(n.Founders) > p.MaxSeats:
		return nil, errors.New("network: founders must be distinct and fit one section")
	case n.First.Number != 1:
		return nil, errors.New("network: the first revision must have the number 1")
	case slices.ContainsFunc(census.Roster(), func(key quorum.PublicKey) bool { return !key.Sound() }):
		return nil, errors.New("network: a founder's key is not a sound Ed25519 key")
	case n.Founded.Year() > 9999 || !utf8.ValidString(n.Name):
		return nil, errors.New("network: a file cannot hold this name or founding time")
	case wire.Decode(wire.Encode(census), new(Census)) != nil:
		return nil, errors.New("network: a founder's endpoint or API is too long")
	}
	if err := n.First.check(census.Roster()); err != nil {
		return nil, fmt.Errorf("network: %w", err)
	}
	n.ID = n.Digest("network", wire.Func(func(c *wire.Coder) {
		c.String(&n.Name, math.MaxInt)
		p.Code(c)
		c.Time(&n.Founded)
		census.Code(c)
		n.First.Code(c)
	}))
	n.revisions, n.revisionIDs = []Revision{{Terms: n.First}}, []quorum.Hash{n.First.ID(n)}
	n.genesis = &Key{Birth: n.Founded, Roster: census.Roster(), Census: census.Hash(n), Register: n.Register()}
	n.Unproven = n.genesis.Roster
	return n, nil
}

// Genesis returns the first key, from which every chain descends.
func (n *Network) Genesis() *Key { return n.genesis }

// GenesisCensus returns the census of the first key.
func (n *Network) GenesisCensus() *Census { return &Census{Members: n.Founders} }

// Millis cuts t to what the encoding keeps of it.
func Millis(t time.Time) time.Time { return time.UnixMilli(t.UnixMilli()).UTC() }
