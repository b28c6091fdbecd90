package clientcore

import (
	"io"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A rollback can leave a gap in a file. The parts behind the gap leave the mailbox with the next acknowledgement in
// their stream, and the lost parts may return after that. So the reader keeps the former itself.

// Ending is the parts of a file from the start of a sequel on.
type Ending struct {
	Last    mail.Message
	Content []byte
}

// Code implements the canonical encoding.
func (e *Ending) Code(c *wire.Coder) {
	e.Last.Code(c)
	c.Bytes(&e.Content, mail.MaxFile)
}

// rejoin finishes a file whose gap has been filled, if its ending was kept and will not be served again.
// The letter becomes that of the file's last part.
func (a *assembler) rejoin(l *Letter, stream mail.Stream) error {
	f := a.unfinished[stream]
	e, err := a.host.EndingAfter(f.last.Hash)
	if e == nil || err != nil || !a.host.HasYielded(e.Last.Stream, e.Last.Number()) {
		return err
	}
	if int64(f.next())*mail.PartSize+int64(len(e.Content)) != f.envelope.Size {
		return nil // the sender has not sent one file
	}
	for part := range slices.Chunk(e.Content, mail.PartSize) {
		if err := f.content.Add(part); err != nil {
			return err
		}
	}
	if last := len(f.bound) - 1; last >= 0 {
		f.bound[last].Count = f.last.Number - f.bound[last].After.Number
		a.host.Step(f.bound[last])
	}
	if l.Message.Stream == stream {
		l.Skips = nil // they are of that stream
	}
	l.Envelope, l.Message, l.Position = f.envelope, e.Last, e.Last.Position(a.network)
	l.Late, l.BeforeGaps = true, append(l.BeforeGaps, StreamEnd{stream, f.last})
	return a.finish(l, stream)
}

// keepEnding is for the last part of a file that has come only from a gap on.
func (a *assembler) keepEnding(l *Letter, f *incoming) error {
	content, err := io.ReadAll(io.NewSectionReader(f.content, 0, l.Envelope.Size-int64(f.first)*mail.PartSize))
	if err != nil {
		return err
	}
	if err := a.host.KeepEnding(f.stream, &Ending{l.Message, content}); err != nil {
		return err
	}
	for _, stream := range a.streams() {
		if a.unfinished[stream].last.Hash == f.stream.Base.Hash { // the gap has been filled meanwhile
			return a.rejoin(l, stream)
		}
	}
	return nil
}
