package clientcore

// RestoreSigned resumes a stream as Restore would, if some messages were all that it had without receipts.
// The first is unranked. Unless guessed is set, its place must not depend on any guess that its signer has shown.
func (m *Machine) RestoreSigned(id *Identity, messages []Signed, guessed bool) *Stream {
	first := &messages[0].Message
	s := m.OpenStream(id, first.Stream, nil)
	s.delivered, s.accepted, s.unranked = first.After, first.After.Number, true
	s.guessing, s.guessed = repeating, guessed
	for _, signed := range messages {
		s.push(signed, nil)
	}
	s.follow()
	m.sender.changed(s)
	return s
}
