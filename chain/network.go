package chain

import (
	"errors"
	"math"
	"slices"
	"time"
	"unicode/utf8"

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
	Difficulty int           // leading zero bits in a node's proof of work
}

// DefaultParams returns the rules that the security argument is made for.
func DefaultParams() Params {
	return Params{
		Lifetime: 6 * time.Hour, Renewal: time.Hour, Grace: 2 * time.Minute, Skew: 5 * time.Minute,
		Silence: 30 * time.Second, Batch: 10 * time.Minute, MinSeats: 20, MaxSeats: 30, SplitSeats: 22, Difficulty: 24,
	}
}

// Code implements the canonical encoding. Durations are in nanoseconds.
func (p *Params) Code(c *wire.Coder) {
	for _, d := range []*time.Duration{&p.Lifetime, &p.Renewal, &p.Grace, &p.Skew, &p.Silence, &p.Batch} {
		wire.Small(c, d, math.MaxInt64)
	}
	for _, n := range []*int{&p.MinSeats, &p.MaxSeats, &p.SplitSeats, &p.Difficulty} {
		wire.Small(c, n, 64)
	}
}

// Charter is what a network file says. All of it but the anchors' endpoints
// makes up the network's identity.
type Charter struct {
	Name    string
	Params  Params
	Founded time.Time
	// Founders are the members of the first key. Their addresses are given,
	// since there is no section key yet to work on.
	Founders []Node
	// Anchors sign checkpoints, and are where a newcomer knocks first.
	Anchors   []Contact
	Threshold int // how many anchors make a checkpoint
}

// Network is a checked Charter with all that follows from it. It is immutable.
type Network struct {
	Charter
	quorum.Domain
	genesis *Key
}

// NewNetwork checks a charter. The scheme is quorum.Ed25519 outside simulations.
func NewNetwork(charter Charter, scheme quorum.Scheme) (*Network, error) {
	n := &Network{Charter: charter, Domain: quorum.Domain{Scheme: scheme}}
	n.Founded, n.Founders, n.Anchors = Millis(n.Founded), slices.Clone(n.Founders), slices.Clone(n.Anchors)
	p, anchors, census := &n.Params, n.AnchorRoster(), n.GenesisCensus()
	switch {
	case p.Renewal <= 0 || p.Lifetime <= p.Renewal || p.Grace < 0 || p.Skew < 0 || p.Silence <= 0:
		return nil, errors.New("network: durations must be positive, and keys must be renewed before they expire")
	case p.Batch < 0:
		return nil, errors.New("network: the wait to share a handover cannot be negative")
	case p.MinSeats < 1 || p.SplitSeats < p.MinSeats || p.MaxSeats < p.MinSeats || p.MaxSeats > quorum.MaxSeats || p.SplitSeats > 64:
		return nil, errors.New("network: section sizes are out of order or out of range")
	case p.Difficulty < 0 || p.Difficulty > 64:
		return nil, errors.New("network: difficulty must be from 0 to 64")
	case !census.Roster().Valid() || len(n.Founders) > p.MaxSeats:
		return nil, errors.New("network: founders must be distinct and fit one section")
	case !anchors.Valid() || 2*n.Threshold <= len(anchors) || n.Threshold > len(anchors):
		return nil, errors.New("network: anchors must be distinct, and a checkpoint must need most of them")
	case slices.ContainsFunc(slices.Concat(census.Roster(), anchors), func(key quorum.PublicKey) bool { return !key.Sound() }):
		return nil, errors.New("network: a founder's or an anchor's key is not a sound Ed25519 key")
	case n.Founded.Year() > 9999 || !utf8.ValidString(n.Name):
		return nil, errors.New("network: a file cannot hold this name or founding time")
	case wire.Decode(wire.Encode(census), new(Census)) != nil:
		return nil, errors.New("network: a founder's endpoint or API is too long")
	}
	n.ID = n.Digest("network", wire.Func(func(c *wire.Coder) {
		c.String(&n.Name, math.MaxInt)
		p.Code(c)
		c.Time(&n.Founded)
		census.Code(c)
		anchors.Code(c)
		wire.Small(c, &n.Threshold, quorum.MaxSeats)
	}))
	n.genesis = &Key{Birth: n.Founded, Roster: census.Roster(), Census: census.Hash(n)}
	return n, nil
}

// Genesis returns the first key, from which every chain descends.
func (n *Network) Genesis() *Key { return n.genesis }

// GenesisCensus returns the census of the first key.
func (n *Network) GenesisCensus() *Census { return &Census{Members: n.Founders} }

// AnchorRoster returns the anchors' keys, in the order that checkpoints use.
func (n *Network) AnchorRoster() quorum.Roster {
	roster := make(quorum.Roster, len(n.Anchors))
	for i, anchor := range n.Anchors {
		roster[i] = anchor.Key
	}
	return roster
}

// Millis cuts t to what the encoding keeps of it.
func Millis(t time.Time) time.Time { return time.UnixMilli(t.UnixMilli()).UTC() }
