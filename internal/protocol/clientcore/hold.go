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

// Withdraw forgets a stream's last Count messages, which must be held or Unseen, and all its identity's later streams to the recipient.
// Nothing more may be submitted to any of them.
type Withdraw struct {
	Stream *Stream
	Count  int
}

// Unseen reports whether no node can have seen the messages. That excludes restored ones, which their earlier client
// may have shown, or the original if the records are a copy.
func (in Withdraw) Unseen() bool {
	return in.Count > 0 && len(in.Stream.queue)-in.Count >= in.Stream.doubtful()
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
	released := count > s.held // a courier may have them in a batch that it is saving
	s.queue, s.held = slices.Delete(s.queue, kept, len(s.queue)), max(s.held-count, 0)
	if kept == 0 {
		s.m.sender.stop(s)
	} else if released {
		s.restart()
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
