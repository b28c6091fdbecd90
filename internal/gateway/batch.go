package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const maxBatch, maxBatchBytes = 1000, 16 << 20

// batched is one message of a batch, as its caller gives it.
type batched struct {
	Key      string       `json:"key"`
	To       string       `json:"to"`
	Payload  []byte       `json:"payload"`
	Text     *string      `json:"text"`
	Type     *string      `json:"type"`
	Name     *string      `json:"name"`
	Answers  *quorum.Hash `json:"answers"`
	Deadline *time.Time   `json:"deadline"`
	Confirm  *bool        `json:"confirm"`
	Group    *string      `json:"group"`
}

// result is what a POST of one message of a batch would have been answered.
type result struct {
	Status int `json:"status"`
	message
	Error string `json:"error,omitempty"`
}

// given returns an optional field's value, and notes that there is one.
func given[T any](field *T, found *bool) (value T) {
	if field != nil {
		value, *found = *field, true
	}
	return value
}

// record returns the same record as a POST of this one message does, so that either can repeat the other.
func (b *batched) record(large bodies) (r *record, err error) {
	r = &record{Key: b.Key, State: pending}
	if !validKey.MatchString(b.Key) {
		return nil, badRequest("give a key %s", keyRule)
	}
	if r.To, err = client.ParseIdentity(b.To); err != nil {
		return nil, badRequest("to: %w", err)
	}
	content := b.Payload
	if (content == nil) == (b.Text == nil) {
		return nil, badRequest("give either text, or payload in base64")
	} else if b.Text != nil {
		content = []byte(*b.Text)
	}
	if len(content) > client.MaxPlaintext {
		err := fmt.Errorf("in a batch a message has at most %d bytes", client.MaxPlaintext)
		return nil, problem{err, http.StatusRequestEntityTooLarge}
	}
	if b.Group != nil && *b.Group == "" {
		return nil, errEmptyGroup
	}
	var found bool
	envelope := &mail.Envelope{
		Type: given(b.Type, &found), Name: given(b.Name, &found), Answers: given(b.Answers, &found),
		Deadline: given(b.Deadline, &found), Confirm: given(b.Confirm, &found), Group: given(b.Group, &found),
	}
	if found {
		if err := envelope.Check(); err != nil {
			return nil, badRequest("%w", err)
		}
		r.Envelope = envelope
	}
	_, err = large.fill(r, bytes.NewReader(content)) // it is too small to get a body on disk
	return r, err
}

// readBatch returns a batch's records, unless any of them is malformed.
func readBatch(w http.ResponseWriter, r *http.Request, large bodies) ([]*record, error) {
	if r.Header.Get("Content-Encoding") != "" {
		return nil, problem{errors.New("a batch takes no Content-Encoding"), http.StatusUnsupportedMediaType}
	}
	const limits = "a batch has at most %d messages and %d bytes"
	tooLarge := problem{fmt.Errorf(limits, maxBatch, maxBatchBytes), http.StatusRequestEntityTooLarge}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBatchBytes))
	switch {
	case errors.As(err, new(*http.MaxBytesError)):
		return nil, tooLarge
	case err != nil:
		return nil, badRequest("the body is not whole: %w", err)
	case !utf8.Valid(body): // the decoder would change such a text, and say nothing
		return nil, badRequest("the body is not UTF-8")
	}
	var batch []batched
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\uFEFF"))))
	if start, _ := decoder.Token(); start != json.Delim('[') {
		return nil, badRequest("the body is not a JSON array of messages")
	}
	for decoder.More() {
		if len(batch) == maxBatch {
			return nil, tooLarge
		}
		batch = append(batch, batched{})
		if err := decodeStrictly(decoder, &batch[len(batch)-1]); err != nil {
			return nil, badRequest("message %d: %w", len(batch), err)
		}
	}
	end, _ := decoder.Token()
	if _, err := decoder.Token(); end != json.Delim(']') || !errors.Is(err, io.EOF) {
		return nil, badRequest("the body does not end with its array")
	}
	records, keys := make([]*record, len(batch)), map[string]bool{}
	for i, b := range batch {
		if records[i], err = b.record(large); err != nil {
			return nil, fmt.Errorf("message %d: %w", i+1, err)
		}
		if keys[b.Key] {
			return nil, badRequest("message %d: the batch has the key %s twice", i+1, b.Key)
		}
		keys[b.Key] = true
	}
	return records, nil
}

func (g *Gateway) serveBatch(w http.ResponseWriter, r *http.Request) error {
	patience, cancel, err := waiting(r)
	if err != nil {
		return err
	}
	defer cancel()
	records, err := readBatch(w, r, g.sender.bodies())
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	looking, done := g.whileLogReadable(r.Context(), patience)
	defer done()
	g.keys.freshen(looking, patience)
	attempts := g.sender.prepareAll(looking, records)
	places := map[client.Identity][]int{}
	for i, a := range attempts {
		if a.err != nil && !a.isNew() && !errors.Is(a.err, errSpent) {
			return a.err // later messages must not overtake this one
		}
		places[a.posted.To] = append(places[a.posted.To], i)
	}
	results := make([]result, len(records))
	for _, line := range places {
		group.Go(func() {
			var unsettled []*record // a pending one too, since the call that has begun it may yet refuse it
			ahead := map[string]bool{}
			for _, i := range line {
				g.sender.admitRepeat(&attempts[i], ahead)
				if a := &attempts[i]; a.isNew() || a.isPending() {
					unsettled, ahead[a.posted.Key] = append(unsettled, a.posted), true
				}
			}
			err := g.sender.submit(unsettled...)
			for _, i := range line {
				if err != nil {
					attempts[i].err = err
				}
				group.Go(func() { results[i] = g.resultOf(looking, patience, &attempts[i]) })
			}
		})
	}
	group.Wait()
	if err := context.Cause(r.Context()); err != nil {
		return err
	}
	reply(w, http.StatusOK, results)
	return nil
}

func (g *Gateway) resultOf(ctx, patience context.Context, a *attempt) result {
	kept, err := g.sender.conclude(ctx, patience, a)
	if err != nil {
		return result{statusOf(err), message{Key: a.posted.Key, To: a.posted.To}, err.Error()}
	}
	status, told := g.describe(patience, kept)
	return result{Status: status, message: told}
}
