package chain

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The keys that ever held one address form a single line. A verifier that trusts
// a key without its chain, or has pruned that chain, cannot find the link at which
// a false branch left the line. It can still see that the branch misses the key.

// Rival reports a certified branch that steps over an accepted key. Some
// ancestor of the two has forked, but the verifier may not hold the links that show which.
type Rival struct {
	Held  Ref // the accepted key
	Other Ref // the branch's key that takes its place in the line
	// Replaced says that Held had expired, and has given way to Other. Otherwise it stays.
	Replaced bool
}

// Code implements the canonical encoding.
func (r *Rival) Code(c *wire.Coder) {
	r.Held.Code(c)
	r.Other.Code(c)
	c.Bool(&r.Replaced)
}

// Rivals returns the stored reports: for each prefix, the first about a key that held it, and the last replacement.
func (v *Verifier) Rivals() []Rival {
	var rivals []Rival
	for _, id := range v.archive.list(rivalShelf) {
		var rival Rival
		if v.archive.load(rivalShelf, id, &rival) {
			rivals = append(rivals, rival)
		}
	}
	return rivals
}

// HasReplaced reports whether a key that overlaps a prefix has ever given way to its rival.
func (v *Verifier) HasReplaced(p address.Prefix) bool {
	return slices.ContainsFunc(v.Rivals(), func(r Rival) bool { return r.Replaced && r.Other.Prefix.Overlaps(p) })
}

// Branch returns the candidates that lead to a key, parents first.
func (v *Verifier) Branch(end Ref) (links []Link) {
	for _, c := range v.pool.ancestry(v.pool.origins(end)...) {
		links = append(links, *c.Link)
	}
	return links
}

// Parting returns the first of some links that is not the accepted one from its parent, as evidence that is yet to be checked.
func (v *Verifier) Parting(links []Link) (*Fork, bool) {
	_, rest := v.Sift(links)
	for _, link := range rest {
		if successor, linked := v.Successor(link.Parent); linked {
			if parent, ok := v.Lookup(link.Parent); ok {
				return &Fork{*parent.Key, [2]Link{*successor, link}}, true
			}
		}
	}
	return nil, false
}

// PartingOf is Parting for the History of a key that is not accepted. It looks only at the steps which that key fixes,
// so the key is certainly on the other branch.
func (v *Verifier) PartingOf(key *Key, steps []Step) (*Fork, bool) {
	var links []Link
	fixed := slices.Clone(key.Origins)
	for _, step := range steps {
		if slices.Contains(fixed, step.Link.Digest(v.network)) && step.Parent.ID(v.network) == step.Link.Parent {
			links, fixed = append(links, step.Link), append(fixed, step.Parent.Origins...)
		}
	}
	return v.Parting(links)
}

// Contests reports whether a key that is not accepted could count only by replacing some
// that are: candidates show it to be a rival, or a head has already reached its generation.
func (v *Verifier) Contests(key Ref) bool {
	return !v.archive.accepted(key.ID) && (v.pool.keys[key.ID].conflict.found() || !v.keyring.overtaken(key).IsZero())
}

// conflict says how a branch contradicts what is accepted. The zero value says that it does not.
type conflict struct {
	forked quorum.Hash // an accepted key whose accepted link is not the branch's
	rival  *Rival
}

func (c conflict) found() bool { return c != conflict{} }

// stepsOver finds a head that lies between a key and its parent, or in the key's own place.
func (k *keyring) stepsOver(parent, key Ref) conflict {
	h := k.heads.first(key.Prefix, 0, func(h *head) bool {
		between := parent.Generation < h.Generation && h.Generation <= key.Generation
		if !between || h.Ref == key || !h.Prefix.Overlaps(parent.Prefix) {
			return false
		}
		return slices.Contains(k.heads.holders(key.Prefix.Overlaps), h) // or it has been replaced there
	})
	return rivalOf(h, key)
}

// rivalOf returns the conflict between a key and a head, or none if that is nil.
func rivalOf(h *head, key Ref) conflict {
	if h == nil {
		return conflict{}
	}
	return conflict{rival: &Rival{Held: h.Ref, Other: key}}
}

// disordered finds a head that cannot be on one line with a key, since their births and generations disagree.
func (k *keyring) disordered(key Trusted) conflict {
	return rivalOf(k.holder(key.Prefix, func(h *head) bool {
		if h.Generation == key.Generation {
			return h.Ref != key.Ref
		}
		return h.Before(key.Key) != (h.Generation < key.Generation)
	}), key.Ref)
}

// replaced finds the head that has taken an accepted key's place without descending from it.
func (k *keyring) replaced(key Trusted) conflict {
	return rivalOf(k.holder(key.Prefix, func(h *head) bool { return h.Generation <= key.Generation && h.Ref != key.Ref }), key.Ref)
}

// descend returns the lead for a key that certified links from these parents make.
func (k *keyring) descend(key Trusted, parents ...lead) lead {
	child := lead{Trusted: key, roots: parents[0].roots, past: k.pasts.derive(key.Key, parents)}
	for _, parent := range parents {
		if !child.conflict.found() {
			child.conflict = cmp.Or(parent.conflict, k.stepsOver(parent.Ref, key.Ref))
		}
	}
	for _, parent := range parents[1:] {
		others := slices.DeleteFunc(slices.Clone(parent.roots), func(id quorum.Hash) bool { return slices.Contains(child.roots, id) })
		child.roots = slices.Concat(child.roots, others)
	}
	return child
}

// strayed reports whether a head that should lie behind a key is not where the key's chain began.
// It was then accepted later, and only the links that the pool has dropped could say whether they meet it.
func (k *keyring) strayed(key lead) bool {
	return slices.ContainsFunc(k.heads.holders(key.Prefix.Overlaps), func(h *head) bool {
		return h.Generation <= key.Generation && !slices.Contains(key.roots, h.Ref.ID)
	})
}

// refuse reports a branch that a trail, a checkpoint or the caller says is genuine. What is accepted stays, and goes on counting.
func (u *update) refuse(c conflict) {
	u.fork = &ForkError{Rival: c.rival, Confirmed: true}
	if c.rival != nil {
		u.reportRival(c.rival)
	} else if evidence := new(Fork); u.archive.load(forkShelf, c.forked, evidence) {
		u.fork.Evidence = evidence
	}
}

// reportPassing reports a branch that came before a new head, and cannot be on one line with that head. Its links may
// have been evicted, so it is judged by its tip too. A fork that the same call has found says more.
func (u *update) reportPassing(h *head) {
	if u.fork != nil {
		return
	}
	var found conflict
	judge := func(key lead) {
		if !key.conflict.found() && key.Prefix.Overlaps(h.Prefix) { // or else it has been reported
			found = cmp.Or(found, u.keyring.disordered(key.Trusted))
		}
	}
	for _, c := range u.pool.links {
		for _, child := range c.children {
			if child.Generation == h.Generation {
				judge(child)
			}
		}
	}
	for _, t := range u.pool.tips {
		if t.Generation > h.Generation {
			judge(t.lead)
		}
	}
	if found.found() {
		u.reportRival(found.rival)
	}
}

func (u *update) reportReplaced(rival *Rival) {
	u.archive.save(rivalShelf, wire.Sum([]byte("replaced"), &rival.Other.Prefix), rival)
}

func (u *update) reportRival(rival *Rival) {
	if id := quorum.Hash(sha256.Sum256(wire.Encode(&rival.Held.Prefix))); !u.archive.has(rivalShelf, id) {
		u.archive.save(rivalShelf, id, rival)
	}
	if u.fork == nil {
		u.fork = &ForkError{Rival: rival}
	}
}
