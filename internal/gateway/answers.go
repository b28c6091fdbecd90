package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// awaited stands in the journal for a confirmation that has been asked for, and has not come.
const awaited = "-"

func confirmationKey(id quorum.Hash, recipient client.Identity) []byte {
	return append(id[:], recipient[:]...)
}

// keepConfirmation saves a confirmation that is awaited, since the network drops its letter once that is acknowledged.
func (j *journal) keepConfirmation(f *mail.Confirmation) error {
	if f == nil {
		return nil
	}
	return j.change(func(tx *boltfile.Tx) error {
		bucket, key := tx.Bucket(confirmationBucket), confirmationKey(f.Letter, client.Identity(f.Recipient))
		if string(bucket.Get(key)) != awaited {
			return errUnchanged
		}
		return bucket.Put(key, wire.Encode(f))
	})
}

// confirmation returns a delivered record's confirmation, or nil.
func (j *journal) confirmation(r *record) (f *mail.Confirmation, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		value := tx.Bucket(confirmationBucket).Get(confirmationKey(r.Receipt.ID, r.To))
		if len(value) <= len(awaited) {
			return nil
		}
		f = new(mail.Confirmation)
		return wire.Decode(value, f)
	})
	return f, err
}

// deliveredRecord returns the record of the key in a request's path, if its message has been delivered.
func (g *Gateway) deliveredRecord(r *http.Request) (*record, error) {
	kept, err := g.lookUp(r.Context(), r.PathValue("key"))
	if err != nil {
		return nil, err
	}
	if !g.logged(kept) {
		kept.State = pending
	}
	if kept.State != delivered {
		return nil, problem{fmt.Errorf("the message is %s, and has no receipt", kept.State), http.StatusConflict}
	}
	return kept, nil
}

// aboutAnswer serves a call that waits for an answer to a message. It answers 204 if the wait ends first.
func (g *Gateway) aboutAnswer(serve func(context.Context, http.ResponseWriter, *record) error) route {
	return func(w http.ResponseWriter, r *http.Request) error {
		ctx, cancel, err := waiting(r)
		if err != nil {
			return err
		}
		defer cancel()
		kept, err := g.deliveredRecord(r)
		if err == nil {
			err = serve(ctx, w, kept)
		}
		if errors.Is(err, errNoReceiptYet) {
			w.WriteHeader(http.StatusNoContent)
			return nil
		}
		return err
	}
}

func (g *Gateway) serveReply(ctx context.Context, w http.ResponseWriter, r *record) error {
	letter, err := g.client.AwaitReply(ctx, r.To, r.Receipt.ID)
	if err != nil {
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

func (g *Gateway) serveConfirmation(ctx context.Context, w http.ResponseWriter, r *record) error {
	if r.Envelope == nil || !r.Envelope.Confirm {
		return problem{errors.New("the message was not posted here with confirm=true"), http.StatusConflict}
	}
	f, err := g.journal.confirmation(r)
	if f == nil && err == nil {
		f, err = g.client.AwaitConfirmation(ctx, r.To, r.Receipt.ID)
	}
	if err = errors.Join(err, g.journal.keepConfirmation(f)); err == nil {
		reply(w, http.StatusOK, map[string]any{"id": f.Letter, "confirmed": f.Time})
	}
	return err
}

// confirmer sends the gateway's confirmations. It has a client of its own, from the first one on, since each message
// of the main client has a key, and strangers must not be able to use up the room for those.
type confirmer struct {
	config client.Config

	mu     sync.Mutex
	client *client.Client
	closed bool
}

// startConfirmer goes on with the confirmations of earlier runs.
func (g *Gateway) startConfirmer() error {
	main := &g.config.Client
	dir := filepath.Join(main.Dir, "confirmations")
	g.confirmer.config = client.Config{Network: main.Network, Secret: main.Secret, Log: main.Log,
		Beside: g.client, Dir: dir}
	if _, err := os.Stat(dir); err != nil {
		return nil
	}
	_, err := g.confirmer.open()
	return err
}

func (c *confirmer) open() (_ *client.Client, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, client.ErrClosed
	}
	if c.client == nil {
		c.client, err = client.Open(c.config)
	}
	return c.client, err
}

func (c *confirmer) close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.client == nil {
		return nil
	}
	return c.client.Close()
}

// confirm saves the confirmation of a letter that the program has taken, if the letter asks for one. A sender that
// takes no mail goes without, since it must not hold up the reading.
func (c *confirmer) confirm(letter *client.Letter) error {
	if !letter.Confirm || letter.Incomplete {
		return nil
	}
	sender, err := c.open()
	if err != nil {
		return err
	}
	_, err = sender.Confirm(expired(errBacklog), *letter)
	if errors.Is(err, errBacklog) || errors.Is(err, mail.ErrMailboxFull) || errors.Is(err, client.ErrIdentity) {
		c.config.Log.Warn("a message is not confirmed", "id", letter.ID(), "from", letter.From, "reason", err)
		return nil
	}
	return err
}
