package clientcore

// RestoreOne resumes a stream as Restore would, if an unranked message were the only one in it without a receipt.
func (m *Machine) RestoreOne(id *Identity, signed Signed) *Stream {
	s := m.OpenStream(id, signed.Message.Stream, nil)
	s.delivered, s.accepted, s.unranked = signed.Message.After, signed.Message.After.Number, true
	s.push(signed, nil)
	s.follow()
	m.sender.changed(s)
	return s
}
