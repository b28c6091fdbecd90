package clientcore

import "slices"

// An application may have to do something between the saving of a message and its leaving, and may then find that it must not leave.
// So an identity can have its messages held. Those are always the last to their recipient, and no node sees them.

// Release lets a stream's messages go, but for the last Keep of them.
type Release struct {
	Stream *Stream
	Keep   int
}

func (in Release) apply(m *Machine) {
	in.Stream.held = min(in.Stream.held, in.Keep)
	m.sender.changed(in.Stream)
}

// Withdraw forgets a stream's last Count messages, which must be held, and all its identity's later streams to the recipient.
// Nothing more may be submitted to any of them.
type Withdraw struct {
	Stream *Stream
	Count  int
}

func (in Withdraw) apply(m *Machine) {
	s := in.Stream
	for later := s.next; later != nil; later = later.next {
		later.withdraw(len(later.queue))
		m.save(s.identity, later.headKey(), nil)
	}
	s.next = nil
	s.withdraw(in.Count)
}

func (s *Stream) withdraw(count int) {
	s.file = span{} // an unfinished file is its stream's last letter, so no more of its parts will come
	kept := len(s.queue) - count
	for _, q := range s.queue[kept:] {
		s.m.save(s.identity, s.messageKey(q.Position.Number), nil)
		s.bytes -= len(q.Message.Payload)
	}
	if s.queue, s.held = slices.Delete(s.queue, kept, len(s.queue)), s.held-count; kept == 0 {
		s.m.sender.stop(s)
	}
}

// Held returns how many of the stream's messages are.
func (s *Stream) Held() int { return s.held }

// released returns the number of the last message that nodes may see.
func (s *Stream) released() uint64 {
	last := s.Tail().Number - uint64(s.held)
	if s.ordered {
		return min(last, s.checked)
	}
	return last
}
