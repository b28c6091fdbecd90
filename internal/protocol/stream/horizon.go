package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A box leaves the section's state only at a handover. The horizon says how recent those that have left can be, and the
// ClosedList which outboxes they can be. The invariant: an outbox that the list matches, and that the root of the section's
// key lacks, is never written again. Package closing chooses the boxes, and repair.States.Prune takes them out.

const horizonKind = 2

// HorizonKey is the horizon's place in the tree of a section's state. A section that has closed nothing has none.
var HorizonKey = merkle.Key{horizonKind}

var (
	storedHorizon = kv.Key(kv.Self, []byte("horizon"))
	storedList    = kv.Key(kv.Self, []byte("closed"))
)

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

// Date returns the epoch by which a finished box ages. That is its stream's, unless a message has left after the stream
// ceased to be writable. Its client has then ranked it anew, and that rank counts as the last writable epoch.
func (c *Closure) Date(e *Entry) mail.Epoch {
	rank := e.Top.Rank
	if e.Box == mail.Inbox && len(e.Rivals) > 0 {
		rank = max(e.Rivals[0].Rank, e.Lift.Rank)
	}
	written := mail.EpochAt(c.net, time.UnixMilli(int64(rank/mail.RankStep)))
	return max(e.Stream.Epoch(), written-min(written, mail.WritableEpochs-1))
}

// Recent reports whether a box was written within KeptEpochs. A rank from a clock that is days ahead says nothing of
// that, and must not keep its box for years.
func (c *Closure) Recent(e *Entry, now time.Time) bool {
	date := c.Date(e)
	return mail.OldestKept(c.net, now) <= date && date <= mail.EpochAt(c.net, now)+mail.KeptEpochs
}

// Closure is what a ledger knows of boxes that have gone, or are about to.
type Closure struct {
	net   *chain.Network
	store kv.Store

	horizon Horizon
	list    ClosedList // in a tree that has nothing else
	// unsure is the furthest that the outboxes' horizon of a root may be, while that root is being adopted.
	unsure mail.Epoch
	due    map[Slot]bool
	// fresh are the outboxes that the present key's parent still had, as far as this node has seen.
	fresh map[Slot]bool
}

func openClosure(n *chain.Network, store kv.Store, trees merkle.Store) Closure {
	c := Closure{net: n, store: store, due: map[Slot]bool{}, fresh: map[Slot]bool{}}
	kv.Load(store, storedHorizon, &c.horizon)
	c.list = ClosedList{Trees: trees, Since: c.horizon.Since[mail.Outbox]}
	kv.Load(store, storedList, &c.list.Root)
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

// List returns the tree of that root's ClosedList, which a sweep must keep.
func (c *Closure) List() quorum.Hash { return c.list.Root }

// AwaitHorizon begins the adoption of a key's root. Until SetHorizon no outbox opens that the root may have closed.
func (c *Closure) AwaitHorizon(birth time.Time) {
	c.unsure, c.fresh = mail.OldestKept(c.net, birth), map[Slot]bool{}
}

// SetHorizon ends the adoption of a root. The list is the tree of that root's records in ListRange.
func (c *Closure) SetHorizon(h Horizon, list quorum.Hash) {
	if h != c.horizon {
		c.store.Put(storedHorizon, wire.Encode(&h))
	}
	if list != c.list.Root {
		c.store.Put(storedList, wire.Encode(&list))
	}
	c.horizon, c.unsure = h, 0
	c.list.Root, c.list.Since = list, h.Since[mail.Outbox]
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
	}
	switch closed, err := c.list.Matches(e.Stream); {
	case err != nil:
		return mail.ErrUnavailable
	case closed:
		return mail.ErrClosed
	}
	return nil
}

// Forgotten reports whether a box is absent, and may have gone. Such an outbox is closed: it is never certified.
func (l *Ledger) Forgotten(box mail.Box, name mail.Stream) bool {
	behind := l.Closure.unsure == 0 && name.Before(l.Closure.horizon.Since[box])
	if !behind {
		return false
	}
	e := l.entries.get(box, name)
	return e.Empty() && (box == mail.Inbox || errors.Is(l.Closure.Refuses(e), mail.ErrClosed))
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
