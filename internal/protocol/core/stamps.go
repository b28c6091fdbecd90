package core

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/quorum"
)

// sealWork is for searching the sealed logs for a stamp, and checking what is found.
const sealWork = time.Millisecond

// lacks says what the node has yet to copy before an operator may take another node's disk away.
func (n *node) lacks() call.Lack {
	lack := n.membership.Lacks()
	if lack == "" && n.stamps.Lacks() {
		return call.LacksStamps
	}
	return lack
}

// ownSection implements stamp.Section.
type ownSection struct {
	atlas   *atlas.Atlas
	leaders *leader.Leaders
}

func (s ownSection) Leader() chain.Contact { return s.leaders.Leader() }

func (s ownSection) RivalRevisions() []chain.Revision { return s.atlas.RivalRevisions() }

func (s ownSection) Members() []chain.Node { return s.atlas.Own().Members }

func (s ownSection) Seated() bool { return s.atlas.Seated() }

func (s ownSection) Lists(node quorum.PublicKey) bool {
	_, listed := s.atlas.Own().Find(node)
	return listed
}
