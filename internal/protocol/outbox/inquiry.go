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

// Accepted mail must be delivered, so it is the sender's section that refuses what the recipient's has no room for. Receipts say
// when room is short. From then on a member inquires before it takes more, which costs the destination no disk and no round.

// Silence says nothing of room: the member that was asked may be down.
var errUnanswered = fmt.Errorf("%w: the recipient's section has not said whether it has room", mail.ErrOverloaded)

// inquire has a send wait until its destination has said how much room there is.
func (o *Outbox) inquire(s *send) {
	e := s.errand
	if s.state == inquiring {
		return
	}
	o.move(s, inquiring)
	o.wait(s, peer.Blocked)
	o.Env.Set(&s.timer, o.Env.Timeout(), func() {
		o.forgetParcels(e, func(p *parcel) bool { return p.inquiry })
		if _, listed := o.Trust.Members(e.stream.Recipient); o.Env.Now.Sub(listed) > relocateEvery {
			o.Trust.Locate(e.stream.Recipient, func() {})
		}
		o.refuse(s, errUnanswered)
	})
	if slices.ContainsFunc(e.parcels, func(p *parcel) bool { return p.inquiry }) {
		return
	}
	p := o.newParcel(e, s.last)
	p.inquiry = true
	self, signed := o.OwnContact()
	m := &peer.Inquiry{From: self, Signed: signed, Token: p.token, Stream: e.stream, Header: mail.Headers(s.messages[0])[0]}
	if members, _ := o.Trust.Members(e.stream.Recipient); len(members) > 0 {
		o.Relay.SendTo(e.stream.Recipient, m, members[o.Env.Rand.IntN(len(members))].Contact)
	} else {
		o.Relay.Send(e.stream.Recipient, m, 0, func(*peer.Answer) {})
	}
}

// Room takes the answer to an inquiry, or the news that a parcel was turned away.
func (o *Outbox) Room(from quorum.PublicKey, m *peer.Room) {
	p, ok := o.parcels[m.Token]
	if ok && !p.inquiry && m.Bytes > 0 {
		if !p.piece && !p.divided {
			p.divided = true
			o.offerPiece(p.errand, from)
		}
		return
	}
	if !ok || !p.inquiry && !p.offer { // any relay could say it of a parcel that is on its way, and so take that out of the window
		return
	}
	e := p.errand
	if p.offer {
		// It is offered again like any other. But the destination is not dark, so further mail for it is to be refused, and not to wait.
		o.outlook.Note(o.destination(e), &e.stream, true, true)
		e.admitted = 0
		o.become(e, e.state)
		return
	}
	o.forgetParcels(e, func(other *parcel) bool { return other == p })
	o.outlook.Answered(o.Env.Now, &e.stream, m.Bytes-o.Ledger.Get(mail.Outbox, e.stream).Bytes)
	for _, s := range slices.Clone(e.sends) {
		if s.state == inquiring {
			s.answered = o.Env.Now
			o.enqueue(s)
		}
	}
}

// askedAt returns the time by which a send judges whether an answer holds. One that has had its answer
// queues again, and where that takes longer than an answer lasts, it would otherwise never be taken.
func (o *Outbox) askedAt(s *send) time.Time { return cmp.Or(s.answered, o.Env.Now) }

// noteRoom follows what an outbox's latest receipt says of room.
func (o *Outbox) noteRoom(entry *stream.Entry) {
	if a := entry.Attestation; a != nil {
		o.outlook.Note(a.Key.Prefix, &a.Stream, a.Full, a.Crowded)
	}
}

// warns reports whether a receipt says something of room that the members should hear at once.
func (o *Outbox) warns(receipt *mail.Attestation) bool {
	return receipt.Full || receipt.Crowded && !o.outlook.Crowded(receipt.Key.Prefix)
}
