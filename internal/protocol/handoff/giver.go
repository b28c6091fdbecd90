// Package handoff lets a node drop mail only once others hold it.
//
// A root lacks mail that has a receipt if too many of those who agreed on the root were hostile or rolled back.
// Then only former members have that mail. So the Giver offers a node's mail to the successor sections, until a quorum
// of each holds all that is unread. A node does so when it is evicted, before it takes a new place; when it leaves;
// when a split takes half of its mail away; when a merge makes it a reserve; and when it is recalled to another seat.
//
// The Taker checks the evidence as in any repair, and so need not trust the giver. If the evidence has expired, the
// mail's source certifies it again. What a source cannot certify again, and accepted mail that the section cannot take
// yet, the giver keeps and hands back to the source. Only a leaver waits for that.
//
// Successors counts who has activated under the next keys, and the Sweeper then deletes what is no longer needed.
package handoff

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// Giver offers the mail that a node came by as a member to the sections that have succeeded its own.
// A member that has seen its key's closing state offers only what that state lacks, which is usually nothing.
type Giver struct {
	env      *env.Env
	atlas    *atlas.Atlas
	trust    *trust.Trust
	repair   *repair.Repair
	standing *term.Standing

	answers map[chain.Ref]*answers // by the successor's key
	located time.Time              // when it last asked who sits in a distant successor
	// remainders are what the closing states of the keys that the node sat under lack. A restart forgets them.
	remainders map[chain.Ref]*repair.Remainder
}

// NewGiver returns a giver that has offered nothing.
func NewGiver(p term.Parts) *Giver {
	return &Giver{
		env: p.Env, atlas: p.Atlas, trust: p.Trust, repair: p.Repair, standing: p.Standing,
		answers: map[chain.Ref]*answers{}, remainders: map[chain.Ref]*repair.Remainder{},
	}
}

// answers is what the members of one successor have answered.
type answers struct {
	takers quorum.Seats
	left   [quorum.MaxSeats][]stream.Slot // the boxes that each could not take
	offers load.Repeat
}

// agreed returns the boxes that a quorum has left alike, having taken all the rest. The receiver may be nil.
func (a *answers) agreed(members quorum.Roster) (left []stream.Slot, taken bool) {
	if a == nil {
		return nil, false
	}
	for seat := range a.takers.All() {
		if left := a.left[seat]; a.leaving(left).Len() >= members.Quorum() {
			return left, true
		}
	}
	return nil, false
}

