package round

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxEchoes bounds the inboxes whose latest proposals are remembered.
	maxEchoes = 2048
	// echoFor is longer than the last member of a section waits for its turn.
	echoFor = quorum.MaxSeats * repeatAfter / 2
)

// echo is who has lately proposed one position of an inbox.
type echo struct {
	number uint64
	by     quorum.Seats
	since  time.Time
}

func (r *Rounds) hear(seat int, claim mail.Claim) {
	if claim.Box != mail.Inbox {
		return
	}
	slot := stream.SlotOf(claim.Box, claim.Stream)
	e, ok := r.echoes[slot]
	if !ok && len(r.echoes) >= maxEchoes {
		clear(r.echoes)
	}
	if e.number != claim.Position.Number || r.env.Now.Sub(e.since) > 4*r.Turn() {
		e = echo{number: claim.Position.Number}
	}
	e.by, e.since = e.by.With(seat), r.env.Now
	r.echoes[slot] = e
}

// Shed forgets the proposals that are too old to matter.
func (r *Rounds) Shed() {
	maps.DeleteFunc(r.echoes, func(_ stream.Slot, e echo) bool { return r.env.Now.Sub(e.since) > echoFor })
}

// Proposers counts the other members that have proposed an inbox's position,
// if the last of them did so after a given time.
func (r *Rounds) Proposers(s mail.Stream, number uint64, after time.Time) int {
	if e := r.echoes[stream.SlotOf(mail.Inbox, s)]; e.number == number && e.since.After(after) {
		return e.by.Len()
	}
	return 0
}

// Turn is about how long it takes to hear that another member has begun a round.
func (r *Rounds) Turn() time.Duration {
	return min(r.panel.takes+2*minGrace, repeatAfter/2)
}
