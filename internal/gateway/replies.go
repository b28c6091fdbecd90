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
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/quorum"
)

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
	return j.keepAnswer(letter.Answers, letter.From, keylog.ReplyKind, event)
}

// reply returns a delivered record's reply, or nil.
func (j *journal) reply(r *record) (e *Event, err error) {
	err = j.view(func(b books) error {
		if value := b.answer(r.Receipt.ID, r.To, keylog.ReplyKind); value != nil {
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
