package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A file's parts stay in the mailbox until its letter is acknowledged, so a reader may be killed or lose its disk at
// any time. That also bounds the unfinished files by the mailbox, but for those that have been discarded from it.
// Those are dropped each time that siftParts more have come, if a quorum answers within siftTime.
const (
	siftParts = 4 * mail.MaxFile / mail.PartSize
	siftTime  = 10 * time.Second
)

// assembler turns the messages with one Proof into letters. The client's reading guards it.
type assembler struct {
	proof      Proof
	c          *Client
	endings    *endings
	unfinished map[mail.Stream]*incoming
	missed     map[Identity]uint64 // that parts have reported, until the sender's next letter
	lost       map[Identity]uint64 // likewise
	taken      int                 // parts, since the unfinished files were sifted
}

// incoming is a file of which the first parts have come.
type incoming struct {
	envelope mail.Envelope
	stream   mail.Stream // in which it began
	after    mail.Position
	first    int // the index of its first part, which is 0 unless that follows a gap
	last     mail.Position
	content  *spooled
	bound    []clientcore.Bind
}

func newAssemblers(c *Client) map[Proof]*assembler {
	assemblers, endings := map[Proof]*assembler{}, openEndings(c)
	for _, proof := range []Proof{BySection, BySender} {
		assemblers[proof] = &assembler{
			proof: proof, c: c, endings: endings,
			unfinished: map[mail.Stream]*incoming{}, missed: map[Identity]uint64{}, lost: map[Identity]uint64{},
		}
	}
	return assemblers
}

// spoolDir prefers any client's directory to the system's temporary one, which a container may lack.
func (c *Config) spoolDir() string {
	if c.Dir == "" && c.Beside != nil {
		return c.Beside.config.spoolDir()
	}
	return c.Dir
}

// ID names the letter. It is also the hash in its receipt, and the Answers of its replies.
func (l *Letter) ID() quorum.Hash { return l.Position.Hash }

// Content returns a new reader of the letter's content, whether that is in Payload or on disk.
func (l *Letter) Content() *io.SectionReader {
	if l.spooled != nil {
		return io.NewSectionReader(l.spooled, 0, l.Size)
	}
	return io.NewSectionReader(bytes.NewReader(l.Payload), 0, int64(len(l.Payload)))
}

// load puts a file in its letter's Payload, unless the application takes it on disk.
func (c *Client) load(l *Letter) error {
	if l.spooled == nil || c.config.FilesOnDisk {
		return nil
	}
	l.Payload = make([]byte, l.Size)
	_, err := io.ReadFull(l.Content(), l.Payload)
	l.spooled = nil
	return err
}

// open takes a message out of its envelope, if it has one, and reports whether it is now a whole letter.
func (a *assembler) open(ctx context.Context, l *Letter) (whole bool, err error) {
	stream := l.Message.Stream
	part, enveloped := mail.ParsePart(l.Payload)
	if enveloped && part.Index > 0 && a.unfinished[stream] == nil {
		a.crossGap(&l.Message, &part)
	}
	if f := a.unfinished[stream]; f != nil && (!enveloped || !f.goesOnWith(&l.Message, &part)) {
		a.drop(stream)
	}
	if part.Index > 0 && a.proof == BySender && a.unfinished[stream] == nil {
		a.takeOver(&l.Message, &part)
	}
	if enveloped {
		l.Envelope, l.Payload = part.Envelope, part.Bytes
	}
	l.Missed, l.Lost = l.Missed+a.missed[l.From], l.Lost+a.lost[l.From]
	delete(a.missed, l.From)
	delete(a.lost, l.From)
	if l.Parts() == 1 {
		return true, nil
	}
	if err := a.add(ctx, l, &part); err != nil {
		// The part will not come again to this client, whose acknowledgements could then drop the file.
		err = fmt.Errorf("keeping a file that is being read: %w", err)
		a.c.halt(err)
		return false, err
	}
	whole = part.Index == l.Parts()-1 || len(l.beforeGaps) > 0
	if !whole && l.Missed+l.Lost > 0 {
		a.missed[l.From], a.lost[l.From] = l.Missed, l.Lost
	}
	return whole, nil
}

// next returns the index of the part that is to come.
func (f *incoming) next() int { return f.first + f.content.parts() }

