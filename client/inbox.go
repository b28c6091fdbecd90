package client

import (
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Letter is a verified message for this client.
type Letter struct {
	From      Identity
	Payload   []byte // decrypted, if Encrypted
	Encrypted bool
	Message   mail.Message // as signed
	Position  mail.Position
}

// cursor is how far the client has come in one incoming stream. Only acked outlives it.
type cursor struct {
	yielded, acked mail.Position
	reminded       bool // a member had not heard of acked, so the others may not have either
}

// inbox decides which letters are genuine and next, and looks after acknowledgements.
type inbox struct {
	c       *Client
	key     func() (hpke.PrivateKey, error)
	reading sync.Mutex

	mu      sync.Mutex
	cursors map[mail.Stream]cursor
	untold  map[mail.Stream]mail.Position // acknowledged here, but not yet at the section
	telling bool
	told    signal
}

func openInbox(c *Client) (*inbox, error) {
	in := &inbox{c: c, cursors: map[mail.Stream]cursor{}, untold: map[mail.Stream]mail.Position{}}
	in.key = sync.OnceValues(func() (hpke.PrivateKey, error) { return openingKey(c.config.Secret) })
	return in, c.store.load(tableCursor, func(key, value []byte) error {
		var stream mail.Stream
		var acked mail.Position
		err := errors.Join(wire.Decode(key[1:], &stream), wire.Decode(value, &acked))
		in.cursors[stream] = cursor{yielded: acked, acked: acked}
		return err
	})
}

func (in *inbox) cursor(stream mail.Stream) cursor {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.cursors[stream]
}

// seen says how far some streams have been yielded. What it leaves out is served again, and skipped.
func (in *inbox) seen(streams map[mail.Stream]bool) (seen call.Seen) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for stream := range streams {
		if at := in.cursors[stream]; !at.reminded && len(seen) < call.MaxSeen {
			seen = append(seen, call.Cursor{Sender: stream.Sender, Nonce: stream.Nonce, Number: at.yielded.Number})
		}
	}
	return seen
}

func invalidRun(problem string) error {
	return fmt.Errorf("%w: a run of mail %s", chain.ErrInvalid, problem)
}

// open verifies a run, and returns the letters in it that are new. They follow the
// cursor, or opened, which the reader has yet to yield, or else mail that the
// recipient itself acknowledged elsewhere.
func (in *inbox) open(ctx context.Context, from *member, run *call.Run, opened mail.Position, checked map[certified]bool) ([]Letter, error) {
	n, a := in.c.network, &run.Attestation
	if a.Stream.Recipient != in.c.Identity().Address() {
		return nil, invalidRun("is for someone else")
	}
	messages, position := run.Messages, in.cursor(a.Stream).yielded
	if opened.Number > position.Number {
		position = opened
	}
	for len(messages) > 0 && messages[0].Number() <= position.Number {
		messages = messages[1:]
	}
	if len(messages) == 0 {
		return nil, nil
	}
	if start := messages[0].After; start.Number > position.Number {
		if ack := run.Ack; ack == nil || ack.Stream != a.Stream || ack.Position.Number < start.Number || ack.Check(n) != nil {
			return nil, errSkipped
		}
		position = start
	}
	letters := make([]Letter, len(messages))
	for i, m := range messages {
		if m.Stream != a.Stream || m.After != position {
			return nil, invalidRun("is out of order")
		}
		var err error
		if position, err = m.Check(n); err != nil {
			return nil, invalidRun("has a message that its sender did not sign")
		}
		letters[i] = Letter{From: Identity(m.Stream.Sender), Message: m, Position: position}
	}
	for _, digest := range run.Later {
		position = position.Next(n, a.Stream, digest)
	}
	if position != a.Position {
		return nil, invalidRun("does not lead to its attestation")
	}
	if err := in.genuine(ctx, from, a, checked); err != nil {
		return nil, err
	}
	key, err := in.key()
	for i := 0; i < len(letters) && err == nil; i++ {
		letters[i].Payload, letters[i].Encrypted = unseal(n, key, &letters[i].Message)
	}
	return letters, err
}

var errSkipped = errors.New("the node skipped mail that was never acknowledged")

