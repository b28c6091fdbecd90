package recovery

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// Rollback brings back a node that knows that its disk was an old or an empty one.
//
// No copying gives a member back what it has promised: a coordinator may be keeping its vote for later, and nobody else
// has its lock or its seal. So the member signs no mail, and serves no reader, under any key that it may have signed
// under. It catches up, finds out which key is the newest, asks the members to renew that key, and serves under the
// next.
//
// The others may be too few to renew the key, so the member helps as far as that is safe. It asks to close the key like
// any member. It reports only once it has copied all the others after they stopped signing, and it votes by the rules
// of agreement/wary.go. It takes all the others, since any that it has not heard may be the only honest signer of a
// quorum.
type Rollback struct {
	env      *env.Env
	repair   *repair.Repair
	standing *term.Standing
	term     *term.Term
	disk     *Disk
	counters *Counters
	health   *health.Detector

	survey  *repair.Survey // of all the others; nil unless the node has activated as rolled back in this term
	sealing bool           // the member would seal, if it could report
	made    quorum.Hash    // the last statement that was decided with the node's Incarnation
}

func (r *Rollback) begin() {
	r.survey, r.sealing = nil, false
	r.counters.outlived = r.counters.outlived || slices.Contains(r.term.Origins, r.made)
}

// Start follows all the others until they have stopped signing mail.
func (r *Rollback) Start() {
	t := r.term
	if t.Member {
		r.env.Log.Warn("this node's disk was an old or an empty one, " +
			"so it signs no mail until its section has a new key")
	}
	r.survey = r.repair.Surveys.CatchUp(0, false, func(*repair.Survey) bool {
		return r.told(stopped) == r.disk.others() || !t.Member && r.standing.Newest == t.Ref
	})
}

// Started reports whether Start has been called in this term.
func (r *Rollback) Started() bool { return r.survey != nil }

// told returns those of the others that have been copied in some condition.
func (r *Rollback) told(is func(peer.Condition) bool) quorum.Seats {
	return heardIn(r.term, r.survey, r.disk.others(), is)
}

// balloting leaves out a member that has strayed. It has no lock to show, and would be wary itself if it came back.
func balloting(c peer.Condition) bool { return !c.Away }

func stopped(c peer.Condition) bool { return c.Sealed || c.Forgot }

// FindNewest takes the term's key for the newest, once enough members have said that they know no successor.
// A successor has a quorum's signatures, and so an honest signer among any quorum that remembers, or among all the
// others.
func (r *Rollback) FindNewest() {
	remembering := r.told(func(c peer.Condition) bool { return !c.Decided && !c.Unsure && !c.Forgot })
	undecided := r.told(func(c peer.Condition) bool { return !c.Decided })
	if remembering.Len() >= r.term.Roster.Quorum() || undecided == r.disk.others() {
		r.disk.NoteNewest()
	}
}

// renewable reports whether a new key can be made, and would let the member serve again.
func (r *Rollback) renewable() bool {
	if !r.term.Member || !r.Started() {
		return false
	}
	return r.standing.Newest == r.term.Ref || r.told(anyhow) == r.disk.others()
}

// Conclude tells a member's agreement how far the others had come, once they have all stopped signing mail.
// It reports whether a seal that PrepareToSeal has put off is now due.
func (r *Rollback) Conclude() (seal bool) {
	if !r.survey.Complete() {
		return false
	}
	var furthest uint32
	for seat := range r.disk.others().All() {
		c, _ := r.survey.Heard(r.term.Roster[seat])
		furthest = max(furthest, c.Round)
	}
	r.term.Agreement.Furthest(r.told(balloting), furthest)
	r.term.Stir()
	return r.sealing
}

// PrepareToSeal reports whether the member's state covers all that it may have signed for, and otherwise works
// towards that.
func (r *Rollback) PrepareToSeal() bool {
	if !r.standing.RolledBack || r.survey.Complete() {
		return true
	}
	if !r.sealing {
		r.sealing = true
		r.repair.Surveys.Hasten(r.survey)
	}
	return false
}

// NoteDecision takes a decided proposal that has the node's Incarnation for proof that the key had no successor when
// the node came back. That proof rests on no member's word. So a few members that claim to have decided under each key
// cannot keep the node out until it is evicted.
func (r *Rollback) NoteDecision(readies []peer.Ready) {
	ours := func(ready peer.Ready) bool { return slices.Contains(ready.Recent, r.counters.Incarnation()) }
	if !slices.ContainsFunc(readies, ours) {
		return
	}
	r.made = r.term.Decided.Digest(r.env.Net)
	if r.standing.RolledBack {
		r.disk.NoteNewest()
	}
}

// Awaited returns the members that keep this one from helping to close the key.
func (r *Rollback) Awaited() quorum.Seats {
	switch round := r.term.Round(); {
	case r.survey.Complete():
		ahead := r.told(func(c peer.Condition) bool { return c.Round > round })
		return ahead | r.told(balloting)&r.health.SuspectedSeats() | r.term.Agreement.Awaited()
	case r.sealing:
		return r.disk.others() &^ r.told(stopped)
	}
	return r.disk.others() &^ r.told(anyhow)
}
