package recovery

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// lapsedRound is the last round of the agreement that a member which is sure may have forgotten.
// To enter that round takes no quorum beyond round 0.
const lapsedRound = 1

// VoteCheck finds out whether a restarted member may have sealed its key, or voted on the successor.
//
// CatchUp finds what a quorum has signed. It does not find a report or a ballot that only liars hold, who may complete
// its quorum later. A member gives neither before a quorum has asked to close the key, and those members remember that
// they have asked. So the check is pending until enough members have said that they have not asked.
// Meanwhile the member signs no mail, and is wary in the agreement. If that lasts, it asks for a new key.
//
// Catching up gives nobody a request back, so about requests any minority may be wrong. But a member's check ends only
// if it cannot have voted for a value, or gone beyond lapsedRound. So about locks and later rounds only a hostile third
// and the unsure may be wrong, and a member that could catch up can also help to make the next key.
type VoteCheck struct {
	env    *env.Env
	atlas  *atlas.Atlas
	repair *repair.Repair
	term   *term.Term
	disk   *Disk
	health *health.Detector

	survey *repair.Survey // nil unless the check is pending
	unsure quorum.Seats   // whose ballots have said so, as they may after an answer that did not
	probed time.Time      // when it probed the members, to see whether enough are up for it to vote
}

func (v *VoteCheck) begin() { v.survey, v.unsure, v.probed = nil, 0, time.Time{} }

// start goes on with the survey by which the member has caught up.
func (v *VoteCheck) start(caughtUp *repair.Survey) {
	v.survey = v.repair.Surveys.Follow(caughtUp)
	v.tryToEnd()
}

// Pending reports whether the member may have sealed or voted before its restart.
func (v *VoteCheck) Pending() bool { return v.survey != nil }

// NoteUnsure takes a ballot's word that its sender is recovering.
func (v *VoteCheck) NoteUnsure(seat int) { v.unsure = v.unsure.With(seat) }

// spares reports whether the member can do without some others in the agreement. It can if they are few, or if they,
// the unsure, a hostile third and the member itself are fewer than a quorum.
func (v *VoteCheck) spares(seats quorum.Seats) bool {
	members := v.term.Roster
	unsure := v.saying(func(c peer.Condition) bool { return c.Unsure || c.Forgot }) | v.unsure&v.consulted()
	return seats.Len() <= members.Spare() || (seats|unsure).Len()+members.Witnesses() < members.Quorum()
}

// consulted returns the members whose word counts.
func (v *VoteCheck) consulted() quorum.Seats { return v.disk.others() &^ v.disk.excused(v.survey) }

// saying returns the consulted members that have been heard in some condition.
func (v *VoteCheck) saying(is func(peer.Condition) bool) quorum.Seats {
	return heardIn(v.term, v.survey, v.consulted(), is)
}

// tryToEnd ends the check if no quorum can have asked to close the key or left round 0, and reports whether it has.
func (v *VoteCheck) tryToEnd() bool {
	quiet := v.saying(func(c peer.Condition) bool { return !c.Requested && c.Round == 0 })
	if (v.consulted() &^ quiet).Len() > v.term.Roster.Spare() {
		return false
	}
	v.repair.Surveys.Stop(v.survey)
	v.survey = nil
	return true
}

// Update acts on what the others have said so far.
func (v *VoteCheck) Update() {
	t := v.term
	if !v.Pending() {
		return
	}
	t.Stir()
	if ended := v.tryToEnd(); ended {
		t.Agreement.Reassure()
		if v.disk.current && t.Phase != term.Sealed {
			v.atlas.Activate()
		}
		return
	}
	var rounds []uint32
	for seat := range v.saying(anyhow).All() {
		c, _ := v.survey.Heard(t.Roster[seat])
		rounds = append(rounds, max(c.Round, lapsedRound))
	}
	// If the member can spare all who may have left a round, then no quorum had gone beyond that round.
	slices.Sort(rounds)
	if i := slices.IndexFunc(rounds, func(round uint32) bool { return v.spares(v.beyond(round)) }); i >= 0 {
		t.Agreement.Bound(v.consulted(), v.spares, rounds[i])
	}
}

// beyond returns the members that may have left a round when the node came back.
func (v *VoteCheck) beyond(round uint32) quorum.Seats {
	return v.consulted() &^ v.saying(func(c peer.Condition) bool { return c.Round <= round })
}

// lacking returns the members whose word a wary member lacks or cannot expect, unless it can spare them.
func (v *VoteCheck) lacking() quorum.Seats {
	t := v.term
	lacking := v.beyond(t.Round())
	for seat := range v.consulted().All() {
		heard, _ := v.health.LastHeard(t.Roster[seat])
		if t.Phase != term.Sealed && (v.health.Suspected(t.Roster[seat]) || heard.Before(v.probed)) {
			lacking = lacking.With(seat)
		}
	}
	if v.spares(lacking) {
		return 0
	}
	return lacking
}

// PrepareToRequest reports whether the member may ask to close the key, and otherwise works towards that.
//
// While the check is pending, the member asks only if it will be able to vote. If the quorum needs its Ready, the
// quorum needs its vote too, and a sealed key serves no reader. If not, the others close the key by themselves.
func (v *VoteCheck) PrepareToRequest() bool {
	t := v.term
	if !v.Pending() || t.Phase == term.Sealed || !t.Agreement.Wary() {
		return true
	}
	if v.probed.IsZero() {
		v.probed = v.env.Now
		for seat := range v.consulted().All() {
			v.health.Probe(t.Roster[seat]) // a power cut breaks no connection
		}
	}
	return v.lacking() == 0
}

// Awaited returns the members that keep this one from helping to close the key while the check is pending.
func (v *VoteCheck) Awaited() quorum.Seats {
	if !v.term.Agreement.Wary() {
		return 0
	}
	if lacking := v.lacking(); lacking != 0 {
		return lacking
	}
	return v.term.Agreement.Awaited()
}
