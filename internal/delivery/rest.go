package delivery

import (
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/mail"
)

// A client that waits pings, calls further members and asks for proofs. At any fixed pace, some number of such clients fill a machine
// and keep it full. So a member whose machine is full tells them how long to leave it alone: the longer the more calls it has open,
// so that their sum does not grow with their number, and the longer it has been full, so that this sum falls until it is not.

const (
	// restPerCall is asked for each open call, and each second for which the machine has been full.
	restPerCall = 10 * time.Millisecond
	refusedFor  = 10 * time.Second
	// The machine counts as full while its lag is beyond fullLag, and for up to longestGap between two turns.
	fullLag, longestGap = 2 * lag.Calm, time.Second
)

// Pressure is for how long the machine has been full, since it last had time to spare.
type Pressure struct {
	full time.Duration
	at   time.Time

	// A client that is refused keeps coming back, and so counts as an open call for refusedFor.
	refused uint64 // in the last such span
	before  uint64 // the counter, at its end
	counted time.Time
}

// Rest returns how long clients should leave a member alone that has so many calls open.
// It is for the end of each turn.
func (p *Pressure) Rest(e *env.Env, calls int) time.Duration {
	gap := min(max(e.Now.Sub(p.at), 0), longestGap)
	switch p.at = e.Now; {
	case e.Lag() > fullLag:
		p.full = min(p.full+gap, time.Hour)
	case e.Peak() <= lag.Busy/2:
		p.full = 0
	}
	if e.Now.Sub(p.counted) >= refusedFor {
		p.refused, p.before, p.counted = e.Counters.Refused-p.before, e.Counters.Refused, e.Now
	}
	open := calls + int(min(p.refused, mail.Window))
	// A starved member has too few turns to count the time by, and one with few calls must speak for those that have many.
	backoff := e.Backoff()
	return min(max(time.Duration(open)*restPerCall*(max(p.full, backoff)/time.Second), backoff), call.MaxRest)
}
