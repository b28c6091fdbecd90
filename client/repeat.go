package client

import (
	"context"
	"errors"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Original names an encrypted message without an envelope, which some client has signed.
type Original struct {
	To    Identity
	Nonce [8]byte       // of its stream
	After mail.Position // of the message before, which must have had its receipt
	Salt  uint64
	ID    quorum.Hash
}

// Repeat sends the message through a client of the same identity, as a backup of its signer would, and waits for its
// receipt. It is the same message, so it arrives once. Any other payload is refused.
// Nothing is saved, and after an error the message may still arrive.
func (o Original) Repeat(ctx context.Context, c *Client, payload []byte) (Delivery, error) {
	stream := mail.Stream{Sender: c.config.Secret.Public(), Recipient: o.To.Address(), Nonce: o.Nonce}
	sealed, err := seal(c.config.Network, c.config.Secret, o.To, stream, o.After, payload)
	if err != nil {
		return Delivery{}, err
	}
	message := mail.Message{Stream: stream, After: o.After, Salt: o.Salt, Rank: mail.Unranked, Payload: sealed}
	position := message.Sign(c.config.Network, c.config.Secret)
	if position.Hash != o.ID {
		return Delivery{}, errors.New("the original had other content")
	}
	// A client of its own keeps the stream out of this one's order, state and outcomes.
	backup, err := Open(Config{
		Network: c.config.Network, Secret: c.config.Secret, Beside: c, Reader: Onlooker, Log: noLog,
	})
	if err != nil {
		return Delivery{}, err
	}
	delivery, err := restoreOne(backup, clientcore.Signed{Message: message, Position: position}).Delivered(ctx)
	return delivery, errors.Join(err, backup.Close())
}

func restoreOne(c *Client, signed clientcore.Signed) *Sending {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	o := c.addStream(c.driver.machine.RestoreOne(&c.identity, signed))
	o.restored = true
	sending := o.queue[0]
	c.driver.turn()
	return sending
}
