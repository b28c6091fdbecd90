package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// envelopeParameters each give a message an envelope, with which its content may be a whole file.
var envelopeParameters = []string{"type", "name", "answers", "deadline", "confirm", "group"}

var errEmptyGroup = badRequest("the group is empty: give it a name, or leave it out")

// readEnvelope returns the envelope that a query asks for, or nil.
func readEnvelope(query url.Values) (e *mail.Envelope, err error) {
	if !slices.ContainsFunc(envelopeParameters, query.Has) {
		return nil, nil
	}
	e = &mail.Envelope{Type: restorePlus(query.Get("type")), Name: query.Get("name"), Group: query.Get("group")}
	if query.Has("group") && e.Group == "" {
		return nil, errEmptyGroup
	}
	if query.Has("answers") && e.Answers.UnmarshalText([]byte(query.Get("answers"))) != nil {
		return nil, badRequest("answers is not the ID of a message, which has 64 hexadecimal digits")
	}
	if e.Deadline, err = timeIn(query, "deadline"); err != nil {
		return nil, err
	}
	if e.Confirm, err = strconv.ParseBool(query.Get("confirm")); err != nil && query.Has("confirm") {
		return nil, badRequest("confirm is %q, and neither true nor false", query.Get("confirm"))
	}
	if err := e.Check(); err != nil {
		return nil, badRequest("%w", err)
	}
	return e, nil
}

// subtype matches the start of a media type, with a space wherever that may have a plus.
var subtype = regexp.MustCompile(`^[\w.+-]+/[\w.+-]+( [\w.+-]+)+`)

// restorePlus undoes the reading of a plus as a space in a type such as image/svg+xml, where no space can be.
func restorePlus(mediaType string) string {
	return subtype.ReplaceAllStringFunc(mediaType, func(s string) string { return strings.ReplaceAll(s, " ", "+") })
}

// spaced is a message as the release 252d2197 read it: with a space for each plus that was not encoded in its type.
// The journal or the log may have its key with that digest.
type spaced struct {
	Type   string
	Digest quorum.Hash
}

// bodies is the directory that has the contents of the pending records, if they are too large for the journal.
type bodies string

func (s *sender) bodies() bodies { return bodies(filepath.Join(s.config.Client.Dir, "bodies")) }

func (b bodies) path(name string) string { return filepath.Join(string(b), name) }

// newDigest returns a hash that lacks only a record's content. It has the envelope as the caller gave it, so that a
// repeat has the same digest.
func newDigest(e *mail.Envelope) hash.Hash {
	digest := sha256.New()
	if e != nil {
		given := *e
		given.Sent, given.Size = time.Time{}, 0
		digest.Write(wire.Encode(&given))
	}
	return digest
}

var errBodyLost = errors.New("the gateway's state is from a backup that lacks the content, or is damaged; post it again")

// open returns a record's body, if that is what was posted. A backup may have a part of it, or none.
func (b bodies) open(r *record) (*os.File, error) {
	body, err := os.Open(b.path(r.Body))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errBodyLost
	} else if err != nil {
		return nil, err
	}
	digest := newDigest(r.Envelope)
	_, err = io.Copy(digest, io.NewSectionReader(body, 0, mail.MaxFile+1))
	if err == nil && quorum.Hash(digest.Sum(nil)) != r.Digest {
		err = errBodyLost
	}
	if err != nil {
		return nil, errors.Join(err, body.Close())
	}
	return body, nil
}

// fill gives a record its content and its digest, and returns the content's size.
func (b bodies) fill(r *record, content io.Reader) (size int64, err error) {
	digest := newDigest(r.Envelope)
	content = io.TeeReader(content, digest)
	if r.Spaced != nil {
		e := *r.Envelope
		e.Type = r.Spaced.Type
		second := newDigest(&e)
		content = io.TeeReader(content, second)
		defer func() { r.Spaced.Digest = quorum.Hash(second.Sum(nil)) }()
	}
	r.Content, err = io.ReadAll(io.LimitReader(content, mail.MaxPayload))
	size = int64(len(r.Content))
	if err == nil && size == mail.MaxPayload {
		size, err = b.write(r, io.MultiReader(bytes.NewReader(r.Content), content))
	}
	r.Digest = quorum.Hash(digest.Sum(nil))
	if r.Envelope != nil {
		r.Envelope.Sent, r.Envelope.Size = chain.Millis(time.Now()), size
		r.Envelope.Deadline = r.Envelope.Deadline.UTC() // JSON reads zones that it cannot write
	}
	return size, err
}

func (b bodies) write(r *record, content io.Reader) (int64, error) {
	dir := string(b)
	if err := rawio.MakeDir(dir, 0o700); err != nil {
		return 0, err
	}
	file, err := rawio.CreateTemp(dir, "")
	if err != nil {
		return 0, err
	}
	rawio.Inherit(file.Name())
	r.Content, r.Body = nil, filepath.Base(file.Name())
	size, err := io.Copy(file, content)
	return size, errors.Join(err, file.Sync(), file.Close(), rawio.SyncDir(dir), rawio.SyncDir(filepath.Dir(dir)))
}

// sweep removes the bodies that no pending record has.
func (b bodies) sweep(pending []*record) {
	needed := map[string]bool{}
	for _, r := range pending {
		needed[r.Body] = true
	}
	entries, _ := os.ReadDir(string(b)) // with no directory there are none
	for _, entry := range entries {
		if !needed[entry.Name()] {
			_ = os.Remove(b.path(entry.Name())) // which only saves room
		}
	}
}

// dropBody removes a body, unless the key's record is pending with it. One that is left is swept at the next start.
func (s *sender) dropBody(key, body string) {
	if body == "" {
		return
	}
	r, err := s.journal.get(key)
	gone := errors.Is(err, errNoSuchKey) || errors.Is(err, errSpent)
	if gone || err == nil && r.Body != body {
		_ = os.Remove(s.bodies().path(body))
	}
}

// mend sees to it that the client has a restored file's content. A backup may have only the body, or only that copy.
func (s *sender) mend(r *record, sending *client.Sending) error {
	flaw := sending.Intact()
	if flaw == nil {
		return nil
	}
	if r.Body == "" {
		return sending.Mend(bytes.NewReader(r.Content))
	}
	body, err := s.bodies().open(r)
	if errors.Is(err, errBodyLost) {
		return flaw
	} else if err != nil {
		return err
	}
	defer body.Close()
	return sending.Mend(body)
}

// queue gives the client a record's message.
func (s *sender) queue(ctx context.Context, r *record) (*client.Sending, error) {
	switch {
	case r.Envelope == nil:
		return s.client.Records.Queue(ctx, r.Key, r.To, r.Content)
	case r.Body == "":
		return s.client.Records.QueuePost(ctx, r.Key, r.To, *r.Envelope, bytes.NewReader(r.Content))
	}
	body, err := s.bodies().open(r)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	// The digest has been checked, so the client need not watch the file for a writer.
	return s.client.Records.QueuePost(ctx, r.Key, r.To, *r.Envelope, struct{ io.Reader }{body})
}
