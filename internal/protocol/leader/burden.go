package leader

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// A leader does several times a member's work, and a machine may run many nodes. Sections choose their leaders apart,
// so some machines get many, fill up first, and hold up all the mail that crosses them. Such a leader therefore says that
// it is burdened, and the lead passes to a member that is about as well placed.

const (
	// A burdened member counts as if it were so many steps worse placed, which is a quarter farther from the others.
	burdenSteps = 3
	// It stays so for burdenedFor. Only a leader learns how busy its voters are, so to find out more it must lead again.
	burdenedFor = 30 * time.Minute
)

// ShedLead may give up the lead, after a reading of the machine's utilization. The chance grows with the excess, so
// the leaders on one machine leave one after another, and the last ones stay.
func (l *Leaders) ShedLead() {
	self, excess := l.record(l.env.Self.Key), l.env.Gauge.Excess()
	switch {
	case excess > 0 && !self.burdened && l.Leads() && l.env.Rand.IntN(int(load.Full)) < int(excess):
		self.burdened, l.relief = true, l.env.Now.Add(burdenedFor)
	case self.burdened && l.env.Now.After(l.relief):
		self.burdened = false
	default:
		return
	}
	l.announce()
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
	if h.burdened {
		return int(h.score-1) + burdenSteps
	}
	return int(h.score - 1)
}
