package chain

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/quorum"
)

// branches compares a verifier's candidates with what it has accepted. It changes neither.
type branches struct {
	*basis
	keyring *keyring
	pool    *pool
}

// lead finds a key among those that are accepted, in the page, or candidates.
func (b *branches) lead(p *page, id quorum.Hash) (lead, bool) {
	if key, ok := b.archive.lookup(id); ok {
		accepted := root(key)
		accepted.conflict = b.keyring.replaced(key)
		return accepted, true
	}
	key, ok := p.keys[id]
	if !ok {
		key, ok = b.pool.keys[id]
	}
	return key, ok
}

// makers returns the keys whose links, accepted or candidate, made a key, and whether that is all of them.
func (b *branches) makers(key *Key) (parents []Ref, whole bool) {
	for _, origin := range key.Origins {
		if c := b.pool.byDigest[origin]; c != nil {
			parents = append(parents, c.parent.Ref)
		} else if parent, ok := b.archive.keyVia(originShelf, origin); ok {
			parents = append(parents, parent.Ref)
		}
	}
	return parents, len(parents) == len(key.Origins)
}

// review compares candidates, parents first, with what is accepted now, which may be
// more than when they came. It also returns a key whose line it can no longer trace.
func (b *branches) review(links []*candidate, ends ...lead) (found conflict, untraced *lead) {
	keys := slices.Clone(ends)
	for _, c := range links {
		if b.archive.has(linkShelf, c.Parent) {
			return conflict{forked: c.Parent}, nil
		}
		keys = append(keys, c.parent)
		if !c.Kind.Merges() {
			keys = append(keys, c.children...)
		} else if merged, ok := b.keyring.mergeWithAccepted(c.parent, c.Link); ok {
			keys = append(keys, merged)
		}
	}
	for i, key := range keys {
		if b.archive.accepted(key.Ref.ID) {
			continue
		}
		parents, whole := b.makers(key.Key)
		for _, parent := range parents {
			if found = cmp.Or(key.conflict, b.keyring.stepsOver(parent, key.Ref)); found.found() {
				return found, nil
			}
		}
		if !whole && b.keyring.strayed(key) {
			untraced = &keys[i]
		}
	}
	return conflict{}, untraced
}

// absorbedYield returns the candidate from a head that the sibling's accepted absorption names, or nil. A live key
// that has forked is captured, and would otherwise cut the honest sibling off from all who have heard of the fork.
// It starts from the absorption, since the captured key can fill the pool with yields.
func (b *branches) absorbedYield(h *head) *candidate {
	if !h.Asking() {
		return nil
	}
	absorption, ok := b.archive.successor(b.keyring.head(h.Prefix.Sibling().First()).Ref.ID)
	if !ok || absorption.Kind != Absorb {
		return nil
	}
	yield := b.pool.byDigest[absorption.Half.Yield]
	if yield == nil || yield.Kind != Yield || yield.Parent != h.Ref.ID {
		return nil
	}
	if _, ok := b.keyring.mergeWithAccepted(yield.parent, yield.Link); !ok {
		return nil
	}
	return yield
}
