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
// bury it in searches and handshakes. So its parcels count as lost by their order, as in TCP, and the first offer goes
// to the helper that is answering. Only the coordinator goes by this. The members' turns do not, so P4's sum holds.

const (
	// A parcel is taken to be queued for at most queuedTimeouts, which is all that a hostile helper gains.
	queuedTimeouts = 4
	// Parcels that left within reordering of each other may be answered in either order.
	reordering = 250 * time.Millisecond
	// A lane is forgotten when its destination has not been hot for laneFor.
	laneFor = time.Minute
)

// lane is a coordinator's way into one hot destination.
type lane struct {
	number  int
	changed time.Time
	// Of the receipts for first attempts: who gave the last and when, and when the newest of their parcels had left.
	helper         quorum.PublicKey
	answered, left time.Time
}

// laneNumber returns the lane for an errand's parcels. It starts as the section's place among those of its depth, which
// shares the sources evenly.
func (o *Outbox) laneNumber(e *errand) int {
	if l, ok := o.lanes[o.destination(e)]; ok {
		return l.number
	}
	own := o.Atlas.Own().Prefix
	first := own.First()
	return 1 + int(binary.BigEndian.Uint64(first[:])>>(64-own.Len())%peer.MaxLane)
}

func (o *Outbox) drawLane() int { return 1 + o.Env.Rand.IntN(peer.MaxLane) }

// noteLane follows a good receipt for a parcel. One for an offer shows that the lane has lost the first attempt,
// which left at some time.
func (o *Outbox) noteLane(from quorum.PublicKey, p *parcel, first time.Time, hot bool) {
	now, lost := o.Env.Now, p.offer && !first.IsZero()
	l, ok := o.lanes[o.destination(p.errand)]
	if !ok && (hot || lost) {
		l = &lane{number: o.laneNumber(p.errand)}
		o.lanes[o.destination(p.errand)] = l
	}
	switch {
	case lost && first.After(l.changed):
		*l = lane{number: o.drawLane(), changed: now}
	case !p.offer && hot:
		l.helper, l.answered, l.left = from, now, timer.Later(l.left, p.left)
	}
}

// answering returns the lane of an errand's destination if that is hot and has lately given a receipt, or nil.
// One that is busy gives them in batches that are seconds apart.
func (o *Outbox) answering(e *errand) *lane {
	destination, lately := o.destination(e), o.Env.Timeout()
	if o.Env.Now.Before(o.breaker.busy[destination]) {
		lately *= queuedTimeouts
	}
	if l, ok := o.lanes[destination]; ok && o.Env.Now.Sub(l.answered) < lately {
		return l
	}
	return nil
}

// firstLeft returns when the oldest of an errand's first attempts that has no receipt left, or zero.
func (e *errand) firstLeft() time.Time {
	if i := slices.IndexFunc(e.parcels, func(p *parcel) bool { return !p.left.IsZero() }); i >= 0 {
		return e.parcels[i].left
	}
	return time.Time{}
}

// queued reports whether an errand's parcel seems to wait at a hot destination, which is still answering earlier ones.
func (o *Outbox) queued(e *errand) bool {
	l, left := o.answering(e), e.firstLeft()
	return l != nil && l.left.Sub(left) < reordering && o.Env.Now.Sub(left) < queuedTimeouts*o.Env.Timeout()
}

// helperFor returns the helper that is to have an errand's first offer, or nil.
func (o *Outbox) helperFor(e *errand) *chain.Contact {
	if l := o.answering(e); l != nil && !slices.ContainsFunc(e.parcels, func(p *parcel) bool { return p.offer }) {
		return &chain.Contact{Key: l.helper}
	}
	return nil
}

func (o *Outbox) shedLanes() {
	maps.DeleteFunc(o.lanes, func(_ address.Prefix, l *lane) bool {
		return o.Env.Now.Sub(timer.Later(l.answered, l.changed)) > laneFor
	})
}
