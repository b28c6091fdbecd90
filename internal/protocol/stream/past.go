package stream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Each vote on an outbox is about all its sender's streams to the recipient. They may be very many,
// and lie among any number of other boxes, so the ledger keeps the answer up to date and never looks for them.

func pastKey(s *mail.Stream) []byte { return kv.Key(kv.Pasts, s.Sender[:], s.Recipient[:]) }

// Past sums up the streams from one sender to one recipient that have had a receipt.
type Past struct {
	Count uint64
	Sum   uint64          // of their Shares
	Top   mail.SignedRank // the highest that any of them has had
}

// Code implements the canonical encoding.
func (p *Past) Code(c *wire.Coder) {
	c.Uint(&p.Count)
	c.Uint(&p.Sum)
	p.Top.Code(c)
}

// sender is what is kept in memory of all the outboxes of one sender.
type sender struct {
	boxes   int
	top     mail.SignedRank
	pending map[address.Address][][8]byte // the nonces, by recipient
}

// past reports whether a box is counted in its pair's Past. A rule is no mail, so no reader would meet it.
// A rank may be too high, but never too low, so a stream that may have had a receipt counts too.
func (s *Summary) past() bool {
	receipted := s.Released.Number > 0 || s.Doubt == Unconfirmed
	return s.Box == mail.Outbox && receipted && !s.Stream.IsRule()
}

// share returns what a box adds to its Past's Sum. One in doubt may have had any receipt, so it differs from all that are sure.
func (s *Summary) share() uint64 {
	switch {
	case !s.past():
		return 0
	case s.Doubt == Unconfirmed:
		return Share(&s.Stream, ^s.Released.Number)
	}
	return Share(&s.Stream, s.Released.Number)
}

// Deliverable returns the number up to which an outbox's messages are or will be delivered.
func (s *Summary) Deliverable() uint64 {
	if s.Forked {
		return s.Certain().Number
	}
	return s.Head.Number
}

// pending reports whether a box is an outbox whose messages may yet be delivered.
func (s *Summary) pending() bool { return s.Box == mail.Outbox && s.Deliverable() > s.Released.Number }

// Past returns that of a stream's sender and recipient.
func (l *Ledger) Past(s *mail.Stream) (past Past) {
	kv.Load(l.store, pastKey(s), &past)
	return past
}

// Pending returns the nonces of the streams between the same two whose outboxes await receipts. They must not be modified.
func (l *Ledger) Pending(s *mail.Stream) [][8]byte {
	if from := l.senders[s.Sender]; from != nil {
		return from.pending[s.Recipient]
	}
	return nil
}

// Sent returns a sender's highest rank, and in order the recipients whose receipts it awaits, unless those are over a limit.
func (l *Ledger) Sent(key quorum.PublicKey, limit int) (top mail.SignedRank, awaited []address.Address, ok bool) {
	from := l.senders[key]
	if from == nil || len(from.pending) > limit {
		return top, nil, from == nil
	}
	compare := func(a, b address.Address) int { return bytes.Compare(a[:], b[:]) }
	return from.top, slices.SortedFunc(maps.Keys(from.pending), compare), true
}

func notePast(store kv.Store, before, after *Entry) {
	if before.share() == after.share() && (before.Top == after.Top || !after.past()) {
		return
	}
	var past Past
	key := pastKey(&after.Stream)
	kv.Load(store, key, &past)
	past.Sum, past.Top = past.Sum^before.share()^after.share(), past.Top.Join(after.Top)
	if after.past() {
		past.Count++
	}
	if before.past() {
		past.Count--
	}
	if past.Count == 0 {
		store.Delete(key)
	} else {
		store.Put(key, wire.Encode(&past))
	}
}

// RebuildPasts migrates a store of disk format 4, whose Pasts did not say how far their streams had come.
func RebuildPasts(store kv.Store) {
	var boxes []Summary
	store.Scan(kv.Key(kv.Entries), kv.Beyond(kv.Key(kv.Entries)), func(_, value []byte) bool {
		var e Entry
		decode(value, &e)
		if e.past() {
			boxes = append(boxes, e.Summary)
		}
		return true
	})
	for i := range boxes {
		store.Delete(pastKey(&boxes[i].Stream))
	}
	for _, box := range boxes {
		notePast(store, &Entry{}, &Entry{Summary: box})
	}
}

func (l *Ledger) noteSender(before, after *Entry) {
	if after.Box != mail.Outbox {
		return
	}
	from := l.senders[after.Stream.Sender]
	if from == nil {
		from = new(sender)
		l.senders[after.Stream.Sender] = from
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
		delete(l.senders, after.Stream.Sender)
	}
}

func (s *sender) notePending(before, after *Entry) {
	to, nonce := after.Stream.Recipient, after.Stream.Nonce
	switch {
	case before.pending() == after.pending():
	case after.pending() && s.pending == nil:
		s.pending = map[address.Address][][8]byte{to: {nonce}}
	case after.pending():
		s.pending[to] = append(s.pending[to], nonce)
	case len(s.pending[to]) > 1:
		s.pending[to] = slices.DeleteFunc(s.pending[to], func(other [8]byte) bool { return other == nonce })
	case len(s.pending) > 1:
		delete(s.pending, to)
	default:
		s.pending = nil // most senders are idle
	}
}
