package atlas

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// Each end of a message names the key that it holds of the other. The certificate and the receipt then bring the links since.
// Links from a live key need no trail, so no relay has a part in that.

// MaxPushed is the most links that ride along with mail. A longer chain is
// fetched, because many messages may be under way and each would bring a copy.
const MaxPushed = 8

// LinksSince returns the few links from a live key of the node's section to a later one, for the section
// at a far address. It returns none for a section that follows this one, and so has them sooner.
func (a *Atlas) LinksSince(far address.Address, theirs, ours chain.Ref) []chain.Link {
	if theirs.Generation >= ours.Generation || ours.Generation-theirs.Generation > MaxPushed {
		return nil
	}
	if section := a.Head(far).Prefix; section.Overlaps(a.own.Prefix) || section.Neighbours(a.own.Prefix) {
		return nil
	}
	// After a merge this fails, since nothing says what the far section holds of the other side.
	known := chain.Known{Scope: theirs.Prefix, Heads: []chain.Ref{theirs}}
	if !a.Follows(a.env.Now, ours, known) {
		return nil
	}
	proof, _ := a.Prove(ours, known)
	return proof.Links
}

// Arrived is Learn for links that came with mail. If they were news, it returns what the other members will need of
// them.
func (a *Atlas) Arrived(links []chain.Link) *chain.Proof {
	if len(links) == 0 {
		return nil
	}
	held, _ := a.Sift(links)
	if !a.Learn(&chain.Proof{Links: links}) {
		return nil
	}
	// A proof can be news and still hold much that was skipped, so this one is made from the archive.
	proof := new(chain.Proof)
	accepted, _ := a.Sift(links)
	for _, link := range accepted {
		same := func(other chain.Link) bool { return other.Parent == link.Parent }
		if own, ok := a.Successor(link.Parent); ok && !slices.ContainsFunc(held, same) && a.memberSince(link.Birth) {
			proof.Links, held = append(proof.Links, *own), append(held, link)
		}
	}
	return proof
}

// memberSince reports whether the node has had its seat since some time. Only members are handed
// links, so a link from before then may be news to this node alone. Peers that lack it too will ask.
func (a *Atlas) memberSince(at time.Time) bool {
	seats := func(key chain.Trusted) bool { return key.Roster.Has(a.env.Self.Key) }
	for key := a.own.Trusted; key.Birth.After(at); {
		parents, _ := a.Parents(key.Key)
		i := slices.IndexFunc(parents, seats)
		if i < 0 {
			return false
		}
		key = parents[i]
	}
	return true
}
