package outbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Accepted mail must be delivered, so it is the sender's section that refuses what the recipient's has no room for.
// Receipts say when room is short. From then on a member inquires before it takes more, which costs the destination no
// disk and no round.

// Silence says nothing of room: the member that was asked may be down.
var errUnanswered = fmt.Errorf("%w: the recipient's section has not said whether it has room", mail.ErrOverloaded)

// inquire has a send wait until its destination has said how much room there is.
func (ad *admission) inquire(s *send) {
	d := s.delivery
	if s.state == inquiring {
		return
	}
	ad.calls.move(s, inquiring)
	ad.calls.wait(s, peer.Blocked)
	ad.Env.Set(&s.timer, ad.Env.Timeout(), func() {
		ad.attempts.forget(d, func(at *attempt) bool { return at.inquiry })
		if _, listed := ad.Trust.Members(d.stream.Recipient); ad.Env.Now.Sub(listed) > relocateEvery {
			ad.Trust.Locate(d.stream.Recipient, func() {})
		}
		ad.calls.refuse(s, errUnanswered)
	})
	if slices.ContainsFunc(d.attempts, func(at *attempt) bool { return at.inquiry }) {
		return
	}
	at := ad.attempts.start(d, s.last)
	at.inquiry = true
	self, signed := ad.OwnContact()
	m := &peer.Inquiry{From: self, Signed: signed, Token: at.token, Stream: d.stream, Header: mail.Headers(s.messages[0])[0]}
	if members, _ := ad.Trust.Members(d.stream.Recipient); len(members) > 0 {
		ad.Relay.SendTo(d.stream.Recipient, m, members[ad.Env.Rand.IntN(len(members))].Contact)
	} else {
		ad.Relay.Send(d.stream.Recipient, m, 0, func(*peer.Answer) {})
	}
}

// Room takes the answer to an inquiry, or the news that an attempt was turned away.
func (o *Outbox) Room(from quorum.PublicKey, m *peer.Room) {
	at, ok := o.attempts.byToken[m.Token]
	if ok && !at.inquiry && m.Bytes > 0 {
		if !at.piece && !at.divided {
			at.divided = true
			o.coordinator.offerPiece(at.delivery, from)
		}
		return
	}
	if !ok || !at.inquiry && !at.offer { // any relay could say it of an attempt that is on its way, and so take that out of the window
		return
	}
	d := at.delivery
	if at.offer {
		// It is offered again like any other. But the destination is not dark, so further mail for it is to be refused,
		// and not to wait.
		o.limits.outlook.Note(o.destination(d), &d.stream, true, true)
		d.admitted = 0
		o.pending.become(d, d.state)
		return
	}
	o.attempts.forget(d, func(other *attempt) bool { return other == at })
	o.limits.outlook.Answered(o.Env.Now, &d.stream, m.Bytes-o.Ledger.Get(mail.Outbox, d.stream).Bytes, m.Idle)
	for _, s := range slices.Clone(d.sends) {
		if s.state == inquiring {
			s.answered = o.Env.Now
			o.admission.enqueue(s)
		}
	}
}

// askedAt returns the time by which a send judges whether an answer holds. One that has had its answer
// queues again, and where that takes longer than an answer lasts, it would otherwise never be taken.
func (v *view) askedAt(s *send) time.Time { return cmp.Or(s.answered, v.Env.Now) }

// noteRoom follows what an outbox's latest receipt says of room.
func (r *Receipts) noteRoom(entry *stream.Entry) {
	if a := entry.Attestation; a != nil {
		r.limits.outlook.Note(a.Key.Prefix, &a.Stream, a.Full, a.Crowded)
	}
}

// warns reports whether a receipt says something of room that the members should hear at once.
func (r *Receipts) warns(receipt *mail.Attestation) bool {
	return receipt.Full || receipt.Crowded && !r.limits.outlook.Crowded(receipt.Key.Prefix)
}
