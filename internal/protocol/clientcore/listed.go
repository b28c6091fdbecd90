package clientcore

import "github.com/lanternet/lanternet/chain"

// Listed is where the members of the client's section take calls, and how many of them make a quorum.
type Listed struct {
	APIs   []string
	Quorum int
}

// Listed returns what the latest census says.
func (m *Machine) Listed() *Listed {
	listed := &Listed{Quorum: m.trust.head().Roster.Quorum()}
	for _, member := range m.section.members {
		listed.APIs = append(listed.APIs, member.API)
	}
	return listed
}

// Home returns the latest census and its key, or nil for both.
func (m *Machine) Home() (*chain.Key, *chain.Census) { return m.section.key.Key, m.section.census }

// BestFirst returns the members of the client's section, in the order in which the machine would call them.
func (m *Machine) BestFirst() (contacts []chain.Contact) {
	for _, member := range m.section.byRank(m.section.members) {
		contacts = append(contacts, member.Contact)
	}
	return contacts
}
