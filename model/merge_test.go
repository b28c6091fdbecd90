package model

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

const maxDepth = 4

// prefix is a prefix's bits after a leading 1.
type prefix uint8

const whole prefix = 1

func (p prefix) len() int             { return bits.Len8(uint8(p)) - 1 }
func (p prefix) side() int            { return int(p & 1) }
func (p prefix) sibling() prefix      { return p ^ 1 }
func (p prefix) shorten(n int) prefix { return p >> (p.len() - n) }
func (p prefix) String() string       { return "*" + fmt.Sprintf("%b", uint8(p))[1:] }

// traits is what is true of a section.
type traits uint16

const (
	exists   traits = 1 << iota
	asks            // its key asks to merge
	accepted        // its key has accepted
	yielded
	short    // it cannot fill its seats
	dead     // it has lost its quorum
	captured // it shows any link to anyone, or none
	stalled  // it has sealed, and lacks state that may never come
	astray   // its yield names something that the absorption will not

	pledged = asks | accepted
)

// section is the newest key of a prefix.
type section struct {
	traits
	// heard has bit n set if the section has heard the sibling of its own first n bits ask.
	heard uint8
}

func (s section) is(some traits) bool { return s.traits&some != 0 }

// tree is the state of a network. It starts as the zero tree, from which the first section is founded.
type tree [2 << maxDepth]section

// count returns how many sections at or below p have any of some traits.
func (t *tree) count(p prefix, some traits) int {
	switch {
	case int(p) >= len(t):
		return 0
	case !t[p].is(exists):
		return t.count(2*p, some) + t.count(2*p+1, some)
	case t[p].is(some):
		return 1
	}
	return 0
}

// excused reports whether p has a reason to ask: it is short, or it lies under the sibling of a section that may have asked.
func (t *tree) excused(p prefix) bool {
	for above := p / 2; above > whole; above /= 2 {
		if t[above.sibling()].is(asks | captured) {
			return true
		}
	}
	return t[p].is(short)
}

