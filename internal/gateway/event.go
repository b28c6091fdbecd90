package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Event is a letter as a program gets it.
type Event struct {
	ID        quorum.Hash     `json:"id"`
	From      client.Identity `json:"from"`
	Proof     string          `json:"proof"`
	Stream    string          `json:"stream"`
	Number    uint64          `json:"number"`
	Missed    uint64          `json:"missed,omitempty"`
	Lost      uint64          `json:"lost,omitempty"` // so many directly before it are missing, and may come late
	Late      bool            `json:"late,omitempty"`
	Unchecked bool            `json:"unchecked,omitempty"` // it may be a repeat, or out of order
	Encrypted bool            `json:"encrypted"`
	mail.Envelope
	Attempt    int       `json:"attempt,omitempty"` // if the letter is a job that is lent
	Dead       *Death    `json:"dead,omitempty"`    // if it is on the dead list, or has been
	Lapsed     bool      `json:"lapsed,omitempty"`
	Incomplete bool      `json:"incomplete,omitempty"`
	Confirmed  time.Time `json:"confirmed,omitzero"` // if the letter is a confirmation
	Payload    []byte    `json:"payload,omitzero"`   // nil for a file that is on disk
	Text       string    `json:"text,omitempty"`     // the payload again, if it is UTF-8
}

// Death is a job's latest. It names the job, since a reader that is no queue gets a retried job from its own identity.
type Death struct {
	ID       quorum.Hash     `json:"id"`
	From     client.Identity `json:"from"`
	At       time.Time       `json:"at"`
	Attempts int             `json:"attempts"`
	Reason   string          `json:"reason,omitempty"`
	Times    int             `json:"times"`
}

// EventOf describes a letter at the time when it is handed out.
func EventOf(l *client.Letter, now time.Time) Event {
	e := Event{
		ID: l.ID(), From: l.From, Proof: l.Proof.String(), Stream: hex.EncodeToString(l.Message.Stream.Nonce[:]),
		Number: l.Message.Stream.OriginalPosition(l.Position).Number,
		Missed: l.Missed, Lost: l.Lost, Late: l.Late, Unchecked: l.Unchecked, Encrypted: l.Encrypted,
		Envelope: l.Envelope, Lapsed: l.Lapsed(now), Incomplete: l.Incomplete,
	}
	if o := l.Origin; o != (mail.Origin{}) {
		e.Dead = &Death{o.ID, client.Identity(o.From), o.Died, o.Attempts, o.Reason, o.Deaths}
	}
	if l.Confirmation != nil {
		e.Confirmed = l.Confirmation.Time
	}
	if l.Content().Size() == int64(len(l.Payload)) {
		e.Payload = append([]byte{}, l.Payload...)
	}
	if utf8.Valid(l.Payload) {
		e.Text = string(l.Payload)
	}
	return e
}

// encodeLetter returns a letter's event as JSON, and the size of that. A file is read from disk as the JSON is.
func encodeLetter(letter *client.Letter, now time.Time) (io.Reader, int64, error) {
	return encodeJob(&client.Job{Letter: *letter}, now)
}

// encodeJob is encodeLetter with the job's attempt.
func encodeJob(job *client.Job, now time.Time) (io.Reader, int64, error) {
	letter := &job.Letter
	e := EventOf(letter, now)
	e.Attempt = job.Attempt
	encoded, err := json.Marshal(e)
	if err != nil || e.Payload != nil {
		return bytes.NewReader(encoded), int64(len(encoded)), err
	}
	const end = `"}`
	start, content := append(encoded[:len(encoded)-1], `,"payload":"`...), letter.Content()
	size := len(start) + base64.StdEncoding.EncodedLen(int(content.Size())) + len(end)
	return io.MultiReader(bytes.NewReader(start), &base64Reader{from: content}, strings.NewReader(end)),
		int64(size), nil
}

// base64Reader encodes what it reads.
type base64Reader struct {
	from    io.Reader
	piece   [3 << 13]byte // a multiple of three needs no padding
	encoded bytes.Reader
}

func (r *base64Reader) Read(p []byte) (int, error) {
	if r.encoded.Len() == 0 {
		n, err := io.ReadFull(r.from, r.piece[:])
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return 0, err
		}
		r.encoded.Reset(base64.StdEncoding.AppendEncode(nil, r.piece[:n]))
	}
	return r.encoded.Read(p)
}
