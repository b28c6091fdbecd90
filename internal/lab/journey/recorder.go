package journey

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	calls "github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Node is what a Recorder needs of the node that it watches.
type Node interface {
	Now() time.Time
	// CPU returns the CPU time that the node had used when it last told its tracer anything.
	CPU() time.Duration
	// Leg returns the emulated delay from the holder of one key to that of another.
	Leg(from, to quorum.PublicKey) time.Duration
	// Dialling reports whether a frame for a peer would have to wait for a connection.
	Dialling(peer quorum.PublicKey) bool
}

// causes has, for each kind that a node sends, the kinds whose arrival can cause it.
var causes = map[Kind][]Kind{
	forward:        {call, forward},
	outboxProposal: {call, forward},
	outboxVote:     {outboxProposal},
	parcel:         {call, forward, parcel},
	greeting:       {parcel, call, forward}, // a section posts to itself without a frame
	certified:      {outboxVote, greeting},
	inboxProposal:  {certified},
	inboxVote:      {inboxProposal},
	receipt:        {inboxVote, certified},
	delivered:      {receipt, forward},
	reply:          {delivered, receipt, call},
}

// memory is how long an arrival can still cause a step. It is longer than the deadline and the stand-in's partition.
const memory = time.Minute

// turn is one of the node's turns.
type turn struct {
	began, ended time.Time
	cpu          time.Duration
}

// arrival is something that a node has received for a followed stream.
type arrival struct {
	subject
	from   quorum.PublicKey
	waited time.Duration
	turn   *turn
}

// departure is something that a node is sending for a followed stream.
type departure struct {
	subject
	to      quorum.PublicKey
	durable bool
	// These are set when its turn ends.
	step  Step
	frame *byte
	ended time.Time
}

// Recorder notes one node's steps. Only Left may be called by another goroutine than that of the turns.
type Recorder struct {
	self     quorum.PublicKey
	node     Node
	subjects subjects

	turn     *turn // nil between turns
	frame    core.Frame
	arrivals map[int64][]arrival // by stream, in order
	sending  []departure
	// These say when the node last heard of a handover, and of other sections' keys.
	handover, keys time.Time
	pruned         time.Time

	mu      sync.Mutex
	waiting []departure // for the disk
	ring    *Ring
}

// NewRecorder returns a recorder that puts its steps in a ring.
func NewRecorder(self quorum.PublicKey, sample Sample, node Node, ring *Ring) *Recorder {
	return &Recorder{self: self, node: node, ring: ring, subjects: newSubjects(sample), arrivals: map[int64][]arrival{}}
}

// Working is told each subject that an env.Tracer is.
func (r *Recorder) Working(on any) {
	if r.turn == nil {
		r.turn = &turn{began: r.node.Now(), cpu: -r.node.CPU()}
	}
	switch on := on.(type) {
	case core.Frame:
		r.frame = core.Frame{From: on.From, Waited: on.Waited}
	case core.Call:
		if send, ok := on.Request.(calls.Send); ok && len(send.Messages) > 0 {
			r.arrive(r.subjects.ofMessages(call, send.Messages), send.Messages[0].Stream.Sender, 0)
		}
	case *peer.Close, *peer.Report, *peer.Ballot, *peer.LinkVote, *peer.Linked:
		r.handover = r.turn.began
	case *peer.Tell, *peer.Answer, *peer.Vouched, *peer.History:
		r.keys = r.turn.began
	case peer.Message:
		r.arrive(r.subjects.of(on, r.frame.From, r.self, r.turn.began), r.frame.From, r.frame.Waited)
	}
}

// arrive keeps the latest arrival of each subject.
func (r *Recorder) arrive(subjects []subject, from quorum.PublicKey, waited time.Duration) {
	for _, s := range subjects {
		others := slices.DeleteFunc(r.arrivals[s.stream], func(a arrival) bool { return a.subject == s })
		r.arrivals[s.stream] = append(others, arrival{s, from, waited, r.turn})
	}
}

// Sending is told each message that an env.Tracer is. One step stands for all copies of a proposal in a turn.
func (r *Recorder) Sending(to quorum.PublicKey, m peer.Message, durable bool) {
	if r.turn == nil {
		return // the node is starting
	}
	for _, s := range r.subjects.of(m, r.self, to, r.turn.began) {
		if !slices.ContainsFunc(r.sending, func(d departure) bool { return d.subject == s }) {
			r.sending = append(r.sending, departure{subject: s, to: to, durable: durable})
		}
	}
}

