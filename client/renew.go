package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var errMovedOn = fmt.Errorf("%w, and its section can give no new one", ErrTooLate)

// Renew replaces receipts that it is too late to stamp with new ones for the same messages, and has those stamped.
// Their date is then the present. The client must have the identity that sent the messages.
//
// A section signs only for a stream's last message, and keeps the hashes of the 256 before. For an older
// message, or a stream that is forgotten, the error is ErrTooLate. Renew does what it can for the rest.
func (c *Client) Renew(ctx context.Context, dossiers ...*Dossier) error {
	others := func(d *Dossier) bool {
		return d.Receipt == nil || Identity(d.Receipt.Attestation.Stream.Sender) != c.Identity()
	}
	if slices.ContainsFunc(dossiers, others) {
		return errors.New("only the sender of a message can renew its receipt")
	}
	attested := func(d *Dossier) quorum.Hash { return d.Receipt.Attestation.Position.Hash }
	renewed, err := eachGroup(ctx, groupBy(dossiers, attested), c.renewGroup)
	return errors.Join(err, c.Stamp(ctx, renewed...))
}

// renewGroup renews receipts that have one attestation. It gives up once most members have said that they cannot.
func (c *Client) renewGroup(ctx context.Context, group []*Dossier) error {
	var verdict error
	unable := map[quorum.PublicKey]bool{}
	err := c.retryWith(ctx, func(member chain.Contact) error {
		asking, cancel := context.WithTimeout(ctx, stampTime)
		defer cancel()
		verdict = c.renewAt(asking, member, group)
		if errors.Is(verdict, context.DeadlineExceeded) {
			return clientcore.ErrSilent
		}
		if errors.Is(verdict, errMovedOn) {
			unable[member.Key] = true
		}
		var members int
		c.Verifier(func(v *chain.Verifier) { members = len(v.Head(c.Identity().Address()).Roster) })
		if len(unable) > members/2 {
			return nil
		}
		return verdict
	})
	if err != nil {
		return err
	}
	return verdict
}

// renewAt changes no dossier, unless it can renew all.
func (c *Client) renewAt(ctx context.Context, member chain.Contact, group []*Dossier) error {
	old := group[0].Receipt.Attestation
	request := call.Receipt{Stream: old.Stream, Number: old.Position.Number, Renew: true}
	proved, since, err := c.receiptAt(ctx, member, request)
	if errors.Is(err, mail.ErrGap) {
		return errMovedOn
	} else if err != nil {
		return err
	}
	bridge := mail.Receipt{Message: old.Position, Later: since, Attestation: proved.Receipt.Attestation}
	tooFar := func(d *Dossier) bool { return len(d.Receipt.Later)+len(since) > mail.Window }
	if slices.ContainsFunc(group, tooFar) || bridge.Connects(c.config.Network) != nil {
		return errMovedOn
	}
	for _, d := range group {
		renewed, later := *proved, slices.Concat(d.Receipt.Later, since)
		renewed.Receipt = &mail.Receipt{Message: d.Receipt.Message, Later: later, Attestation: bridge.Attestation}
		renewed.Opening, renewed.Confirmation = d.Opening, d.Confirmation
		*d = renewed
	}
	return nil
}
