package space

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/stream"
)

// Others sums up the heads of the other inboxes from one inbox's sender. It is 0 if none of those holds mail.
func (a *Accounts) Others(e *stream.Entry) uint64 {
	if heads, unread := a.Beside(e); unread {
		return heads
	}
	return 0
}

// Beside returns that sum in any case, and whether any of those inboxes holds mail.
func (a *Accounts) Beside(e *stream.Entry) (heads uint64, unread bool) {
	pair := a.pairs[nameOf(a, pairOf(&e.Stream))]
	return pair.heads ^ stream.Share(&e.Stream, e.Head.Number), pair.unread > e.Bytes
}

// Untouched returns the lowest Serial from which on no stream to a recipient has an acknowledgement, of any device.
func (a *Accounts) Untouched(recipient address.Address) uint64 {
	return a.mailboxes[nameOf(a, recipient)].untouched
}

// HasUnread reports whether a recipient has mail waiting, other than its rules.
func (a *Accounts) HasUnread(recipient address.Address) bool {
	return a.mailboxes[nameOf(a, recipient)].unread > 0
}

// mailbox counts a recipient's inboxes that hold mail, and those that have an acknowledgement.
type mailbox struct {
	unread, touched int
	untouched       uint64 // is higher than the Serials of the latter
}

func mailboxOf(e *stream.Entry) mailbox {
	counts := mailbox{unread: min(e.Held(), 1)}
	if e.Released.Number > 0 || len(e.Parts)+len(e.Cursors) > 0 {
		counts.touched, counts.untouched = 1, e.Stream.Serial()+1
	}
	return counts
}

func (a *Accounts) noteMailbox(before, after *stream.Entry) {
	was, is := mailboxOf(before), mailboxOf(after)
	if was == is || after.Stream.IsRule() {
		return
	}
	owner := nameOf(a, after.Stream.Recipient)
	all := a.mailboxes[owner]
	all = mailbox{all.unread + is.unread - was.unread, all.touched + is.touched - was.touched, max(all.untouched, is.untouched)}
	a.mailboxes[owner] = all
	if all.unread+all.touched == 0 {
		delete(a.mailboxes, owner)
	}
}