func (f *incoming) goesOnWith(m *mail.Message, part *mail.Part) bool {
	follows := m.Stream.Base.Number+m.After.Number == f.stream.Base.Number+f.after.Number+uint64(f.content.parts())
	return part.Envelope == f.envelope && part.Index == f.next() && follows
}

// crossGap lets a file go on under another of its stream's names, if a gap has divided the file and has been filled.
func (a *assembler) crossGap(m *mail.Message, part *mail.Part) {
	for stream, f := range a.unfinished {
		if stream.Original() == m.Stream.Original() && f.goesOnWith(m, part) {
			delete(a.unfinished, stream)
			a.unfinished[m.Stream] = f
			a.bind(f, m.Stream, m.After, part.Envelope.Parts()-part.Index)
			return
		}
	}
}

// takeOver lets a salvage finish a file that the section has begun to serve, since it skips what has been yielded.
// The section's file stays as it is, for when the section serves again.
func (a *assembler) takeOver(m *mail.Message, part *mail.Part) {
	for stream, f := range a.c.assemblers[BySection].unfinished {
		if stream.Original() == m.Stream.Original() && f.goesOnWith(m, part) {
			a.unfinished[m.Stream] = &incoming{
				envelope: f.envelope, stream: f.stream, after: f.after, first: f.first, content: f.content.branch(),
			}
			return
		}
	}
}

// add takes a part of a file. The letter of the last part gets the content.
func (a *assembler) add(ctx context.Context, l *Letter, part *mail.Part) error {
	stream, after := l.Message.Stream, l.Message.After
	followsGap := stream.IsSequel() && after.Number == 0 && a.unfinished[stream] == nil
	if part.Index == 0 || followsGap {
		a.sift(ctx)
		f := &incoming{envelope: part.Envelope, stream: stream, after: after, content: a.c.spool.newContent()}
		f.first, a.unfinished[stream] = part.Index, f
		a.bind(f, stream, after, l.Parts()-part.Index)
	}
	l.Payload = nil
	f := a.unfinished[stream]
	if f == nil {
		l.Incomplete = true
		return nil
	}
	a.taken++
	if err := f.content.add(part.Bytes); err != nil {
		return err
	}
	if report := a.c.config.Receiving; report != nil {
		report(l.From, f.envelope, min(int64(f.next())*mail.PartSize, l.Size))
	}
	f.last = l.Position
	if f.next() < l.Parts() {
		return a.rejoin(l, stream)
	}
	return a.finish(l, stream)
}

// finish is for a stream's file whose last part has come.
func (a *assembler) finish(l *Letter, stream mail.Stream) error {
	f := a.unfinished[stream]
	delete(a.unfinished, stream)
	a.unbind(f.bound[:max(len(f.bound)-1, 0)]) // the last part is in none of those streams
	l.Incomplete = f.first > 0
	switch {
	case l.Incomplete && a.proof == BySection:
		return a.keepEnding(l, f)
	case l.Incomplete:
		return nil
	}
	l.spooled = f.content
	return a.c.load(l)
}

// bind keeps the acknowledgement of another letter of the sender's from covering only some parts of a file.
func (a *assembler) bind(f *incoming, stream mail.Stream, after mail.Position, parts int) {
	if a.proof == BySection && a.c.config.Reader != Onlooker {
		bind := clientcore.Bind{Identity: &a.c.identity, Stream: stream, After: after, Count: uint64(parts)}
		f.bound = append(f.bound, bind)
		a.c.driver.step(bind)
	}
}

func (a *assembler) unbind(bound []clientcore.Bind) {
	for _, bind := range bound {
		bind.Count = 0
		a.c.driver.step(bind)
	}
}

// drop forgets a file that will never be finished.
func (a *assembler) drop(stream mail.Stream) {
	a.unbind(a.unfinished[stream].bound)
	delete(a.unfinished, stream)
}

func (a *assembler) sift(ctx context.Context) {
	if a.taken < siftParts {
		return
	}
	a.taken = 0
	ctx, cancel := context.WithTimeout(ctx, siftTime)
	defer cancel()
	gone, _ := a.c.Acknowledged(ctx, slices.Collect(maps.Keys(a.unfinished))) // it is asked again about the rest
	for stream, number := range gone {
		if number > a.unfinished[stream].after.Number {
			a.drop(stream)
		}
	}
}
