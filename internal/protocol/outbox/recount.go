package outbox

import (
	"errors"
	"fmt"

	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A receipt is for a stream's head, which an old copy of the sender may know nothing of. So it asks for a recount: the
// hashes that lead there from its own message's place. They prove themselves, so one member that still has them is
// enough.

var (
	errContested = fmt.Errorf("%w for the other message that has this number", mail.ErrPending)
	errPassed    = fmt.Errorf("%w, or else so long ago that this node cannot tell", mail.ErrConflict)
)

// storeRecounted is store for a send that asks for a recount. A rival is no reason to refuse that, unless the stream is
// closed.
func (cs *calls) storeRecounted(s *send, old *stream.Entry) error {
	if s.last <= old.Released.Number {
		return nil
	}
	err := cs.apply(s, old)
	if errors.Is(err, mail.ErrConflict) && !old.Forked {
		return errContested
	}
	return err
}

// recount returns the content hashes from the place of a send's message to a receipt's position, if this node has them
// all.
func (cs *calls) recount(s *send, receipt *mail.Attestation) (contents []quorum.Hash, ok bool) {
	entry, at := cs.Ledger.Get(mail.Outbox, receipt.Stream), s.recount.After
	if receipt.Position.Number-at.Number > mail.Window {
		return nil, false // no receipt has room for them
	}
	for at.Number < receipt.Position.Number {
		cs.Env.Charge(s.host, quota.Lookup)
		content, known := cs.Ledger.Content(entry, at.Number+1)
		switch {
		case known:
		case at == s.recount.After:
			content = s.recount.Payload
		default:
			return nil, false
		}
		contents, at = append(contents, content), at.Next(cs.Env.Net, receipt.Stream, content)
	}
	return contents, at == receipt.Position
}
