package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/internal/sentimport"
	"github.com/lanternet/lanternet/quorum"
)

// Before the client had records, send kept two directories beside its state: a note for each owed receipt, and an empty
// file for each recipient of saved messages.
const oldReceipts, oldRecipients = "receipts", "recipients"

// oldNote is a message whose receipt is wanted.
type oldNote struct {
	File       string
	Unwritable bool
	To         client.Identity
	Number     uint64 // as in client.Sending, unless it has an envelope
	Content    []byte
	Sent       time.Time
	Dossier    json.RawMessage // once it is delivered
}

// openSent opens the client that has an identity's sent messages, after turning those directories into records.
func (h *home) openSent(ctx context.Context, name string, config client.Config) (*client.Client, error) {
	for hasOldLedger(config.Dir) {
		held := config
		held.Hold, held.Ended = true, nil
		c, err := h.openConfig(ctx, name, sendUse, held)
		if err != nil {
			return nil, err
		}
		pending := c.Pending()
		if err = c.Close(); err == nil {
			err = importOld(&config, pending)
		}
		if err != nil && !errors.Is(err, client.ErrLocked) {
			return nil, err
		}
	}
	if exists(filepath.Join(config.Dir, oldMailings)) {
		if err := h.importMailings(ctx, name, config); err != nil {
			return nil, err
		}
	}
	return h.openConfig(ctx, name, sendUse, config)
}

func hasOldLedger(dir string) bool {
	return exists(filepath.Join(dir, oldReceipts)) || exists(filepath.Join(dir, oldRecipients))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// importOld does no harm twice, as after a crash before the directories have gone.
func importOld(config *client.Config, pending []*client.Sending) error {
	db, err := boltfile.Open(filepath.Join(config.Dir, "client.db"))
	if err != nil {
		return err
	}
	defer db.Close()
	receipts, recipients := filepath.Join(config.Dir, oldReceipts), filepath.Join(config.Dir, oldRecipients)
	notes, err := os.ReadDir(receipts)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	names, _ := os.ReadDir(recipients) // without them, records have only addresses
	err = db.Update(func(tx *boltfile.Tx) error {
		return sent.With(tx.Store(sentimport.Bucket), func(l *sent.Ledger) (err error) {
			for _, name := range names {
				nameRecipient(l, name.Name())
			}
			for _, note := range notes {
				err = errors.Join(err, importNote(l, config, pending, filepath.Join(receipts, note.Name())))
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(receipts), os.RemoveAll(recipients))
}

func nameRecipient(l *sent.Ledger, name string) {
	if to, err := client.ParseIdentity(name); err == nil {
		for _, r := range l.Pending(new(to.Address())) {
			r.SetRecipient(quorum.PublicKey(to))
			l.Put(r)
		}
	}
}

// importNote does nothing for a note whose message was never saved, or has failed.
func importNote(l *sent.Ledger, config *client.Config, pending []*client.Sending, path string) error {
	if filepath.Ext(path) != ".json" {
		return nil
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var note oldNote
	var d *client.Dossier
	if err = json.Unmarshal(encoded, &note); err == nil && note.Dossier != nil {
		d, err = client.ParseDossier(note.Dossier)
	}
	if err != nil || d != nil && d.Receipt == nil {
		return fail(exitFailure, fmt.Errorf("%s is damaged: %w", path, cmp.Or(err, errors.New("it has no receipt"))),
			"restore that file, or delete it and give up the receipt that it kept")
	}
	key := cmp.Or(note.File, unnamed+filepath.Base(path))
	if note.Unwritable && note.File != "" {
		key = unwritable + key
	}
	if r := note.pendingRecord(l, config, pending, d); r != nil {
		r.Key = key
		r.SetRecipient(quorum.PublicKey(note.To))
		l.Put(r)
	} else if d != nil && l.WithID(d.Receipt.Message.Hash, note.To.Address()) == nil {
		r := &sent.Record{Key: key, Number: note.Number, State: sent.Delivered, Ended: d.Made}
		r.SetRecipient(quorum.PublicKey(note.To))
		sentimport.SetReceipt(l, r, d)
		l.Add(r, d.Made)
	}
	return nil
}

// pendingRecord returns the record of the note's message, with its opening, if that is pending and has no receipt yet.
func (n *oldNote) pendingRecord(
	l *sent.Ledger, config *client.Config, pending []*client.Sending, receipt *client.Dossier,
) *sent.Record {
	letter := sentimport.Letter{To: n.To, Content: n.Content, Sent: n.Sent}
	for _, s := range pending {
		if receipt != nil || n.Sent.IsZero() && s.Number != n.Number { // another message may have the same content
			continue
		}
		r := l.Signed(s.Message.Stream.Recipient, s.Number)
		if opening := letter.Opening(config.Network, config.Secret, s, r); opening != nil {
			r.Opening = opening
			return r
		}
	}
	return nil
}
