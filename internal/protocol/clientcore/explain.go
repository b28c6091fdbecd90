package clientcore

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// What a driver needs in order to ask where a message is. None of it bears on the sending.

// Called returns the members to which the stream has calls open, the latest first.
func (s *Stream) Called() (members []chain.Contact) {
	if s.courier == nil {
		return nil
	}
	for _, r := range slices.Backward(append(slices.Clip(s.courier.left), s.courier.route)) {
		if r != nil && len(r.scope.calls) > 0 && !slices.Contains(members, r.member.Contact) {
			members = append(members, r.member.Contact)
		}
	}
	return members
}

// Question returns the request that asks a member about one of the stream's messages.
func (s *Stream) Question(member quorum.PublicKey, number uint64) call.Explain {
	return call.Explain{Stream: s.name, Number: number, Pass: s.m.pass(s.identity, member)}
}

// Member returns a member of the client's section that has an API, or nil.
func (m *Machine) Member(key quorum.PublicKey) *chain.Contact {
	if member := m.section.member(key); member != nil {
		return new(member.Contact)
	}
	return nil
}
