package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// keepConfirmation saves a confirmation, since the network drops its letter once that is acknowledged.
func (j *journal) keepConfirmation(f *mail.Confirmation) error {
	if f == nil {
		return nil
	}
	return j.keepAnswer(f.Letter, client.Identity(f.Recipient), keylog.ConfirmationKind, wire.Encode(f))
}

// confirmation returns a delivered record's confirmation, or nil.
func (j *journal) confirmation(r *record) (f *mail.Confirmation, err error) {
	err = j.view(func(b books) error {
		value := b.answer(r.Receipt.ID, r.To, keylog.ConfirmationKind)
		if value == nil {
			return nil
		}
		f = new(mail.Confirmation)
		return wire.Decode(value, f)
	})
	return f, err
}

// deliveredRecord returns the record of the key in a request's path, if its message has been delivered.
func (g *Gateway) deliveredRecord(patience context.Context, w http.ResponseWriter, r *http.Request) (*record, error) {
	looking, done := g.whileLogReadable(r.Context(), patience)
	defer done()
	kept, err := g.recordIn(looking, r)
	if err != nil {
		return nil, err
	}
	sayUnchecked(w, kept.unchecked)
	if !g.keys.everLogged(kept) {
		kept.State = pending
	}
	if kept.State != delivered {
		return nil, problem{fmt.Errorf("the message is %s, and has no receipt", kept.State), http.StatusConflict}
	}
	return kept, nil
}

// aboutAnswer serves a call that waits for an answer to a message. If the mailbox has none by then, it answers
// 410 if the log has the answer's mark, and otherwise 204.
func (g *Gateway) aboutAnswer(
	kind keylog.AnswerKind, serve func(ctx, patience context.Context, w http.ResponseWriter, r *record) error,
) route {
	return func(w http.ResponseWriter, r *http.Request) error {
		ctx, cancel, err := waiting(r)
		if err != nil {
			return err
		}
		defer cancel()
		kept, err := g.deliveredRecord(ctx, w, r)
		if err != nil {
			return err
		}
		if e, stage := g.keys.inLog(kept.Key); stage == keylog.Arrived && !kept.hasFile() {
			if err := g.journal.mustSave(g.journal.adopt(&e)); err != nil {
				return err
			}
		}
		mark := keylog.MarkOf(g.keys.scope+kept.Key, kept.Receipt.ID, kind)
		if g.keys.keyLog.keys.HasMark(mark) {
			ctx = expired(errNoReceiptYet) // it has come, so one look is enough
		}
		err = serve(r.Context(), ctx, w, kept)
		if errors.Is(err, client.ErrIncomplete) {
			return problem{err, http.StatusServiceUnavailable}
		}
		if !errors.Is(err, client.ErrNoAnswer) {
			return err
		}
		sayUnchecked(w, g.keys.learnOfCopies(r.Context(), kept.Key))
		if g.keys.keyLog.keys.HasMark(mark) {
			const text = "the %v has come and has left the mailbox, and only another copy of the gateway's state has it"
			return problem{fmt.Errorf(text, kind), http.StatusGone}
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
}

func (g *Gateway) serveConfirmation(ctx, patience context.Context, w http.ResponseWriter, r *record) error {
	if !r.mayBeConfirmed() {
		return problem{errors.New("the message was not posted with confirm=true"), http.StatusConflict}
	}
	f, err := g.journal.confirmation(r)
	if f == nil && err == nil {
		f, err = g.client.AwaitConfirmation(patience, r.To, r.Receipt.ID)
	}
	if errors.Is(err, errNoReceiptYet) {
		f, err = g.client.FindConfirmation(ctx, r.To, r.Receipt.ID)
	}
	if errors.Is(err, client.ErrNoAnswer) {
		w.Header().Set("Lanternet-Reason", "the recipient need not confirm, and by default does so only to allowed senders")
	}
	if err = errors.Join(err, g.journal.mustSave(g.journal.keepConfirmation(f))); err == nil {
		reply(w, http.StatusOK, map[string]any{"id": f.Letter, "confirmed": f.Time})
	}
	return err
}
