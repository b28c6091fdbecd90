package gateway

import (
	"errors"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/mail"
)

// Up to format 4 the client had a file of its own, which a backup could have from another moment than the journal.

// unitedKey is in the formatBucket once the journal's file has the client's records, in step with its own.
var unitedKey = []byte("united")

var errEndedInBackup = errors.New("the message ended while the gateway's state was being copied")

func (j *journal) markUnited() error {
	if j.united {
		return nil
	}
	return j.db.Update(func(tx *boltfile.Tx) error { return put(tx.Bucket(formatBucket), unitedKey, true) })
}

// skipEnded ends the records at the front of a queue whose messages a newer client has forgotten, and returns the rest.
// The log has their outcomes. They are those between the last outcome and the first message that the client has.
func (s *sender) skipEnded(q queue, first *mail.Message) ([]*record, error) {
	var number uint64
	if q.lastEnded.Nonce == first.Stream.Nonce {
		number = q.lastEnded.Number
	}
	var outcomes []client.Outcome
	for _, r := range q.records {
		number++
		if r.Envelope != nil {
			number += uint64(r.Envelope.Parts() - 1)
		}
		if number >= first.Number() {
			break
		}
		last := mail.Message{Stream: first.Stream, After: mail.Position{Number: number - 1}}
		outcomes = append(outcomes, client.Outcome{Message: last, Err: errEndedInBackup})
	}
	return q.records[len(outcomes):], s.journal.end(outcomes, s.settle)
}
