package sim

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
)

// registerOf returns the revision that a key names as its register, or nil.
func (l *ledger) registerOf(key *chain.Key) *chain.Terms {
	n := l.w.Network
	switch {
	case key.Register == 0 || key.Register > n.Latest().Number:
		return nil
	case key.Register == 1:
		return &n.First
	}
	return &n.Revisions()[key.Register-2].Terms
}

// entered reports whether over two thirds of a key's anchors have entered a link, and the key has expired.
func (l *ledger) entered(parent chain.Trusted, link *chain.Link) bool {
	n, terms := l.w.Network, l.registerOf(parent.Key)
	if terms == nil || !terms.Register || parent.Live(n, l.w.Now().Add(n.Params.Skew)) {
		return false
	}
	return certified(n.Domain, terms.Signers(), chain.EntryDigest(n, link.Digest(n)), &link.Certificate)
}

// keepsMost reports whether a bound key's refounding keeps most members of the last key that was no refounding's.
func (l *ledger) keepsMost(parent chain.Trusted, interim *chain.Key) bool {
	last := parent.Key
	for e := l.keys[parent.Ref.ID]; last.Interim() && e != nil && len(e.parents) == 1; e = e.parents[0] {
		last = e.parents[0].Key
	}
	return l.registerOf(parent.Key) != nil && 2*len(interim.Roster) > len(last.Roster)
}

// refounded reports whether some section has been founded again, or an order has been signed for that.
func (l *ledger) refounded() bool {
	refounds := func(link *chain.Link) bool { return link.Kind == chain.Refound }
	return len(l.ordered) > 0 || slices.ContainsFunc(l.links, refounds)
}
