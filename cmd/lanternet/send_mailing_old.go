package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Release 16816792 kept each unfinished message to many in a directory beside the client's state, and gave the client
// a recipient's message only in its turn. The recipients whose records lack a key of that mailing are still due.
const oldMailings, oldMailingFormat = "mailings", 1

// oldMailing is such a directory's mailing.json.
type oldMailing struct {
	Format   int
	To       []client.Identity
	Envelope mail.Envelope
	Digest   quorum.Hash // of the file "content"
	Place    quorum.Hash // by which a backup signs the same messages as its original
	Receipts []string
	Told     bool
}

// importMailings saves the messages that are due, oldest first. It does no harm twice, as after a crash.
func (h *home) importMailings(ctx context.Context, name string, config client.Config) (err error) {
	config.Hold, config.Raw, config.Ended = true, false, nil
	c, err := h.openConfig(ctx, name, sendUse, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	all := filepath.Join(config.Dir, oldMailings)
	entries, err := os.ReadDir(all)
	if err != nil && !errors.Is(err, os.ErrNotExist) { // or another command was quicker
		return err
	}
	for _, entry := range entries {
		dir := filepath.Join(all, entry.Name())
		if !entry.IsDir() || !exists(filepath.Join(dir, "mailing.json")) { // it was never saved, or has ended
			continue
		}
		m, content, err := readOldMailing(dir)
		if err != nil {
			return fail(exitFailure, fmt.Errorf("the message to many in %s cannot be read: %w", dir, err),
				"restore that directory, or delete it to give up the recipients that have not had their turn")
		}
		if err := m.save(c, entry.Name(), content); err != nil {
			return err
		}
		if err := errors.Join(os.Remove(filepath.Join(dir, "mailing.json")), rawio.SyncDir(dir)); err != nil {
			return err
		}
	}
	return os.RemoveAll(all)
}

func readOldMailing(dir string) (m oldMailing, content []byte, err error) {
	fields, err := os.ReadFile(filepath.Join(dir, "mailing.json"))
	if err == nil {
		err = json.Unmarshal(fields, &m)
	}
	if err == nil {
		content, err = os.ReadFile(filepath.Join(dir, "content"))
	}
	switch fits := len(m.Receipts) == 0 || len(m.Receipts) == len(m.To); {
	case err != nil:
	case m.Format != oldMailingFormat:
		err = fmt.Errorf("it has format %d, and this build reads %d", m.Format, oldMailingFormat)
	case !fits || m.Place == quorum.Hash{}:
		err = errors.New("its fields do not fit together")
	case sha256.Sum256(content) != m.Digest:
		err = errors.New("its content has changed")
	}
	return m, content, err
}

// save gives each recipient a message, and a record with today's key. One whose place is used has had its message.
func (m *oldMailing) save(c *client.Client, id string, content []byte) error {
	had, err := mailingNamed(c, id)
	if err != nil {
		return err
	}
	command := ""
	if !m.Told {
		command = commandMark(m.To, m.Envelope, m.Digest)
	}
	all, keys := addressees(id, command, m.To, m.Receipts), map[client.Identity]string{}
	for _, a := range all {
		keys[a.To] = a.Key
	}
	if err := had.rekey(c, func(r mailingRecord) string { return keys[r.To] }); err != nil {
		return err
	}
	for _, r := range had {
		delete(keys, r.To)
	}
	var due []client.Addressee
	for _, a := range all {
		if keys[a.To] != "" {
			due = append(due, a)
		}
	}
	const perCommit = 1000 // which bounds the memory. The place makes a crash between two harmless
	for some := range slices.Chunk(due, perCommit) {
		if err := c.Records.SendAll(m.Place, some, m.Envelope, bytes.NewReader(content)); err != nil {
			return err
		}
	}
	return nil
}
