package core

import (
	"fmt"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// Settled is the state of a node that is already part of a network. A founder's is just its address.
type Settled struct {
	Address address.Address
	// Links is the chain from the first key to the node's own, parents before children.
	Links []chain.Link
	// Table has a key of every section. If it is not what the root of the node's key has, the node fetches that when it starts.
	Table []chain.Trusted
	// Since are the links that the node has from those keys, but for its own section's.
	Since []chain.Link
	// Pasts are what an anchor has seen of the ancestry of the keys in Table, by their IDs.
	Pasts map[quorum.Hash]*chain.Past
	// Censuses are those of its own key and its neighbours'.
	Censuses []*chain.Census
}

// Settle writes such a state to an empty store, taking it on trust.
func Settle(n *chain.Network, store kv.Store, state Settled) error {
	verifier, err := chain.NewVerifier(n, store)
	if err != nil {
		return err
	}
	if err := verifier.Adopt(state.Links); err != nil {
		return fmt.Errorf("settling a chain: %w", err)
	}
	if err := settleTable(n, store, verifier, state); err != nil {
		return fmt.Errorf("settling a table: %w", err)
	}
	for _, key := range state.Table {
		if past, seen := state.Pasts[key.Ref.ID]; seen {
			verifier.InheritPast(key.Ref.ID, past)
		}
	}
	verifier.Past(verifier.Head(state.Address)) // which indexes its history
	for _, census := range state.Censuses {
		atlas.PutCensus(n, store, census)
	}
	term.Settle(store, state.Address, verifier.Head(state.Address).Ref)
	return nil
}

func settleTable(n *chain.Network, store kv.Store, verifier *chain.Verifier, state Settled) error {
	keys := make([]*chain.Key, len(state.Table))
	for i := range keys {
		keys[i] = state.Table[i].Key
	}
	verifier.Inherit(keys)
	if err := verifier.Adopt(state.Since); err != nil {
		return err
	}
	own := verifier.Head(state.Address)
	tree, err := table.Build(merkle.Open(store), state.Table)
	if err != nil || tree.Root != own.Root {
		return err
	}
	agreed := table.Open(n, store, verifier)
	agreed.TurnTo(own)
	return agreed.Rebase(false)
}
