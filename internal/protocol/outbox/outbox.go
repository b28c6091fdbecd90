// Package outbox is the sending end of the message path. It takes a client's message, has the section accept it,
// carries it to the recipient's section, and brings back the receipt.
//
// In the order of a message's way:
//
//   - send.go checks a client's call, and forward.go passes it to the section's leader, as far as credit.go allows.
//   - entrance.go has it wait there for its turn (queue.go) and for room (window.go), and puts it in its outbox.
//     If its recipient may be short of room, inquiry.go asks first.
//   - errand.go has the outbox certified, while parcel.go relays the messages ahead.
//   - Package inbox, at the destination, greets the source, is sent the certificate, and has the inbox certified.
//   - receipt.go checks the receipt, and answers the call.
//   - If none comes, retransmit.go and turns.go say when to offer the mail again (offer.go), search.go finds out
//     to whom, and kept.go has a quorum store the certificate, which makes it accepted.
//
// The outbox is what never drops. Everything else on the way may forget, because each member that holds
// an outbox without a receipt offers it again in its turn.
package outbox

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Outbox is one node's work for the streams whose senders belong to its section.
type Outbox struct {
	*delivery.Member
	entrance
	turns

	sends       map[call.ID]*send
	errands     map[stream.Slot]*errand
	parcels     map[uint64]*parcel // by token
	forks       []stream.Slot      // outboxes whose bodies can never be delivered
	retransmits retransmits
	searches    searches
	lanes       map[address.Prefix]*lane // by destination
	credit      credit

	hosts hosts
	// sought says when each stream's destination was last asked for its receipt.
	sought map[mail.Stream]time.Time
}

// New returns an Outbox without errands. The caller passes each stored outbox to Touched.
func New(member *delivery.Member) *Outbox {
	return &Outbox{
		Member: member, entrance: newEntrance(), credit: newCredit(), hosts: newHosts(),
		searches:    newSearches(&member.Env.Gauge),
		lanes:       map[address.Prefix]*lane{},
		turns:       newTurns(&member.Env.Gauge),
		retransmits: newRetransmits(&member.Env.Gauge),
		sends:       map[call.ID]*send{}, errands: map[stream.Slot]*errand{}, parcels: map[uint64]*parcel{},
	}
}

// Changed follows a change of the section's key, or a pause in serving under it.
func (o *Outbox) Changed() {
	for _, e := range o.inOrder(func(e *errand) bool { return o.Serves(e.slot) != nil }) {
		o.become(e, watched)
		o.refuseAll(e, o.Serves(e.slot), func(*send) bool { return true })
	}
	o.mayAdmit = true
}

// Lost goes on without a peer whose connection has broken, so that a crash costs no timeout.
func (o *Outbox) Lost(node quorum.PublicKey) {
	o.leaderLost(node)
	o.destinationLost(node)
}

// Admit forwards or takes the waiting sends for which there is room now.
func (o *Outbox) Admit() {
	o.forwardHeld()
	o.admit()
}

// Flush ends a turn.
func (o *Outbox) Flush() {
	o.voidForks()
	o.Space.Trim()
	o.planTurn()
}

// Shed forgets what has waited too long to matter.
func (o *Outbox) Shed() {
	maps.DeleteFunc(o.sought, func(_ mail.Stream, asked time.Time) bool {
		return o.Env.Now.Sub(asked) > delivery.ReclaimFor
	})
	o.breaker.shed(o.Env.Now)
	o.shedSearches()
	o.shedLanes()
}

// Hangup forgets a client's call. Its messages go on if they have reached an outbox, or the leader.
func (o *Outbox) Hangup(id call.ID) {
	if s, ok := o.sends[id]; ok {
		o.end(s)
		o.retire(s.errand)
	}
}

// inOrder returns some errands in an order that does not depend on that of a map.
func (o *Outbox) inOrder(which func(*errand) bool) (errands []*errand) {
	for e := range maps.Values(o.errands) {
		if which(e) {
			errands = append(errands, e)
		}
	}
	slices.SortFunc(errands, func(a, b *errand) int { return bytes.Compare(a.slot[:], b.slot[:]) })
	return errands
}

// Held returns how many messages await their receipts, and for how long the oldest has.
func (o *Outbox) Held() (messages int, oldest time.Duration) {
	for _, e := range o.errands {
		if e.held > 0 && o.Atlas.Own().Prefix.Contains(e.slot) {
			messages, oldest = messages+e.held, max(oldest, o.Env.Now.Sub(e.since))
		}
	}
	return messages, oldest
}
