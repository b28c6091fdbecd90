package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// streamEnd is how far a letter reaches in another stream than that of its last message.
type streamEnd = clientcore.StreamEnd

// incoming turns what the machine yields into letters, and is the assembler's host.
type incoming struct {
	c     *Client
	spool *spool

	reading sync.Mutex // guards the rest
	*endings
	assembler *clientcore.Assembler // nil until the first reading
}

// prepare is for a client that has yielded nothing yet.
func (in *incoming) prepare() {
	c := in.c
	in.endings = openEndings(c.config.Dir, in.HasYielded)
	in.assembler = clientcore.NewAssembler(c.config.Network, &c.identity, in)
}

func (in *incoming) NewContent() clientcore.Content { return in.spool.newContent() }

func (in *incoming) Step(input clientcore.Input) { in.c.driver.step(input) }

func (in *incoming) HasYielded(stream mail.Stream, number uint64) bool {
	c := in.c
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	return c.driver.machine.HasYielded(&c.identity, stream, number, nil)
}

func (in *incoming) Receiving(from quorum.PublicKey, envelope mail.Envelope, bytes int64) {
	if report := in.c.config.Receiving; report != nil {
		report(Identity(from), envelope, bytes)
	}
}

// open takes a decrypted message out of its envelope, if it has one, and reports whether it is now a whole letter.
func (in *incoming) open(ctx context.Context, l *Letter, arrived clientcore.Arrived) (whole bool, err error) {
	opened := clientcore.Letter{Arrived: arrived, Payload: l.Payload}
	whole, err = in.assembler.Open(&opened)
	l.Message, l.Position, l.skips, l.beforeGaps = opened.Message, opened.Position, opened.Skips, opened.BeforeGaps
	l.Missed, l.Lost, l.Late, l.Incomplete = opened.Missed, opened.Lost, opened.Late, opened.Incomplete
	l.Envelope, l.Payload, l.spooled = opened.Envelope, opened.Payload, opened.Content
	if err == nil {
		err = in.c.config.load(l)
	}
	if err != nil {
		err = fmt.Errorf("keeping a file that is being read: %w", err)
		in.c.halt(err)
		return false, err
	}
	in.assembler.Sift(arrived.Proof, func(streams []mail.Stream) map[mail.Stream]uint64 {
		ctx, cancel := context.WithTimeout(ctx, clientcore.SiftTime)
		defer cancel()
		gone, _ := in.c.Acknowledged(ctx, streams) // it is asked again about the rest
		return gone
	})
	return whole, nil
}

// spoolDir prefers any client's directory to the system's temporary one, which a container may lack.
func (c *Config) spoolDir() string {
	if c.Dir == "" && c.Beside != nil {
		return c.Beside.config.spoolDir()
	}
	return c.Dir
}

// ID names the letter. It is also the hash in its receipt, and the Answers of its replies.
func (l *Letter) ID() quorum.Hash {
	if l.isCopy {
		return l.Origin.ID
	}
	return l.Position.Hash
}

// Content returns a new reader of the letter's content, whether that is in Payload or on disk.
func (l *Letter) Content() *io.SectionReader {
	if l.spooled != nil {
		return io.NewSectionReader(l.spooled, 0, l.Size)
	}
	return io.NewSectionReader(bytes.NewReader(l.Payload), 0, int64(len(l.Payload)))
}

// load puts a file in its letter's Payload, unless the application takes it on disk.
func (c *Config) load(l *Letter) error {
	if l.spooled == nil || c.FilesOnDisk {
		return nil
	}
	l.Payload = make([]byte, l.Size)
	_, err := io.ReadFull(l.Content(), l.Payload)
	l.spooled = nil
	return err
}
