package chain

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/quorum"
)

const (
	// pastStride is how many generations lie between the keys whose Past the index stores. Any other is worked out
	// from the stored one before it.
	pastStride = 16
	// indexStep is how many strides one step of indexing reads, which takes about 5 ms.
	indexStep = 32
)

// pastIndex derives the Past of accepted keys from the archive, and finds paths in them.
type pastIndex struct {
	*basis
	// tracking says that every key is to have its Past stored as it is accepted: see Verifier.TrackPasts.
	tracking bool
	// pending are the keys whose Past is to be stored, each an ancestor of the one before.
	pending []quorum.Hash
	indexed quorum.Hash // the last key for which nothing was left to do
}

// TrackPasts has v keep the Past of every key that it accepts by a link, so that neither pruning nor a chain that is
// too long to hold shortens it. An anchor does so.
func (v *Verifier) TrackPasts() { v.pasts.tracking = true }

// InheritPast takes the Past of an accepted key on trust, for a caller that made its chain.
func (v *Verifier) InheritPast(key quorum.Hash, past *Past) { v.archive.save(pastShelf, key, past) }

// Past returns what v has seen of an accepted key's ancestry. It reads all of that which is not indexed yet.
func (v *Verifier) Past(key Trusted) *Past { return v.pasts.of(key) }

// IndexStep takes a short step towards indexing an accepted key's ancestry, and reports whether that is done. The
// index never grows backwards, so the archive should have no gap behind the key.
func (v *Verifier) IndexStep(key Trusted) bool {
	x := v.pasts
	strides := pasts{}
	for i := 0; i < indexStep && x.indexed != key.Ref.ID; i++ {
		if len(x.pending) > 0 {
			x.pending = x.advance(x.pending, strides)
		} else if _, lacking := x.fold(key, strides, pasts{}); lacking != nil {
			x.pending = []quorum.Hash{*lacking}
		} else {
			x.indexed = key.Ref.ID
		}
	}
	return x.indexed == key.Ref.ID
}

// pasts are those of some keys, by their IDs.
type pasts map[quorum.Hash]*Past

func (x *pastIndex) of(key Trusted) *Past {
	strides := pasts{} // An archive may ignore writes.
	for {
		past, lacking := x.fold(key, strides, pasts{})
		if lacking == nil {
			return past
		}
		for pending := []quorum.Hash{*lacking}; len(pending) > 0; {
			pending = x.advance(pending, strides)
		}
	}
}

// advance stores the Past of the last of some keys and removes that key, or adds an ancestor that must come first.
// It notes in strides what it stores.
func (x *pastIndex) advance(pending []quorum.Hash, strides pasts) []quorum.Hash {
	last := len(pending) - 1
	key, held := x.archive.lookup(pending[last])
	if !held {
		return pending[:last] // It has been pruned meanwhile.
	}
	past, lacking := x.fold(key, strides, pasts{})
	if lacking != nil {
		return append(pending, *lacking)
	}
	strides[key.Ref.ID] = past
	x.archive.save(pastShelf, key.Ref.ID, past)
	return pending[:last]
}

// fold works out a key's Past from the nearest that are stored. If the Past of an ancestor should be stored and is
// not, fold returns that ancestor's ID instead. It notes in folded what it has worked out on the way.
func (x *pastIndex) fold(key Trusted, strides, folded pasts) (past *Past, lacking *quorum.Hash) {
	if past = cmp.Or(folded[key.Ref.ID], strides[key.Ref.ID]); past != nil {
		return past, nil
	}
	if past, stored := x.stored(key.Ref.ID); stored {
		return past, nil
	}
	parents, _ := x.archive.parents(key.Key)
	if len(parents) == 0 {
		return new(Past), nil
	}
	ancestors := make([]ancestor, len(parents))
	for i, parent := range parents {
		if (parent.Generation+1)%pastStride == 0 && strides[parent.Ref.ID] == nil {
			if _, stored := x.stored(parent.Ref.ID); !stored {
				return nil, &parent.Ref.ID
			}
		}
		if past, lacking = x.fold(parent, strides, folded); lacking != nil {
			return nil, lacking
		}
		ancestors[i] = ancestor{parent.Ref, past}
	}
	folded[key.Ref.ID] = x.network.pastOf(key.Key, ancestors)
	return folded[key.Ref.ID], nil
}

func (x *pastIndex) stored(key quorum.Hash) (*Past, bool) {
	past := new(Past)
	return past, x.archive.load(pastShelf, key, past)
}

// derive returns the Past of a candidate key, or nil unless the verifier tracks them.
func (x *pastIndex) derive(key *Key, parents []lead) *Past {
	if !x.tracking {
		return nil
	}
	ancestors := make([]ancestor, len(parents))
	for i, parent := range parents {
		if ancestors[i] = (ancestor{parent.Ref, parent.past}); parent.past == nil {
			ancestors[i].past = x.of(parent.Trusted)
		}
	}
	return x.network.pastOf(key, ancestors)
}

// path returns the path from a tree's leaf at some generation to the tree's root. It reads one Past for each level
// at most. The Past before a tree's last link ends with all the rest of that tree, one subtree for each level.
func (x *pastIndex) path(tree linkTree, generation uint64) (path Path, ok bool) {
	for tree.height > 0 {
		last, held := x.archive.lookup(tree.last)
		link, linked := x.archive.successor(tree.last)
		if !held || !linked {
			return nil, false
		}
		line := x.of(last).line
		if len(line) < tree.height {
			return nil, false
		}
		subtrees := line[len(line)-tree.height:]
		for len(subtrees) > 0 && !subtrees[0].holds(generation) {
			path, subtrees = append(path, subtrees[0].hash), subtrees[1:]
		}
		if len(subtrees) == 0 {
			break // The leaf is the last link.
		}
		right := link.Digest(x.network)
		for _, subtree := range slices.Backward(subtrees[1:]) {
			right = joinHashes(x.network, subtree.hash, right)
		}
		if subtrees[0].height >= tree.height {
			return nil, false // The two Pasts began at different links.
		}
		path, tree = append(path, right), subtrees[0]
	}
	slices.Reverse(path)
	return path, true
}
