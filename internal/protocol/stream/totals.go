package stream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Totals is what the ledger keeps in memory about all its boxes, so that it need not look through them.
type Totals struct {
	bytes     int64
	mailboxes map[address.Address]int64 // bytes of unread mail
	senders   map[mail.Writer]*sender
}

// sender is what is kept in memory of all the outboxes of one sender.
type sender struct {
	from    quorum.PublicKey // the identity
	boxes   int
	top     mail.SignedRank
	pending map[address.Address]pendingPair // by recipient
}

// pendingPair is the outboxes from one sender to one recipient that await receipts.
type pendingPair struct {
	nonces    [][8]byte
	certified int // how many of them have had a certificate
}

// Bytes is the size of all bodies held.
func (t *Totals) Bytes() int64 { return t.bytes }

// Mailbox is the size of a recipient's unread mail.
func (t *Totals) Mailbox(recipient address.Address) int64 { return t.mailboxes[recipient] }

// HasMail reports whether any box under a prefix holds mail that is yet to be delivered or read.
func (t *Totals) HasMail(p address.Prefix) bool {
	for _, s := range t.senders {
		if len(s.pending) > 0 && p.Contains(mail.AddressOf(s.from)) {
			return true
		}
	}
	for recipient := range t.mailboxes {
		if p.Contains(recipient) {
			return true
		}
	}
	return false
}

// Pending returns the nonces of the streams between the same two whose outboxes await receipts. They must not be
// modified.
func (t *Totals) Pending(s *mail.Stream) [][8]byte { return t.pendingOf(s).nonces }

func (t *Totals) pendingOf(s *mail.Stream) pendingPair {
	if from := t.senders[s.Writer()]; from != nil {
		return from.pending[s.Recipient]
	}
	return pendingPair{}
}

// Top returns a sender's highest rank.
func (t *Totals) Top(key mail.Writer) mail.SignedRank {
	if from := t.senders[key]; from != nil {
		return from.top
	}
	return mail.SignedRank{}
}

// Sent returns a sender's highest rank, and in order the recipients whose receipts it awaits, unless those are over a
// limit.
func (t *Totals) Sent(key mail.Writer, limit int) (top mail.SignedRank, awaited []address.Address, ok bool) {
	from := t.senders[key]
	if from == nil || len(from.pending) > limit {
		return top, nil, from == nil
	}
	compare := func(a, b address.Address) int { return bytes.Compare(a[:], b[:]) }
	return from.top, slices.SortedFunc(maps.Keys(from.pending), compare), true
}

func (t *Totals) account(e *Entry, delta int64) {
	t.bytes += delta
	if e.Box == mail.Inbox {
		if t.mailboxes[e.Stream.Recipient] += delta; t.mailboxes[e.Stream.Recipient] == 0 {
			delete(t.mailboxes, e.Stream.Recipient)
		}
	}
}

func (t *Totals) noteSender(before, after *Entry) {
	if after.Box != mail.Outbox {
		return
	}
	writer := after.Stream.Writer()
	from := t.senders[writer]
	if from == nil {
		from = &sender{from: after.Stream.From()}
		t.senders[writer] = from
	}
	from.top = from.top.Join(after.Top)
	from.notePending(before, after)
	if !after.Empty() {
		from.boxes++
	}
	if !before.Empty() {
		from.boxes--
	}
	if from.boxes == 0 {
		delete(t.senders, writer)
	}
}

func (s *sender) notePending(before, after *Entry) {
	was, is := before.pending(), after.pending()
	if !was && !is {
		return
	}
	to, nonce := after.Stream.Recipient, after.Stream.Nonce
	pair := s.pending[to]
	if was && before.Certified.Number > 0 {
		pair.certified--
	}
	if is && after.Certified.Number > 0 {
		pair.certified++
	}
	switch {
	case !was:
		pair.nonces = append(pair.nonces, nonce)
	case !is && len(pair.nonces) > 1:
		pair.nonces = slices.DeleteFunc(pair.nonces, func(other [8]byte) bool { return other == nonce })
	case !is:
		if delete(s.pending, to); len(s.pending) == 0 {
			s.pending = nil // most senders are idle
		}
		return
	}
	if s.pending == nil {
		s.pending = map[address.Address]pendingPair{}
	}
	s.pending[to] = pair
}
