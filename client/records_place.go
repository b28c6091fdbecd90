package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"time"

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
// for a message of Queue, and otherwise has its Sent.
func (rs *Records) QueueAt(
	ctx context.Context, key string, place quorum.Hash, to Identity, e mail.Envelope, content io.Reader,
) (*Sending, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	salt := sha256.Sum256(append(place[:], to[:]...))
	at := seat{key: key, salt: binary.BigEndian.Uint64(salt[:]), nonce: new([8]byte(place[:]))}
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
}

func anySeat(key string) seat { return seat{key: key, salt: newSalt()} }
