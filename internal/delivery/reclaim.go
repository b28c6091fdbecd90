package delivery

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/round"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Mail that a root lacks may come back to its section after its certificate has expired. Nobody can believe that certificate, and the
// source has dropped the messages. But its outbox still has their hash, so it is asked to sign again, and the mail is then copied like any other.

const (
	// A node asks for at most maxReclaims certificates in reclaimFor, and runs rounds for as many at once.
	maxReclaims = 256
	reclaimFor  = 20 * time.Second
)

type reclaiming struct {
	reclaims     map[reclaim]*reclaimed
	recertifying int
	// sought says when each stream's destination was last asked for its receipt.
	sought map[mail.Stream]time.Time
}

type reclaim struct {
	stream   mail.Stream
	position mail.Position
}

// reclaimed is what has come of one.
type reclaimed struct {
	asked time.Time
	heard map[quorum.PublicKey]bool
	// denials has, for each key of the source, what its members hold instead.
	denials map[chain.Ref]*denials
}

// reclaim asks one member of a stream's source for a certificate. The caller comes again if none does.
func (d *Desk) reclaim(stream mail.Stream, position mail.Position) {
	name, source := reclaim{stream, position}, stream.Owner(mail.Outbox)
	if _, asked := d.reclaims[name]; asked || len(d.reclaims) >= maxReclaims {
		return
	}
	if d.reclaims == nil {
		d.reclaims = map[reclaim]*reclaimed{}
	}
	d.reclaims[name] = &reclaimed{asked: d.Env.Now}
	d.askAgain(source, stream, position)
}

// askAgain asks one member of the section at one end of a stream to sign again.
func (d *Desk) askAgain(end address.Address, stream mail.Stream, position mail.Position) {
	self, signed := d.ownContact()
	m := &peer.Recertify{From: self, Signed: signed, Stream: stream, Position: position}
	members, listed := d.Trust.Members(end)
	if len(members) > 0 {
		d.Relay.SendTo(end, m, members[d.Env.Rand.IntN(len(members))].Contact)
	} else {
		d.Relay.Send(end, m, nil, 0, func(*peer.Answer) {})
	}
	if d.Env.Now.Sub(listed) > strainedListing {
		d.Trust.Locate(end, func() {})
	}
}

// Recertify answers that. Anyone may ask, since any member could have the same certificate from a round of its own.
// The position need not have had its receipt: what was brought back may go further than that, and the rest cannot be delivered without it.
func (d *Desk) Recertify(to address.Address, m *peer.Recertify) {
	if d.Env.Cause.Overdrawn || d.recertifying >= maxReclaims {
		return
	}
	if to == m.Stream.Recipient && !m.Doubt {
		d.repeatReceipt(m)
	}
	if to != m.Stream.Owner(mail.Outbox) || d.serves(to) != nil {
		return
	}
	if m.Doubt {
		d.disown(m)
		return
	}
	d.Env.Cause.Wasted += resendWork
	e := d.Ledger.Get(mail.Outbox, m.Stream)
	if e.Forked && m.Position.Number > e.Certain().Number {
		m.Position = e.Certain() // the rest will never be signed again
	}
	if m.Position.Number == 0 || !d.Ledger.Holds(e, m.Position) {
		return
	}
	d.signAgain(m, &round.Request{Stream: m.Stream, After: m.Position.Number, Position: m.Position, Exact: true, Everyone: true, Takeover: true})
}

// signAgain runs the round for a Recertify, and answers that if it is won.
func (d *Desk) signAgain(m *peer.Recertify, request *round.Request) {
	asker := d.vetContact(m.From, m.Signed)
	d.recertifying++
	request.Done = func(a *mail.Attestation, err error) {
		if d.recertifying--; err == nil {
			d.Env.Send(asker, &peer.Recertified{Attestation: *a})
		}
	}
	d.Rounds.Ask(request)
}

// Recertified keeps a certificate that this node has asked for, where the next copy of that mail finds it.
func (d *Desk) Recertified(from quorum.PublicKey, m *peer.Recertified) {
	a := &m.Attestation
	if a.Box == mail.Inbox {
		d.receiptRepeated(from, a)
		return
	}
	if !d.awaitsCertificate(a) {
		return
	}
	d.Trust.Admit(a.Key, d.prover(a.Key, from), func() {
		if err := d.Atlas.Storable(a); err != nil {
			d.Env.Reject("certificate", err)
			return
		}
		d.Repair.Reclaimed(a)
	})
}

// awaitsCertificate reports whether this node has asked for a certificate's position, or for a later one of its stream.
func (d *Desk) awaitsCertificate(a *mail.Attestation) bool {
	for name := range d.reclaims {
		if name.stream == a.Stream && name.position.Number >= a.Position.Number {
			return true
		}
	}
	return false
}

func (d *Desk) shedReclaims() {
	maps.DeleteFunc(d.reclaims, func(_ reclaim, r *reclaimed) bool { return d.Env.Now.Sub(r.asked) > reclaimFor })
	maps.DeleteFunc(d.sought, func(_ mail.Stream, asked time.Time) bool { return d.Env.Now.Sub(asked) > reclaimFor })
}
