package register

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// stall decides when an expired key is to be refounded, and from whom. That takes most members of the last key that was
// not itself a refounding's. Every receipt then has a signer among them, and a hostile third is no quorum of them.
type stall struct {
	env *env.Env
	key chain.Trusted
	// needed is a majority of that roster. It is more than any roster if the anchor does not know that one.
	needed int

	census *chain.Census
	heard  []time.Time // by seat: when the member's latest word came
	dated  []time.Time // and the date of that word
	since  time.Time   // from when on enough members have been asking, or zero
}

// newStall takes the key, and the ancestor whose state it goes on with.
func newStall(e *env.Env, key, continued chain.Trusted) *stall {
	s := &stall{env: e, key: key, needed: len(key.Roster)/2 + 1}
	s.heard, s.dated = make([]time.Time, len(key.Roster)), make([]time.Time, len(key.Roster))
	switch {
	case continued.Interim():
		s.needed = quorum.MaxSeats + 1
	case key.Interim():
		s.needed = len(continued.Roster)/2 + 1
	}
	return s
}

// add takes a member's word and the key's census, either of which may be nil. It reports whether the word was news.
func (s *stall) add(word *entry.Word, census *chain.Census) (news bool) {
	n, now := s.env.Net, s.env.Now
	if s.census == nil && census != nil && census.Hash(n) == s.key.Census && census.Lists(s.key.Roster) {
		s.census = census
	}
	if word == nil {
		return false
	}
	patience, seat := entry.Patience(n), s.key.Roster.Seat(word.Key)
	if seat < 0 || !word.Time.After(s.dated[seat]) || now.Sub(s.heard[seat]) < patience/8 {
		return false
	}
	if !word.Says(n, entry.Stalled, s.key.Ref.ID, now) {
		s.env.Reject("request for a refounding", chain.ErrInvalid)
		return false
	}
	if s.asking(patience).Len() < s.needed {
		s.since = time.Time{}
	}
	s.heard[seat], s.dated[seat] = now, word.Time
	if s.since.IsZero() && s.asking(patience).Len() >= s.needed {
		s.since = now
	}
	return true
}

// asking returns the members that have asked within some time.
func (s *stall) asking(within time.Duration) (seats quorum.Seats) {
	for seat, at := range s.heard {
		if s.env.Now.Sub(at) <= within {
			seats = seats.With(seat)
		}
	}
	return seats
}

// dueAt returns when the absent members will have had their time, or zero if too few ask.
func (s *stall) dueAt() time.Time {
	if s.since.IsZero() {
		return time.Time{}
	}
	return timer.Later(s.since.Add(entry.Patience(s.env.Net)), order.Settled(s.env.Net, s.key.Birth))
}

// propose returns the refounding that is due now, or nil.
func (s *stall) propose() *chain.Statement {
	if s.since.IsZero() || s.env.Now.Before(s.dueAt()) || s.census == nil {
		return nil
	}
	statement := s.refounding(s.asking(entry.Patience(s.env.Net)), chain.Millis(s.env.Now))
	if !s.warrants(statement) {
		return nil
	}
	return statement
}

func (s *stall) refounding(kept quorum.Seats, birth time.Time) *chain.Statement {
	n := s.env.Net
	_, under := n.Registrar(s.env.Now, s.key.Key)
	return &chain.Statement{
		Parent: s.key.Ref.ID, Kind: chain.Refound, Birth: birth, Under: under, Roots: [2]quorum.Hash{s.key.Root},
		Children: []chain.Diff{chain.NewDiff(n, s.key.Roster, order.Survivors(s.census, ^kept))},
	}
}

// warrants reports whether this anchor's own record of who has asked bears a refounding out. It leaves margins, since
// the proposer's record differs a little.
func (s *stall) warrants(proposed *chain.Statement) bool {
	n, now := s.env.Net, s.env.Now
	patience, kept := entry.Patience(n), proposed.Children[0].Kept
	if s.since.IsZero() || s.census == nil || now.Before(order.Settled(n, s.key.Birth)) {
		return false
	}
	waited := now.Sub(s.since) >= patience*3/4
	dated := !proposed.Birth.Before(s.key.Expiry(n)) && proposed.Birth.Sub(now).Abs() <= n.Params.Skew+patience
	if !waited || !dated || proposed.Digest(n) != s.refounding(kept, proposed.Birth).Digest(n) {
		return false
	}
	present := (kept & s.asking(2*patience)).Len()
	enough := present >= s.needed && present >= make(quorum.Roster, kept.Len()).Quorum()
	dropsNoAsker := s.asking(patience/2)&^kept == 0
	// A second refounding with the same members would cure nothing, and would be followed by a third.
	repeats := s.key.Interim() && kept.Len() == len(s.key.Roster)
	return enough && dropsNoAsker && !repeats
}
