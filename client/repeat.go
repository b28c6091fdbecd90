package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// repeatBurst is how many parts of a file are repeated at once.
	repeatBurst = 16
	// lockedParts is two of the largest bursts in which a file is sent.
	lockedParts = 128
	// reachedTime is how long the members have to show that some parts of a file have receipts.
	reachedTime = 3 * time.Second
)

var errOtherOriginal = errors.New("the original had other content")

// Original names an encrypted letter that some client has signed. Its fields are those of the letter's Sending.
type Original struct {
	To    Identity
	Nonce [8]byte       // of its stream
	After mail.Position // of the message before, which must have had its receipt
	Salt  uint64
	ID    quorum.Hash // zero for a letter of several parts
	// Rank is that of the Sending's Message. If it is 0, the repeat assumes that the rank is at most the network's skew
	// ahead of its own clock. It then goes so far ahead itself, which costs the identity's other clients a question each.
	Rank uint64
	// Held says that the signer had Config.Hold, and so has shown no node an unchecked rank. A repeat then never waits for
	// the recipient to read. It is off by default, since a false claim can cost the letter its order with other clients'
	// mail (journal/bugs/GU8.md).
	Held bool
}

// Repeat sends a letter of Client.Send through a client of the same identity, as a backup of its signer would, and
// waits for its receipt. It is the same letter, so it arrives once. Any other payload is refused, if there is an ID.
// Nothing is saved, and after an error the letter may still arrive.
//
// Once a letter has been ranked anew, as a repeat does, the repeat of a later one in its stream waits until the recipient
// has read the identity's other streams, unless Held is set.
func (o Original) Repeat(ctx context.Context, c *Client, payload []byte) (Delivery, error) {
	if mail.NeedsEnvelope(payload) {
		return o.RepeatPost(ctx, c, mail.Envelope{Size: int64(len(payload))}, bytes.NewReader(payload))
	}
	return o.repeat(ctx, c, 1, func(_ int, after mail.Position) ([]byte, quorum.Hash, error) {
		return payload, sealSeed(c.config.Secret, secrecy.Info(c.config.Network, o.stream(c), after), payload), nil
	})
}

// RepeatPost is Repeat for a letter of Client.Post. The envelope must have the original's Sent and Size.
// A file has no ID to be checked against, so the caller must know that the content and the envelope are the same.
// Parts that have receipts are not sent again.
func (o Original) RepeatPost(ctx context.Context, c *Client, e mail.Envelope, content io.ReaderAt) (Delivery, error) {
	if err := e.Check(); err != nil {
		return Delivery{}, err
	}
	seed := postSeed(c.config.Network, c.config.Secret, o.To.Address(), o.Salt)
	opening := &Opening{After: o.After, Seed: &seed, Salt: o.Salt, Envelope: &e}
	delivery, err := o.repeat(ctx, c, e.Parts(), func(index int, _ mail.Position) ([]byte, quorum.Hash, error) {
		plaintext, err := opening.plaintext(content, index)
		return plaintext, seed, err
	})
	delivery.Opening = opening
	return delivery, err
}

func (o Original) stream(c *Client) mail.Stream {
	return mail.Stream{Sender: c.config.Secret.Public(), Grant: c.config.Grant, Recipient: o.To.Address(), Nonce: o.Nonce}
}

// repeat signs a letter's parts again, and sends the last and all that may lack a receipt.
func (o Original) repeat(
	ctx context.Context, c *Client, parts int,
	plaintextAt func(index int, after mail.Position) (plaintext []byte, seed quorum.Hash, err error),
) (delivery Delivery, err error) {
	if (parts == 1) == (o.ID == quorum.Hash{}) {
		return Delivery{}, errOtherOriginal
	}
	var reached uint64
	if parts > repeatBurst { // members can recount only a stream's last messages to a sender that is behind
		asking, cancel := context.WithTimeout(ctx, reachedTime)
		found, _ := c.ReceiptFrom(asking, o.stream(c), o.After.Number+1) // with none, all parts are sent
		cancel()
		reached = found.Receipt.Message.Number
		if !found.Receipt.Attestation.Lock.IsZero() { // the original may have stopped before it unlocked its last parts
			reached -= min(reached, lockedParts)
		}
	}
	var burst []clientcore.Signed
	for index, after := 0, o.After; index < parts && err == nil; index++ {
		patience.Renew(ctx, 0)
		message := mail.Message{Stream: o.stream(c), After: after, Salt: o.Salt, Rank: mail.Unranked}
		if len(burst) > 0 { // only the first asks for its rank, and raises those behind it
			message.Rank = mail.RankAt(time.Time{}) | 1
		}
		plaintext, seed, unread := plaintextAt(index, after)
		secret, info := sealSecret(seed, plaintext), secrecy.Info(c.config.Network, message.Stream, after)
		if message.Payload, err = encrypt(secret, o.To, info, plaintext); unread != nil || err != nil {
			return Delivery{}, cmp.Or(unread, err)
		}
		after = message.Sign(c.config.Network, c.config.Secret)
		if parts == 1 && after.Hash != o.ID {
			return Delivery{}, errOtherOriginal
		}
		last := index == parts-1
		if last || after.Number > reached {
			burst = append(burst, clientcore.Signed{Message: message, Position: after, Secret: secret})
		}
		if last || len(burst) == repeatBurst {
			known := clientcore.Repeated{Rank: mail.Unranked} // later parts are read with the first in any case
			if burst[0].Message.After == o.After {
				known = clientcore.Repeated{Rank: o.Rank, Guessed: !o.Held}
			}
			delivery, err = sendAsBackup(ctx, c, burst, known)
			burst = nil
		}
	}
	return delivery, err
}

// sendAsBackup waits for the receipt of the last of some messages, which follow each other.
// A client of their own keeps the stream out of c's order, state and outcomes.
func sendAsBackup(
	ctx context.Context, c *Client, messages []clientcore.Signed, known clientcore.Repeated,
) (Delivery, error) {
	backup, err := Open(Config{
		Network: c.config.Network, Secret: c.config.Secret, Grant: c.config.Grant, Beside: c, Reader: Onlooker, Log: noLog,
	})
	if err != nil {
		return Delivery{}, err
	}
	delivery, err := restoreSigned(backup, messages, known).Delivered(ctx)
	return delivery, errors.Join(err, backup.Close())
}

func restoreSigned(c *Client, messages []clientcore.Signed, known clientcore.Repeated) (last *Sending) {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	o := c.sender.addStream(c.driver.machine.RestoreSigned(&c.identity, messages, known, time.Now()))
	o.restored = true
	last = o.queue[len(o.queue)-1]
	c.driver.turn()
	return last
}
