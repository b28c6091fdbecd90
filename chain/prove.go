package chain

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// scopeMargin is how many bits wider than asked a Known is. Two bits cover a
// merge with a sibling, and one more above it, without another round trip.
const scopeMargin = 2

// maxTraced keys have their parents remembered, which covers two long chains in about 200 KB.
const maxTraced = 1024

// Known describes what v holds around a prefix. If a prover answers with
// Proof.Widen, ask again with Known(*Widen).
func (v *Verifier) Known(around address.Prefix) Known {
	var known Known
	var heads []*head
	for margin := min(scopeMargin, around.Len()); margin >= 0; margin-- {
		known.Scope = around.Shorten(around.Len() - margin)
		if heads = v.keyring.heads.holders(known.Scope.Overlaps); len(heads) <= MaxMarks {
			break
		}
	}
	// Leaving heads out is safe: the prover then starts further back.
	for _, h := range heads[:min(len(heads), MaxMarks)] {
		known.Heads = append(known.Heads, h.Ref)
		if h.Pledged() {
			known.Tips = v.withHalf(known.Tips, h.Ref)
		}
	}
	for _, end := range v.keyring.loose {
		if known.describes(end.Prefix) {
			known.Tips = v.withHalf(append(known.Tips, end), end)
		}
	}
	// Candidates get only the room that is left, since anybody can make them.
	known.Tips = known.Tips[:min(len(known.Tips), MaxMarks)]
	var candidates []Ref
	listed := map[Ref]bool{}
	for _, t := range v.pool.tips {
		if known.describes(t.Prefix) && !listed[t.Ref] {
			listed[t.Ref] = true
			candidates = append(candidates, t.Ref)
		}
	}
	room := MaxMarks - len(known.Tips)
	known.Tips = append(known.Tips, candidates[max(0, len(candidates)-room):]...)
	return known
}

// Prove returns the next page of the links that a receiver lacks to reach an
// accepted key, and nothing if it lacks none. If target is a head with half of a
// merge accepted, that link is not included. It reports false if the archive has a gap there.
func (v *Verifier) Prove(target Ref, known Known) (Proof, bool) {
	lacking, widen, ok := v.prover.descents(target, known)
	if widen != nil || !ok {
		return Proof{Widen: widen}, ok
	}
	proof, _, ok := v.prover.firstPage(lacking, known.Tips)
	return proof, ok
}

// FullPages returns up to limit of the pages that Prove would give one after another, short
// of the last, and what the receiver will say of itself once it has them. That saves it a round trip for each.
func (v *Verifier) FullPages(target Ref, known Known, limit int) (pages []Proof, then Known) {
	lacking, _, _ := v.prover.descents(target, known)
	for known.Tips = slices.Clip(known.Tips); len(pages) < limit; {
		page, used, ok := v.prover.firstPage(lacking, known.Tips)
		if !ok || used == len(lacking) {
			break
		}
		for _, d := range lacking[:used] {
			known.Tips = append(known.Tips, d.child)
		}
		pages, lacking = append(pages, page), lacking[used:]
	}
	return pages, known
}

// prover finds in the archive the links that a receiver lacks, and cuts them into pages.
type prover struct {
	*basis
	traced map[quorum.Hash][]Ref // the parents of some keys, all of which the archive holds
}

// reset forgets what has been read. It must follow any removal of links from the archive.
func (p *prover) reset() { p.traced = nil }

// descents returns the keys that a receiver lacks to reach one, parents first, unless it must describe a wider scope.
func (p *prover) descents(target Ref, known Known) (lacking []descent, widen *address.Prefix, ok bool) {
	ahead := func(h Ref) bool { return h.Prefix.Overlaps(target.Prefix) && h.Generation > target.Generation }
	if slices.Contains(known.Heads, target) || slices.ContainsFunc(known.Heads, ahead) {
		return nil, nil, true
	}
	if key, ok := p.archive.lookup(target.ID); !ok || key.Ref != target {
		return nil, nil, false
	}
	lacking, scope, complete := p.lacking(target, known)
	if scope != known.Scope {
		return nil, &scope, true
	}
	if !complete {
		return nil, nil, false
	}
	slices.SortFunc(lacking, func(a, b descent) int {
		return cmp.Or(cmp.Compare(a.child.Generation, b.child.Generation), a.child.Prefix.Compare(b.child.Prefix))
	})
	return lacking, nil, true
}

