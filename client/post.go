package client

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/steadyfile"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// tablePost has, by salt, each letter with an envelope that has not ended.
const tablePost = 'E'

// ErrFileChanged refuses content that is a file to which another program is writing. Nothing is saved or sent.
var ErrFileChanged = steadyfile.ErrChanged

// Post is Send for a letter with an envelope, whose content may be a whole file of up to mail.MaxFile bytes. It sets
// the envelope's Size, and its Sent unless that is given. Larger content fails with mail.ErrFileTooLarge.
// An *os.File fails with ErrFileChanged if it changes while it is read, or within 100 ms of its last change.
//
// A file is copied to the client's directory before Post returns, and goes on from where it was after a crash. It has
// one receipt, and arrives as one letter. Until it has ended, Send and Post to the same recipient wait.
// No part is signed from a copy that has changed: the client stops, or does not open, with ErrDamaged.
func (c *Client) Post(ctx context.Context, to Identity, envelope mail.Envelope, content io.Reader) (*Sending, error) {
	return saved(c.QueuePost(ctx, to, envelope, content))
}

// QueuePost is to Post what Queue is to Send.
func (c *Client) QueuePost(ctx context.Context, to Identity, e mail.Envelope, content io.Reader) (*Sending, error) {
	return c.Records.QueuePost(ctx, "", to, e, content)
}

func (sd *sender) queuePost(
	ctx context.Context, at seat, to Identity, e mail.Envelope, content io.Reader,
) (*Sending, error) {
	kept, err := sd.copyContent(at.copyName(), &e, content)
	if err != nil {
		return nil, err
	}
	defer kept.release(false)
	return sd.queueCopy(ctx, at, to, e, kept)
}

// copyContent sets the envelope's Size. The caller releases the copy.
func (sd *sender) copyContent(name uint64, e *mail.Envelope, content io.Reader) (kept *fileCopy, err error) {
	if err := e.Check(); err != nil {
		return nil, err
	}
	kept = newCopy(sd.c.config.Dir, name)
	if e.Size, err = kept.write(steadyfile.Reader(content)); err == nil {
		err = e.Check()
	}
	if err != nil {
		kept.release(false)
		return nil, err
	}
	return kept, nil
}

// queueCopy queues a letter's first part.
func (sd *sender) queueCopy(ctx context.Context, at seat, to Identity, e mail.Envelope, kept *fileCopy) (*Sending, error) {
	c := sd.c
	p := &post{c: c, to: to, opening: Opening{Salt: at.salt, Envelope: &e}, copy: kept}
	if !c.config.Raw || e.Origin != (mail.Origin{}) { // a copy of a job is as secret as the job
		p.opening.Seed = new(postSeed(c.config.Network, c.config.Secret, to.Address(), p.opening.Salt))
	}
	d, err := p.draft(0)
	if err != nil {
		return nil, err
	}
	d.seat = at
	return sd.queue(ctx, to, d)
}

// post is a letter with an envelope, on its way. Once its first part is queued, the driver's lock guards it.
type post struct {
	c       *Client
	to      Identity
	opening Opening
	stream  mail.Stream // of its first part
	first   uint64      // the Sending.Number of that part

	copy    *fileCopy
	sending *Sending // that the application holds, and that stands in the queue for the last part
	locked  bool     // the recipient's devices cannot open some part
	transfer
}

func (p *post) code(c *wire.Coder) {
	p.codeLetter(c)
	if c.Reading() {
		p.copy = new(fileCopy)
	}
	wire.List(c, &p.copy.sums, maxFileParts)
	if c.Reading() && c.Remaining() == 0 { // before format 8
		p.copy.name = p.opening.Salt
	} else {
		c.Uint(&p.copy.name)
	}
}

func (p *post) codeLetter(c *wire.Coder) {
	c.Fixed(p.to[:])
	(*codedOpening)(&p.opening).Code(c)
	wire.Optional(c, &p.opening.Envelope)
	c.Require(p.opening.Envelope != nil, "the envelope is missing")
	p.stream.Code(c)
	c.Uint(&p.first)
}

func (p *post) parts() int { return p.opening.Envelope.Parts() }

func (p *post) last() uint64 { return p.first + uint64(p.parts()) - 1 }

// save has the post's record written, or deleted if value is nil, together with the machine's next records.
func (p *post) save(value []byte) {
	if p.c.config.Dir != "" {
		key := binary.BigEndian.AppendUint64([]byte{tablePost}, p.opening.Salt)
		p.c.store.attach(clientcore.Record{Key: key, Value: value})
	}
}

