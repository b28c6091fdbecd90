package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var errIncompleteLetter = errors.New("a file that has not come whole cannot be confirmed")

// Reply posts an answer to a letter.
func (c *Client) Reply(ctx context.Context, to Letter, envelope mail.Envelope, content []byte) (*Sending, error) {
	envelope.Answers = to.ID()
	return c.Post(ctx, to.From, envelope, bytes.NewReader(content))
}

// Confirm sends a letter's sender this identity's signed word that it has had the letter, which the sender can show
// to anyone. Call it for a letter whose Confirm is set, once the letter is safe, and before you acknowledge it.
// Any stranger can set that, so ask Allows, or the user.
func (c *Client) Confirm(ctx context.Context, letter Letter) (*Sending, error) {
	if !letter.isFor(c) {
		return nil, errForeignLetter
	}
	if letter.Incomplete {
		return nil, errIncompleteLetter
	}
	return c.ConfirmID(ctx, letter.From, letter.ID())
}

// ConfirmID is Confirm for a letter that the application no longer has. It takes the sender and the ID on trust.
func (c *Client) ConfirmID(ctx context.Context, from Identity, id quorum.Hash) (*Sending, error) {
	confirmation := wire.Encode(c.config.Grant.Confirm(c.config.Network, c.config.Secret, id, time.Now()))
	return c.Post(ctx, from, mail.Envelope{Type: mail.ConfirmationType, Answers: id}, bytes.NewReader(confirmation))
}

// checkedConfirmation returns a letter's content, if that is its sender's confirmation of the letter that it answers.
func (l *Letter) checkedConfirmation(network *chain.Network) *mail.Confirmation {
	if l.Type != mail.ConfirmationType {
		return nil
	}
	f := new(mail.Confirmation)
	if wire.Decode(l.Payload, f) != nil || f.Check(network) != nil {
		return nil
	}
	if f.Letter != l.Answers || Identity(f.Recipient) != l.From {
		return nil
	}
	return f
}

// AwaitReply waits for the first reply to a letter that this identity has sent, given its recipient and Delivery.ID.
//
// The reply is ordinary mail too: Receive yields it, and it stays in the mailbox until it is acknowledged there. The
// wait needs no Receive, and holds none up. It misses a reply that only another client has read, and has acknowledged.
// Of the answers that this Client has yielded, it keeps the latest 64 MiB from those to whom it has written.
// Ack takes the reply only once the application has been given all the mail before it in its stream.
func (c *Client) AwaitReply(ctx context.Context, from Identity, id quorum.Hash) (Letter, error) {
	return c.answers().take(ctx, replyTo(from, id), (*answers).await)
}

// AwaitConfirmation is AwaitReply for the confirmation that Envelope.Confirm has asked for. A Dossier can hold it.
// The recipient need not confirm, so give ctx a deadline.
func (c *Client) AwaitConfirmation(ctx context.Context, from Identity, id quorum.Hash) (*mail.Confirmation, error) {
	letter, err := c.answers().take(ctx, confirmationOf(from, id), (*answers).await)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no confirmation has been seen, and its recipient need not give one: %w", err)
	}
	return letter.Confirmation, err
}

func replyTo(from Identity, id quorum.Hash) clientcore.AnswerKey {
	return clientcore.AnswerKey{From: quorum.PublicKey(from), ID: id}
}

func confirmationOf(from Identity, id quorum.Hash) clientcore.AnswerKey {
	return clientcore.AnswerKey{From: quorum.PublicKey(from), ID: id, Confirmation: true}
}
