// Package sentimport has what the gateway and the commands share when they turn the ledgers that they once kept
// themselves into the client's records.
package sentimport

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Bucket is where a client keeps its ledger.
var Bucket = []byte("sent")

func openingOf(o *client.Opening) *sent.Opening {
	return &sent.Opening{After: o.After, Seed: o.Seed, Salt: o.Salt}
}

// SetReceipt gives a delivered record all that a receipt file has. The record must then be saved.
func SetReceipt(l *sent.Ledger, r *sent.Record, d *client.Dossier) {
	proof := &dossier.Dossier{
		Network: d.Network, Receipt: d.Receipt, Key: d.Key, Revisions: d.Revisions, Pages: d.Pages,
		Made: d.Made, Stamp: d.Stamp, Founders: d.Founders,
	}
	if l.SetProof(r, proof); d.Stamp == nil {
		l.Enqueue(r, sent.ToStamp)
	}
	if r.Receipt == nil {
		r.Receipt = sent.Summarize(proof, d.Receipt.Message)
	}
	if d.Opening != nil {
		r.Opening, r.Envelope = openingOf(d.Opening), d.Opening.Envelope
	}
}

// Letter is what an old ledger says of a message.
type Letter struct {
	To      client.Identity
	Content []byte    // unless it is a file
	Sent    time.Time // of its envelope; zero if it was given none
}

// Opening returns the opening of a restored message, or nil if the message is not this letter.
// The record is the one that the client has made for the message.
func (l Letter) Opening(n *chain.Network, sender *quorum.Secret, s *client.Sending, r *sent.Record) *sent.Opening {
	switch {
	case r == nil || r.Address != l.To.Address():
		return nil
	case r.Envelope != nil:
		if !r.Envelope.Sent.Equal(l.Sent) || l.Sent.IsZero() && r.Envelope.Size != int64(len(l.Content)) {
			return nil
		}
		return r.Opening
	}
	d := client.Dossier{Receipt: &mail.Receipt{Message: s.Position}}
	d.Receipt.Attestation.Stream, d.Opening = s.Message.Stream, client.NewOpening(n, sender, &s.Message, l.Content)
	if d.Shows(n, l.To, l.Content) != nil {
		return nil
	}
	return openingOf(d.Opening)
}
