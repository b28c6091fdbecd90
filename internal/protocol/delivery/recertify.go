package delivery

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/mail"
)

const (
	// MaxReclaims bounds the certificates that a node asks for in ReclaimFor, and the rounds that it runs for others.
	MaxReclaims = 256
	// ReclaimFor is how long a node waits for the answer to AskAgain.
	ReclaimFor = 20 * time.Second
	// listingLife is how long AskAgain goes by a list of a section's members before it fetches a new one.
	listingLife = 5 * time.Minute
)

// MaySignAgain reports whether the node has room to answer another Recertify.
func (d *Member) MaySignAgain() bool { return !d.Env.Cause.Overdrawn && d.recertifying < MaxReclaims }

// AskAgain asks one member of the section at one end of a stream to sign again.
func (d *Member) AskAgain(end address.Address, stream mail.Stream, position mail.Position, next ...mail.Header) {
	self, signed := d.OwnContact()
	m := &peer.Recertify{From: self, Signed: signed, Stream: stream, Position: position, Next: next}
	members, listed := d.Trust.Members(end)
	if len(members) > 0 {
		d.Relay.SendTo(end, m, members[d.Env.Rand.IntN(len(members))].Contact)
	} else {
		d.Relay.Send(end, m, 0, func(*peer.Answer) {})
	}
	if d.Env.Now.Sub(listed) > listingLife {
		d.Trust.Locate(end, func() {})
	}
}

// SignAgain runs the rounds for a Recertify, and answers that if all are won. Each one's attestation is the evidence
// for the next.
func (d *Member) SignAgain(m *peer.Recertify, request *round.Request, next ...*round.Request) {
	asker := d.VetContact(m.From, m.Signed)
	d.recertifying++
	request.Done = func(a *mail.Attestation, err error) {
		d.recertifying--
		switch {
		case err != nil:
		case len(next) > 0:
			next[0].Evidence = a
			d.SignAgain(m, next[0], next[1:]...)
		default:
			d.Env.Send(asker, &peer.Recertified{Attestation: *a})
		}
	}
	d.Rounds.Ask(request)
}
