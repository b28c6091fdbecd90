package clientcore

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A file's parts stay in the mailbox until its letter is acknowledged, so a reader may be killed or lose its disk at
// any time. That also bounds the unfinished files by the mailbox, but for those that have been discarded from it.
// Those are dropped each time that siftParts more have come, if a quorum answers.
const (
	siftParts = 4 * mail.MaxFile / mail.PartSize
	// SiftTime is how long a driver waits for that.
	SiftTime = 10 * time.Second
)

// Letter is a message that has arrived, and that the driver has decrypted into Payload.
type Letter struct {
	Arrived
	Payload []byte

	// An Assembler sets the rest, and leaves in Payload only what the envelope held.
	Envelope   mail.Envelope
	Content    Content // in place of Payload, for a whole file
	Incomplete bool
	// BeforeGaps are the ends of a file's earlier parts, if those came after its last. They are acknowledged with it.
	BeforeGaps []StreamEnd
}

// StreamEnd is how far a letter reaches in another stream than that of its last message.
type StreamEnd struct {
	Stream   mail.Stream
	Position mail.Position
}

// Content is the parts of a file so far.
type Content interface {
	io.ReaderAt
	Add(part []byte) error
	Parts() int
	// Branch returns content that starts with the present parts. The two grow apart.
	Branch() Content
}

// FileHost is the driver, as an Assembler sees it.
type FileHost interface {
	NewContent() Content
	// KeepEnding returns once an ending is on disk. EndingAfter returns the one that follows a message, or nil.
	KeepEnding(sequel mail.Stream, e *Ending) error
	EndingAfter(message quorum.Hash) (*Ending, error)
	// Step gives the machine an input, and HasYielded asks it.
	Step(Input)
	HasYielded(stream mail.Stream, number uint64) bool
	// Receiving is told how many bytes of a file have come.
	Receiving(from quorum.PublicKey, envelope mail.Envelope, bytes int64)
}

// Assembler turns an identity's messages into letters. Its host may use a disk, so it runs beside the machine's turns.
type Assembler struct{ bySection, bySender assembler }

// NewAssembler is for an identity to which its machine has yielded nothing yet.
func NewAssembler(n *chain.Network, id *Identity, host FileHost) *Assembler {
	one := func(proof Proof) assembler {
		return assembler{
			proof: proof, network: n, identity: id, host: host, unfinished: map[mail.Stream]*incoming{},
			missed: map[mail.Writer]uint64{}, lost: map[mail.Writer]uint64{},
		}
	}
	both := &Assembler{one(BySection), one(BySender)}
	both.bySender.attested = &both.bySection
	return both
}

func (both *Assembler) of(proof Proof) *assembler {
	if proof == BySender {
		return &both.bySender
	}
	return &both.bySection
}

// Open takes a message out of its envelope, if it has one, and reports whether it is now a whole letter. After an
// error the driver must stop: the part will not come again, and acknowledgements could drop its file.
func (both *Assembler) Open(l *Letter) (whole bool, err error) { return both.of(l.Proof).open(l) }

// Sift is called after each Open. If it is time, it has ask say how far some streams have been acknowledged, and drops
// their files that have been discarded.
func (both *Assembler) Sift(proof Proof, ask func([]mail.Stream) map[mail.Stream]uint64) {
	a := both.of(proof)
	if len(a.doubtful) == 0 {
		return
	}
	acknowledged := ask(a.doubtful)
	for _, stream := range a.doubtful {
		if f := a.unfinished[stream]; f != nil && acknowledged[stream] > f.after.Number {
			a.drop(stream)
		}
	}
	a.doubtful = nil
}

// assembler is for the messages with one Proof.
type assembler struct {
	proof      Proof
	network    *chain.Network
	identity   *Identity
	host       FileHost
	attested   *assembler // of what the section attests, if this one is not
	unfinished map[mail.Stream]*incoming
	missed     map[mail.Writer]uint64 // that parts have reported, until the sender's next letter
	lost       map[mail.Writer]uint64 // likewise
	taken      int                    // parts, since the unfinished files were sifted
	doubtful   []mail.Stream          // that are due to be sifted
}

