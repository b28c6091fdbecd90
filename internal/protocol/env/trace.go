package env

import (
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Tracer is told what a node works on, so that a test can say where its time and its traffic go. The daemon has none.
type Tracer interface {
	// Trace says that all work from now until the next call is for a subject: an input, a peer's message of some size,
	// a timer's function, or the name of a stage of the turn. A nil subject ends the turn. Sent only ever grows within one.
	Trace(subject any, size int, sent Traffic)
	// Sending says that the work has sent or promised a message. What is only mentioned is left out.
	Sending(to quorum.PublicKey, m peer.Message, durable bool)
	// Event counts a choice that no message shows, such as why a member has taken its turn.
	Event(name string)
}

// Traffic is the frames that a node has begun, and the bytes that it has put in frames.
type Traffic struct{ Frames, Bytes int64 }

// Trace tells the tracer, if there is one.
func (e *Env) Trace(subject any, size int) {
	if e.Tracer != nil {
		e.Tracer.Trace(subject, size, e.sent)
	}
}

// Event tells the tracer, if there is one. The name must be one of a few constants.
func (e *Env) Event(name string) {
	if e.Tracer != nil {
		e.Tracer.Event(name)
	}
}