// certified is all that the verdict on an attestation depends on, once its certificate is good.
type certified struct {
	digest quorum.Hash
	key    chain.Ref
	box    mail.Box
	owner  address.Address
}

// genuine verifies an attestation, unless one of the same round is among those checked.
func (in *inbox) genuine(ctx context.Context, from *member, a *mail.Attestation, checked map[certified]bool) error {
	round := certified{a.Digest(in.c.network), a.Key, a.Box, a.Stream.Owner(a.Box)}
	if checked[round] {
		return nil
	}
	_, _, err := in.c.trust.keyOf(ctx, from, a, &chain.Proof{})
	if err == nil {
		in.c.trust.with(func(v *chain.Verifier) { err = a.VerifyGenuine(in.c.network, v, time.Now()) })
	}
	checked[round] = err == nil
	return err
}

// advance moves the cursor to an opened letter, unless another member's copy came first.
func (in *inbox) advance(letter *Letter) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	at := in.cursors[letter.Message.Stream]
	if letter.Position.Number <= at.yielded.Number {
		return false
	}
	at.yielded = letter.Position
	in.cursors[letter.Message.Stream] = at
	return true
}

// remind repeats the acknowledgements that a member has evidently not seen.
func (in *inbox) remind(ctx context.Context, m *member, runs []call.Run) {
	var acks []mail.Ack
	for _, run := range runs {
		stream := run.Attestation.Stream
		if acked := in.cursor(stream).acked; len(run.Messages) > 0 && run.Messages[0].Number() <= acked.Number && acked.Number > 0 {
			acks = append(acks, mail.NewAck(in.c.network, in.c.config.Secret, stream, acked))
			in.mu.Lock()
			at := in.cursors[stream]
			at.reminded = true
			in.cursors[stream] = at
			in.mu.Unlock()
		}
	}
	if len(acks) > 0 {
		_ = in.acknowledge(ctx, m, acks) // if this fails, the same mail will prompt it again
	}
}

func (in *inbox) acknowledge(ctx context.Context, m *member, acks []mail.Ack) error {
	const perAck = time.Millisecond
	ctx, cancel := context.WithTimeoutCause(ctx, readPatience+in.c.section.patience(0)+time.Duration(len(acks))*perAck, errMute)
	defer cancel()
	if err := m.remote().Acknowledge(ctx, acks); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	return nil
}

// Ack says that the letters, and all before them from the same streams, are needed no longer.
// It returns once that is saved locally, and tells the section in the background.
func (c *Client) Ack(letters ...Letter) error {
	in := c.inbox
	in.mu.Lock()
	for _, letter := range letters {
		stream := letter.Message.Stream
		if at := in.cursors[stream]; letter.Position.Number > at.acked.Number && letter.Position.Number <= at.yielded.Number {
			at.acked = letter.Position
			in.cursors[stream], in.untold[stream] = at, at.acked
			c.store.add(write{kv.Key(tableCursor, wire.Encode(&stream)), wire.Encode(&at.acked)})
		}
	}
	if !in.telling && len(in.untold) > 0 {
		in.telling = true
		go in.tell()
	}
	in.mu.Unlock()
	return c.sync()
}

// tell hands acknowledgements to the section, one call at a time, so that they gather while it is busy.
func (in *inbox) tell() {
	for c := in.c; ; {
		in.mu.Lock()
		untold := in.untold
		if in.untold = map[mail.Stream]mail.Position{}; len(untold) == 0 {
			in.telling = false
			in.told.broadcast()
			in.mu.Unlock()
			return
		}
		in.mu.Unlock()
		var acks []mail.Ack
		for stream, position := range untold {
			acks = append(acks, mail.NewAck(c.network, c.config.Secret, stream, position))
		}
		if c.section.retry(c.ctx, func(m *member) error { return in.acknowledge(c.ctx, m, acks) }) != nil {
			return // the client has ended
		}
	}
}

// Flush waits until the section has been told of every Ack so far.
func (c *Client) Flush(ctx context.Context) error {
	c.inbox.mu.Lock()
	telling, told := c.inbox.telling, c.inbox.told.next()
	c.inbox.mu.Unlock()
	if !telling {
		return nil
	}
	return c.await(ctx, told)
}
