package membership

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// Start is what a node is told at its start, from outside its store. Package core's Config explains each field.
type Start struct {
	Intact, NeverSeated bool
	Place               *address.Address
	Attained            *uint64
	Without             Without
}

// Without is an operator's word that some members hold nothing that the node has to hear of.
// The word is for one key. Those members may return, and sign under any later one.
type Without struct {
	Members    []quorum.PublicKey
	Generation uint64
}

// Under returns the members that the node is not to wait for under a key of some generation.
func (w Without) Under(generation uint64) []quorum.PublicKey {
	if generation != w.Generation {
		return nil
	}
	return w.Members
}

// add names more members under a key of some generation, and reports whether any is new.
func (w *Without) add(members []quorum.PublicKey, generation uint64) bool {
	named := quorum.Roster(w.Under(generation))
	fresh := slices.DeleteFunc(slices.Clone(members), named.Has)
	if len(fresh) > 0 {
		*w = Without{slices.Concat(fresh, named), generation}
	}
	return len(fresh) > 0
}
