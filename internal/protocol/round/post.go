package round

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A held proposal is timed to bring its vote this long before the quorum's last.
	margin = 20 * time.Millisecond
	// Proposals that are due within this of each other leave together.
	together = 15 * time.Millisecond
	// A proposal is held only if the one before was this recent, or it would wait alone.
	lively = time.Second
	// When CPU is scarce, a member that does not vote gets the rounds of so many more round trips in one frame.
	bystanderTrips = 8
	// Larger ones may need the time to get down the wire.
	maxHeldProposal = 16 << 10
)

// post holds proposals back from the members that can spare the time.
//
// A round ends when the farthest of its quorum answers, so a near member's vote
// would only wait at the coordinator. If its proposal waits instead, the next
// may join it, and the two share one packet, one sync and one answer.
type post struct {
	held  []posting                  // oldest first, all under one key
	due   [quorum.MaxSeats]time.Time // of the first that is held for each seat
	last  time.Time                  // when a round was last posted
	timer env.Timer
}

type posting struct {
	round    *round
	proposal *peer.Propose
	unsent   quorum.Seats
}

// hold sends a round's proposal to some seats, each as late as costs the round nothing.
func (r *Rounds) hold(postings []posting, hurry bool) {
	p, now := &r.post, r.env.Now
	hurry = hurry || now.Sub(p.last) > lively
	room := 2 * r.env.Lag()
	p.held, p.last = append(p.held, postings...), now
	round, m, to := postings[0].round, postings[0].proposal, quorum.Seats(0)
	for _, h := range postings {
		to |= h.unsent
	}
	for seat := range to.All() {
		due := now
		switch {
		case hurry:
		case m.Voters.Has(seat):
			due = now.Add(r.panel.slack(now, round.section.Roster[seat]) - room)
		default: // only its readers are waiting
			thrift := r.env.Gauge.Thrift(now, min(bystanderTrips*r.panel.farthest, lively))
			due = now.Add(r.panel.farthest + thrift + load.Stretch(r.env.SteadyLag()))
		}
		if p.due[seat].IsZero() || due.Before(p.due[seat]) {
			p.due[seat] = due
		}
	}
	r.release(now.Add(together))
}

// releaseAll sends all that is held, ahead of something that must not overtake it.
func (r *Rounds) releaseAll() { r.release(r.env.Now.Add(time.Hour)) }

// release sends their proposals to the seats that are due by some time.
func (r *Rounds) release(by time.Time) {
	p := &r.post
	var seats quorum.Seats
	var next time.Time
	for seat, due := range p.due {
		switch {
		case due.IsZero():
		case !due.After(by):
			seats, p.due[seat] = seats.With(seat), time.Time{}
		case next.IsZero() || due.Before(next):
			next = due
		}
	}
	for i := range p.held {
		if h := &p.held[i]; h.unsent&seats != 0 {
			r.env.SendAll(h.round.members(h.unsent&seats), h.proposal)
			r.sent(h.round, h.unsent&seats)
			h.unsent &^= seats
		}
	}
	p.held = slices.DeleteFunc(p.held, func(h posting) bool { return h.unsent == 0 })
	if r.env.Stop(&p.timer); !next.IsZero() {
		r.env.Set(&p.timer, next.Sub(r.env.Now), func() { r.release(r.env.Now.Add(together)) })
	}
}
