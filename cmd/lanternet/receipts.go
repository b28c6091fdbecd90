package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
)

// owedReceipts keeps the receipts that were asked for with --receipt, until their files are written. The client forgets a
// message once it is delivered, so a receipt would otherwise be lost with a timeout, a kill or a file that cannot be written.
// Each is a file beside the client's state, under that one's lock.
type owedReceipts struct{ config *client.Config }

// owedReceipt is a message whose receipt is wanted.
type owedReceipt struct {
	path    string
	To      client.Identity
	Number  uint64 // as in client.Sending
	Content []byte
	Sent    time.Time       `json:",omitzero"`  // as in its envelope, if it has one
	Dossier json.RawMessage `json:",omitempty"` // once it is delivered: a receipt file that lacks the proof of its key
}

func (r *owedReceipt) save() error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return node.ReplaceFile(r.path, encoded)
}

func (o owedReceipts) dir() string { return filepath.Join(o.config.Dir, "receipts") }

// add notes that a receipt is wanted, before its message is signed.
func (o owedReceipts) add(to client.Identity, number uint64, content []byte, sent time.Time) (path string, err error) {
	r := owedReceipt{path: filepath.Join(o.dir(), fmt.Sprintf("%020d.json", time.Now().UnixNano())), To: to, Number: number, Content: content}
	r.Sent = sent
	return r.path, r.save()
}

func readOwedReceipt(path string) (*owedReceipt, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := &owedReceipt{path: path}
	return r, json.Unmarshal(encoded, r)
}

// list returns them all, oldest first.
func (o owedReceipts) list() (all []*owedReceipt, err error) {
	entries, err := os.ReadDir(o.dir())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		r, err := readOwedReceipt(filepath.Join(o.dir(), entry.Name()))
		if errors.Is(err, os.ErrNotExist) { // its file has just been written
			continue
		} else if err != nil {
			return nil, err
		}
		all = append(all, r)
	}
	return all, nil
}

// keep saves each receipt that is wanted.
func (o owedReceipts) keep(outcomes []client.Outcome) error {
	all, err := o.list()
	for _, r := range all {
		for i := 0; i < len(outcomes) && r.Dossier == nil; i++ {
			if dossier := o.dossierFor(r, &outcomes[i]); dossier != nil {
				r.Content, r.Dossier = nil, dossier.File()
				err = errors.Join(err, r.save())
			}
		}
	}
	return err
}

// dossierFor returns an outcome's receipt, if that is the one which is wanted.
func (o owedReceipts) dossierFor(r *owedReceipt, outcome *client.Outcome) *client.Dossier {
	if !r.Sent.IsZero() { // sends take turns, so no two have the same time
		d := outcome.Delivery.Dossier()
		d.Network = o.config.Network.ID
		if d.Opening == nil || !d.Opening.Envelope.Sent.Equal(r.Sent) || d.IsTo(r.To) != nil {
			return nil
		}
		return d
	}
	if outcome.Number != r.Number { // another message may have the same content
		return nil
	}
	if d, unfit := outcome.Dossier(o.config.Network, o.config.Secret, r.To, r.Content); unfit == nil {
		return d
	}
	return nil
}

// oldest returns the path of the first receipt that is kept, and how many more there are. It must be
// called with nothing pending, since it drops what has no receipt: those messages were never saved, or have failed.
func (o owedReceipts) oldest() (path string, more int, err error) {
	all, err := o.list()
	for _, r := range all {
		switch {
		case r.Dossier == nil:
			err = errors.Join(err, os.Remove(r.path))
		case path == "":
			path = r.path
		default:
			more++
		}
	}
	return path, more, err
}

// keptAll fails if the client has stopped at a receipt that could not be kept. Its message is pending again in the next run.
func (s *sendRun) keptAll() error {
	if err := s.unkept.Load(); err != nil {
		return fail(exitPending, *err, "%s", s.resumeHint())
	}
	return nil
}

// writeReceipt turns a receipt that is kept into the file that was asked for.
func (s *sendRun) writeReceipt(ctx context.Context, c *client.Client, path string) error {
	if err := s.keptAll(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	r, err := readOwedReceipt(path)
	if err != nil {
		return err
	}
	dossier, err := client.ParseDossier(r.Dossier)
	if err != nil {
		return err
	}
	if err := s.saveDossier(ctx, c, dossier, s.receiptFile); err != nil {
		return fail(exitPending, fmt.Errorf("the message was delivered, but its receipt is not written: %w", err), "%s", s.resumeHint())
	}
	return os.Remove(path)
}

// writeOldestReceipt is writeReceipt for a message of an earlier run.
func (s *sendRun) writeOldestReceipt(ctx context.Context, c *client.Client) error {
	path, more, err := s.owed.oldest()
	switch {
	case err != nil:
		return err
	case path == "":
		return fail(exitFailure, errors.New("no receipt is waiting to be written"), "one is kept only for a message that was sent with --receipt")
	case more > 0:
		s.progress("writing the oldest of %s; run this again for the next", count(more+1, "receipt"))
	}
	return s.writeReceipt(ctx, c, path)
}

// reportUnwritten tells of receipts that earlier runs asked for. They can be stamped only while their keys live.
func (s *sendRun) reportUnwritten() {
	all, _ := s.owed.list() // this run's own work is done, so it does not fail here
	kept := slices.DeleteFunc(all, func(r *owedReceipt) bool { return r.Dossier == nil })
	if len(kept) > 0 {
		const text = "%s from before must be written soon, to get a stamp: `lanternet send --resume --as %s --receipt FILE`"
		s.progress(text, count(len(kept), "receipt"), s.as)
	}
}
