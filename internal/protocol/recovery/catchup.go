package recovery

import (
	"cmp"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// CatchUp copies from the members until no quorum can hide among those that it has not heard, those that are
// recovering too, and a hostile third. Whatever a quorum has signed has then come from an honest member that remembers.
//
// It takes rolled-back disks and hostile members together for at most a minority. Otherwise no section would survive a
// power cut beside one dead member.
type CatchUp struct {
	env    *env.Env
	repair *repair.Repair
	term   *term.Term
	disk   *Disk

	survey *repair.Survey // nil if the node has not had to catch up in this term
}

func (c *CatchUp) begin() { c.survey = nil }

// start begins the survey. Clears is KeyCheck.clears.
func (c *CatchUp) start(clears func(unheard quorum.Seats, vouchers int) bool) {
	t, d := c.term, c.disk
	need := t.Roster.Witnesses() // a reserve signs nothing under this key
	if t.Member {
		need = t.Roster.Quorum() - 1 // with this node they hold all that was certified, unless they were rolled back
	}
	restarted := t.Member && !d.fresh
	if restarted {
		c.repair.Fence.Retire()
	}
	c.survey = c.repair.Surveys.CatchUp(need, restarted, func(s *repair.Survey) bool {
		cleared := !restarted || clears(c.sort(s, c.ownCondition(), never).unheard, c.vouchers(s).key)
		return cleared && !c.quorumMayHide(s, c.ownCondition(), never)
	})
}

func (c *CatchUp) ownCondition() peer.Condition {
	return peer.Condition{Unsure: !c.disk.fresh, Forgot: c.disk.standing.RolledBack}
}

func never(peer.Condition) bool { return false }

// copiedEnough reports whether only the KeyCheck can keep the node from catching up.
func (c *CatchUp) copiedEnough() bool { return !c.quorumMayHide(c.survey, c.ownCondition(), never) }

// Started reports whether the node has had to catch up in this term.
func (c *CatchUp) Started() bool { return c.survey != nil }

// Complete reports whether the node has caught up, or need not.
func (c *CatchUp) Complete() bool { return c.survey == nil || c.survey.Complete() }

// Copied counts the members with which the node has synced.
func (c *CatchUp) Copied() int { return c.survey.Copied() }

// quorumMayHide reports whether a quorum may have signed something that no member has shown to a survey.
// A member in a void condition shows nothing.
func (c *CatchUp) quorumMayHide(s *repair.Survey, own peer.Condition, void func(peer.Condition) bool) bool {
	d := c.sort(s, own, void)
	if c.disk.lost == c.term.Ref && d.unheard == 0 {
		return false // The survey has all that is left.
	}
	return d.hideQuorum(c.term.Roster, c.disk.fresh)
}

// doubtful are the members whose word does not settle what a quorum has signed.
type doubtful struct {
	unheard    quorum.Seats
	unsure     quorum.Seats // they are recovering too
	rolledBack quorum.Seats // those of the unsure that know it
}

// sort goes through a survey's answers, and this node's own. It leaves out the members that are excused.
func (c *CatchUp) sort(s *repair.Survey, own peer.Condition, void func(peer.Condition) bool) (d doubtful) {
	excused := c.disk.excused(s)
	for seat, member := range c.term.Roster {
		said, heard := s.Heard(member)
		if member == c.env.Self.Key {
			said, heard = own, true
		}
		switch {
		case excused.Has(seat):
		case !heard || void(said):
			d.unheard = d.unheard.With(seat)
		case said.Unsure && said.Forgot:
			d.unsure, d.rolledBack = d.unsure.With(seat), d.rolledBack.With(seat)
		case said.Unsure:
			d.unsure = d.unsure.With(seat)
		}
	}
	return d
}

// hideQuorum reports whether the doubtful members, with the hostile ones, could be a quorum.
func (d doubtful) hideQuorum(members quorum.Roster, fresh bool) bool {
	hostile, unsure, minority := 0, d.unsure.Len(), (len(members)-1)/2
	if !fresh {
		hostile = members.Witnesses() - 1 // they may deny what they have signed with this very node
	}
	return d.unheard.Len()+max(min(hostile+unsure, minority), d.rolledBack.Len()) >= members.Quorum()
}

// vouchers counts the members that have passed the KeyCheck, and those of them that have also ruled out a restore.
type vouchers struct{ key, disks int }

func (c *CatchUp) vouchers(s *repair.Survey) (v vouchers) {
	for _, member := range c.term.Roster {
		said, heard := s.Heard(member)
		if heard && said.Doubt != peer.KeyInDoubt {
			v.key++
		}
		if heard && said.Doubt == peer.NoDoubt {
			v.disks++
		}
	}
	return v
}

// Awaited returns the members that keep a node in some condition from catching up: those that it has not heard or,
// if it has heard all, those that were rolled back.
func (c *CatchUp) Awaited(own peer.Condition) quorum.Seats {
	d := c.sort(c.survey, own, never)
	return cmp.Or(d.unheard, d.rolledBack)
}
