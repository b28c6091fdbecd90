package membership

// The only member of a key has nobody to catch up with, so nobody can show it that its store is an old one, or that the key has a successor.
// A node that has ever been one therefore keeps the latest generation that it has reached outside its store.

// Remind tells a node what Attained last returned.
func (m *Membership) Remind(attained *uint64) { m.attained = attained }

// Attained returns the generation that is to be kept outside the store, or nil. Only an operator's word lets it go back.
func (m *Membership) Attained() *uint64 {
	t := m.term
	alone := t.member && len(t.Roster) == 1 && t.synced() && !m.Forgot
	if alone && (m.attained == nil || *m.attained != t.Generation) || m.attained != nil && t.Key != nil && *m.attained < t.Generation {
		m.attained = new(t.Generation)
	}
	return m.attained
}

// outgrown reports whether a node is alone under a key that it has left behind. A crash can lose the last link, but not its decision.
func (m *Membership) outgrown(t *term) bool {
	if m.attained == nil || !t.member || len(t.Roster) > 1 {
		return false
	}
	_, decided := m.votes(t).Decision()
	return *m.attained > t.Generation+1 || *m.attained > t.Generation && !decided
}
