package round

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// lacks reports whether this node may sign a claim at a mail.AbsentPosition or DrainedPosition, which stores nothing.
// A receipt's signers
// share an honest member with any quorum, so the claim shows that the message had no receipt when its nonce was drawn.
func (r *Rounds) lacks(key chain.Trusted, item *peer.Item) bool {
	number, _ := item.Position.Absent()
	plain := mail.Claim{Box: mail.Inbox, Stream: item.Stream, Position: item.Position}
	inbox := r.ledger.Sequels.Furthest(item.Stream)
	reached := inbox.Stream.Base.Number + inbox.Head.Number
	if others, drained := item.Position.Drained(); drained {
		heads, unread := r.space.Beside(r.ledger.Get(mail.Inbox, item.Stream))
		if unread || number == 1 && heads != others {
			return false
		}
	}
	return item.Claim() == plain && key.Prefix.Contains(item.Stream.Recipient) && reached < number
}

// outranks objects if this node would not sign an outbox's item until its sender has ranked a message anew.
// The objection's Head is the message before that one.
func (r *Rounds) outranks(e *stream.Entry, item *peer.Item) (o peer.Objection, objects bool) {
	o.Ground = peer.Outranked
	if r.ledger.Overtakes(e) {
		return o, true
	}
	refutes := func(cleared uint64) bool {
		number := r.ledger.Guesses.RefutedAfter(e, cleared, r.atlas.Own().Refounded)
		o.Head = max(number, 1) - 1
		return number > 0 && number <= item.Position.Number
	}
	if !refutes(0) {
		return o, false
	}
	if refutes(r.ledger.Guesses.Cleared(e, item.Clearance, item.Position)) {
		return o, true
	}
	if r.unprovedOf(item) == item.Clearance {
		o.Ground = peer.Unproved
		return o, true
	}
	verdict := r.atlas.Attested(item.Clearance)
	if verdict != nil {
		r.env.Reject("clearance", verdict)
	}
	return o, verdict != nil
}

// absentItem is itemFor for such a claim.
func (r *Rounds) absentItem(request *Request) (item peer.Item, err error) {
	item.Box, item.Stream, item.Position = request.Box, request.Stream, request.Position
	if !r.lacks(r.atlas.Own().Trusted, &item) {
		return item, mail.ErrUnavailable
	}
	return item, nil
}
