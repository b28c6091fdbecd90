package repair

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// The members' trees are nearly the same, so copies that run together each fetch all that the node lacks, and hold it
// in memory. No mail waits for a node without a seat. So that node makes one pilot copy first, and the rest find
// little.

// maxPilot bounds how long a source that sends junk can hold the other copies up.
const maxPilot = 30 * time.Second

// pilot is a survey's first copy, and the trees that wait for it.
type pilot struct {
	first  *Copy
	over   bool
	queued map[quorum.PublicKey]quorum.Hash
}

// copyMember starts to copy a member's tree for a survey, or queues it behind the pilot.
func (ss *Surveys) copyMember(s *Survey, member chain.Contact, root quorum.Hash) {
	p := &s.pilot
	if p.first.Running() && !p.over && !ss.atlas.Own().Roster.Has(ss.env.Self.Key) {
		delete(s.copies, member.Key)
		p.queued[member.Key] = root
		return
	}
	delete(p.queued, member.Key)
	c := ss.copies.Start(&Copy{Purpose: s.purpose, Root: root, Scope: ss.adopted.Prefix, Sources: []chain.Contact{member}})
	if s.copies[member.Key] = c; p.first == nil && c.Running() {
		p.first, p.queued = c, map[quorum.PublicKey]quorum.Hash{}
	}
}

// reviewPilot is for each poll. It stops waiting for a pilot whose source has fallen silent, or that takes too long.
func (ss *Surveys) reviewPilot(s *Survey) {
	if p := &s.pilot; p.first != nil {
		p.over = p.over || p.first.timeout > 2*beat || s.waited >= maxPilot
		ss.startQueued(s)
	}
}

// startQueued starts the copies that need wait no longer.
func (ss *Surveys) startQueued(s *Survey) {
	if s.pilot.first.Running() && !s.pilot.over {
		return
	}
	for _, member := range s.members {
		if root, queued := s.pilot.queued[member.Key]; queued {
			ss.copyMember(s, member, root)
		}
	}
}
