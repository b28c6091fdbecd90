package mail

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MaxFile is the size of the largest content. Four such files fill a mailbox of the default size.
	MaxFile = 64 << 20
	// MaxSingle is the size of the largest content that shares one message with its envelope.
	MaxSingle = 64_000
	// PartSize is how much of any larger content each message holds. A leader sends each message to its whole
	// section while other mail waits, so a part is half of what would fit.
	PartSize = 32_000

	// MaxGroup is the size of the longest name of a group.
	MaxGroup = 128

	maxEnvelopeText = 255
	// envelopeMark starts every plaintext that has an envelope, and its version follows.
	envelopeMark    = "\x00lanternet/envelope\x00"
	envelopeVersion = "\x01"
)

// ErrFileTooLarge refuses content of over MaxFile bytes.
var ErrFileTooLarge = errors.New("the content is larger than 64 MiB")

// Envelope says what a letter's content is. It travels inside the encryption, and all of it is the sender's word.
// Each field may be zero.
type Envelope struct {
	// Type is a media type, such as application/pdf.
	Type string `json:"type,omitempty"`
	// Name is what the sender calls the content. It may be any text, so it is not safe as a path.
	Name string `json:"name,omitempty"`
	// Sent is the time on the sender's clock.
	Sent time.Time `json:"sent,omitzero"`
	// Answers is the ID of the letter to which this one replies: the hash of that letter's position.
	Answers quorum.Hash `json:"answers,omitzero"`
	// Deadline is the time after which the recipient should not act on the letter. It is delivered all the same.
	Deadline time.Time `json:"deadline,omitzero"`
	// Confirm asks the recipient for a Confirmation.
	Confirm bool `json:"confirm,omitempty"`
	// Size is that of the content, in bytes.
	Size int64 `json:"size,omitempty"`
	// Group frees the letter from its sender's other groups in a work queue. Each group keeps its order.
	Group string `json:"group,omitempty"`
	// Origin is set by a work queue, in its copy of a dead job. A reader clears one that anybody else has set.
	Origin Origin `json:"-"`
}

// The flags of an envelope.
const (
	asksConfirmation = 1 << iota
	hasGroup
	hasOrigin
	allFlags = 1<<iota - 1
)

func (e *Envelope) flags() (flags uint8) {
	if e.Confirm {
		flags |= asksConfirmation
	}
	if e.Group != "" {
		flags |= hasGroup
	}
	if e.Origin != (Origin{}) {
		flags |= hasOrigin
	}
	return flags
}

// Code implements the canonical encoding.
func (e *Envelope) Code(c *wire.Coder) {
	c.String(&e.Type, maxEnvelopeText)
	c.String(&e.Name, maxEnvelopeText)
	c.Require(utf8.ValidString(e.Type) && utf8.ValidString(e.Name), "a type or a name is not UTF-8")
	codeTimeOrZero(c, &e.Sent)
	var answers *quorum.Hash
	if e.Answers != (quorum.Hash{}) {
		answers = &e.Answers
	}
	wire.Optional(c, &answers)
	if c.Reading() && answers != nil {
		c.Require(*answers != quorum.Hash{}, "the ID that is answered is zero")
		e.Answers = *answers
	}
	codeTimeOrZero(c, &e.Deadline)
	flags := e.flags()
	wire.Small(c, &flags, allFlags)
	if c.Reading() {
		e.Confirm = flags&asksConfirmation != 0
	}
	wire.Small(c, &e.Size, MaxFile)
	if flags&hasGroup != 0 {
		c.String(&e.Group, MaxGroup)
		c.Require(e.Group != "" && isGroup(e.Group), "a group is empty, or not text")
	}
	if flags&hasOrigin != 0 {
		e.Origin.Code(c)
	}
}

// isGroup leaves out NUL, which a command's environment cannot hold.
func isGroup(text string) bool {
	return len(text) <= MaxGroup && utf8.ValidString(text) && !strings.Contains(text, "\x00")
}

func codeTimeOrZero(c *wire.Coder, t *time.Time) {
	c.Time(t)
	if c.Reading() && t.UnixMilli() == 0 {
		*t = time.Time{}
	}
}

// Check says why an envelope cannot be sent, if it cannot.
func (e *Envelope) Check() error {
	for _, text := range []string{e.Type, e.Name} {
		if len(text) > maxEnvelopeText || !utf8.ValidString(text) {
			return fmt.Errorf("a type or a name is at most %d bytes of UTF-8, unlike %.40q", maxEnvelopeText, text)
		}
	}
	if !isGroup(e.Group) {
		return fmt.Errorf("a group is at most %d bytes of UTF-8 without NUL, unlike %.40q", MaxGroup, e.Group)
	}
	if e.Origin != (Origin{}) && !e.Origin.isSound() {
		return errors.New("only a work queue sets an origin")
	}
	for _, t := range []time.Time{e.Sent, e.Deadline} {
		if !t.IsZero() && (t.UnixMilli() <= 0 || t.UnixMilli() > wire.LastMillisecond) {
			return fmt.Errorf("the time %v is not between 1970 and 9999", t)
		}
	}
	if e.Size > MaxFile {
		return ErrFileTooLarge
	}
	return nil
}

// Lapsed reports whether the deadline has passed.
func (e *Envelope) Lapsed(now time.Time) bool { return !e.Deadline.IsZero() && now.After(e.Deadline) }

// Parts counts the messages that hold the content. They follow each other in one stream.
func (e *Envelope) Parts() int {
	if e.Size <= MaxSingle {
		return 1
	}
	return int((e.Size + PartSize - 1) / PartSize)
}

// Extent returns which bytes of the content a part holds.
func (e *Envelope) Extent(index int) (offset int64, size int) {
	offset = int64(index) * PartSize
	if index < e.Parts()-1 {
		return offset, PartSize
	}
	return offset, int(e.Size - offset)
}

// Part is the plaintext of one message with an envelope.
type Part struct {
	Envelope Envelope
	Index    int
	Bytes    []byte // as many as Envelope.Extent says
}

// Code implements the canonical encoding.
func (p *Part) Code(c *wire.Coder) {
	p.Envelope.Code(c)
	wire.Small(c, &p.Index, p.Envelope.Parts()-1)
	c.Bytes(&p.Bytes, MaxSingle)
	_, size := p.Envelope.Extent(p.Index)
	c.Require(len(p.Bytes) == size, "a part has the wrong size")
}

// Plaintext returns what ParsePart reads.
func (p *Part) Plaintext() []byte { return wire.Join([]byte(envelopeMark+envelopeVersion), p) }

// ParsePart reads a plaintext that has a sound envelope of this version. Any other plaintext is content as it is.
func ParsePart(plaintext []byte) (p Part, ok bool) {
	coded, ok := bytes.CutPrefix(plaintext, []byte(envelopeMark+envelopeVersion))
	ok = ok && wire.Decode(coded, &p) == nil
	return p, ok
}

// NeedsEnvelope reports whether content starts as an envelope does. It arrives unchanged only inside another.
func NeedsEnvelope(content []byte) bool { return bytes.HasPrefix(content, []byte(envelopeMark)) }
