package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/quorum"
)

// replyBucket has the first reply to each delivered record, by ID and recipient, since the network drops a reply once
// it is acknowledged. It is an Event. That of a file has no payload.
var replyBucket = []byte("replies")

// openReplies makes that bucket, with places for the records of a journal that had none. Its sequence says that is done.
func openReplies(tx *boltfile.Tx) error {
	bucket, err := tx.CreateBucketIfNotExists(replyBucket)
	if err != nil || bucket.Sequence() > 0 {
		return err
	}
	_, err = bucket.NextSequence()
	return errors.Join(err, eachRecord(tx, awaitAnswers))
}

// isReply reports whether a letter is a whole reply that its section has proved.
func isReply(letter *client.Letter) bool {
	if letter.Answers == (quorum.Hash{}) || letter.Confirmation != nil {
		return false
	}
	return !letter.Incomplete && letter.Proof == client.BySection
}

// keepReply saves a letter, if it is a reply.
func (j *journal) keepReply(letter *client.Letter) error {
	if !isReply(letter) {
		return nil
	}
	event, err := json.Marshal(EventOf(letter, time.Now()))
	if err != nil {
		return err
	}
	return j.keepAnswer(replyBucket, answerKey(letter.Answers, letter.From), event)
}

// reply returns a delivered record's reply, or nil.
func (j *journal) reply(r *record) (e *Event, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		if value := tx.Bucket(replyBucket).Get(answerKey(r.Receipt.ID, r.To)); len(value) > len(awaited) {
			return json.Unmarshal(value, &e)
		}
		return nil
	})
	return e, err
}

func (g *Gateway) serveReply(ctx, patience context.Context, w http.ResponseWriter, r *record) error {
	kept, err := g.journal.reply(r)
	switch {
	case err != nil:
		return err
	case kept != nil && kept.Payload != nil:
		kept.Lapsed = kept.Envelope.Lapsed(time.Now())
		reply(w, http.StatusOK, kept)
		return nil
	case kept != nil:
		patience = expired(errNoReceiptYet)
	}
	letter, err := g.client.AwaitReply(patience, r.To, r.Receipt.ID)
	if errors.Is(err, errNoReceiptYet) {
		letter, err = g.client.FindReply(ctx, r.To, r.Receipt.ID)
	}
	if kept != nil && (errors.Is(err, client.ErrNoAnswer) || err == nil) && letter.ID() != kept.ID {
		return problem{fmt.Errorf("the reply %v was a file, and has left the mailbox", kept.ID), http.StatusGone}
	}
	if err := errors.Join(err, g.journal.mustSave(g.journal.keepReply(&letter))); err != nil {
		return err
	}
	event, _, err := encodeLetter(&letter, time.Now())
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	if _, err := io.Copy(w, event); err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}
