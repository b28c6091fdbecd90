package membership

// A network starts with one member, and has only a few for a while. One or two old stores are then all that a key of that time
// needs, since its other members may have left and forgotten it, and nobody is asked who could show that it has a successor.
// A node that has been among so few therefore keeps the generation that it has reached outside its store.

// Remind tells a node what Attained last returned.
func (m *Membership) Remind(attained *uint64) { m.attained = attained }

// amongFew reports whether the node is a member of a network that is too small for a whole section. Every later key descends from such a one.
func (m *Membership) amongFew(t *term) bool {
	return t.member && t.Prefix.Len() == 0 && len(t.Roster) < max(m.env.Net.Params.MinSeats, 2)
}

// Attained returns the generation that is to be kept outside the store, or nil. Only an operator's word lets it go back.
// Once the node has outgrown the few, it is enough to raise it once in each run.
func (m *Membership) Attained() *uint64 {
	t := m.term
	few := m.amongFew(t)
	switch {
	case few && t.synced() && !m.Forgot && (m.attained == nil || *m.attained != t.Generation):
	case m.attained != nil && t.Key != nil && *m.attained < t.Generation && (few || !m.grown):
	default:
		return m.attained
	}
	m.attained, m.grown = new(t.Generation), !few
	return m.attained
}

// outgrown reports whether a node is among few under a key that it has left behind. A store that has the key's decision signs no other.
func (m *Membership) outgrown(t *term) bool {
	if m.attained == nil || !m.amongFew(t) {
		return false
	}
	_, decided := m.votes(t).Decision()
	return *m.attained > t.Generation+1 || *m.attained > t.Generation && !decided
}