// streams returns those of the unfinished files, in a fixed order.
func (a *assembler) streams() []mail.Stream {
	return slices.SortedFunc(maps.Keys(a.unfinished), func(x, y mail.Stream) int {
		return bytes.Compare(wire.Encode(&x), wire.Encode(&y))
	})
}

// incoming is a file of which the first parts have come.
type incoming struct {
	envelope mail.Envelope
	stream   mail.Stream // in which it began
	after    mail.Position
	first    int // the index of its first part, which is 0 unless that follows a gap
	last     mail.Position
	content  Content
	bound    []Bind
}

func (a *assembler) open(l *Letter) (whole bool, err error) {
	stream, from := l.Message.Stream, l.Message.Stream.Writer()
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
	l.Missed, l.Lost = l.Missed+a.missed[from], l.Lost+a.lost[from]
	delete(a.missed, from)
	delete(a.lost, from)
	if l.Envelope.Parts() == 1 {
		return true, nil
	}
	if err := a.add(l, &part); err != nil {
		return false, err
	}
	whole = part.Index == l.Envelope.Parts()-1 || len(l.BeforeGaps) > 0
	if !whole && l.Missed+l.Lost > 0 {
		a.missed[from], a.lost[from] = l.Missed, l.Lost
	}
	return whole, nil
}

// next returns the index of the part that is to come.
func (f *incoming) next() int { return f.first + f.content.Parts() }

func (f *incoming) goesOnWith(m *mail.Message, part *mail.Part) bool {
	follows := m.Stream.Base.Number+m.After.Number == f.stream.Base.Number+f.after.Number+uint64(f.content.Parts())
	return part.Envelope == f.envelope && part.Index == f.next() && follows
}

// crossGap lets a file go on under another of its stream's names, if a gap has divided the file and has been filled.
func (a *assembler) crossGap(m *mail.Message, part *mail.Part) {
	for _, stream := range a.streams() {
		if f := a.unfinished[stream]; stream.Original() == m.Stream.Original() && f.goesOnWith(m, part) {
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
	for _, stream := range a.attested.streams() {
		if f := a.attested.unfinished[stream]; stream.Original() == m.Stream.Original() && f.goesOnWith(m, part) {
			a.unfinished[m.Stream] = &incoming{
				envelope: f.envelope, stream: f.stream, after: f.after, first: f.first, content: f.content.Branch(),
			}
			return
		}
	}
}

// add takes a part of a file. The letter of the last part gets the content.
func (a *assembler) add(l *Letter, part *mail.Part) error {
	stream, after := l.Message.Stream, l.Message.After
	followsGap := stream.IsSequel() && after.Number == 0 && a.unfinished[stream] == nil
	if part.Index == 0 || followsGap {
		if a.taken >= siftParts {
			a.taken, a.doubtful = 0, a.streams()
		}
		f := &incoming{envelope: part.Envelope, stream: stream, after: after, content: a.host.NewContent()}
		f.first, a.unfinished[stream] = part.Index, f
		a.bind(f, stream, after, l.Envelope.Parts()-part.Index)
	}
	l.Payload = nil
	f := a.unfinished[stream]
	if f == nil {
		l.Incomplete = true
		return nil
	}
	a.taken++
	if err := f.content.Add(part.Bytes); err != nil {
		return err
	}
	a.host.Receiving(stream.From(), f.envelope, min(int64(f.next())*mail.PartSize, l.Envelope.Size))
	f.last = l.Position
	if f.next() < l.Envelope.Parts() {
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
	l.Content = f.content
	return nil
}

// bind keeps the acknowledgement of another letter of the sender's from covering only some parts of a file.
func (a *assembler) bind(f *incoming, stream mail.Stream, after mail.Position, parts int) {
	if a.proof == BySection && a.identity.Acking != AsNobody {
		bind := Bind{Identity: a.identity, Stream: stream, After: after, Count: uint64(parts)}
		f.bound = append(f.bound, bind)
		a.host.Step(bind)
	}
}

func (a *assembler) unbind(bound []Bind) {
	for _, bind := range bound {
		bind.Count = 0
		a.host.Step(bind)
	}
}

// drop forgets a file that will never be finished.
func (a *assembler) drop(stream mail.Stream) {
	a.unbind(a.unfinished[stream].bound)
	delete(a.unfinished, stream)
}