// EndTurn takes a turn's effects, before any of them is carried out.
func (r *Recorder) EndTurn(effects *core.Effects) {
	if r.turn == nil {
		return
	}
	r.turn.ended, r.turn.cpu = r.node.Now(), r.turn.cpu+r.node.CPU()
	for _, answer := range effects.Replies {
		if event, ok := answer.Event.(calls.Delivered); ok {
			for _, s := range r.subjects.ofAttestation(reply, &event.Attestation) {
				r.sending = append(r.sending, departure{subject: s, to: event.Attestation.Stream.Sender})
			}
		}
	}
	for _, d := range r.sending {
		if cause, ok := r.cause(d); ok {
			r.depart(d, cause, effects.Sends)
		}
	}
	if now := r.turn.ended; now.Sub(r.pruned) > memory/4 {
		r.pruned = now
		r.forget(now.Add(-memory))
	}
	r.sending, r.turn = r.sending[:0], nil
}

// cause returns the latest arrival that can have caused a departure. One for the same message goes before any other.
func (r *Recorder) cause(of departure) (cause arrival, found bool) {
	kinds := causes[of.kind]
	if of.to == r.self && (of.kind == outboxVote || of.kind == inboxVote) {
		kinds = causes[of.kind-1] // A coordinator receives no proposal, and votes as it proposes.
	}
	for _, a := range r.arrivals[of.stream] {
		displaces := !found || a.number == of.number || cause.number != of.number
		if displaces && slices.Contains(kinds, a.kind) {
			cause, found = a, true
		}
	}
	return cause, found
}

// depart makes a step, and holds it until its frame leaves.
func (r *Recorder) depart(d departure, cause arrival, sends []core.Send) {
	computing, inTurns, held := r.turn.cpu, r.turn.ended.Sub(r.turn.began), time.Duration(0)
	if first := cause.turn; first != r.turn {
		computing, inTurns, held = computing+first.cpu, inTurns+first.ended.Sub(first.began), r.turn.began.Sub(first.ended)
	}
	computing = min(computing, inTurns)
	d.ended, d.step = r.turn.ended, Step{
		Stream: d.stream, Node: short(r.self), Kind: d.kind, Number: d.number,
		From: short(cause.from), Cause: cause.kind, Behind: d.number - cause.number,
		Arrived: epochTicks(cause.turn.began.Add(-cause.waited)),
		Queued:  Ticks(cause.waited + inTurns - computing), Computing: Ticks(computing),
		Held: Ticks(held), Why: int64(r.whyHeld(d, cause, held)),
	}
	if cause.from != r.self {
		d.step.Leg = Ticks(r.node.Leg(cause.from, r.self))
	}
	i := slices.IndexFunc(sends, func(s core.Send) bool { return s.To.Key == d.to && s.Durable == d.durable })
	switch {
	case d.kind == reply:
		d.step.Back = Ticks(r.node.Leg(r.self, d.to))
	case i >= 0 && d.to != r.self:
		d.frame = &sends[i].Data[0]
		if r.node.Dialling(d.to) {
			d.step.Dialled = 1
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if d.frame == nil {
		r.ring.put(d.step)
	} else {
		r.waiting = append(r.waiting, d)
	}
}

func (r *Recorder) whyHeld(d departure, cause arrival, held time.Duration) Activity {
	switch {
	case held == 0:
		return Batch
	case r.handover.After(cause.turn.began):
		return Handover
	case d.again:
		return Retry
	case r.keys.After(cause.turn.began):
		return Keys
	case held >= load.Timeout(0):
		return Retry
	}
	return Batch
}

// Left is told of frames as they are given to the network.
func (r *Recorder) Left(to quorum.PublicKey, frames [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = slices.DeleteFunc(r.waiting, func(d departure) bool {
		left := d.to == to && slices.ContainsFunc(frames, func(frame []byte) bool { return &frame[0] == d.frame })
		if left {
			d.step.Disk = Ticks(r.node.Now().Sub(d.ended))
			r.ring.put(d.step)
		}
		return left
	})
}

func (r *Recorder) forget(before time.Time) {
	r.subjects.forget(before)
	for stream, arrivals := range r.arrivals {
		r.arrivals[stream] = slices.DeleteFunc(arrivals, func(a arrival) bool { return a.turn.began.Before(before) })
	}
	maps.DeleteFunc(r.arrivals, func(_ int64, arrivals []arrival) bool { return len(arrivals) == 0 })
}

func short(key quorum.PublicKey) int64 { return int64(int16(binary.LittleEndian.Uint16(key[16:]))) }
