package membership

import (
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
