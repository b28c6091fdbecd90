package main

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A mailing is one content for many recipients. It is saved whole before any of its messages is. Each message's record
// has a key that names the mailing and the recipient, and is saved together with the message. So after any crash the
// recipients without such a record are exactly those that are still due. The keys are cleared only after the mailing
// has been deleted. A backup that lacks some records signs the same messages again, since the mailing fixes their place.

const (
	mailingFormat = 1
	// mailingKey starts the key of a mailing's record.
	mailingKey = "mailing:"
)

// mailing is a directory of the sender's state, with the content and, once that is on disk, these fields.
type mailing struct {
	Format   int               `json:"format"`
	To       []client.Identity `json:"to"`
	Envelope mail.Envelope     `json:"envelope,omitzero"` // zero for a text that needs none
	Size     int64             `json:"size"`
	Digest   quorum.Hash       `json:"digest"`
	Place    quorum.Hash       `json:"place"` // see client.Records.QueueAt
	// Receipts has the absolute path of each recipient's receipt file, if those were asked for.
	Receipts []string `json:"receipts,omitempty"`
	// Told says that a run has ended with its report.
	Told bool `json:"told,omitempty"`

	dir string
}

func (m *mailing) contentFile() string { return filepath.Join(m.dir, "content") }
func (m *mailing) fieldsFile() string  { return filepath.Join(m.dir, "mailing.json") }
func (m *mailing) keyPrefix() string   { return mailingKey + filepath.Base(m.dir) + ":" }

func (m *mailing) key(to client.Identity) string { return m.keyPrefix() + to.String() }

// isLike reports whether two mailings come from the same command, at different times.
func (m *mailing) isLike(other *mailing, independent bool) bool {
	a, b := m.Envelope, other.Envelope
	a.Sent, a.Deadline, b.Sent, b.Deadline = time.Time{}, time.Time{}, time.Time{}, time.Time{}
	if independent {
		a.Group = b.Group
	}
	return a == b && m.Digest == other.Digest && slices.Equal(m.To, other.To)
}

// mailings is the directory of those that are unfinished. Only the holder of the sender's state uses it.
type mailings string

func mailingsIn(state string) mailings { return mailings(filepath.Join(state, "mailings")) }

// draft saves a new mailing's content. The mailing counts only after its commit.
func (all mailings) draft(m *mailing, content io.Reader) error {
	m.Format, m.dir = mailingFormat, filepath.Join(string(all), fmt.Sprintf("%d-%s", time.Now().Unix(), rand.Text()))
	if err := rawio.MakeDir(m.dir, 0o700); err != nil {
		return err
	}
	file, err := rawio.Create(m.contentFile(), 0o600)
	if err != nil {
		return err
	}
	rawio.Inherit(file.Name())
	digest := sha256.New()
	m.Size, err = io.Copy(io.MultiWriter(file, digest), io.LimitReader(content, mail.MaxFile+1))
	if m.Digest = quorum.Hash(digest.Sum(nil)); err == nil && m.Size > mail.MaxFile {
		err = mail.ErrFileTooLarge
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func (m *mailing) commit() error {
	fields, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return node.ReplaceFile(m.fieldsFile(), fields)
}

// remove ends a mailing for good, before it frees the room.
func (m *mailing) remove() error {
	if err := os.Remove(m.fieldsFile()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(rawio.SyncDir(m.dir), os.RemoveAll(m.dir))
}

// load returns the unfinished mailings, oldest first. It deletes drafts.
func (all mailings) load() (unfinished []*mailing, err error) {
	entries, err := os.ReadDir(string(all))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		m := &mailing{dir: filepath.Join(string(all), entry.Name())}
		fields, err := os.ReadFile(m.fieldsFile())
		if !entry.IsDir() || errors.Is(err, os.ErrNotExist) {
			_ = os.RemoveAll(m.dir) // which only saves room
			continue
		}
		if err == nil {
			err = m.parse(fields)
		}
		if err != nil {
			return nil, m.damaged(err)
		}
		unfinished = append(unfinished, m)
	}
	return unfinished, nil
}

func (m *mailing) parse(fields []byte) error {
	switch err := json.Unmarshal(fields, m); {
	case m.Format > mailingFormat:
		return fmt.Errorf("it has format %d, and this build reads %d", m.Format, mailingFormat)
	case err != nil:
		return err
	case m.Format < 1, m.Place == quorum.Hash{}, len(m.Receipts) > 0 && len(m.Receipts) != len(m.To):
		return errors.New("its fields do not fit together")
	}
	return nil
}

func (m *mailing) damaged(err error) error {
	return fail(exitFailure, fmt.Errorf("the message to many in %s cannot be read: %w", m.dir, err),
		"restore that directory, or delete it to give up the recipients that `lanternet sent` does not list")
}

// open returns the content, if that is still what was saved.
func (m *mailing) open() (*os.File, error) {
	file, err := os.Open(m.contentFile())
	if err != nil {
		return nil, m.damaged(err)
	}
	digest := sha256.New()
	size, err := io.Copy(digest, file)
	if err == nil && (size != m.Size || quorum.Hash(digest.Sum(nil)) != m.Digest) {
		err = errors.New("its content has changed")
	}
	if err != nil {
		return nil, errors.Join(m.damaged(err), file.Close())
	}
	return file, nil
}

// releaseRecords lets retention have the records of the mailings that have ended.
func releaseRecords(c *client.Client, unfinished []*mailing) error {
	records, err := c.Records.Keyed()
	var clearing errgroup.Group // so that they share their syncs
	clearing.SetLimit(maxSending)
	for _, r := range records {
		isOf := func(m *mailing) bool { return strings.HasPrefix(r.Key, m.keyPrefix()) }
		if strings.HasPrefix(r.Key, mailingKey) && !slices.ContainsFunc(unfinished, isOf) {
			clearing.Go(func() error { return c.Records.SetKey(r.Serial, "") })
		}
	}
	return errors.Join(err, clearing.Wait())
}
