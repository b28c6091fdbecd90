package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A receipt that was asked for with --receipt is owed until its file is written, through any timeout or kill.
// So long its record has the file's absolute path as its key, and no retention drops it.

// These come before the path in a key.
const (
	unwritable = "unwritable:" // the file was, so its name will do in any directory
	unnamed    = "unnamed:"    // the note of 626e01b6 named no file, and a number follows
)

// owedFile returns the path that a key names, or "".
func owedFile(key string) string {
	if strings.HasPrefix(key, unnamed) || strings.HasPrefix(key, mailingKey) {
		return ""
	}
	return strings.TrimPrefix(key, unwritable)
}

// owedReceipts returns the records whose files are yet to be written, oldest first.
// It lets go of those that have ended without a receipt.
func owedReceipts(c *client.Client) (owed []client.Record, err error) {
	all, err := c.Records.Keyed()
	for _, r := range all {
		if strings.HasPrefix(r.Key, mailingKey) {
			continue
		}
		if r.State == client.StatePending || r.State == client.StateDelivered {
			owed = append(owed, r)
		} else {
			err = cmp.Or(err, c.Records.SetKey(r.Serial, ""))
		}
	}
	slices.SortFunc(owed, func(a, b client.Record) int { return cmp.Compare(a.Serial, b.Serial) })
	return owed, err
}

// claimReceiptFile returns the key for a new message. An earlier one that has asked for the same file gets a suffix.
func claimReceiptFile(c *client.Client, file string) (key string, err error) {
	if key, err = filepath.Abs(file); err != nil {
		return "", err
	}
	return key, claimFiles(c, map[string]bool{key: true})
}

// claimFiles gives a suffix to each of some files that an earlier message still owes, be that to one or to many.
func claimFiles(c *client.Client, claimed map[string]bool) error {
	all, err := c.Records.Keyed()
	var changes errgroup.Group
	changes.SetLimit(maxRekeying)
	for _, r := range all {
		if key, toMany := parseCopyKey(r.Key); claimed[owedFile(r.Key)] || toMany && claimed[key.file] {
			changes.Go(func() error { return c.Records.SetKey(r.Serial, asideName(r.Key, r.Serial)) }) // the path ends the key
		}
	}
	return errors.Join(err, changes.Wait())
}

// receiptFor returns the record that asked for a file, or nil. It never guesses, but for an unnamed one:
// the oldest of those goes to any file that does not exist.
func receiptFor(owed []client.Record, file string) *client.Record {
	_, missing := os.Lstat(file)
	var other *client.Record
	for i, r := range owed {
		asked := owedFile(r.Key)
		moved := strings.HasPrefix(r.Key, unwritable) && filepath.Base(asked) == filepath.Base(file)
		switch {
		case asked == file:
			return &owed[i]
		case missing == nil || r.State != client.StateDelivered:
		case moved || asked == "":
			other = cmp.Or(other, &owed[i])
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

// writeReceipt writes the file that --receipt names, if its message is delivered.
func (s *sendRun) writeReceipt(ctx context.Context, c *client.Client) error {
	file, err := filepath.Abs(s.receiptFile)
	if err != nil {
		return err
	}
	owed, err := owedReceipts(c)
	switch r := receiptFor(owed, file); {
	case err != nil:
		return fail(exitPending, fmt.Errorf("the receipt cannot be kept: %w", err), "%s", s.resumeHint())
	case r != nil && r.State == client.StateDelivered:
		if s.resume {
			s.progress("writing the receipt of a message to %s", s.nameBook().of(r.To))
		}
		return s.writeOwed(ctx, c, r)
	case len(c.Pending()) > 0:
		return nil
	}
	s.reportUnwritten(owed)
	return fail(exitFailure, fmt.Errorf("no receipt is waiting to be written to %s", s.receiptFile),
		"one is kept only for a message that was saved with that --receipt")
}

func (s *sendRun) writeOwed(ctx context.Context, c *client.Client, r *client.Record) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	dossier, err := s.exportReceipt(ctx, c, r, s.receiptFile, nil)
	if err == nil {
		_ = c.Records.SetKey(r.Serial, "") // a failure stops the client, and the next run finds the file written
		return nil
	}
	if file := owedFile(r.Key); dossier != nil && file != "" { // the file is at fault, and not the network
		err = errors.Join(err, c.Records.SetKey(r.Serial, unwritable+file))
	}
	return fail(exitPending, fmt.Errorf("the message was delivered, but its receipt is not written: %w", err), "%s", s.resumeHint())
}

// exportReceipt writes a record's receipt file. It returns the receipt if that was to be had, even with an error.
// A file that has this receipt already may have gained since, and loses neither its stamp nor its confirmation.
func (h *home) exportReceipt(
	ctx context.Context, c *client.Client, r *client.Record, path string, confirmation *mail.Confirmation,
) (dossier *client.Dossier, err error) {
	dossier = writtenBefore(path, r.ID)
	if dossier != nil && dossier.Stamp != nil && (confirmation == nil || dossier.Confirmation != nil) {
		return dossier, nil
	}
	if dossier != nil {
		confirmation = cmp.Or(dossier.Confirmation, confirmation)
	}
	if dossier == nil || dossier.Stamp == nil {
		defer h.meanwhile("waiting for the anchors' checkpoint for %s", path)()
		if dossier, err = c.Records.Receipt(ctx, r.Serial); err != nil {
			return nil, fmt.Errorf("no checkpoint for %s: %w", path, err)
		}
	}
	dossier.Confirmation = cmp.Or(confirmation, dossier.Confirmation)
	return dossier, writeDossier(h.app, dossier, path)
}

// writtenBefore returns what a file holds, if that is the receipt of a message, and otherwise nil.
func writtenBefore(path string, id quorum.Hash) *client.Dossier {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, _ := os.ReadFile(path) // what cannot be read does not parse
	written, err := client.ParseDossier(file)
	if err != nil || written.Receipt == nil || written.Receipt.Message.Hash != id {
		return nil
	}
	return written
}

// reportUnwritten tells of receipts that earlier runs asked for. They can be stamped only while their keys live.
func (s *sendRun) reportUnwritten(owed []client.Record) {
	owed = slices.DeleteFunc(owed, func(r client.Record) bool { return r.State != client.StateDelivered })
	if len(owed) > 0 {
		s.progress("%s from before must be written soon, to get a stamp:", count(len(owed), "receipt"))
	}
	for _, r := range owed {
		s.progress("  `%s`", s.resumeCommand(cmp.Or(owedFile(r.Key), "NEW_FILE")))
	}
}
