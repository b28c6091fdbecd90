package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/steadyfile"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// maxRecipients bounds one mailing.
const maxRecipients = 10_000

// manyFlags are those of send that name several recipients. See journal/partners.md.
type manyFlags struct {
	to, lists []string
	receipts  string
}

func (m *manyFlags) add(cmd *cobra.Command) {
	f := cmd.Flags()
	listFlag(f, &m.to, "to", "send to each of these `recipients`, in place of RECIPIENT; may be repeated")
	f.StringArrayVar(&m.lists, "to-list", nil, "send to the recipient on each line of this `file`, too; may be repeated")
	f.StringVar(&m.receipts, "receipts", "", "with --to: save each recipient's receipt in this `directory`")
	for _, name := range []string{"resume", "lines", "raw", "accepted", "receipt", "confirm", "await-reply"} {
		for _, own := range []string{"to", "to-list", "receipts"} {
			cmd.MarkFlagsMutuallyExclusive(own, name)
		}
	}
}

func isForMany(cmd *cobra.Command) bool {
	return slices.ContainsFunc([]string{"to", "to-list", "receipts"}, cmd.Flags().Changed)
}

// recipients returns each identity once, in the order given.
func (m *manyFlags) recipients(h *home) (ids []client.Identity, err error) {
	for _, text := range m.to {
		id, err := h.resolve(text)
		if err != nil {
			return nil, fmt.Errorf("--to %q: %w", text, err)
		}
		ids = append(ids, id)
	}
	for _, path := range m.lists {
		list, err := h.readSheet(path)
		if err != nil {
			return nil, err
		}
		err = list.each("nothing has been sent", func(r row) error {
			id, err := list.recipient(h, r)
			ids = append(ids, id)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	seen := map[client.Identity]bool{}
	ids = slices.DeleteFunc(ids, func(id client.Identity) (had bool) {
		had, seen[id] = seen[id], true
		return had
	})
	if len(ids) == 0 || len(ids) > maxRecipients {
		return nil, fail(exitUsage, fmt.Errorf("give 1 to %d recipients, with --to or --to-list", maxRecipients), "")
	}
	return ids, nil
}

// receiptFiles names each recipient's. No two differ only in case, which some file systems ignore.
func (m *manyFlags) receiptFiles(book nameBook, ids []client.Identity) (files []string, err error) {
	if m.receipts == "" {
		return nil, nil
	}
	dir, err := filepath.Abs(m.receipts)
	taken := map[string]bool{}
	for _, id := range ids {
		name := book.of(id)
		if taken[strings.ToLower(name)] {
			name = id.String()
		}
		taken[strings.ToLower(name)], files = true, append(files, filepath.Join(dir, name+".json"))
	}
	return files, err
}

// checkText refuses arguments that were most likely not meant as the text.
func checkText(s *sendRun, cmd *cobra.Command, args []string) error {
	switch {
	case len(args) > 0 && cmd.Flags().Changed("file"):
		return fail(exitUsage, errors.New("with --file, give no text"), "name each recipient with its own --to")
	case len(args) == 0 || cmd.ArgsLenAtDash() == 0:
		return nil
	case s.hasIdentity(args[0]) || slices.ContainsFunc(args, isIdentity):
		return fail(exitUsage, errors.New("the text starts with a name, or has an identity, which may be a recipient"),
			"name each recipient with its own --to, or put -- before a text that is meant as it is")
	}
	return refuseFileNames("--to ...", args)
}

// manyOrder is what a `send --to` asks for.
type manyOrder struct {
	to       []client.Identity
	receipts []string // the absolute path of each recipient's receipt file, if those were asked for
	envelope mail.Envelope
	content  []byte
}

// newManyOrder checks the command, and reads any content but a file's.
func newManyOrder(s *sendRun, cmd *cobra.Command, args []string) (o *manyOrder, err error) {
	o = new(manyOrder)
	if o.to, err = s.many.recipients(s.home); err != nil {
		return nil, err
	}
	if err := checkText(s, cmd, args); err != nil {
		return nil, err
	}
	if cmd.Flags().Changed("receipts") && s.many.receipts == "" {
		return nil, fail(exitUsage, errors.New("--receipts is empty"), "give it a directory, or leave it out")
	}
	if o.receipts, err = s.many.receiptFiles(s.names(), o.to); err != nil {
		return nil, err
	}
	if err := s.prepare(cmd); err != nil {
		return nil, err
	}
	if o.content, err = s.payload(args); err != nil {
		return nil, err
	}
	if len(o.content) == 0 && len(args) == 0 && s.file == nil { // as when the list has come from there
		return nil, fail(exitUsage, errors.New("there is no text, and standard input is empty"),
			"to send an empty message, give '' as the text")
	}
	o.envelope = s.envelopeNow(o.content)
	if o.envelope.Sent.IsZero() && len(o.content) > client.MaxPlaintext {
		return nil, refusal(mail.ErrTooLarge)
	}
	return o, nil
}

// sendToMany is the command with --to.
func sendToMany(s *sendRun, cmd *cobra.Command, args []string) error {
	o, err := newManyOrder(s, cmd, args)
	defer s.file.Close()
	if err != nil {
		return err
	}
	s.input.end = watchInputEnd()
	defer signal.Stop(s.input.end)
	ctx, stop := interruptible(cmd)
	defer stop()
	defer s.outlastStderr(ctx)()
	signal.Ignore(syscall.SIGPIPE) // which would end the process before it had said what is saved
	o.content, err = io.ReadAll(io.LimitReader(steadyfile.Reader(s.content(ctx, o.content)), mail.MaxFile+1))
	if err != nil {
		return refusal(fmt.Errorf("the message was neither saved nor sent: %w", err))
	}
	c, err := s.ready(ctx)
	if err != nil {
		return err
	}
	id := rand.Text()
	saved, err := o.save(s, c, id)
	if err != nil {
		return s.finish(c, refusal(err))
	}
	m, err := mailingNamed(c, id)
	if err == nil {
		err = runRounds(ctx, s, freshRound(s, c, m, saved))
	} else {
		err = fail(exitSaved, err, "%s", s.resumeHint())
	}
	if err != nil {
		return errors.Join(err, c.Close())
	}
	s.passOnEarlier(ctx)
	return s.finish(c, nil)
}

// save saves the messages. It refuses a command that is run again after a kill, which has told nobody whether they were.
func (o *manyOrder) save(s *sendRun, c *client.Client, id string) ([]client.Addressee, error) {
	unfinished, err := loadMailings(c)
	if err != nil {
		return nil, err
	}
	envelope, earlier := o.envelope, slices.Concat(unfinished...)
	envelope.Group = s.envelope.Group // and not one of --independent
	command := commandMark(o.to, envelope, sha256.Sum256(o.content))
	if slices.ContainsFunc(earlier, func(r mailingRecord) bool { return r.key.command == command }) {
		return nil, fail(exitSaved, errors.New("a run that was killed has saved this very message, for the same recipients"),
			"%s", s.resumeHint())
	}
	if err := o.claimReceipts(c); err != nil {
		return nil, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // the commit's buffers are most of the heap, and cost no marking
	all := addressees(id, command, o.to, o.receipts)
	return all, c.Records.SendAll(quorum.Hash{}, all, o.envelope, bytes.NewReader(o.content))
}

// claimReceipts makes way for the receipt files. An earlier message that still owes one of them gets a suffix.
func (o *manyOrder) claimReceipts(c *client.Client) error {
	if len(o.receipts) == 0 {
		return nil
	}
	claimed := map[string]bool{}
	for _, file := range o.receipts {
		if claimed[file] = true; exists(file) {
			return fail(exitUsage, fmt.Errorf("%s is in the way of a new receipt, so nothing is sent", file),
				"if it is from this very message, that is done; otherwise give --receipts another directory")
		}
	}
	if err := rawio.MakeDir(filepath.Dir(o.receipts[0]), 0o755); err != nil {
		return fail(exitUsage, err, "give --receipts another directory")
	}
	return claimFiles(c, claimed)
}

// resumeMailings goes on with the unfinished mailings, and takes their messages out of those from before.
func resumeMailings(ctx context.Context, s *sendRun, c *client.Client) error {
	if s.tracing { // which tells of each message
		return nil
	}
	unfinished, err := loadMailings(c)
	if err != nil {
		return err
	}
	return runRounds(ctx, s, resumedRounds(s, c, unfinished)...)
}

// warnOfMailings is for a run that ends well. It lets go of those that need nothing more.
func warnOfMailings(s *sendRun, c *client.Client) {
	if s.resume && !s.tracing { // which has told of each
		return
	}
	all, _ := loadMailings(c) // this run's own work is done, so it does not fail here
	for _, m := range all {
		if !m.isSettled() || m.release(c) != nil {
			s.progress("warning: an earlier message to %s is unfinished; do not send it again; `%s` goes on with it",
				count(len(m), "recipient"), s.resumeCommand(""))
		}
	}
}
