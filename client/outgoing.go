package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Send waits while a stream has this much without receipts: half a minute at 2,000 a second.
const (
	maxBacklog      = 64 * mail.Window
	maxBacklogBytes = 64 << 20
)

var errAbandoned = errors.New("the stream was abandoned")

// outgoing is the stream to one recipient: what was signed, and how far it has come.
type outgoing struct {
	c         *Client
	stream    mail.Stream
	abandoned atomic.Bool

	mu        sync.Mutex
	delivered mail.Position
	accepted  uint64
	queue     []*Sending // all after delivered
	bytes     int        // of their payloads
	room      signal
	refusal   error // that more than a third of the members agree on
	refused   signal
	trouble   error    // the latest reason for leaving a member
	courier   *courier // while the queue is not empty
}

func newOutgoing(c *Client, stream mail.Stream, delivered mail.Position) *outgoing {
	return &outgoing{c: c, stream: stream, delivered: delivered, accepted: delivered.Number}
}

func (c *Client) restoreStreams() error {
	err := c.store.load(tableStream, func(_, value []byte) error {
		o := newOutgoing(c, mail.Stream{}, mail.Position{})
		err := wire.Decode(value, wire.Func(o.codeHead))
		o.accepted, c.streams[o.stream.Recipient] = o.delivered.Number, o
		return err
	})
	if err != nil {
		return err
	}
	err = c.store.load(tableMessage, func(_, value []byte) error {
		var m mail.Message
		if err := wire.Decode(value, &m); err != nil {
			return err
		}
		position, err := m.Check(c.network)
		o := c.streams[m.Stream.Recipient]
		if err != nil || o == nil || o.stream != m.Stream || o.tail() != m.After {
			return errors.New("a saved message is damaged")
		}
		o.push(m, position)
		return nil
	})
	if err != nil {
		return err
	}
	for _, o := range c.streams {
		o.mu.Lock()
		o.dispatch()
		o.mu.Unlock()
	}
	return nil
}

func (o *outgoing) codeHead(c *wire.Coder) {
	o.stream.Code(c)
	o.delivered.Code(c)
}

func (o *outgoing) headKey() []byte { return kv.Key(tableStream, o.stream.Recipient[:]) }

func (o *outgoing) headRecord() write { return write{o.headKey(), wire.Encode(wire.Func(o.codeHead))} }

func messageKey(recipient address.Address, number uint64) []byte {
	return kv.Key(tableMessage, recipient[:], binary.BigEndian.AppendUint64(nil, number))
}

// tail returns the position of the last message signed.
func (o *outgoing) tail() mail.Position {
	if len(o.queue) == 0 {
		return o.delivered
	}
	return o.queue[len(o.queue)-1].Position
}

// upTo returns the queued messages up to a number.
func (o *outgoing) upTo(number uint64) []*Sending {
	return o.queue[:max(number, o.delivered.Number)-o.delivered.Number]
}

// append signs the next message, whose payload may depend on its place.
func (o *outgoing) append(ctx context.Context, payloadAt func(mail.Stream, mail.Position) ([]byte, error)) (*Sending, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.queue) >= maxBacklog || o.bytes >= maxBacklogBytes {
		room := o.room.next()
		o.mu.Unlock()
		err := o.c.await(ctx, room)
		o.mu.Lock()
		if err != nil {
			return nil, err
		}
	}
	switch {
	case o.abandoned.Load():
		return nil, errAbandoned
	case errors.Is(o.refusal, mail.ErrMailboxFull):
		return nil, o.refusal
	}
	after := o.tail()
	payload, err := payloadAt(o.stream, after)
	if err != nil {
		return nil, err
	}
	m, position := mail.NewMessage(o.c.network, o.c.config.Secret, o.stream, after, payload)
	if after.Number == 0 {
		o.c.store.add(o.headRecord())
	}
	o.c.store.add(write{messageKey(o.stream.Recipient, position.Number), wire.Encode(&m)})
	sending := o.push(m, position)
	o.dispatch()
	return sending, nil
}

func (o *outgoing) push(m mail.Message, position mail.Position) *Sending {
	s := &Sending{
		Message: m, Position: position, stream: o, queued: time.Now(), digest: sha256.Sum256(m.Payload),
		accepted: make(chan struct{}), ended: make(chan struct{}),
	}
	o.queue, o.bytes = append(o.queue, s), o.bytes+len(m.Payload)
	return s
}

// dispatch sees to it that a courier knows of the queue.
func (o *outgoing) dispatch() {
	if o.courier != nil {
		o.courier.nudge()
	} else if len(o.queue) > 0 {
		o.courier = newCourier(o)
		go o.courier.run()
	}
}

// accept takes a verified attestation, and reports whether it is for what this client signed.
func (o *outgoing) accept(a *mail.Attestation) bool {
	number := a.Position.Number
	if o.abandoned.Load() || number <= o.delivered.Number {
		return false
	}
	if number > o.tail().Number || o.upTo(number)[number-o.delivered.Number-1].Position != a.Position {
		o.abandon(mail.ErrConflict)
		return false
	}
	if number > o.accepted {
		acceptance := &Acceptance{Attestation: *a, At: time.Now()}
		for _, s := range o.upTo(number)[o.accepted-o.delivered.Number:] {
			s.acceptance = acceptance
			close(s.accepted)
		}
		o.accepted, o.refusal, o.trouble = number, nil, nil
	}
	return true
}

// deliver gives each message that an accepted inbox attestation covers a receipt of its own.
func (o *outgoing) deliver(delivery Delivery) {
	covered := o.upTo(delivery.Receipt.Attestation.Position.Number)
	digests := make([]quorum.Hash, len(covered))
	for i, s := range covered {
		digests[i] = s.digest
	}
	for i, s := range covered {
		delivery.Receipt.Message, delivery.Receipt.Later = s.Position, digests[i+1:]
		s.delivery = delivery
		delivery.Links, delivery.ProofBytes = 0, 0
	}
	o.delivered = delivery.Receipt.Attestation.Position
	o.release(len(covered), o.headRecord())
}

// abandon gives up a stream that can never go on.
func (o *outgoing) abandon(reason error) {
	o.c.log.Warn("abandoning a stream", "recipient", o.stream.Recipient, "reason", reason)
	for _, s := range o.queue {
		s.err = reason
	}
	o.release(len(o.queue), write{key: o.headKey()})
	o.abandoned.Store(true) // last, so that the next stream's records follow these deletions
}

// release ends the first n messages, and saves that along with the stream's head.
func (o *outgoing) release(n int, head write) {
	if ended := o.c.config.Ended; ended != nil {
		outcomes := make([]Outcome, n)
		for i, s := range o.queue[:n] {
			outcomes[i] = Outcome{s.Message, s.delivery, s.err}
		}
		ended(outcomes)
	}
	writes := []write{head}
	for _, s := range o.queue[:n] {
		writes = append(writes, write{key: messageKey(o.stream.Recipient, s.Position.Number)})
		o.bytes -= len(s.Message.Payload)
	}
	o.c.store.add(writes...)
	for _, s := range o.queue[:n] {
		close(s.ended)
	}
	clear(o.queue[:n])
	o.queue = o.queue[n:]
	o.room.broadcast()
}

// explain adds to the end of a wait what is holding the stream up.
func (o *outgoing) explain(err error) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.refusal != nil {
		return fmt.Errorf("%w: %w", err, o.refusal)
	}
	return mention(err, o.trouble)
}
