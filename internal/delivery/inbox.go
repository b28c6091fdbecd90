package delivery

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/relay"
	"github.com/lanternet/lanternet/internal/round"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

// maxRecording bounds the parcels that are kept while their rounds run.
const maxRecording = 32 << 20

// enoughProposers are all hostile at one attempt in 27, at worst.
const enoughProposers = 3

// Parcel records messages from another section's outbox, and answers with the receipt.
func (d *Desk) Parcel(arrival *relay.Arrival, m *peer.Parcel) {
	a := &m.Attestation
	if a.Box != mail.Outbox || a.Stream.Recipient != arrival.To || d.Rounds.Waiting() >= maxWaiting {
		return
	}
	if arrival.Attempt > 0 && d.Rounds.Strained() {
		return // other members have this copy too, and its outbox will send it again
	}
	if !d.Atlas.Seated() {
		d.pass(arrival, m)
		return
	}
	news := d.Atlas.Arrived(m.Links, arrival.Trail)
	m.Links = nil
	// All the members that are known here of a neighbour may have gone, and then only the sender can prove its key.
	d.Trust.Admit(a.Key, arrival.Sender(), func() { d.record(arrival, m, news) })
}

// pass gets rid of a parcel that this node cannot serve. One that has been
// passed round a few times is in a section where nobody can yet, and waits.
func (d *Desk) pass(arrival *relay.Arrival, m *peer.Parcel) {
	own := d.Atlas.Own()
	if own.Roster.Has(d.Env.Self.Key) && own.Prefix.Contains(arrival.To) && (arrival.Attempt > 0 || arrival.Hops > own.Prefix.Len()+1) {
		d.Atlas.Await(func() { d.Parcel(arrival, m) })
	} else {
		arrival.Pass()
	}
}

func (d *Desk) record(arrival *relay.Arrival, m *peer.Parcel, proof *chain.Proof) {
	a := &m.Attestation
	if d.serves(arrival.To) != nil {
		d.pass(arrival, m)
		return
	}
	if d.recording >= maxRecording {
		return // the outbox will send it again
	}
	if err := d.Atlas.Storable(a); err != nil {
		d.Env.Reject("parcel", err)
		return
	}
	update := &stream.Update{Box: mail.Inbox, Stream: a.Stream, Messages: m.Messages, Evidence: stream.Evidence{Attestation: a}}
	before := d.Ledger.Get(mail.Inbox, a.Stream).Head.Number
	d.Ledger.Vet(update)
	if _, err := d.Ledger.Apply(update, a.Position); err != nil {
		if arrival.Attempt > 0 {
			d.Repair.Nudge() // a retry starts at the last receipt, so it is this node that is behind
		}
		arrival.Answer(&peer.Outcome{}, nil)
		return
	}
	m.Messages = nil // they are on disk now
	size := arrival.Size()
	d.recording += size
	request := &round.Request{
		Box: mail.Inbox, Stream: a.Stream, After: before, Position: a.Position, Evidence: a, Proof: proof,
		Done: func(receipt *mail.Attestation, err error) {
			d.recording -= size
			switch {
			case err == nil:
				d.sendReceipt(arrival, m, receipt)
			case d.serves(arrival.To) != nil && !errors.Is(err, mail.ErrConflict):
				d.pass(arrival, m)
			}
		},
	}
	if arrival.Rank() == 0 {
		d.Rounds.Ask(request)
		return
	}
	// A retry reaches several members, and a round each would be the larger part
	// of its cost. So they take turns, and stand down once others have begun: one
	// at first, and later more, since that one may be keeping the receipt to itself.
	since := d.Env.Now.Add(-d.Rounds.Turn())
	d.Env.Set(new(env.Timer), time.Duration(arrival.Rank())*d.Rounds.Turn(), func() {
		switch {
		case d.Rounds.Proposers(a.Stream, a.Position.Number, since) >= min(arrival.Attempt, enoughProposers):
			d.recording -= size
		case d.serves(arrival.To) != nil:
			request.Done(nil, mail.ErrUnavailable)
		default:
			d.Rounds.Ask(request)
		}
	})
}

func (d *Desk) sendReceipt(arrival *relay.Arrival, m *peer.Parcel, receipt *mail.Attestation) {
	source, outcome := m.Attestation.Key.Prefix, &peer.Outcome{Receipt: receipt}
	var subject *chain.Ref
	if arrival.Attempt == 0 && arrival.Fresh() {
		if outcome.Links = d.Atlas.LinksSince(source, m.Knows, receipt.Key); len(outcome.Links) > 0 || m.WantsTrail {
			subject = &receipt.Key
		}
	}
	d.Atlas.Tell(source, receipt.Key)
	arrival.Answer(outcome, subject)
}
