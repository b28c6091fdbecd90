package main

import (
	"cmp"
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
	path string
	// File is the absolute path that was asked for. It gets a suffix if a later message asks for the same.
	File       string `json:",omitempty"`
	Unwritable bool   `json:",omitempty"` // File was, so its name will do in any directory
	To         client.Identity
	Number     uint64 // as in client.Sending
	Content    []byte
	Sent       time.Time       `json:",omitzero"`  // as in its envelope, if it has one
	Dossier    json.RawMessage `json:",omitempty"` // once it is delivered: a receipt file that lacks the proof of its key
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
func (o owedReceipts) add(file string, r owedReceipt) (path string, err error) {
	if r.File, err = filepath.Abs(file); err != nil {
		return "", err
	}
	earlier, _ := o.list() // ready reports a list that cannot be read
	for _, other := range earlier {
		if other.File != r.File {
			continue
		}
		other.File += "." + filepath.Base(other.path)
		if err := other.save(); err != nil {
			return "", err
		}
	}
	r.path = filepath.Join(o.dir(), fmt.Sprintf("%020d.json", time.Now().UnixNano()))
	return r.path, r.save()
}

func readOwedReceipt(path string) (*owedReceipt, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := &owedReceipt{path: path}
	if err := json.Unmarshal(encoded, r); err != nil {
		return nil, fail(exitFailure, fmt.Errorf("%s is damaged: %w", path, err),
			"restore that file, or delete it and give up the receipt that it kept")
	}
	return r, nil
}

// list returns all that it can read, oldest first.
func (o owedReceipts) list() (all []*owedReceipt, unread error) {
	entries, err := os.ReadDir(o.dir())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		switch r, err := readOwedReceipt(filepath.Join(o.dir(), entry.Name())); {
		case err == nil:
			all = append(all, r)
		case !errors.Is(err, os.ErrNotExist): // or else its file has just been written
			unread = errors.Join(unread, err)
		}
	}
	return all, unread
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

// dropUnsent drops the records that have no receipt. It must be called with nothing pending:
// those messages were then never saved, or have failed.
func dropUnsent(all []*owedReceipt) (err error) {
	for _, r := range all {
		if r.Dossier == nil {
			err = errors.Join(err, os.Remove(r.path))
		}
	}
	return err
}

// receiptFor returns the record that asked for a file, or nil. It never guesses, but for a record of 626e01b6,
// which names no file: the oldest of those goes to any that does not exist.
func receiptFor(all []*owedReceipt, file string) *owedReceipt {
	_, missing := os.Lstat(file)
	var other *owedReceipt
	for _, r := range all {
		moved := r.Unwritable && filepath.Base(r.File) == filepath.Base(file)
		switch {
		case r.File == file:
			return r
		case missing == nil || r.Dossier == nil:
		case moved || r.File == "":
			other = cmp.Or(other, r)
		}
	}
	return other
}

// checkReceiptFile refuses to replace the content by its receipt, which does not hold it.
func (s *sendRun) checkReceiptFile() error {
	receipt, _ := os.Stat(s.receiptFile) // one that is missing is the same as no file
	stdin, _ := s.stdin.(*os.File)
	for _, input := range []*os.File{s.file, stdin} {
		if content, _ := input.Stat(); os.SameFile(content, receipt) {
			return fail(exitUsage, fmt.Errorf("the receipt would replace %s, which is being sent", s.receiptFile),
				"give --receipt another file")
		}
	}
	return nil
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
	// A record can outlast the writing of its file, through a kill or a restore. That file may have gained since.
	if written := s.writtenBefore(dossier); written != nil {
		dossier = written
	}
	if dossier.Stamp != nil {
		return os.Remove(path)
	}
	if err := s.saveDossier(ctx, c, dossier, s.receiptFile); err != nil {
		if ctx.Err() == nil { // the file is at fault, and not the network
			r.Unwritable = true
			err = errors.Join(err, r.save())
		}
		return fail(exitPending, fmt.Errorf("the message was delivered, but its receipt is not written: %w", err), "%s", s.resumeHint())
	}
	return os.Remove(path)
}

// writtenBefore returns what the receipt's file holds, if that is a receipt of the same message, and otherwise nil.
func (s *sendRun) writtenBefore(kept *client.Dossier) *client.Dossier {
	if info, err := os.Stat(s.receiptFile); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, _ := os.ReadFile(s.receiptFile) // what cannot be read does not parse
	written, err := client.ParseDossier(file)
	if err != nil || written.Receipt == nil || written.Receipt.Message != kept.Receipt.Message {
		return nil
	}
	return written
}

// writeEarlierReceipt is writeReceipt for a message of an earlier run. It does nothing if that may still be pending.
func (s *sendRun) writeEarlierReceipt(ctx context.Context, c *client.Client) error {
	file, err := filepath.Abs(s.receiptFile)
	if err != nil {
		return err
	}
	settled := len(c.Pending()) == 0
	all, err := s.owed.list()
	if err == nil && settled {
		err = dropUnsent(all)
	}
	switch r := receiptFor(all, file); {
	case err != nil:
		return err
	case r != nil && r.Dossier != nil:
		s.progress("writing the receipt of a message to %v", r.To)
		return s.writeReceipt(ctx, c, r.path)
	case !settled:
		return nil
	}
	s.reportUnwritten()
	return fail(exitFailure, fmt.Errorf("no receipt is waiting to be written to %s", s.receiptFile),
		"one is kept only for a message that was saved with that --receipt")
}

// reportUnwritten tells of receipts that earlier runs asked for. They can be stamped only while their keys live.
func (s *sendRun) reportUnwritten() {
	all, _ := s.owed.list() // this run's own work is done, so it does not fail here
	kept := slices.DeleteFunc(all, func(r *owedReceipt) bool { return r.Dossier == nil })
	if len(kept) > 0 {
		s.progress("%s from before must be written soon, to get a stamp:", count(len(kept), "receipt"))
	}
	for _, r := range kept {
		s.progress("  `%s`", s.resumeCommand(cmp.Or(r.File, "NEW_FILE")))
	}
}