// descent is a key with the keys whose links made it.
type descent struct {
	child   Ref
	parents []Ref
}

// lacking walks back from a key to those that the receiver holds, which the
// first key always is. It also returns the scope that the walk turned out to need.
func (p *prover) lacking(key Ref, known Known) (lacking []descent, scope address.Prefix, complete bool) {
	seen := make(map[Ref]bool, len(known.Heads)+len(known.Tips))
	for _, ref := range slices.Concat(known.Heads, known.Tips) {
		seen[ref] = true
	}
	scope, complete = known.Scope, true
	for stack := []Ref{key}; len(stack) > 0; {
		key, stack = stack[len(stack)-1], stack[:len(stack)-1]
		if seen[key] {
			continue
		}
		seen[key] = true
		if !known.Scope.Overlaps(key.Prefix) {
			for !scope.Overlaps(key.Prefix) {
				scope = scope.Parent()
			}
			continue
		}
		parents, ok := p.trace(key)
		complete = complete && ok
		lacking, stack = append(lacking, descent{key, parents}), append(stack, parents...)
	}
	return lacking, scope, complete
}

// trace is Parents by reference. Every page of a long chain is found by walking
// back over all the later ones, so it remembers what it has read.
func (p *prover) trace(child Ref) ([]Ref, bool) {
	if refs, ok := p.traced[child.ID]; ok {
		p.archive.reads++
		return refs, true
	}
	refs, ok := p.archive.parentRefs(child)
	if !ok {
		return nil, false
	}
	if p.traced == nil || len(p.traced) == maxTraced {
		p.traced = map[quorum.Hash][]Ref{}
	}
	p.traced[child.ID] = refs
	return refs, true
}

// describes reports whether k says what its sender holds under a prefix.
func (k *Known) describes(p address.Prefix) bool {
	return k.Scope.Overlaps(p) || slices.ContainsFunc(k.Heads, func(h Ref) bool { return h.Prefix.Covers(p) })
}

// firstPage never parts the halves of a merge, since a lone half moves no tip,
// unless the receiver has accepted the other. It also returns how many keys the page makes.
func (p *prover) firstPage(lacking []descent, tips []Ref) (proof Proof, used int, ok bool) {
	var last quorum.Hash // the key that the last link made, if it made just one
	sent := map[quorum.Hash]bool{}
	for _, d := range lacking {
		if len(proof.Links)+len(d.parents) > PageLinks {
			break
		}
		used++
		for _, parent := range d.parents {
			if sent[parent.ID] {
				continue
			}
			link, ok := p.archive.successor(parent.ID)
			if !ok {
				return Proof{}, 0, false
			}
			if sent[parent.ID] = true; link.Kind.Merges() && slices.Contains(tips, link.HalfRef(p.network, parent)) {
				continue
			}
			if parent.ID == last {
				link.Parent = quorum.Hash{}
			}
			if last = d.child.ID; link.Kind == Split || link.Kind.Merges() {
				last = quorum.Hash{}
			}
			proof.Links = append(proof.Links, *link)
		}
	}
	return proof, used, true
}

// withHalf adds the mark of a key's half of a merge, if that is accepted.
func (v *Verifier) withHalf(tips []Ref, key Ref) []Ref {
	if link, ok := v.Successor(key.ID); ok && link.Kind.Merges() {
		return append(tips, link.HalfRef(v.network, key))
	}
	return tips
}

// HalfRef stands for half of a merge, which has made no key yet, among tips and in a checkpoint.
func (s *Statement) HalfRef(n *Network, parent Ref) Ref {
	return Ref{parent.Prefix, parent.Generation + 1, s.Digest(n)}
}