func (a *answers) leaving(left []stream.Slot) (seats quorum.Seats) {
	for seat := range a.takers.All() {
		if slices.Equal(a.left[seat], left) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// creditor is a section that has yet to take mail that the node came by under a key.
type creditor struct {
	chain.Trusted
	sat chain.Ref
}

// sat returns the keys under which the node has been a member, and whose mail it may have yet to hand off, latest
// first. A node hands off all before it draws a new address, but not before it is recalled to one.
func (g *Giver) sat() []chain.Ref {
	s := g.standing
	keys := append(slices.Clone(s.Held), s.Adopted)
	slices.Reverse(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key chain.Ref) bool {
		return !key.Prefix.Contains(s.Address) && s.HasDrawn() || !g.satUnder(key)
	})
}

// satUnder reports whether the node was a member under a key.
// A founder holds its first key even as a reserve, but nobody takes a reserve's offer.
func (g *Giver) satUnder(ref chain.Ref) bool {
	if key, known := g.atlas.Lookup(ref.ID); known {
		return key.Roster.Has(g.env.Self.Key)
	}
	return slices.Contains(g.standing.Held, ref)
}

// creditors returns the sections that have yet to take the node's mail.
// Nobody copies from a reserve, so they may include a reserve's own section.
func (g *Giver) creditors() (owed []creditor) {
	if !g.standing.Placed || g.standing.Unused {
		return nil
	}
	met := map[chain.Ref]bool{}
	for _, sat := range g.sat() {
		for _, head := range g.atlas.Heads(sat.Prefix) {
			_, taken := g.answers[head.Ref].agreed(head.Roster)
			seated := g.atlas.Settled() && head.Ref == g.atlas.Own().Ref && head.Roster.Has(g.env.Self.Key)
			done := met[head.Ref] || taken || seated
			if !done && head.Ref != sat && g.hasFor(head, sat) {
				owed = append(owed, creditor{head, sat})
			}
			met[head.Ref] = true
		}
	}
	return owed
}

// hasFor reports whether the node may have anything from under a key that a successor lacks. One that was lately
// founded again may lack even how far streams have been read.
func (g *Giver) hasFor(head chain.Trusted, sat chain.Ref) bool {
	key, known := g.atlas.Lookup(sat.ID)
	leftOut := known && head.Refounded.After(key.Refounded) && g.env.Now.Before(head.HandInEnds(g.env.Net))
	return leftOut || g.repair.Orphans.Owes(g.remainders[sat], head.Prefix)
}

// Owes reports whether any section has yet to take the node's mail.
func (g *Giver) Owes() bool { return len(g.creditors()) > 0 }

// HandingBack reports whether the node has set mail aside that its source may yet take back.
func (g *Giver) HandingBack() bool { return g.repair.Orphans.Returnable() }

// HandBack takes the next step in that.
func (g *Giver) HandBack() { g.repair.Orphans.Reclaim() }

// OwesTo reports whether a node sits in such a section.
func (g *Giver) OwesTo(node quorum.PublicKey) bool {
	return slices.ContainsFunc(g.creditors(), func(head creditor) bool { return head.Roster.Has(node) })
}

// NoteClosing records which of a member's mail its term's decided closing state lacks.
// Covered says that the member has already found that the state lacks nothing.
func (g *Giver) NoteClosing(t *term.Term, closing quorum.Hash, covered bool) {
	maps.DeleteFunc(g.remainders, func(key chain.Ref, _ *repair.Remainder) bool {
		return !slices.Contains(g.standing.Held, key)
	})
	switch {
	case covered:
		g.remainders[t.Ref] = new(repair.Remainder)
	case t.Phase == term.Sealed:
		g.remainders[t.Ref] = g.repair.Orphans.Remainder(*g.standing.Frozen, closing, t.Prefix)
	}
}

// Offer offers the node's mail to the sections that have yet to take it, and reports whether there are any.
func (g *Giver) Offer() (owing bool) {
	owed, tick := g.creditors(), term.Tick(g.env)
	maps.DeleteFunc(g.answers, func(key chain.Ref, _ *answers) bool {
		return g.atlas.Head(key.Prefix.First()).Generation > key.Generation
	})
	for _, head := range owed {
		if g.answers[head.Ref] == nil {
			g.answers[head.Ref] = new(answers)
		}
		a := g.answers[head.Ref]
		members, listed := g.trust.Members(head.Prefix.First())
		members = slices.DeleteFunc(slices.Clone(members), func(member chain.Node) bool {
			seat := head.Roster.Seat(member.Key)
			return seat >= 0 && a.takers.Has(seat) && len(a.left[seat]) == 0
		})
		if len(members) > 0 && !a.offers.Due(g.env.Now, g.env.Timeout(), tick) {
			continue
		}
		if g.atlas.HasReplaced(head.Prefix) {
			g.trust.Forks.ShowLine(members, head.sat) // or they would not take an offer under that key
		}
		if root, err := g.repair.Orphans.Owed(g.remainders[head.sat], head.Prefix); err == nil {
			g.env.SendAll(members, &peer.Bequest{Sat: head.sat, Heir: head.Ref, Root: root})
		}
		if g.env.Now.Sub(listed) > tick && g.env.Now.Sub(g.located) > tick { // the section is no neighbour
			g.located = g.env.Now
			g.trust.Locate(head.Prefix.First(), func() {})
		}
		if !head.Prefix.Contains(g.standing.Address) {
			g.trust.Poll(head.Prefix.First(), nil)
		}
	}
	return len(owed) > 0
}

// Taken counts a successor's member that holds the node's mail, and reports whether that has ended the handoff.
func (g *Giver) Taken(from quorum.PublicKey, answer *peer.Bequest) (ended bool) {
	owed := g.creditors()
	i := slices.IndexFunc(owed, func(head creditor) bool { return head.Ref == answer.Heir })
	a := g.answers[answer.Heir]
	if i < 0 || a == nil {
		return false
	}
	head := owed[i]
	if answer.Sat != head.sat || !head.Roster.Has(from) {
		return false
	}
	seat := head.Roster.Seat(from)
	a.takers, a.left[seat] = a.takers.With(seat), answer.Left
	if left, taken := a.agreed(head.Roster); taken {
		g.repair.Orphans.HandedOff(head.Prefix, left)
	}
	return !g.Owes()
}

// Awaited returns the members that have yet to take the node's mail.
func (g *Giver) Awaited() (members []quorum.PublicKey) {
	for _, head := range g.creditors() {
		for seat, member := range head.Roster {
			if a := g.answers[head.Ref]; a == nil || !a.takers.Has(seat) {
				members = append(members, member)
			}
		}
	}
	return members
}
