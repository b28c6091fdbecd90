// Package journey follows a sample of messages through real nodes, and says where each spent its time.
//
// A node's Recorder notes a Step whenever it sends something for a sampled stream: what had arrived to cause that, and
// how the time between the two was spent. Trace then walks back from a message's receipt, from cause to cause.
// That is the message's critical path. In a round, for example, it passes through the voter who answered last.
//
// Nothing is added to any frame. Steps are joined by their times, so the hosts' clocks must agree. An error in a clock
// moves time from Sending in one phase to Sending in another, and leaves the message's sum as it is.
package journey

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// Sample is the share of the streams that are followed.
type Sample float64

// SampleOf returns the sample for a run of so many messages. Each that is followed takes about 300 bytes of summaries.
func SampleOf(messages float64) Sample {
	const followed = 8000
	return Sample(min(followed/max(messages, 1), 1))
}

// Name returns what stands for a stream in steps, and whether the stream is followed.
func (s Sample) Name(stream *mail.Stream) (name int64, followed bool) {
	// A key's first bytes decide its site, and an address's its section.
	mixed := binary.LittleEndian.Uint32(stream.Sender[8:]) + 3*binary.LittleEndian.Uint32(stream.Recipient[8:])
	return int64(mixed), float64(mixed) < float64(s)*(1<<32)
}

// Kind is what a node has received or sent.
type Kind = int64

// The kinds, in the order in which a message meets them.
const (
	call Kind = iota
	forward
	outboxProposal
	outboxVote
	parcel
	greeting
	certified
	inboxProposal
	inboxVote
	receipt
	delivered
	reply
)

// Tick is the unit of a step's times.
const Tick = 100 * time.Microsecond

// Ticks rounds a time to the nearest Tick.
func Ticks(d time.Duration) int64 { return int64(d.Round(Tick) / Tick) }

// Step is one node's part in a journey. Nodes are named by two bytes of their keys.
type Step struct {
	Stream              int64
	Node, Kind, Number  int64 // who sent what, for the stream up to which message
	From, Cause, Behind int64 // the same for what caused it, whose number is Number-Behind
	// Arrived is when the cause reached the machine. A node counts from 1970, and a Log from time 0.
	Arrived int64
	// These follow one another until the step leaves. Why is the Activity that Held counts as.
	Queued, Computing, Held, Why, Disk int64
	// Leg is the emulated delay of the cause, and Back that of a reply.
	Leg, Back int64
	// Dialled is 1 if the step had to wait for a connection.
	Dialled int64
}

func (s *Step) left() int64 { return s.Arrived + s.Queued + s.Computing + s.Held + s.Disk }

func (s *Step) columns() []*int64 {
	return []*int64{
		&s.Stream, &s.Arrived, &s.Node, &s.Kind, &s.Number, &s.From, &s.Cause, &s.Behind,
		&s.Queued, &s.Computing, &s.Held, &s.Why, &s.Disk, &s.Leg, &s.Back, &s.Dialled,
	}
}

// Message is a followed message that has its receipt, as its sender saw it.
type Message struct {
	Stream, Scheduled int64
	Number            int64 // that the receipt names
	Joined            int64 // 1 if that is a later message's
	Wait              int64 // until the client had checked the receipt
}

func (m *Message) columns() []*int64 {
	return []*int64{&m.Stream, &m.Scheduled, &m.Number, &m.Joined, &m.Wait}
}

// Log is what some hosts know of the journeys.
type Log struct {
	Steps    []Step
	Messages []Message
}

// Add adds another log.
func (l *Log) Add(other Log) {
	l.Steps, l.Messages = append(l.Steps, other.Steps...), append(l.Messages, other.Messages...)
}

// Code implements the canonical encoding.
func (l *Log) Code(c *wire.Coder) {
	codeRows(c, &l.Steps, (*Step).columns)
	codeRows(c, &l.Messages, (*Message).columns)
}

// ordered is how many columns the rows are sorted by. Each is written as its difference from the row before.
const ordered = 2

// codeRows codes rows column by column, which compresses best.
func codeRows[Row any](c *wire.Coder, rows *[]Row, columns func(*Row) []*int64) {
	count := len(*rows)
	if wire.Small(c, &count, math.MaxInt32); c.Reading() {
		*rows = make([]Row, min(count, c.Remaining()))
	}
	table := make([][]*int64, len(*rows))
	for i := range table {
		table[i] = columns(&(*rows)[i])
	}
	if !c.Reading() {
		slices.SortFunc(table, func(a, b []*int64) int { return cmp.Or(cmp.Compare(*a[0], *b[0]), cmp.Compare(*a[1], *b[1])) })
	}
	for column := range columns(new(Row)) {
		var base int64
		for _, row := range table {
			change := *row[column] - base
			zigzag := uint64(change<<1 ^ change>>63)
			if c.Uint(&zigzag); c.Reading() {
				*row[column] = base + (int64(zigzag>>1) ^ -int64(zigzag&1))
			}
			if column < ordered {
				base = *row[column]
			}
		}
	}
}

// MarshalText implements encoding.TextMarshaler.
func (l Log) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, wire.Encode(&l)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Log) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return wire.Decode(data, l)
}

// Ring passes steps from a node to its parent. It has no pointers, so both can map it. A full ring drops new steps.
type Ring struct {
	written, read atomic.Int64
	steps         [1 << 10]Step
}

func (r *Ring) put(s Step) {
	if at := r.written.Load(); at-r.read.Load() < int64(len(r.steps)) {
		r.steps[at%int64(len(r.steps))] = s
		r.written.Add(1)
	}
}

// Take returns the steps since the last call, with their times counted from zero. Calls must not overlap.
func (r *Ring) Take(zero time.Time) (steps []Step) {
	for at := r.read.Load(); at < r.written.Load(); at = r.read.Add(1) {
		s := r.steps[at%int64(len(r.steps))]
		s.Arrived -= epochTicks(zero)
		steps = append(steps, s)
	}
	return steps
}

func epochTicks(t time.Time) int64 { return Ticks(time.Duration(t.UnixNano())) }
