package check

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// ledger is the keys that follow from the roots, by their IDs.
type ledger map[quorum.Hash]*key

// half is one side of a merge, waiting for the other.
type half struct {
	parent *key
	link   *chain.Link
	digest quorum.Hash
}

// ledger follows the steps from the roots. Steps that nothing leads to are passed over.
func (r *Record) ledger(v *Violations) ledger {
	keys := ledger{}
	for i := range r.Roots {
		keys[r.id(adopt(&r.Roots[i]))] = adopt(&r.Roots[i])
	}
	steps := slices.Clone(r.Steps)
	slices.SortStableFunc(steps, func(a, b chain.Step) int { return cmp.Compare(a.Parent.Generation, b.Parent.Generation) })
	successors, halves := map[quorum.Hash]quorum.Hash{}, map[[2]quorum.Hash]half{}
	for i := range steps {
		link := &steps[i].Link
		parent, digest := keys[link.Parent], r.statement(link)
		earlier, succeeded := successors[link.Parent]
		if parent == nil || earlier == digest {
			continue
		}
		if err := r.certified(parent, digest, &link.Certificate, weighted); err != nil {
			v.Add(Forged, "a node accepted a link from key %d of section %s*, but %v", parent.generation, parent.prefix, err)
			continue
		}
		if succeeded {
			v.Add(Rivals, "honest nodes accepted two successors of key %d of section %s*", parent.generation, parent.prefix)
		}
		successors[link.Parent] = digest
		made := children(parent, link, digest)
		if link.Half != nil {
			this := half{parent, link, digest}
			if other, ok := halves[link.Half.Pledges]; ok {
				made = r.merged(this, other)
			}
			halves[link.Half.Pledges] = this
		}
		for _, child := range made {
			keys[r.id(child)] = child
		}
	}
	return keys
}

func children(parent *key, link *chain.Link, digest quorum.Hash) []*key {
	next := *parent
	next.generation, next.birth, next.origins = parent.generation+1, link.Birth, []quorum.Hash{digest}
	if link.Kind == chain.Renew {
		return []*key{&next}
	}
	if link.Kind == chain.Commit {
		next.pledge = digest
	}
	var made []*key
	for i, diff := range link.Children {
		child := next
		child.roster, child.census = append(parent.seated(diff.Kept), diff.Added...), diff.Census
		if link.Kind == chain.Split {
			child.prefix += "01"[i : i+1]
		}
		made = append(made, &child)
	}
	return made
}

// merged returns the key that two halves make, if they are of siblings.
func (r *Record) merged(left, right half) []*key {
	if left.parent.prefix > right.parent.prefix {
		left, right = right, left
	}
	prefix := left.parent.prefix[:max(len(left.parent.prefix), 1)-1]
	if left.parent.prefix != prefix+"0" || right.parent.prefix != prefix+"1" {
		return nil
	}
	nodes := alternate(nil, left.link.Half.Ready, right.link.Half.Ready)
	seats := min(len(nodes), r.Params.MaxSeats)
	nodes = alternate(nodes, left.link.Half.Others, right.link.Half.Others)
	child := &key{
		prefix:     prefix,
		generation: max(left.parent.generation, right.parent.generation) + 1,
		birth:      left.link.Birth,
		census:     r.start("census").nodes(nodes[:seats]).nodes(nodes[seats:min(len(nodes), chain.MaxNodes)]).sum(),
		origins:    []quorum.Hash{left.digest, right.digest},
	}
	if right.link.Birth.After(child.birth) {
		child.birth = right.link.Birth
	}
	for _, node := range nodes[:seats] {
		child.roster = append(child.roster, node.Key)
	}
	return []*key{child}
}

// alternate appends from each side in turn the nodes that are not yet listed.
func alternate(nodes, left, right []chain.Node) []chain.Node {
	for len(left)+len(right) > 0 {
		if len(left) > 0 {
			if !slices.ContainsFunc(nodes, func(n chain.Node) bool { return n.Key == left[0].Key }) {
				nodes = append(nodes, left[0])
			}
			left = left[1:]
		}
		left, right = right, left
	}
	return nodes
}

// Fork checks that evidence really shows two certified successors of one key.
func (r *Record) Fork(fork *chain.Fork) error {
	k, first, second := adopt(&fork.Key), &fork.Links[0], &fork.Links[1]
	if id := r.id(k); first.Parent != id || second.Parent != id || r.statement(first) == r.statement(second) {
		return errors.New("its links are not rivals")
	}
	return errors.Join(r.certified(k, r.statement(first), &first.Certificate, weighted), r.certified(k, r.statement(second), &second.Certificate, weighted))
}
