package round

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// agreesToClose reports whether this node may sign a claim of package closing, which stores nothing.
// An outbox's says that its stream is closed, and an inbox's that the section is short of room for streams as old.
func (r *Rounds) agreesToClose(from quorum.PublicKey, key chain.Trusted, item *peer.Item) bool {
	plain := !item.Kept && !item.Provisional
	if !plain || from != space.Closer(key) || !key.Prefix.Contains(item.Stream.Owner(item.Box)) {
		return false
	}
	if item.Box == mail.Outbox {
		return item.Position == mail.ClosedPosition && r.ledger.ClosedUnderParent(item.Stream)
	}
	return item.Stream.Before(r.space.Shortages.Agreed(key.Roster, mail.Inbox))
}

// closingItem is itemFor for such a claim. Another key has another closer.
func closingItem(request *Request, own chain.Ref) (item peer.Item, err error) {
	if request.Under != own {
		return item, mail.ErrUnavailable
	}
	item.Box, item.Stream, item.Position = request.Box, request.Stream, request.Position
	return item, nil
}
