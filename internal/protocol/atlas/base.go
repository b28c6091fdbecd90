package atlas

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/table"
)

// Anchor reports whether the node has an anchor's key. It acts as one before any revision names it, so as to be ready.
func (a *Atlas) Anchor() bool { return a.env.Anchor != nil }

// Newcomer reports whether the node may start at a checkpoint, and so trust the anchors alone.
// One that a key lists walks from that key, however old, and an anchor takes nobody's word.
func (a *Atlas) Newcomer() bool { return !a.Settled() && !a.Anchor() }

// add gives a proof to the verifier, with a base only if that is a start which the node may take.
// Until it has a place, its verifier is a client's, and would believe the table of the section that it visits.
func (a *Atlas) add(proof *chain.Proof) ([]chain.Trusted, error) {
	if len(proof.Bases) == 1 && proof.Bases[0].Warrant == chain.ByAnchors {
		switch base := proof.Bases[0].Key.Ref(a.env.Net); {
		case a.Newcomer():
			return a.Start(a.env.Now, a.home, proof)
		case a.Contested(base):
			return a.Start(a.env.Now, a.Within(base.Prefix), proof)
		}
	}
	proof.Bases = nil
	if cause := a.env.Cause; !cause.Host.Local() {
		return a.AddFrom(cause.Host, a.env.Now, proof) // since keys cost a stranger nothing
	}
	return a.AddFrom(a.env.Cause.Peer, a.env.Now, proof)
}

// Contested reports whether a key is the rival of one that has expired here. No chain
// can then show which is the real one, so the node would take the anchors' word, and report it. So would an anchor, which nothing else could heal.
func (a *Atlas) Contested(key chain.Ref) bool {
	return a.Contests(key) && !a.Live(a.Head(a.Within(key.Prefix)).Key)
}

// Within returns an address under a prefix: the node's own, if that is one.
func (a *Atlas) Within(p address.Prefix) address.Address {
	if p.Contains(a.home) {
		return a.home
	}
	return p.First()
}

// Near reports whether the archive can bring a verifier to a head with so many links.
func (a *Atlas) Near(head chain.Ref, known chain.Known, links int) bool {
	_, near := a.Bases(head, known, links, nil)
	return near
}

// Stranger reports whether a verifier has no key for an address but the network's first.
func Stranger(known chain.Known, at address.Address) bool {
	return !slices.ContainsFunc(known.Heads, func(h chain.Ref) bool { return h.Generation > 0 && h.Prefix.Contains(at) })
}

// StartProof returns what lets a verifier start at the newest checkpoint that leads to a head.
func (a *Atlas) StartProof(head chain.Ref) (chain.Proof, bool) {
	checkpoint := a.Checkpoint(head)
	if checkpoint == nil {
		return chain.Proof{}, false
	}
	return a.StartFrom(a.env.Now, checkpoint, head)
}

// CheckStart does with another section's proof what a newcomer would, and returns just the part that convinced it.
// The node itself learns nothing from that, since it does not take the anchors' word.
func (a *Atlas) CheckStart(at address.Address, head chain.Ref, proof *chain.Proof) (chain.Trusted, chain.Proof, bool) {
	newcomer, err := chain.NewVerifier(a.env.Net, kv.NewMemory())
	if err != nil || proof.Checkpoint == nil {
		return chain.Trusted{}, chain.Proof{}, false
	}
	newcomer.Follow(at, chain.Home)
	_, err = newcomer.Add(a.env.Now, proof)
	key := newcomer.Head(at)
	if err != nil || key.Ref != head {
		return chain.Trusted{}, chain.Proof{}, false
	}
	checked, ok := newcomer.StartFrom(a.env.Now, proof.Checkpoint, head)
	return key, checked, ok && proof.Checkpoint.Check(a.env.Net, a.env.Now) == nil
}

// MergeProof proves the node's own key to a client that has followed one side of a merge, and
// is far behind on the other. It gives that side from its pledge on. It reports false if that does not help.
func (a *Atlas) MergeProof(client address.Address, known chain.Known) (chain.Proof, bool) {
	bases, ok := a.Bases(a.own.Ref, known, chain.OnePage, func(key chain.Trusted) bool {
		link, linked := a.Successor(key.Ref.ID)
		pledges := linked && (link.Kind == chain.Ask || link.Kind == chain.Accept)
		return pledges && !key.Prefix.Contains(client)
	})
	if !ok || len(bases) == 0 {
		return chain.Proof{}, false
	}
	proof, ok := a.Prove(a.own.Ref, known.With(bases))
	for _, base := range bases {
		proof.Bases = append(proof.Bases, chain.Base{Key: *base.Key, Warrant: chain.ByPledge})
	}
	return proof, ok
}

// TableBases returns the keys of the section's table that lead to a head which the table admits, and
// that a client lacks, with their warrants. It reports false if the node cannot show those, or the links since.
func (a *Atlas) TableBases(head chain.Ref, known chain.Known) (keys []chain.Trusted, bases []chain.Base, ok bool) {
	keys, ok = a.Bases(head, known, table.MaxLinks, func(key chain.Trusted) bool {
		base, listed := a.Table.Base(key)
		if listed {
			bases = append(bases, base)
		}
		return listed
	})
	return keys, bases, ok
}
