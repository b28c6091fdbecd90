package outbox

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/quorum"
)

// waitingBytes bounds the calls that are not yet accepted. One asker may have half.
const waitingBytes = 24 << 20

// limits is what flow control has counted, and the queue of what waits for it.
type limits struct {
	view

	waiting  *quota.Pool[asker]
	credit   credit
	queue    queue
	window   window
	breaker  breaker
	outlook  *space.Outlook
	mayAdmit bool // something has changed since the queue was last looked at
}

// asker is a member that forwards calls, or a client's host.
type asker struct {
	via  quorum.PublicKey
	host quota.Host
}

func newLimits(v view) *limits {
	return &limits{
		view: v, waiting: quota.NewPool[asker](waitingBytes, waitingBytes/2, 0), credit: newCredit(),
		window: window{size: firstWindow}, breaker: newBreaker(), outlook: space.NewOutlook(),
	}
}

// replaceShare changes what one delivery counts as.
func (l *limits) replaceShare(before, now share) {
	l.window.inFlight += now.inFlight - before.inFlight
	l.breaker.add(before.section, -before.overdue)
	l.breaker.add(now.section, now.overdue)
	l.mayAdmit = l.mayAdmit || now.inFlight < before.inFlight || now.overdue < before.overdue
}

// blocked reports whether the circuit breaker is open for a delivery's destination.
func (l *limits) blocked(d *pendingDelivery, leads bool) bool {
	return l.blocks(l.destination(d), leads)
}

func (l *limits) blocks(section address.Prefix, leads bool) bool {
	share := 1.0
	if !leads {
		share /= followerShare
	}
	return l.breaker.blocks(section, l.Atlas.Own().Prefix, share)
}

// displaced returns the send to refuse when an asker has no room for a new one. Mail for
// a dark section may wait for ever, even after its client has gone, and must not keep out the rest.
func (l *limits) displaced(s *send) *send {
	if l.blocked(s.delivery, true) {
		return s
	}
	for _, p := range slices.Backward(l.queue.places) {
		same := func(other *send) bool { return other.state == queued && other.via == s.via && other.host == s.host }
		if i := slices.IndexFunc(p.delivery.sends, same); i >= 0 && l.blocks(p.destination, true) {
			return p.delivery.sends[i]
		}
	}
	return s
}
