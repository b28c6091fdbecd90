package call

import "time"

// Pace is what a node says of its rounds when it is pinged, so that senders can choose among members.
type Pace struct {
	// Lingers says that the operator has traded time for CPU.
	Lingers bool
	// Reach is its round trip to nearly all of its section. It is zero unless the node lingers and has coordinated.
	Reach time.Duration
}

// Ping makes a round trip that costs the node no turn, since its driver answers. The event is Pace.
type Ping struct{}

func (Ping) request() {}
func (Pace) event()   {}
