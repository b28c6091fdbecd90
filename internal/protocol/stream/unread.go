package stream

import (
	"bytes"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

// Listing is a walk through one recipient's unread mail, in the order of its slots.
// Anyone can give a mailbox any number of boxes, so it goes a page at a time.
type Listing struct {
	Recipient address.Address
	last      []byte // the key of the last box looked at
	done      bool
}

// ListingAfter returns one that has gone by a slot.
func ListingAfter(recipient address.Address, slot Slot) Listing {
	return Listing{Recipient: recipient, last: entryKey(slot)}
}

// Last returns the last slot that a walk has gone by, which must have begun.
func (w *Listing) Last() Slot { return Slot(w.last[1:]) }

// Done reports whether the walk is over.
func (w *Listing) Done() bool { return w.done }

// Passed reports whether the walk has gone by a slot.
func (w *Listing) Passed(slot Slot) bool { return w.done || bytes.Compare(entryKey(slot), w.last) <= 0 }

// Unread goes on with a listing until it has looked at limit boxes or visit returns false, and returns how
// many it has looked at. It visits the inboxes that hold mail. Visit must not write, nor keep its argument.
func (l *Ledger) Unread(w *Listing, limit int, visit func(*Entry) bool) (looked int) {
	if w.done || l.Totals.mailboxes[w.Recipient] == 0 {
		w.done = true
		return 0
	}
	lo, hi := span(kv.Entries, w.Recipient.Prefix(chain.MaxDepth))
	if bytes.Compare(w.last, lo) >= 0 {
		lo = append(bytes.Clone(w.last), 0)
	}
	var s Summary
	if w.done = true; bytes.Compare(lo, hi) >= 0 {
		return 0
	}
	l.store.Scan(lo, hi, func(key, value []byte) bool {
		s.readFrom(value)
		w.last, looked = append(w.last[:0], key...), looked+1
		unread := s.Box == mail.Inbox && s.Stream.Recipient == w.Recipient && s.Held() > 0
		if w.done = looked < limit; unread {
			e := new(Entry)
			decode(value, e)
			w.done = visit(e) && w.done
		}
		return w.done
	})
	return looked
}