// draft returns a part, ready to be signed. Its bytes depend only on the post's record, its content and its place.
func (p *post) draft(index int) (draft, error) {
	plaintext := p.copy.first
	if index > 0 || plaintext == nil {
		part, err := p.copy.part(p.opening.Envelope, index)
		if err != nil {
			return draft{}, err
		}
		plaintext = part.Plaintext()
	}
	payloadAt := func(stream mail.Stream, after mail.Position) ([]byte, *quorum.Hash, error) {
		if index > 0 && (stream != p.stream || after.Number != p.opening.After.Number+uint64(index)) {
			return nil, nil, errAbandoned
		}
		payload, err := p.opening.payload(p.c.config.Network, p.to, stream, after, plaintext)
		return payload, p.opening.Seed, err
	}
	return draft{
		payloadAt: payloadAt, plaintext: plaintext, to: p.to, seat: seat{salt: p.opening.Salt}, post: p, continues: index > 0,
	}, nil
}

// enqueue notes a part that is about to be submitted, and returns what stands for it in the queue.
func (p *post) enqueue(o *outgoing, part *Sending) *Sending {
	if p.sending == nil {
		p.first = part.Number
		p.settle(&part.Message)
		p.begin(o)
	}
	return p.adopt(part)
}

// settle saves the place of the first part, which may move until it is delivered.
func (p *post) settle(first *mail.Message) {
	p.stream, p.opening.After = first.Stream, first.After
	p.save(wire.Encode(wire.Func(p.code)))
}

// begin makes what the application holds, and starts the transfer of a file.
func (p *post) begin(o *outgoing) {
	first := mail.Message{Stream: p.stream, After: p.opening.After, Salt: p.opening.Salt}
	p.sending = o.newSending(clientcore.Signed{Message: first}, first.Content())
	p.sending.Number, p.sending.post, p.sending.to = p.last(), p, p.to
	if p.parts() > 1 {
		p.startTransfer(o)
	}
}

func (p *post) adopt(part *Sending) *Sending {
	s := p.sending
	part.post = p
	s.current, s.digest = part.current, part.digest
	if p.parts() == 1 {
		s.Message, s.Position = part.Message, part.Position
	} else if part.Number == p.first {
		s.Message.Rank = part.Message.Rank
	}
	if part.Number == s.Number {
		return s
	}
	return part
}

// ended takes a part that has left the queue, and reports whether that ends the letter.
func (p *post) ended(o *outgoing, part *Sending) bool {
	if p.parts() > 1 && o.file != p {
		return false // an earlier part has failed
	}
	if part.Number == p.first {
		p.settle(&part.current.Message)
	}
	if part.err == nil && part != p.sending {
		p.delivered++
		return false
	}
	p.end(o, part.err)
	return true
}

func (p *post) end(o *outgoing, err error) {
	p.save(nil)
	p.sending.err = err
	if err == nil {
		p.delivered, p.sending.delivery.Opening = p.parts(), &p.opening
	}
	if o.file == p {
		o.file = nil
	}
}

// restorePosts gives the restored messages their envelopes, and goes on with the files.
func (sd *sender) restorePosts(saved []clientcore.Record) (err error) {
	c := sd.c
	posts, copies := map[uint64]*post{}, map[string]*fileCopy{}
	defer func() {
		for _, kept := range copies {
			kept.release(err != nil)
		}
	}()
	for _, r := range saved {
		if r.Key[0] != tablePost {
			continue
		}
		p := &post{c: c}
		if err := wire.Decode(r.Value, wire.Func(p.code)); err != nil {
			return err
		}
		if posts[p.opening.Salt] = p; p.parts() == 1 {
			continue
		}
		if err := p.restoreCopy(copies); err != nil {
			return err
		}
		if err := p.resumeTransfer(); err != nil {
			return err
		}
	}
	for _, latest := range sd.streams {
		for _, o := range latest.all() {
			o.adoptParts(posts)
			if o.file == nil && o.stream.AwaitsParts() {
				c.driver.machine.Step(time.Now(), clientcore.EndFile{Stream: o.stream})
			}
		}
	}
	if c.config.Dir != "" {
		sweepCopies(c.config.Dir, copies)
	}
	return nil
}

func (o *outgoing) adoptParts(posts map[uint64]*post) {
	for i, part := range o.queue {
		if p := posts[part.Message.Salt]; p != nil && part.Number >= p.first { // format 7 could save one place twice
			if p.sending == nil {
				p.begin(o)
			}
			o.queue[i] = p.adopt(part)
		}
	}
}