func (t tree) String() string {
	var parts []string
	for p, s := range t {
		if !s.is(exists) {
			continue
		}
		part := prefix(p).String()
		for i, name := range strings.Fields("asks accepted yielded short dead captured stalled astray") {
			if s.is(asks << i) {
				part += " " + name
			}
		}
		if s.heard != 0 {
			part += fmt.Sprintf(" heard %b", s.heard)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

// link is a kind of statement made under a key with some pledge, on one side of its parent.
type link struct {
	kind   chain.Kind
	pledge traits
	side   int
}

func pledgeOf(key *chain.Key) traits {
	switch {
	case key.Asking():
		return asks
	case key.Pledged():
		return accepted
	}
	return 0
}

func keyWith(pledge traits, side int) *chain.Key {
	key := &chain.Key{Prefix: address.Prefix{}.Child(side), Roster: quorum.Roster{{}}, Absorbs: pledge == accepted}
	if pledge != 0 {
		key.Pledge = quorum.Hash{1}
	}
	return key
}

// linkRules asks the real chain code which links are allowed, and what pledge each leaves.
func linkRules() map[link]traits {
	rules := map[link]traits{}
	for kind := range chain.LastKind + 1 {
		if kind == chain.Refound {
			continue // the anchors make it, once a key has expired
		}
		for _, pledge := range []traits{0, asks, accepted} {
			for side := range 2 {
				if parent := keyWith(pledge, side); parent.Allows(kind) {
					rules[link{kind, pledge, side}] = pledgeOf(childOf(parent, kind))
				}
			}
		}
	}
	return rules
}

// childOf returns a key that follows parent by a link of some kind, or parent itself if it yields.
func childOf(parent *chain.Key, kind chain.Kind) *chain.Key {
	network := &chain.Network{Charter: chain.Charter{Params: chain.DefaultParams()}}
	s := &chain.Statement{Parent: parent.ID(network), Kind: kind, Children: []chain.Diff{{Kept: 1}}}
	switch kind {
	case chain.Yield:
		return parent
	case chain.Renew:
		s.Children = nil
	case chain.Split:
		s.Children = append(s.Children, s.Children[0])
	case chain.Absorb:
		side, pledges := chain.Side(parent.Prefix), [2]quorum.Hash{parent.Pledge, parent.Pledge}
		asker := keyWith(asks, 1-side)
		yield := &chain.Statement{Parent: asker.ID(network), Kind: chain.Yield, Half: &chain.Half{Pledges: pledges}}
		s.Half = &chain.Half{Pledges: pledges, Yield: yield.Digest(network)}
		parents, halves := [2]*chain.Key{asker, asker}, [2]*chain.Statement{yield, yield}
		parents[side], halves[side] = parent, s
		return must(chain.Merged(network, parents, halves))
	}
	return must(s.Apply(network, parent))[0]
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// cascade models splits and merges. A section moves as one, since agreement
// gives each key one link. It hears its neighbours ask at any later time.
type cascade struct {
	depth, sections int  // at most
	short           int  // how many may be short at once
	calm            bool // no section dies or is captured, which leaves room for more sections
	rules           map[link]traits
	flaw
}

const (
	answersByAsking flaw = "answering an ask by asking"
	bothAccept      flaw = "either side may accept after it has asked"
	neitherAccepts  flaw = "neither side may accept after it has asked"
	yieldsAccepted  flaw = "a key that has accepted may yield"
	yieldsUnasked   flaw = "yielding without the sibling's acceptance"
	mergesAlone     flaw = "an absorption alone makes the merged key"
	absorbsBlind    flaw = "sealing to absorb without the yielded state"
	splitsPledged   flaw = "a pledged key may split"
	dropsPledge     flaw = "a change drops the pledge"
	inheritsAsk     flaw = "a merged key inherits the ask"
	keepsOldAsk     flaw = "counting an ask that was fulfilled"
	namesChild      flaw = "a yield names the child"
	noCascade       flaw = "an ask binds only a whole sibling"
	splitsBound     flaw = "splitting after hearing an ask"

	owners    = "an address does not have exactly one owner"
	abandoned = "a side has yielded while its sibling is not bound to absorb it"
	stopped   = "a section that had no reason to ask has stopped serving"
)

func newCascade(depth, sections, short int, f flaw) cascade {
	c := cascade{depth: depth, sections: sections, short: short, rules: linkRules(), flaw: f}
	for side := range 2 {
		switch f {
		case bothAccept:
			c.rules[link{chain.Accept, asks, side}] = accepted
		case neitherAccepts:
			delete(c.rules, link{chain.Accept, asks, side})
		case yieldsAccepted:
			c.rules[link{chain.Yield, accepted, side}] = accepted
		case splitsPledged:
			c.rules[link{chain.Split, accepted, side}] = 0
		case dropsPledge:
			c.rules[link{chain.Change, accepted, side}] = 0
		case inheritsAsk:
			c.rules[link{chain.Absorb, accepted, side}] = asks
		}
	}
	return c
}

// Broken also covers the claim that a captured section gains no addresses but those of a
// sibling that had a reason to ask, since it can absorb only one that has yielded.
func (c cascade) Broken(t tree) string {
	for leaf := prefix(1 << c.depth); leaf.len() == c.depth && t != (tree{}); leaf++ {
		n := 0
		for p := leaf; p >= whole; p /= 2 {
			n += int(t[p].traits & exists)
		}
		if n != 1 {
			return owners
		}
	}
	for i, s := range t {
		p := prefix(i)
		switch {
		case s.is(captured):
		case s.is(stalled), s.is(yielded) && !t.excused(p):
			return stopped
		case s.is(yielded) && !t[p.sibling()].is(accepted|captured):
			return abandoned
		}
	}
	return ""
}

// Finished reports whether every merge is done, but for those that a dead or captured section would have to join.
func (cascade) Finished(t tree) bool {
	for p := 2 * whole; int(p) < len(t); p++ {
		if t[p].is(short|pledged) && t.count(p/2, dead|captured) == 0 {
			return false
		}
	}
	return true
}

// Owes promises that, once asks are heard and no more sections run short.
func (cascade) Owes(tree) promise { return everyRun }

func (c cascade) Moves(t tree, move mover[tree]) {
	if t == (tree{}) {
		move("found", true, tree{whole: {traits: exists}})
	}
	for i, s := range t {
		p := prefix(i)
		switch {
		case !s.is(exists) || s.is(dead|stalled):
		case s.is(captured):
			c.seize(t, p, move)
		case s.is(yielded):
			c.befall(t, p, move)
		default:
			c.befall(t, p, move)
			c.hear(t, p, move)
			c.split(t, p, move)
			c.pledge(t, p, move)
			c.absorb(t, p, move)
		}
	}
}

// befall lets a section run short, and one at a time die, and one be captured.
func (c cascade) befall(t tree, p prefix, move mover[tree]) {
	try := func(name string, trait traits, most int) {
		if next := t; p != whole && t.count(whole, trait) < most {
			next[p].traits |= trait
			move(name, false, next)
		}
	}
	if !t[p].is(yielded) {
		try("run short", short, c.short)
	}
	if c.calm {
		return
	}
	try("die", dead, 1)
	if next := t; t[p].traits == exists && t.count(whole, captured) == 0 && p != whole {
		next[p] = section{traits: exists | captured}
		move("be captured", false, next)
	}
}

// seize is a captured section's only move that others cannot ignore.
func (c cascade) seize(t tree, p prefix, move mover[tree]) {
	if t[p.sibling()].is(yielded) {
		t[p/2], t[p], t[p.sibling()] = t[p], section{}, section{}
		move("absorb", false, t)
	}
}

func (c cascade) hear(t tree, p prefix, move mover[tree]) {
	for n := 1; n <= p.len(); n++ {
		asker := t[p.shorten(n).sibling()]
		if next := t; asker.is(asks|captured) && (c.flaw != noCascade || n == p.len()) {
			next[p].heard |= 1 << n
			move("hear an ask", !asker.is(captured), next)
		}
	}
}

// link returns the tree after p has made a link of some kind, if its key allows that.
func (c cascade) link(t tree, p prefix, kind chain.Kind) (tree, bool) {
	pledge, ok := c.rules[link{kind, t[p].traits & pledged, p.side()}]
	t[p].traits = t[p].traits&^pledged | pledge
	return t, ok
}

// split races every ask that the section has yet to hear.
func (c cascade) split(t tree, p prefix, move mover[tree]) {
	bound := t[p].heard&(2<<p.len()-1) != 0 && !t[p].is(pledged) // a pledge is left to the chain's rules
	if p.len() == c.depth || t.count(whole, exists) == c.sections || t[p].is(short) {
		return
	}
	if next, ok := c.link(t, p, chain.Split); ok && (!bound || c.flaw == splitsBound) {
		next[2*p], next[2*p+1], next[p] = next[p], next[p], section{}
		move("split", bound, next)
	}
}

// pledge makes the links that need no more than the sibling's word.
func (c cascade) pledge(t tree, p prefix, move mover[tree]) {
	s, sibling := t[p], t[p.sibling()]
	bySibling, byUncle := s.heard>>p.len()&1 == 1, s.heard&(1<<p.len()-1) != 0
	if next, ok := c.link(t, p, chain.Change); ok {
		if c.flaw == namesChild && sibling.is(yielded) {
			next[p.sibling()].traits |= astray
		}
		move("change", false, next)
	}
	// Under the sibling of a section that has asked, those that end in 1 ask too.
	obliged := byUncle && p.side() == 1 || bySibling && c.flaw == answersByAsking
	if next, ok := c.link(t, p, chain.Ask); ok && p != whole && (s.is(short) || obliged) {
		move("ask", true, next)
	}
	// It accepts only with a copy of the asker's state, which a dead section may not supply.
	if next, ok := c.link(t, p, chain.Accept); ok && bySibling {
		move("accept", !sibling.is(dead|captured), next)
	}
	if next, ok := c.link(t, p, chain.Yield); ok && (sibling.is(accepted|captured) || c.flaw == yieldsUnasked) {
		next[p].traits |= yielded
		move("yield", !sibling.is(captured), next)
	}
}

// absorb makes the merged key, which is no longer short and goes on obeying the asks of those further up.
func (c cascade) absorb(t tree, p prefix, move mover[tree]) {
	sibling := t[p.sibling()]
	next, ok := c.link(t, p, chain.Absorb)
	if !ok || sibling.is(astray) || !sibling.is(yielded|captured) && c.flaw != mergesAlone {
		return
	}
	if c.flaw == absorbsBlind && sibling.is(dead|captured) {
		t[p].traits |= stalled
		move("seal", false, t)
	}
	merged := section{next[p].traits &^ short, next[p].heard &^ (1 << p.len())}
	if c.flaw == keepsOldAsk { // which its children will take for each other's
		merged.heard = next[p].heard
	}
	if p/2 == whole {
		merged.traits = exists
	}
	if next[p/2], next[p] = merged, (section{}); sibling.is(yielded | captured) {
		next[p.sibling()] = section{}
	}
	move("absorb", !sibling.is(dead|captured), next)
}

func calmCascade(depth, sections int) cascade {
	c := newCascade(depth, sections, sections, sound)
	c.calm = true
	return c
}

func TestMergeCascade(t *testing.T) {
	t.Parallel()
	check(t, "up to four sections, any of them short", newCascade(3, 4, 4, sound), "")
	check(t, "three bits deep, if none falls", calmCascade(3, 8), "")
	check(t, "four bits deep with up to five sections, if none falls", calmCascade(4, 5), "")
	if *large {
		check(t, "up to five sections, two of them short", newCascade(4, 5, 2, sound), "")
	}
	for _, c := range []struct {
		want  string
		flaws []flaw
	}{
		{owners, []flaw{mergesAlone}},
		{abandoned, []flaw{yieldsUnasked, splitsPledged, dropsPledge}},
		{stopped, []flaw{answersByAsking, yieldsAccepted, absorbsBlind, inheritsAsk}},
		{stuck, []flaw{bothAccept, neitherAccepts, keepsOldAsk, namesChild, noCascade, splitsBound}},
	} {
		for _, f := range c.flaws {
			check(t, string(f), newCascade(2, 3, 2, f), c.want)
		}
	}
}
