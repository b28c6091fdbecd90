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

// Known describes what v holds around a prefix. If a prover answers with
// Proof.Widen, ask again with Known(*Widen).
func (v *Verifier) Known(around address.Prefix) Known {
	var known Known
	var heads []*head
	for margin := min(scopeMargin, around.Len()); margin >= 0; margin-- {
		known.Scope = around.Shorten(around.Len() - margin)
		if heads = v.heads.holders(known.Scope.Overlaps); len(heads) <= MaxMarks {
			break
		}
	}
	// Leaving heads out is safe: the prover then starts further back.
	for _, h := range heads[:min(len(heads), MaxMarks)] {
		known.Heads = append(known.Heads, h.Ref)
		if h.Pledged() {
			if link, ok := v.Successor(h.Ref.ID); ok && link.Kind == Merge {
				known.Tips = append(known.Tips, v.halfMark(h.Ref, link))
			}
		}
	}
	for _, end := range v.loose {
		if known.describes(end.Prefix) {
			known.Tips = append(known.Tips, end)
		}
	}
	for _, t := range v.pool.tips {
		if known.describes(t.Prefix) {
			known.Tips = append(known.Tips, t.Ref)
		}
	}
	known.Tips = known.Tips[max(0, len(known.Tips)-MaxMarks):]
	return known
}

// Prove returns the next page of the links that a receiver lacks to reach an
// accepted key, and nothing if it lacks none. If target is a head with half of a
// merge accepted, that link is not included. It reports false if the archive has a gap there.
func (v *Verifier) Prove(target Ref, known Known) (Proof, bool) {
	ahead := func(h Ref) bool { return h.Prefix.Overlaps(target.Prefix) && h.Generation > target.Generation }
	if slices.Contains(known.Heads, target) || slices.ContainsFunc(known.Heads, ahead) {
		return Proof{}, true
	}
	key, ok := v.Lookup(target.ID)
	if !ok || key.Ref != target {
		return Proof{}, false
	}
	lacking, scope, complete := v.lacking(key, known)
	if scope != known.Scope {
		return Proof{Widen: &scope}, true
	}
	if !complete {
		return Proof{}, false
	}
	slices.SortFunc(lacking, func(a, b descent) int {
		return cmp.Or(cmp.Compare(a.child.Generation, b.child.Generation), a.child.Prefix.Compare(b.child.Prefix))
	})
	return v.firstPage(lacking, known.Tips)
}

// descent is a key with the keys whose links made it.
type descent struct {
	child   Ref
	parents []Ref
}

// lacking walks back from a key to those that the receiver holds, which the
// first key always is. It also returns the scope that the walk turned out to need.
func (v *Verifier) lacking(key Trusted, known Known) (lacking []descent, scope address.Prefix, complete bool) {
	seen := make(map[Ref]bool, len(known.Heads)+len(known.Tips))
	for _, ref := range slices.Concat(known.Heads, known.Tips) {
		seen[ref] = true
	}
	scope, complete = known.Scope, true
	for stack := []Trusted{key}; len(stack) > 0; {
		key, stack = stack[len(stack)-1], stack[:len(stack)-1]
		if seen[key.Ref] {
			continue
		}
		seen[key.Ref] = true
		if !known.describes(key.Prefix) {
			for !scope.Overlaps(key.Prefix) {
				scope = scope.Parent()
			}
			continue
		}
		parents, ok := v.Parents(key.Key)
		complete = complete && ok
		d := descent{child: key.Ref}
		for _, parent := range parents {
			d.parents = append(d.parents, parent.Ref)
		}
		lacking, stack = append(lacking, d), append(stack, parents...)
	}
	return lacking, scope, complete
}

// describes reports whether k says what its sender holds under a prefix.
func (k *Known) describes(p address.Prefix) bool {
	return k.Scope.Overlaps(p) || slices.ContainsFunc(k.Heads, func(h Ref) bool { return h.Prefix.Covers(p) })
}

// firstPage never parts the halves of a merge, since a lone half moves no tip,
// unless the receiver has accepted the other.
func (v *Verifier) firstPage(lacking []descent, tips []Ref) (Proof, bool) {
	var proof Proof
	var last quorum.Hash // the key that the last link made, if it made just one
	sent := map[quorum.Hash]bool{}
	for _, d := range lacking {
		if len(proof.Links)+len(d.parents) > PageLinks {
			break
		}
		for _, parent := range d.parents {
			if sent[parent.ID] {
				continue
			}
			link, ok := v.Successor(parent.ID)
			if !ok {
				return Proof{}, false
			}
			if sent[parent.ID] = true; link.Kind == Merge && slices.Contains(tips, v.halfMark(parent, link)) {
				continue
			}
			if parent.ID == last {
				link.Parent = quorum.Hash{}
			}
			if last = d.child.ID; link.Kind == Split || link.Kind == Merge {
				last = quorum.Hash{}
			}
			proof.Links = append(proof.Links, *link)
		}
	}
	return proof, true
}

// halfMark is the tip that stands for an accepted half of a merge, which has made no key yet.
func (v *Verifier) halfMark(parent Ref, half *Link) Ref {
	return Ref{parent.Prefix, parent.Generation + 1, half.Digest(v.network)}
}
