package leader

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// A leader does several times a member's work, and a machine may run many nodes. Sections choose their leaders apart,
// so some machines get many, fill up first, and hold up all the mail that crosses them. Such a leader therefore says that
// it is burdened, and the lead passes to a member that is about as well placed. One whose work already queues is
// swamped, and the lead passes to any member, however many have held it before.

const (
	// A burdened member counts as if it were so many steps worse placed, which is a quarter farther from the others.
	burdenSteps = 3
	// It stays so for burdenedFor. Only a leader learns how busy its voters are, so to find out more it must lead again.
	burdenedFor = 30 * time.Minute
	// A swamped member comes after all others for swampedFor, in a lot too, and is then burdened.
	swampedFor = 2 * time.Minute
)

// ShedLead may give up the lead, after a reading of the machine's utilization.
func (l *Leaders) ShedLead() {
	self, now := l.record(l.env.Self.Key), l.env.Now
	switch {
	case self.burden < peer.Swamped && l.env.Gauge.Swamped(now) && l.Leads():
		self.burden, l.relief = peer.Swamped, now.Add(swampedFor)
	case self.burden == peer.Unburdened && l.Leads() && drawsBurden(l.env):
		self.burden, l.relief = peer.Burdened, now.Add(burdenedFor)
	case self.burden > peer.Unburdened && now.After(l.relief):
		self.burden, l.relief = self.burden-1, now.Add(burdenedFor)
	default:
		return
	}
	l.announce()
}

// drawsBurden reports whether a leader now says that it is burdened. The chance grows with the excess, so the leaders
// on one machine leave one after another, and the last ones stay.
func drawsBurden(e *env.Env) bool {
	excess := e.Gauge.Excess()
	return excess > 0 && e.Rand.IntN(int(load.Full)) < int(excess)
}

// SetFullness notes the node's. The lead passes from a member that turns parcels away to one that has room, or each
// parcel would wait for its retransmission.
func (l *Leaders) SetFullness(fullness peer.Fullness) {
	if self := l.record(l.env.Self.Key); self.fullness != fullness {
		self.fullness = fullness
		l.announce()
	}
}

// QuorumHasRoom reports whether enough members say that they sign for new mail. A third cannot make that false.
func (l *Leaders) QuorumHasRoom() bool {
	roster, count := l.atlas.Own().Roster, 0
	for _, member := range roster {
		if h := l.peers[member]; h == nil || h.fullness != peer.SignsNone {
			count++
		}
	}
	return count == len(roster) || count >= roster.Quorum()
}

// RecheckRoom asks the other members again, at most once in a timeout. Their news may have been lost.
func (l *Leaders) RecheckRoom() {
	for _, node := range l.atlas.Own().Members {
		if h := l.record(node.Key); h.fullness == peer.SignsNone && l.env.Now.Sub(h.pinged) >= l.env.Timeout() {
			l.ping(node.Contact, h)
		}
	}
}

// announce tells the members what the node now says of itself.
func (l *Leaders) announce() {
	l.env.SendAll(l.atlas.Own().Members, (*peer.Pong)(l.introduction(0)))
	l.wake()
}

// rank orders members for the lead. An unknown score is zero, and wraps round to be the worst.
func (h *record) rank() int {
	if h.burden != peer.Unburdened {
		return int(h.score-1) + burdenSteps
	}
	return int(h.score - 1)
}
