package call

// Bare reports whether a status says only that the node's disk has stalled, since that kept the protocol from answering.
func (s *Status) Bare() bool { return s.Stalled > 0 && s.Wire == 0 }
