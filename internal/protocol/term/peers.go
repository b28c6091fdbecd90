package term

import (
	"maps"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// Peers returns the nodes that this one watches: for a member all others of the census, and for a reserve the members.
func (t *Term) Peers() []chain.Node {
	nodes := t.Census.Members
	if t.Member {
		nodes = t.Census.Nodes()
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node chain.Node) bool { return node.Key == t.env.Self.Key })
}

// PerPeer holds one owner's record of each peer. A record lasts from key to key for as long as its peer is listed.
type PerPeer[T any] map[quorum.PublicKey]*T

// Follow gives each new peer a zero record, and removes the records of nodes that are no longer peers.
func (p PerPeer[T]) Follow(peers []chain.Node) (added []quorum.PublicKey, removed PerPeer[T]) {
	removed = maps.Clone(p)
	for _, node := range peers {
		delete(removed, node.Key)
		if p[node.Key] == nil {
			p[node.Key], added = new(T), append(added, node.Key)
		}
	}
	for key := range removed {
		delete(p, key)
	}
	return added, removed
}

// Distinct removes all but the first mention of each node, in place.
func Distinct(nodes []chain.Node) []chain.Node {
	seen := map[quorum.PublicKey]bool{}
	return slices.DeleteFunc(nodes, func(node chain.Node) bool {
		repeat := seen[node.Key]
		seen[node.Key] = true
		return repeat
	})
}
