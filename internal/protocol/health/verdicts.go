package health

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// These queries change nothing. A node that is not watched, such as this one, is never suspected.

// Suspected reports whether a peer is not worth waiting for: its connection has broken, or its answer is overdue.
func (d *Detector) Suspected(node quorum.PublicKey) bool {
	w, ok := d.peers[node]
	return ok && (w.broken || d.overdue(node))
}

// SuspectedSeats returns the members that are suspected.
func (d *Detector) SuspectedSeats() (seats quorum.Seats) {
	for seat, member := range d.term.Roster {
		if d.Suspected(member) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// Down counts the members of a roster whose answers are overdue.
func (d *Detector) Down(members quorum.Roster) (down int) {
	for _, member := range members {
		if d.overdue(member) {
			down++
		}
	}
	return down
}

// Unanswered is how long a peer has been probed in vain.
func (d *Detector) Unanswered(node quorum.PublicKey) time.Duration {
	if w, ok := d.peers[node]; ok && !w.asked.IsZero() {
		return d.env.Now.Sub(w.asked)
	}
	return 0
}

// overdue reports whether a peer has had two timeouts in which to answer a probe, and has not answered.
func (d *Detector) overdue(node quorum.PublicKey) bool {
	waited := d.Unanswered(node)
	return waited > 0 && waited >= 2*d.timeout()
}

// LastHeard returns when a node was last heard in this run, or zero, and whether it is watched at all.
func (d *Detector) LastHeard(node quorum.PublicKey) (at time.Time, watched bool) {
	if w, ok := d.peers[node]; ok {
		return w.heard, true
	}
	return time.Time{}, false
}

// Unable reports whether a peer's last Hello has shown that it cannot sign.
func (d *Detector) Unable(node quorum.PublicKey) bool {
	w, ok := d.peers[node]
	return ok && w.unable
}

// Idle is how long a member has been Unable while this node could sign.
func (d *Detector) Idle(node quorum.PublicKey) time.Duration {
	if w, ok := d.peers[node]; ok {
		return w.idle
	}
	return 0
}

// Isolated returns when the node last may have missed some of its section's dealings.
func (d *Detector) Isolated() time.Time { return d.isolated }

// alone reports whether the node has long heard nobody, as after a pause in which it could not ask.
func (d *Detector) alone() bool {
	return len(d.term.Roster) > 1 && !d.heard.IsZero() && d.env.Now.Sub(d.heard) > 2*term.Tick(d.env)
}

// Peers returns the peers in the order in which they are due to be probed.
func (d *Detector) Peers() []chain.Contact {
	peers := make([]chain.Contact, len(d.queue))
	for i, w := range d.queue {
		peers[i] = w.Contact
	}
	return peers
}

// Disconnected reports whether a peer's connection has broken since it was last heard.
func (d *Detector) Disconnected(node quorum.PublicKey) bool {
	w, ok := d.peers[node]
	return ok && w.broken
}
