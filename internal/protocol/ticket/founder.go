package ticket

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// Founding is a founder's first ticket, which is its entry in the network file. It gives the founder's own place for
// one ticket lifetime from the founding, so a founder that is evicted from a young network comes back at once.
// Every node can check it, so nothing is shown at the door.
type Founding struct {
	Place   address.Prefix
	Expires time.Time
}

// Founder returns a node's founding ticket. No node has one in a network that was founded open.
func Founder(n *chain.Network, node quorum.PublicKey) (Founding, bool) {
	i := slices.IndexFunc(n.Founders, func(founder chain.Node) bool { return founder.Key == node })
	if i < 0 {
		return Founding{}, false
	}
	rules, _ := Of(&n.First)
	if rules == nil {
		return Founding{}, false
	}
	return Founding{n.Founders[i].Address.Prefix(chain.MaxDepth), n.Founded.Add(rules.Lifetime)}, true
}

// Current reports whether neither the ticket nor the first revision has run out.
func (f Founding) Current(n *chain.Network, at time.Time) bool {
	_, inForce := n.InForce(at, n.First.ID(n))
	return inForce && at.Before(f.Expires)
}

// WithFounders returns a copy of some listings in which each that came by a founding ticket has that ticket's expiry.
// A census gives those none, because the first census is part of the network's identity.
func WithFounders(n *chain.Network, nodes []chain.Node) []chain.Node {
	nodes = slices.Clone(nodes)
	for i, node := range nodes {
		if founding, ok := Founder(n, node.Key); ok && node.Expires.IsZero() {
			nodes[i].Expires = founding.Expires
		}
	}
	return nodes
}
