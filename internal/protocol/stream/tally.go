package stream

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/mail"
)

// A reader learns how much mail it has missed from the sum of its inboxes' releases. So the inboxes that a section
// forgets leave their sum behind, as the release of one further inbox: the recipient's tally. A tally has no sender
// and no date. Only a root changes it (repair.States.Prune), so it needs no evidence, and no update may write to it.

// TallyOf names a recipient's tally.
func TallyOf(recipient address.Address) mail.Stream {
	return mail.Stream{Recipient: recipient, Nonce: [8]byte{'t', 'a', 'l', 'l', 'y'}}
}

// NewTally returns the record of a tally of so many messages.
func NewTally(recipient address.Address, messages uint64) *Record {
	name, at := TallyOf(recipient), mail.Position{Number: messages}
	return &Record{
		Summary: Summary{Box: mail.Inbox, Stream: name, Head: at, Released: at},
		Ack:     &mail.Ack{Stream: name, Position: at},
	}
}

// IsTally reports whether a box has the name of a tally.
func (s *Summary) IsTally() bool { return s.Stream == TallyOf(s.Stream.Recipient) }
