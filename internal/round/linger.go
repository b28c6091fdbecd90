package round

import (
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/lag"
)

const (
	// Beyond a calm lag, requests linger steeply longer, up to busyLinger, so that the
	// machines settle short of full. If they fill all the same, the wait goes on
	// growing with the lag, up to maxLinger.
	steepness  = 16
	busyLinger = 150 * time.Millisecond
	maxLinger  = 250 * time.Millisecond
)

// linger is how long a request waits for others to share its round.
//
// A round costs every voter two packets, a sync and a signature, whatever its
// size. That is worth paying for each message while the machines have the time.
func linger(late time.Duration) time.Duration {
	over := max(0, late-lag.Calm)
	return min(min(steepness*over, busyLinger)+over, maxLinger)
}

func (r *Rounds) linger() time.Duration { return max(linger(r.env.Lag()), r.env.Linger) }

// Pace says whether senders should gather at one member, and how well this one would do.
func (r *Rounds) Pace() call.Pace {
	pace := call.Pace{Lingers: r.env.Linger > 0}
	if pace.Lingers && r.panel.reach > 0 {
		pace.Reach = max(r.panel.reach, time.Millisecond)
	}
	return pace
}

// longRun messages of one stream are worth a round by themselves.
const longRun = 32

// long reports whether a request should not wait for others. A stream has one
// window in flight, so its rate falls with every wait.
func (r *Request) long() bool { return r.Position.Number >= r.After+longRun }
