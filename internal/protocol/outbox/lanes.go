package outbox

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// A hot destination shares its sources among a crew, by lane. A thousand sources that took its queue for a loss would
// bury it in searches and handshakes. So its attempts count as lost by their order, as in TCP, and the first offer goes
// to the helper that is answering. Only the coordinator goes by this. The members' turns do not, so P4's sum holds.

const (
	// An attempt is taken to be queued for at most queuedTimeouts, which is all that a hostile helper gains.
	queuedTimeouts = 4
	// Attempts that left within reordering of each other may be answered in either order.
	reordering = 250 * time.Millisecond
	// A lane is forgotten when its destination has not been hot for laneFor.
	laneFor = time.Minute
)

// lane is a coordinator's way into one hot destination.
type lane struct {
	number  int
	changed time.Time
	// Of the receipts for first attempts: who gave the last and when, and when the newest of their attempts had left.
	helper         quorum.PublicKey
	answered, left time.Time
}

// lanes holds the lane into each hot destination.
type lanes struct {
	view
	limits *limits

	bySection map[address.Prefix]*lane
}

// number returns the lane for a delivery's attempts. It starts as the section's place among those of its depth, which
// shares the sources evenly.
func (ls *lanes) number(d *pendingDelivery) int {
	if l, ok := ls.bySection[ls.destination(d)]; ok {
		return l.number
	}
	own := ls.Atlas.Own().Prefix
	first := own.First()
	return 1 + int(binary.BigEndian.Uint64(first[:])>>(64-own.Len())%peer.MaxLane)
}

func (ls *lanes) draw() int { return 1 + ls.Env.Rand.IntN(peer.MaxLane) }

// note follows a good receipt for an attempt. One for an offer shows that the lane has lost the first attempt,
// which left at some time.
func (ls *lanes) note(from quorum.PublicKey, at *attempt, first time.Time, hot bool) {
	now, lost := ls.Env.Now, at.offer && !first.IsZero()
	l, ok := ls.bySection[ls.destination(at.delivery)]
	if !ok && (hot || lost) {
		l = &lane{number: ls.number(at.delivery)}
		ls.bySection[ls.destination(at.delivery)] = l
	}
	switch {
	case lost && first.After(l.changed):
		*l = lane{number: ls.draw(), changed: now}
	case !at.offer && hot:
		l.helper, l.answered, l.left = from, now, timer.Later(l.left, at.left)
	}
}

// answering returns the lane of a delivery's destination if that is hot and has lately given a receipt, or nil.
// One that is busy gives them in batches that are seconds apart.
func (ls *lanes) answering(d *pendingDelivery) *lane {
	destination, lately := ls.destination(d), ls.Env.Timeout()
	if ls.Env.Now.Before(ls.limits.breaker.busy[destination]) {
		lately *= queuedTimeouts
	}
	if l, ok := ls.bySection[destination]; ok && ls.Env.Now.Sub(l.answered) < lately {
		return l
	}
	return nil
}

// firstLeft returns when the oldest of a delivery's first attempts that has no receipt left, or zero.
func (d *pendingDelivery) firstLeft() time.Time {
	if i := slices.IndexFunc(d.attempts, func(at *attempt) bool { return !at.left.IsZero() }); i >= 0 {
		return d.attempts[i].left
	}
	return time.Time{}
}

// queued reports whether a delivery's attempt seems to wait at a hot destination, which is still answering earlier
// ones.
func (ls *lanes) queued(d *pendingDelivery) bool {
	l, left := ls.answering(d), d.firstLeft()
	return l != nil && l.left.Sub(left) < reordering && ls.Env.Now.Sub(left) < queuedTimeouts*ls.Env.Timeout()
}

// helperFor returns the helper that is to have a delivery's first offer, or nil.
func (ls *lanes) helperFor(d *pendingDelivery) *chain.Contact {
	if l := ls.answering(d); l != nil && !slices.ContainsFunc(d.attempts, func(at *attempt) bool { return at.offer }) {
		return &chain.Contact{Key: l.helper}
	}
	return nil
}

func (ls *lanes) shed() {
	maps.DeleteFunc(ls.bySection, func(_ address.Prefix, l *lane) bool {
		return ls.Env.Now.Sub(timer.Later(l.answered, l.changed)) > laneFor
	})
}
