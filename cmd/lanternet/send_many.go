package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/steadyfile"
	"github.com/lanternet/lanternet/mail"
)

// maxRecipients bounds one mailing.
const maxRecipients = 10_000

// manyFlags are those of send that name several recipients. See journal/partners.md.
type manyFlags struct {
	to             []string
	list, receipts string
}

func (m *manyFlags) add(cmd *cobra.Command) {
	f := cmd.Flags()
	listFlag(f, &m.to, "to", "send to each of these `recipients`, in place of RECIPIENT; may be repeated")
	f.StringVar(&m.list, "to-list", "", "send to the recipient on each line of this `file`, too")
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
func (m *manyFlags) recipients(h *home, cmd *cobra.Command) (ids []client.Identity, err error) {
	var rows []row
	if cmd.Flags().Changed("to-list") {
		if rows, err = readList(m.list); err != nil {
			return nil, err
		}
	}
	rows = slices.DeleteFunc(rows, row.isHeader)
	if len(m.to)+len(rows) == 0 || len(m.to)+len(rows) > maxRecipients {
		return nil, fail(exitUsage, fmt.Errorf("give 1 to %d recipients, with --to or --to-list", maxRecipients), "")
	}
	for _, text := range m.to {
		id, err := h.resolve(strings.TrimSpace(text))
		if err != nil {
			return nil, fmt.Errorf("--to %q: %w", text, err)
		}
		ids = append(ids, id)
	}
	for _, r := range rows {
		id, err := r.recipient(h)
		if err != nil {
			return nil, fail(exitUsage, fmt.Errorf("%s, line %d: %w", m.list, r.line, err), "nothing has been sent")
		}
		ids = append(ids, id)
	}
	seen := map[client.Identity]bool{}
	return slices.DeleteFunc(ids, func(id client.Identity) (had bool) {
		had, seen[id] = seen[id], true
		return had
	}), nil
}

// recipient reads a name, an identity, or both as `lanternet name` lists them.
func (r row) recipient(h *home) (client.Identity, error) {
	last := r.words[len(r.words)-1]
	if len(r.words) > 2 || len(r.words) == 2 && (!validName(r.words[0]) || !isIdentity(last)) {
		return client.Identity{}, errors.New("it is not one recipient")
	}
	id, err := h.resolve(last)
	if named, unknown := h.resolve(r.words[0]); err == nil && unknown == nil && named != id {
		return id, fmt.Errorf("%s is the name of another identity here", r.words[0])
	}
	return id, err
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

// newMailing checks the command, and returns the mailing that it asks for, with the content.
func newMailing(s *sendRun, cmd *cobra.Command, args []string) (m *mailing, payload []byte, err error) {
	m = new(mailing)
	if m.To, err = s.many.recipients(s.home, cmd); err != nil {
		return nil, nil, err
	}
	if err := checkText(s, cmd, args); err != nil {
		return nil, nil, err
	}
	if cmd.Flags().Changed("receipts") && s.many.receipts == "" {
		return nil, nil, fail(exitUsage, errors.New("--receipts is empty"), "give it a directory, or leave it out")
	}
	if m.Receipts, err = s.many.receiptFiles(s.nameBook(), m.To); err != nil {
		return nil, nil, err
	}
	if err := s.prepare(cmd); err != nil {
		return nil, nil, err
	}
	if payload, err = s.payload(args); err != nil {
		return nil, nil, err
	}
	if len(payload) == 0 && len(args) == 0 && s.file == nil { // as when the list has come from there
		return nil, nil, fail(exitUsage, errors.New("there is no text, and standard input is empty"),
			"to send an empty message, give '' as the text")
	}
	m.Envelope = s.envelopeNow(payload)
	if m.Envelope.Sent.IsZero() && len(payload) > client.MaxPlaintext {
		return nil, nil, refusal(mail.ErrTooLarge)
	}
	return m, payload, nil
}

// sendToMany is the command with --to.
func sendToMany(s *sendRun, cmd *cobra.Command, args []string) error {
	m, payload, err := newMailing(s, cmd, args)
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
	c, err := s.ready(ctx)
	if err != nil {
		return err
	}
	m.Place = c.Records.NewPlace()
	if err = saveMailing(s, m, steadyfile.Reader(s.content(ctx, payload))); err == nil {
		err = runMailing(ctx, s, c, m)
	}
	if err != nil {
		return errors.Join(err, c.Close())
	}
	s.passOnEarlier(ctx)
	return s.finish(c, nil)
}

// saveMailing puts a mailing on disk. It refuses a command that is run again after a kill, which has told nobody
// whether the message was saved.
func saveMailing(s *sendRun, m *mailing, content io.Reader) error {
	all := mailingsIn(s.stateDir)
	unfinished, err := all.load()
	if err != nil {
		return err
	}
	committed := false
	defer func() {
		if !committed {
			_ = m.remove() // or the next load does
		}
	}()
	if err := all.draft(m, content); err != nil {
		return refusal(fmt.Errorf("the message was neither saved nor sent: %w", err))
	}
	if slices.ContainsFunc(unfinished, func(old *mailing) bool { return !old.Told && m.isLike(old, s.independent) }) {
		return fail(exitSaved, errors.New("a run that was killed has saved this very message, for the same recipients"),
			"%s", s.resumeHint())
	}
	for _, file := range m.Receipts {
		if _, err := os.Lstat(file); err == nil {
			return fail(exitUsage, fmt.Errorf("%s is in the way of a new receipt, so nothing is sent", file),
				"if it is from this very message, that is done; otherwise give --receipts another directory")
		}
	}
	if len(m.Receipts) > 0 {
		if err := rawio.MakeDir(filepath.Dir(m.Receipts[0]), 0o755); err != nil {
			return fail(exitUsage, err, "give --receipts another directory")
		}
	}
	if err := m.commit(); err != nil {
		return fmt.Errorf("the message was neither saved nor sent: %w", err)
	}
	committed = true
	return nil
}

// resumeMailings goes on with the unfinished mailings, and takes their messages out of those from before.
func resumeMailings(ctx context.Context, s *sendRun, c *client.Client) (failed error) {
	if s.raw { // as for a trace, whose client would not encrypt them
		return nil
	}
	unfinished, err := mailingsIn(s.stateDir).load()
	for _, m := range unfinished {
		failed = errors.Join(failed, runMailing(ctx, s, c, m))
	}
	if err != nil {
		return err
	}
	return cmp.Or(failed, releaseRecords(c, unfinished))
}

// warnOfMailings is for a run that ends well. It holds the sender's state.
func warnOfMailings(s *sendRun) {
	if s.resume && !s.raw { // which has told of each
		return
	}
	unfinished, err := mailingsIn(s.stateDir).load()
	if err != nil {
		s.progress("warning: %v", err)
	}
	for _, m := range unfinished {
		s.progress("warning: an earlier message to %s is unfinished; do not send it again; `%s` goes on with it",
			count(len(m.To), "recipient"), s.resumeCommand(""))
	}
}
