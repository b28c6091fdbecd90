// Package meter counts a node's work by its kind: each peer's message, client's call, timer and stage of a turn.
// Real and simulated nodes use the same meter, each with its own clock.
package meter

import (
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// unread takes the frames of which no message was handled: from barred peers, malformed, or with no room to answer.
const unread = "peer (unread)"

// Event starts the name of each kind that is only counted, and takes no time or frames of its own.
const Event = "event "

// Book finds the slots of a table quickly. Nodes may share one if they never run at once.
type Book struct {
	table *Table
	slots map[key]*slot
}

// key tells kinds apart without naming them.
type key struct {
	of    reflect.Type
	code  uintptr // of a timer's function
	stage string
	cargo int // one more than the kind of the message in a packet or an answer
	wide  bool
	sort  sort
	event bool
	cause *slot // of a question that the node has begun
}

// NewBook returns a book of a table that has no other.
func NewBook(table *Table) *Book { return &Book{table, map[key]*slot{}} }

func (b *Book) find(subject any) *slot {
	k, cargo := keyOf(subject)
	return b.slot(k, func() string { return name(subject, k, cargo) })
}

func (b *Book) slot(k key, name func() string) *slot {
	s := b.slots[k]
	if s == nil {
		s = b.table.slot(name())
		b.slots[k] = s
	}
	return s
}

func keyOf(subject any) (k key, cargo []byte) {
	k = key{of: reflect.TypeOf(subject), sort: sortOf(subject)}
	switch s := subject.(type) {
	case string:
		k.stage = s
	case func():
		k.code = reflect.ValueOf(s).Pointer()
	case core.Call:
		k.of = reflect.TypeOf(s.Request)
	case *peer.Packet:
		cargo, k.wide = s.Body, s.Attempt > 0
	case *peer.Answer:
		cargo = s.Body
	}
	if len(cargo) > 0 {
		k.cargo = 1 + int(cargo[0])
	}
	return k, cargo
}

func name(subject any, k key, cargo []byte) string {
	switch subject.(type) {
	case string:
		return k.stage
	case func():
		return "timer " + function(k.code)
	case core.Call:
		return "call " + k.of.Name()
	case core.Input:
		return "input " + k.of.Name()
	}
	name := "peer " + k.of.Elem().Name()
	if inner, ok := peer.DecodeAs[peer.Message](cargo); ok {
		name += "/" + reflect.TypeOf(inner).Elem().Name()
	}
	if k.wide && k.sort.about == "" {
		name += "/again"
	}
	return name + k.sort.String()
}

// closures matches what the compiler adds to the name of the function in which a closure or a method value is made.
var closures = regexp.MustCompile(`(\.func\d+|\.\d+|-fm)+$`)

// function returns a package and a function, such as outbox.awaitReceipt.
func function(code uintptr) string {
	full := closures.ReplaceAllString(runtime.FuncForPC(code).Name(), "")
	parts := strings.Split(full[strings.LastIndex(full, "/")+1:], ".")
	return parts[0] + "." + parts[len(parts)-1]
}

// Meter is one node's env.Tracer.
type Meter struct {
	book  *Book
	self  quorum.PublicKey
	clock func() time.Duration

	current *slot // nil between turns, and while a frame is opened
	began   time.Duration
	sent    env.Traffic
	frame   frame
	asked   uint64 // the salt of the last packet with which the node began a question
}

// frame is the one whose messages are being handled. It counts under the largest, with the time taken to open it.
// That includes the signatures which are checked for all of its messages at once.
type frame struct {
	open    bool
	count   int64 // zero for the node's own
	opening time.Duration
	largest *slot
	size    int
}

// New returns a meter. The clock gives the CPU time that the node has used.
func New(book *Book, self quorum.PublicKey, clock func() time.Duration) *Meter {
	return &Meter{book: book, self: self, clock: clock}
}

// Trace implements env.Tracer.
func (m *Meter) Trace(subject any, size int, sent env.Traffic) {
	now := m.clock()
	if s := m.current; s != nil {
		s.nanoseconds.Add(int64(now - m.began))
		s.framesOut.Add(sent.Frames - m.sent.Frames)
		s.bytesOut.Add(sent.Bytes - m.sent.Bytes)
	} else if m.frame.open {
		m.frame.opening = now - m.began
	}
	m.current, m.began, m.sent = nil, now, sent
	if _, isMessage := subject.(peer.Message); !isMessage {
		m.closeFrame()
	}
	switch subject := subject.(type) {
	case nil:
	case core.Frame:
		m.frame = frame{open: true}
		if subject.From != m.self {
			m.frame.count = 1
		}
	default:
		m.current = m.book.find(subject)
		m.current.count.Add(1)
		m.current.bytes.Add(int64(size) * m.frame.count)
		if size > m.frame.size {
			m.frame.largest, m.frame.size = m.current, size
		}
	}
}

// Sending implements env.Tracer. It counts each question about a section that the node begins, by the work that began it.
func (m *Meter) Sending(_ quorum.PublicKey, message peer.Message, _ bool) {
	packet, routed := message.(*peer.Packet)
	if _, direct := message.(*peer.Ask); !direct && (!routed || packet.Hops > 1 || packet.Salt == m.asked) {
		return
	}
	k, _ := keyOf(message)
	if k.sort.about == "" || m.current == nil {
		return
	}
	way := "direct"
	if routed {
		way, m.asked = "routed", packet.Salt
	}
	k.event, k.cause = true, m.current
	name := func() string { return Event + "ask " + way + k.sort.String() + " in " + m.current.String() }
	m.book.slot(k, name).count.Add(1)
}

// Event implements env.Tracer.
func (m *Meter) Event(name string) {
	m.book.slot(key{stage: name, event: true}, func() string { return Event + name }).count.Add(1)
}

func (m *Meter) closeFrame() {
	f := m.frame
	if !f.open {
		return
	}
	if f.largest == nil {
		f.largest = m.book.find(unread)
	}
	f.largest.frames.Add(f.count)
	f.largest.nanoseconds.Add(int64(f.opening))
	m.frame = frame{}
}
