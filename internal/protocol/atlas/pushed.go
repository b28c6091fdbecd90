package atlas

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// Each end of a message names the key that it holds of the other. The certificate and the receipt then bring the links since.
// Former members may have signed those, so the anchors' word comes too. Without that the receiver asks for a trail.

// MaxPushed is the most links that ride along with mail. A longer chain is
// fetched, because many messages may be under way and each would bring a copy.
const MaxPushed = 8

// maxPassedOn links are remembered, since several messages may bring one before its trail comes.
const maxPassedOn = 4 * MaxPushed

// IsDistant reports whether the section at an address is neither the node's own nor a neighbour.
func (a *Atlas) IsDistant(far address.Address) bool {
	section := a.Head(far).Prefix
	return !section.Overlaps(a.own.Prefix) && !section.Neighbours(a.own.Prefix)
}

// LinksSince returns the few links from one key of the node's section to a later one, for the section
// at a far address. It returns none for a section that follows this one, and so has them sooner.
func (a *Atlas) LinksSince(far address.Address, theirs, ours chain.Ref) []chain.Link {
	if theirs.Generation >= ours.Generation || ours.Generation-theirs.Generation > MaxPushed {
		return nil
	}
	if !a.IsDistant(far) {
		return nil
	}
	// After a merge this fails, since nothing says what the far section holds of the other side.
	known := chain.Known{Scope: theirs.Prefix, Heads: []chain.Ref{theirs}}
	if !a.Near(ours, known, MaxPushed) {
		return nil
	}
	proof, _ := a.Prove(ours, known)
	return proof.Links
}

// Arrived is Learn for links that came with mail. It returns those that the node had never seen, for News.
func (a *Atlas) Arrived(links []chain.Link) []chain.Link {
	if len(links) == 0 {
		return nil
	}
	_, unseen := a.Sift(links)
	if len(unseen) > 0 {
		if _, seen := a.Candidate(unseen[0].Parent); seen {
			unseen = nil // earlier mail has brought them
		}
	}
	a.Learn(&chain.Proof{Links: links})
	return unseen
}

// News returns, once, what the other members will need to accept a key, once the node has accepted it by some links that
// have arrived. It returns nil if there is nothing to pass on.
func (a *Atlas) News(key chain.Ref, arrived []chain.Link) *chain.Proof {
	// The links may hold much that was skipped, so the proof is made from the archive.
	var links []chain.Link
	accepted, _ := a.Sift(arrived)
	for _, link := range accepted {
		if own, ok := a.Successor(link.Parent); ok && !slices.Contains(a.passedOn, link.Parent) && a.memberSince(link.Birth) {
			links = append(links, *own)
			a.passedOn = append(a.passedOn[max(0, len(a.passedOn)+1-maxPassedOn):], link.Parent)
		}
	}
	if len(links) == 0 {
		return nil
	}
	news := &chain.Proof{Links: links}
	a.confirmBriefly(news, key)
	return news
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
