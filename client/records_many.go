package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Addressee is one recipient of SendAll, with the key of its message's record.
type Addressee struct {
	To  Identity
	Key string
	// SendAll sets one of these. Err is ErrIdentity if nothing can be encrypted to To, or says that its place is used.
	Sending *Sending
	Err     error
}

// SendAll saves one ordinary message with the same content for each addressee, all in one commit. It waits for no
// recipient: a message is saved behind an unfinished file or a full mailbox too. A file is copied once for all.
//
// The envelope is as for QueueAt, and so is the place, unless it is zero. Errors are those of Send and Post.
func (rs *Records) SendAll(place quorum.Hash, all []Addressee, e mail.Envelope, content io.Reader) error {
	c := rs.c
	for _, a := range all {
		if err := checkKey(a.Key); err != nil {
			return err
		}
	}
	queue, release, err := c.sender.prepare(e, content)
	if err != nil {
		return err
	}
	defer release()
	var last uint64
	err = c.store.together(func() error {
		for i := range all {
			a, at := &all[i], anySeat(all[i].Key)
			if place != (quorum.Hash{}) {
				at = seatAt(a.Key, place, a.To)
			}
			at.atOnce = true
			a.Sending, a.Err = queue(at, a.To)
			if a.Err != nil && !errors.Is(a.Err, ErrIdentity) && !errors.Is(a.Err, errPlaceUsed) {
				c.halt(a.Err)
				return fmt.Errorf("%w: %w", ErrNotSaved, a.Err)
			}
		}
		last = c.store.mark()
		return nil
	})
	if err != nil {
		return err
	}
	return c.saveTo(last)
}

// prepare reads a content, and returns how to queue it for a recipient, and how to let go of it after the last.
func (sd *sender) prepare(
	e mail.Envelope, content io.Reader,
) (queue func(seat, Identity) (*Sending, error), release func(), err error) {
	ctx := context.Background() // nothing waits
	if e == (mail.Envelope{}) {
		payload, err := io.ReadAll(io.LimitReader(content, mail.MaxPayload+1))
		if err := errors.Join(err, sd.checkSize(len(payload))); err != nil {
			return nil, nil, err
		}
		if content = bytes.NewReader(payload); !mail.NeedsEnvelope(payload) {
			queue = func(at seat, to Identity) (*Sending, error) { return sd.queuePayload(ctx, at, to, payload) }
			return queue, func() {}, nil
		}
	}
	kept, err := sd.copyContent(newSalt(), &e, content)
	if err != nil {
		return nil, nil, err
	}
	first, err := kept.part(&e, 0)
	if err != nil {
		kept.release(false)
		return nil, nil, err
	}
	kept.first = first.Plaintext()
	queue = func(at seat, to Identity) (*Sending, error) { return sd.queueCopy(ctx, at, to, e, kept) }
	return queue, func() { kept.release(false) }, nil
}
