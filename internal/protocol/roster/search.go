package roster

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// confirmation collects members' word that a key is their section's present one.
// Any node can show an old key, so that takes over a third of the members, each of them caught up.
type confirmation struct {
	key   quorum.Hash
	seats quorum.Seats
}

// note counts a greeting, and reports whether that was the last that the key needed.
func (c *confirmation) note(key chain.Trusted, from quorum.PublicKey, hello *peer.Hello) bool {
	if !hello.Able || hello.Head != key.Ref || !key.Roster.Has(from) || c.holds(key) {
		return false
	}
	if c.key != key.Ref.ID {
		*c = confirmation{key: key.Ref.ID}
	}
	c.seats = c.seats.With(key.Roster.Seat(from))
	return c.holds(key)
}

func (c *confirmation) holds(key chain.Trusted) bool {
	return c.key == key.Ref.ID && c.seats.Len() >= key.Roster.Witnesses()
}

// seatSearch lets a leaver know that no section seats it. A node that has started may have a seat of which its disk
// knows nothing, in any section. So it visits each section in turn, and has it confirm a key that does not list it.
// A seat keeps its address and a leaver asks for no other, so a section that has confirmed stays confirmed.
// At a section that does list the node, the search pauses while the node gives notice.
type seatSearch struct {
	env   *env.Env
	atlas *atlas.Atlas
	trust *trust.Trust

	// over says that the node has no seat, unless it is at the node's own address.
	over bool

	at           address.Address // every section before this address has confirmed
	confirmation confirmation
	asked        time.Time
}

// section returns the prefix that the search has come to.
func (s *seatSearch) section() address.Prefix { return s.atlas.Head(s.at).Prefix }

// step passes the section at hand if that has confirmed, and asks the one that is then at hand.
// It reports whether the node must first move to the address at.
func (s *seatSearch) step() (move bool) {
	if own := s.atlas.Own(); s.visiting() && s.confirmation.holds(own.Trusted) && !s.atlas.Settled() {
		s.pass(own.Prefix)
	}
	if s.over || s.env.Now.Sub(s.asked) < leaveEvery/2 {
		return false
	}
	// An anchor cannot count on a checkpoint, so it moves only once it holds a fresh key there.
	if !s.visiting() && (!s.atlas.Anchor() || !s.atlas.Overdue(s.atlas.Head(s.at).Key)) {
		return true
	}
	s.asked = s.env.Now
	s.trust.Poll(s.at, nil)
	if s.visiting() {
		s.env.SendAll(s.atlas.Own().Members, s.trust.NewHello(true))
	}
	return false
}

func (s *seatSearch) visiting() bool { return s.atlas.Own().Ref == s.atlas.Head(s.at).Ref }

// pass moves on to the first address after a prefix, and ends the search if there is none.
func (s *seatSearch) pass(prefix address.Prefix) {
	for prefix.Len() > 0 && chain.Side(prefix) == 1 {
		prefix = prefix.Parent()
	}
	if prefix.Len() == 0 {
		s.over = true
		return
	}
	s.at, s.asked = prefix.Sibling().First(), time.Time{}
}

// hello takes a greeting, and reports whether the search can go on.
func (s *seatSearch) hello(from quorum.PublicKey, hello *peer.Hello) bool {
	return !s.over && s.confirmation.note(s.atlas.Head(s.at), from, hello)
}
