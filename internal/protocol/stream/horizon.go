package stream

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A box leaves the section's state only at a handover, and leaves nothing of its own behind. The horizon stands for
// all that have left. The invariant: an outbox that is dated before the horizon, and that the root of the section's
// key lacks, is never written again. Package closing chooses the boxes, and repair.States.Prune takes them out.

// HorizonKey is the horizon's place in the tree of a section's state. A section that has closed nothing has none.
var HorizonKey = merkle.Key{2}

var storedHorizon = kv.Key(kv.Self, []byte("horizon"))

// Horizon says how far back a section remembers.
type Horizon struct {
	// Since is, for outboxes and for inboxes, the epoch from which the section has forgotten none.
	Since [2]mail.Epoch
	// Pruned counts the seconds from the network's founding to the last handover that closed an outbox.
	Pruned uint64
}

// Code implements the canonical encoding.
func (h *Horizon) Code(c *wire.Coder) {
	h.Since[mail.Outbox].Code(c)
	h.Since[mail.Inbox].Code(c)
	c.Uint(&h.Pruned)
}

// ParseHorizon reads the value of HorizonKey, which may be empty.
func ParseHorizon(value []byte) (h Horizon, ok bool) {
	ok = len(value) == 0 || wire.Decode(value, &h) == nil
	return h, ok
}

// Join returns the earliest horizon that covers two.
func (h Horizon) Join(other Horizon) Horizon {
	since := [2]mail.Epoch{max(h.Since[0], other.Since[0]), max(h.Since[1], other.Since[1])}
	return Horizon{since, max(h.Pruned, other.Pruned)}
}

// Within returns as much of a horizon as a limit covers.
func (h Horizon) Within(limit Horizon) Horizon {
	since := [2]mail.Epoch{min(h.Since[0], limit.Since[0]), min(h.Since[1], limit.Since[1])}
	return Horizon{since, min(h.Pruned, limit.Pruned)}
}

// FurthestHorizon returns the most that a key which is born at some time may start with.
func (c *Closure) FurthestHorizon(birth time.Time) Horizon {
	oldest := mail.OldestKept(c.net, birth)
	return Horizon{[2]mail.Epoch{oldest, oldest}, uint64(max(birth.Unix()-c.net.Founded.Unix(), 0))}
}

// Due is the Summary.Ends of a box that is to go at the next handover.
const Due mail.Epoch = 1

// Finished reports whether a box has a date, and holds neither mail nor unverified mail. Only such a box may end.
// An outbox in doubt may too: a doubt guards only further messages, and any member can raise one.
func (s *Summary) Finished() bool {
	settled := !s.Unverified && s.Held() == 0
	return settled && s.Stream.Epoch() > 0 && !s.Empty()
}

// Closure is what a ledger knows of boxes that have gone, or are about to.
type Closure struct {
	net   *chain.Network
	store kv.Store

	horizon Horizon
	// unsure is the furthest that the outboxes' horizon of a root may be, while that root is being adopted.
	unsure mail.Epoch
	due    map[Slot]bool
	// fresh are the outboxes that the present key's parent still had, as far as this node has seen.
	fresh map[Slot]bool
}

func openClosure(n *chain.Network, store kv.Store) Closure {
	c := Closure{net: n, store: store, due: map[Slot]bool{}, fresh: map[Slot]bool{}}
	kv.Load(store, storedHorizon, &c.horizon)
	return c
}

func (c *Closure) note(slot Slot, e *Entry) {
	if e.Ends == Due {
		c.due[slot] = true
	} else {
		delete(c.due, slot)
	}
}

// Horizon returns that of the last root that the ledger has adopted.
func (c *Closure) Horizon() Horizon { return c.horizon }

// AwaitHorizon begins the adoption of a key's root. Until SetHorizon no outbox opens that the root may have closed.
func (c *Closure) AwaitHorizon(birth time.Time) {
	c.unsure, c.fresh = mail.OldestKept(c.net, birth), map[Slot]bool{}
}

// SetHorizon ends the adoption of a root.
func (c *Closure) SetHorizon(h Horizon) {
	if h != c.horizon {
		c.store.Put(storedHorizon, wire.Encode(&h))
	}
	c.horizon, c.unsure = h, 0
}

// Refuses returns why nothing may be written to a box, or nil. It is mail.ErrClosed if that holds for ever.
func (c *Closure) Refuses(e *Entry) error {
	switch {
	case e.IsTally(), e.Box == mail.Outbox && e.Stream.IsSequel():
		return mail.ErrSignature
	case e.Box != mail.Outbox || !e.Empty():
		return nil
	case e.Stream.Before(c.unsure):
		return mail.ErrUnavailable
	case e.Stream.Before(c.horizon.Since[mail.Outbox]):
		return mail.ErrClosed
	}
	return nil
}

// Forgotten reports whether a box is absent, and behind the horizon. Such an outbox is closed: it is never certified.
func (l *Ledger) Forgotten(box mail.Box, name mail.Stream) bool {
	behind := l.Closure.unsure == 0 && name.Before(l.Closure.horizon.Since[box])
	return behind && l.entries.get(box, name).Empty()
}

// ClosedUnderParent reports whether a stream was closed under the parent of the section's key too.
// If the section stops, its neighbours honour the certificates of that parent.
func (l *Ledger) ClosedUnderParent(name mail.Stream) bool {
	return l.Forgotten(mail.Outbox, name) && !l.Closure.fresh[SlotOf(mail.Outbox, name)]
}

// closedShare stands for the closed streams in every pair's sum, since their mail may be unread. So it is not 0 once
// any has been closed, and is another after each closing. It is never mail.Unsettled.
func (c *Closure) closedShare() uint64 { return c.horizon.Pruned << 1 }

// End notes from which epoch a box may go, unless it is not finished or may go sooner. It reports whether it has.
func (l *Ledger) End(box mail.Box, name mail.Stream, from mail.Epoch) bool {
	before := l.entries.get(box, name)
	if !before.Finished() || before.EndsBy(from) {
		return false
	}
	e := l.Versions.edit(before)
	e.Ends = from
	l.save(e.Slot(), before, e)
	return true
}

// EndsBy reports whether a box may go from some epoch on.
func (s *Summary) EndsBy(epoch mail.Epoch) bool { return 0 < s.Ends && s.Ends <= epoch }

// DueBoxes returns the boxes that are Due, in no order, and their number.
func (c *Closure) DueBoxes() (iter.Seq[Slot], int) {
	return maps.Keys(c.due), len(c.due)
}

// Forget empties an outbox that a root has closed.
func (l *Ledger) Forget(e *Entry) {
	slot := e.Slot()
	l.Bodies.dropHashes(slot, e)
	l.Set(slot, new(Record))
	l.Closure.fresh[slot] = true
}

// Summaries visits up to limit boxes under a prefix, from a cursor on, which is nil at first.
// It returns the next cursor, or nil at the end. Visit must not write, nor keep its argument.
func (l *Ledger) Summaries(p address.Prefix, cursor []byte, limit int, visit func(*Summary)) (next []byte) {
	lo, hi := span(kv.Entries, p)
	if cursor != nil {
		lo = cursor
	}
	var s Summary
	l.store.Scan(lo, hi, func(key, value []byte) bool {
		if limit == 0 {
			next = bytes.Clone(key)
			return false
		}
		limit--
		s.readFrom(value)
		visit(&s)
		return true
	})
	return next
}

// readFrom reads the start of a stored entry.
func (s *Summary) readFrom(entry []byte) {
	size, n := binary.Uvarint(entry)
	decode(entry[n:n+int(size)], s)
}
