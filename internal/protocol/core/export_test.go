package core

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Suspect puts one of a machine's outboxes in doubt, as catching up would.
func Suspect(m Machine, name mail.Stream) { m.(*supervisor).node.ledger.Suspect(name) }

// InboxHead returns how far a machine holds a stream's inbox.
func InboxHead(m Machine, name mail.Stream) mail.Position {
	return m.(*supervisor).node.ledger.Get(mail.Inbox, name).Head
}

// Token returns a key's roster, if it is a machine's own, and the token that the machine would tell any fellow that proposed to it.
func Token(m Machine, key chain.Ref) (quorum.Roster, peer.Token) {
	if s, ok := m.(*supervisor); ok && s.node.atlas.Own().Ref == key {
		return s.node.atlas.Own().Roster, s.node.repair.Fence.Token()
	}
	return nil, peer.Token{}
}
