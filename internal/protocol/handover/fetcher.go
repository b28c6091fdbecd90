package handover

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// A member's ration for a term, and the price of comparing a tree. Both are counted in changes.
const (
	ration     = 2 * peer.MaxChanges
	comparison = 1024
	// changeBytes of a tree's nodes count as one change.
	changeBytes = 256
)

// fetcher copies the trees that members name. Naming a tree takes a few bytes, and comparing or storing it takes far
// more, so each member has a ration. Beyond its ration a member gets no shortcuts, which costs only time.
type fetcher struct {
	repair *repair.Repair
	term   *term.Term

	spent [quorum.MaxSeats]int
}

// charge adds to what a member has cost, and reports whether the member is within its ration.
func (f *fetcher) charge(member quorum.PublicKey, cost int) (affordable bool) {
	spent := &f.spent[f.term.Roster.Seat(member)]
	*spent += cost
	return *spent <= ration
}

// expand stores a tree that a member has described.
func (f *fetcher) expand(member quorum.PublicKey, tree *peer.Tree) {
	size := 0
	for _, node := range tree.Nodes {
		size += len(node)
	}
	if affordable := f.charge(member, len(tree.Changes)+size/changeBytes); affordable {
		f.repair.Copies.Expand(tree)
	}
}

// start starts a copy of the section's state from one member.
func (f *fetcher) start(member quorum.PublicKey, c *repair.Copy) *repair.Copy {
	c.Scope, c.Sources = f.term.Prefix, []chain.Contact{{Key: member}}
	return f.repair.Copies.Start(c)
}

func (f *fetcher) stop(c *repair.Copy) { f.repair.Copies.Stop(c) }
