// Package order has the formats of a rescue: what a survey asks of nodes, and what the anchors' operators then sign.
//
// An order is one entry for each stopped section. Each entry is signed by itself, so a node needs only its own.
package order

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// lifetimes is for how many key lifetimes an order counts.
	// By default that is a day, which has a working hour of every operator, wherever they live.
	lifetimes = 4
	// MaxEntries bounds those in one call, to about 50 KB and a hundred signatures.
	MaxEntries = 32
)

// ErrLapsed is the verdict on a genuine entry whose time is over, or has not come.
var ErrLapsed = errors.New("the rescue order does not count at this time")

// Terms are the operators' word that a section has stopped.
type Terms struct {
	Key    chain.Key    // the section's newest
	Absent quorum.Seats // are not running anywhere
	Issued time.Time
	// Next is the only successor that Key may have: a refounding, or the link that its members have already made.
	// If it is nil, they have yet to agree on one.
	Next *chain.Statement
}

// Code implements the canonical encoding.
func (t *Terms) Code(c *wire.Coder) {
	t.Key.Code(c)
	t.Absent.Code(c)
	c.Time(&t.Issued)
	wire.Optional(c, &t.Next)
}

// Ref is what the operators' checkpoint names. No key has its ID.
func (t *Terms) Ref(n *chain.Network) chain.Ref { return chain.Ref{ID: n.Digest("rescue", t)} }

// Until returns when the terms stop counting.
func (t *Terms) Until(n *chain.Network) time.Time { return t.Issued.Add(lifetimes * n.Params.Lifetime) }

// InForce reports whether the terms count at some time.
func (t *Terms) InForce(n *chain.Network, now time.Time) bool {
	return now.Before(t.Until(n)) && !t.Issued.After(now.Add(n.Params.Skew))
}

// Refounds reports whether the section is to be founded again.
func (t *Terms) Refounds() bool { return t.Next != nil && t.Next.Kind == chain.Refound }

// Settled returns from when no honest clock has the key live, so that no link from it counts without the anchors.
// That is well within the order's time. Keys that live for only a few skews need closer clocks in any case.
func (t *Terms) Settled(n *chain.Network) time.Time { return Settled(n, t.Key.Birth) }

// Settled returns that time for any key with some birth.
func Settled(n *chain.Network, birth time.Time) time.Time {
	return birth.Add(n.Params.Lifetime + min(2*n.Params.Skew, n.Params.Lifetime/4))
}

// RefoundsEarly reports whether the terms name a refounding, though the members could still give the key a successor
// after the drafting. The operators' word does not cover that time, so enough survivors must add theirs.
func (t *Terms) RefoundsEarly(n *chain.Network) bool {
	return t.Refounds() && t.Issued.Before(t.Settled(n))
}

// Vouching returns how many survivors must say, once the key has Settled, that they know no successor. They are a
// quorum of the survivors, and so many that the absent cannot have made a link without one of them.
func Vouching(roster quorum.Roster, absent quorum.Seats) int {
	return max(make(quorum.Roster, len(roster)-absent.Len()).Quorum(), Blocking(roster))
}

// Blocking is how many members are in every quorum of a roster, with at least one.
func Blocking(roster quorum.Roster) int { return len(roster) - roster.Quorum() + 1 }

// Covers reports whether the terms speak of a key: theirs, or one that Next makes.
func (t *Terms) Covers(n *chain.Network, key chain.Trusted) bool {
	if key.Ref == t.Key.Ref(n) {
		return true
	}
	return t.Next != nil && slices.Contains(key.Origins, t.Next.Digest(n))
}

// Entry is terms with the operators' signatures.
type Entry struct {
	Terms
	Signed chain.Checkpoint
}

// Code implements the canonical encoding.
func (e *Entry) Code(c *wire.Coder) {
	e.Terms.Code(c)
	e.Signed.Code(c)
}

// Check verifies that enough anchors' keys have signed e, and that it counts now.
func (e *Entry) Check(n *chain.Network, now time.Time) error {
	if e.Signed.For != e.Ref(n) {
		return fmt.Errorf("%w: the signatures are for another rescue order", chain.ErrInvalid)
	}
	if !e.InForce(n, now) {
		return ErrLapsed
	}
	return e.Signed.Check(n, now)
}

// Instructs reports whether e is the word of one anchor's own operator that a live key is its section's.
// That is enough for this anchor alone, since the operator could sign any checkpoint in its place.
func (e *Entry) Instructs(n *chain.Network, now time.Time, anchor quorum.PublicKey) bool {
	signers, certificate := n.Latest().Signers(), &e.Signed.Certificate
	seat := signers.Seat(anchor)
	if seat < 0 || !certificate.Signers.Has(seat) || certificate.Joint {
		return false
	}
	if e.Absent != 0 || e.Next != nil || !e.Key.Live(n, now) {
		return false
	}
	return n.VerifyAtLeast(1, signers, chain.CheckpointDigest(n, e.Ref(n)), certificate) == nil
}

// Survivors returns a census without some of its members.
func Survivors(census *chain.Census, absent quorum.Seats) *chain.Census {
	left := &chain.Census{Reserves: census.Reserves}
	for seat, member := range census.Members {
		if !absent.Has(seat) {
			left.Members = append(left.Members, member)
		}
	}
	return left
}
