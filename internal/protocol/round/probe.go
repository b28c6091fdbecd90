package round

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/load"
)

// A round costs a section the same however little it carries, so a section has one coordinator. Any round that another
// member opens of its own accord is a probe, and comes out of its budget.

// promptGain probes are earned by one whose voters had time to spare.
const promptGain = 2

// MayProbe reports whether this member has leave for a round in its leader's place.
func (r *Rounds) MayProbe() bool { return !r.Stalled() && r.probes.Allows(r.env.Now) }

// LeaderFailed gives leave for a probe of the next leader, since the last has been shown to be at fault.
func (r *Rounds) LeaderFailed() { r.probes.Refill() }

// lacksLeave reports whether a batch must wait for the budget. Probes ride free with any other request, and one
// that is proposed again has had its leave.
func (r *Rounds) lacksLeave(queue []*Request) bool {
	owned := func(request *Request) bool { return !request.Probe || request.Proposed() }
	return !slices.ContainsFunc(queue, owned) && !r.probes.Allows(r.env.Now)
}

func (round *round) probes() bool {
	return slices.ContainsFunc(round.requests, func(request *Request) bool { return request.Probe })
}

// probed follows a round that is won. A third of the members can neither raise nor hide its median wait.
func (r *Rounds) probed(round *round) {
	if round.probes() && round.repeats == 0 && load.Prompt(round.waits) {
		r.probes.Earn(r.env.Now, promptGain)
	}
}
