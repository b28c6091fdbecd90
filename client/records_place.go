package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var errPlaceUsed = errors.New("this place has been used for the recipient, or another message has taken it")

// NewPlace returns a place for QueueAt.
func (rs *Records) NewPlace() (place quorum.Hash) {
	rand.Read(place[:])
	nonce := mail.Dated([8]byte(place[:]), mail.EpochAt(rs.c.config.Network, time.Now()))
	copy(place[:], nonce[:])
	return place
}

// QueueAt is for a message that the application has saved itself, with a place, before the client gets it. Every copy
// of the two then signs the same bytes, so a backup from in between sends no second message. As any saved message does,
// it may end as StateUnknown if it leaves over 48 hours after NewPlace.
//
// A place serves one message to each recipient, to whom nothing else may be sent during the call. The envelope is zero
// for a message of Queue, and otherwise has its Sent. While that message is pending, the same call returns it again.
func (rs *Records) QueueAt(
	ctx context.Context, key string, place quorum.Hash, to Identity, e mail.Envelope, content io.Reader,
) (*Sending, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	at := seatAt(key, place, to)
	if e != (mail.Envelope{}) {
		return rs.c.sender.queuePost(ctx, at, to, e, content)
	}
	payload, err := io.ReadAll(io.LimitReader(content, mail.MaxPayload+1))
	if err != nil {
		return nil, err
	}
	return rs.c.sender.queuePayload(ctx, at, to, payload)
}

// seat is what names a new letter.
type seat struct {
	key   string // of its record
	salt  uint64
	nonce *[8]byte // of the stream that it must begin, or nil
	// atOnce has the letter queued without a wait or a refusal: behind a file, a full backlog or a full mailbox too.
	atOnce bool
}

func anySeat(key string) seat { return seat{key: key, salt: newSalt()} }

// copyName is the salt, unless that comes from a place, whose letter may be pending with a copy already.
func (at seat) copyName() uint64 {
	if at.nonce != nil {
		return newSalt()
	}
	return at.salt
}

func seatAt(key string, place quorum.Hash, to Identity) seat {
	salt := sha256.Sum256(append(place[:], to[:]...))
	return seat{key: key, salt: binary.BigEndian.Uint64(salt[:]), nonce: new([8]byte(place[:]))}
}

// placed returns the pending letter that a draft with a place repeats. It fails if another letter has had that place.
func (sd *sender) placed(d draft) (*Sending, error) {
	if d.nonce == nil {
		return nil, nil
	}
	sd.c.driver.mu.Lock()
	defer sd.c.driver.mu.Unlock()
	var err error
	for _, o := range sd.streams[d.to.Address()].all() {
		letters := o.letters(o.queue)
		i := slices.IndexFunc(letters, func(s *Sending) bool { return s.Message.Salt == d.salt })
		if i >= 0 && d.repeats(letters[i]) {
			return letters[i], nil
		}
		if i >= 0 || o.stream.Name().Nonce == *d.nonce && o.stream.Tail().Number > 0 {
			err = errPlaceUsed
		}
	}
	return nil, err
}

// repeats reports whether the draft has the envelope and the content of a pending letter.
func (d *draft) repeats(s *Sending) bool {
	if d.post != nil && s.post != nil && d.post.parts() > 1 {
		envelope, had := wire.Encode(d.post.opening.Envelope), wire.Encode(s.post.opening.Envelope)
		return bytes.Equal(envelope, had) && slices.Equal(d.post.copy.sums, s.post.copy.sums)
	}
	signed := &s.current.Message
	payload, _, err := d.payloadAt(signed.Stream, signed.After)
	return err == nil && bytes.Equal(payload, signed.Payload)
}
