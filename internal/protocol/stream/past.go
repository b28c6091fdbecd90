package stream

import (
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// Each vote on an outbox is about all its sender's streams to the recipient. They may be very many,
// and lie among any number of other boxes, so the ledger keeps the answer up to date and never looks for them.

func pastKey(s *mail.Stream) []byte { return kv.Key(kv.Pasts, new(s.Writer())[:], s.Recipient[:]) }

// Past sums up the streams from one sender to one recipient that have had a receipt.
type Past struct {
	Count uint64
	Sum   uint64          // of their Shares
	Top   mail.SignedRank // the highest that any of them has had

	owner    [8]byte // the nonce of the stream that has had Top
	runnerUp uint64  // the highest rank of the others
	// youngest is the nonce of the stream with the latest date, or with none. Boxes are closed by their dates and their
	// ranks, so the last to go is that one or the owner.
	youngest [8]byte
}

// beside returns the highest rank of all the streams but one.
func (p *Past) beside(nonce [8]byte) uint64 {
	if nonce == p.owner {
		return p.runnerUp
	}
	return p.Top.Rank
}

func (p *Past) join(nonce [8]byte, top mail.SignedRank) {
	if nonce != p.owner {
		p.runnerUp = max(p.runnerUp, min(top.Rank, p.Top.Rank))
	}
	if !p.Top.Covers(top) {
		p.Top, p.owner = top, nonce
	}
}

// outlasts reports whether one stream is closed no sooner than another, as far as their dates go.
func outlasts(nonce, other [8]byte) bool {
	date, others := (&mail.Stream{Nonce: nonce}).Epoch(), (&mail.Stream{Nonce: other}).Epoch()
	return date == 0 || others != 0 && date >= others
}

// Code implements the canonical encoding.
func (p *Past) Code(c *wire.Coder) {
	c.Uint(&p.Count)
	c.Uint(&p.Sum)
	p.Top.Code(c)
	c.Fixed(p.owner[:])
	c.Uint(&p.runnerUp)
	c.Fixed(p.youngest[:])
}

// past reports whether a box is counted in its pair's Past. A rule is no mail, so no reader would meet it.
// A rank may be too high, but never too low, so a stream that may have had a receipt counts too.
func (s *Summary) past() bool {
	receipted := s.Released.Number > 0 || s.Doubt == Unconfirmed
	return s.Box == mail.Outbox && receipted && !s.Stream.IsRule()
}

// share returns what a box adds to its Past's Sum. One in doubt may have had any receipt, so it differs from all that
// are sure.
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

func notePast(store kv.Store, before, after *Entry) {
	if before.share() == after.share() && (before.Top == after.Top || !after.past()) {
		return
	}
	var past Past
	key := pastKey(&after.Stream)
	kv.Load(store, key, &past)
	past.Sum ^= before.share() ^ after.share()
	past.join(after.Stream.Nonce, after.Top)
	if after.past() && (past.Count == 0 || outlasts(after.Stream.Nonce, past.youngest)) {
		past.youngest = after.Stream.Nonce
	}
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

// RebuildPasts migrates a store whose Pasts lack a field: how far their streams have come in disk format 4, and which
// has the highest rank in format 7. Up to format 8 they were kept by the signer's key, and not by its Writer,
// and did not name the youngest stream.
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
		s := &boxes[i].Stream
		store.Delete(pastKey(&mail.Stream{Sender: s.Sender, Recipient: s.Recipient}))
		store.Delete(pastKey(s))
	}
	for _, box := range boxes {
		notePast(store, &Entry{}, &Entry{Summary: box})
	}
}
