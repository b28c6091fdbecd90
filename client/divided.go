package client

import (
	"io"
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// streamEnd is how far a letter reaches in another stream than that of its last message.
type streamEnd struct {
	stream   mail.Stream
	position mail.Position
}

// rejoin finishes a file whose gap has been filled, if its ending was kept and will not be served again.
// The letter becomes that of the file's last part.
func (a *assembler) rejoin(l *Letter, stream mail.Stream) error {
	f := a.unfinished[stream]
	e, err := a.endings.after(f.last.Hash)
	if e == nil || err != nil || !hasYielded(a.c, e.last.Stream, e.last.Number()) {
		return err
	}
	if int64(f.next())*mail.PartSize+int64(len(e.content)) != f.envelope.Size {
		return nil // the sender has not sent one file
	}
	for part := range slices.Chunk(e.content, mail.PartSize) {
		if err := f.content.add(part); err != nil {
			return err
		}
	}
	if last := len(f.bound) - 1; last >= 0 {
		f.bound[last].Count = f.last.Number - f.bound[last].After.Number
		a.c.driver.step(f.bound[last])
	}
	if l.Message.Stream == stream {
		l.skips = nil // they are of that stream
	}
	l.Envelope, l.Message, l.Position = f.envelope, e.last, e.last.Position(a.c.config.Network)
	l.Late, l.beforeGaps = true, append(l.beforeGaps, streamEnd{stream, f.last})
	return a.finish(l, stream)
}

// keepEnding is for the last part of a file that has come only from a gap on.
func (a *assembler) keepEnding(l *Letter, f *incoming) error {
	content, err := io.ReadAll(io.NewSectionReader(f.content, 0, l.Size-int64(f.first)*mail.PartSize))
	if err != nil {
		return err
	}
	if err := a.endings.keep(f.stream, &ending{l.Message, content}); err != nil {
		return err
	}
	for stream, start := range a.unfinished {
		if start.last.Hash == f.stream.Base.Hash { // the gap has been filled meanwhile
			return a.rejoin(l, stream)
		}
	}
	return nil
}
