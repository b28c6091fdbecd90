package stream

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A closed outbox leaves a fingerprint of four bytes in the section's state, until it is ListedDays older than the
// youngest that may be closed. So a section can tell an old stream that it has never seen from one that it has closed.
//
// The invariant: a list that matches a stream does so for ever, in every section that has the stream's sender. A false
// match only refuses a message.
//
// A page has the fingerprints of the streams of one day whose senders are under one prefix. That prefix lies within
// the section that writes the page. So both halves of a split keep all pages, and a merge takes ranges of them.

const (
	// ListedDays is for how long a closed stream keeps its fingerprint.
	ListedDays = 60
	// EpochsADay is the length of those days.
	EpochsADay mail.Epoch = 24

	// A page with pagePrints fingerprints is full, and matches every stream.
	pagePrints = 1024
	// A day has a page for every boxesPerPage boxes of the state, or up to twice as many. A stream takes its room for
	// 60 epochs at least, so evenly spread senders cannot fill those pages. If all were full, the list would take a
	// quarter as much room as the boxes.
	boxesPerPage = 2048
)

var (
	// floorKey has the epoch before which every stream matches.
	floorKey = merkle.Key{horizonKind, 1}
	// HorizonRange has the horizon, and the list of closed outboxes.
	HorizonRange = merkle.Range{First: HorizonKey, Last: merkle.Key{horizonKind, 3}}
	// ListRange has the list alone.
	ListRange = merkle.Range{First: floorKey, Last: HorizonRange.Last}
)

// day counts spans of EpochsADay.
type day uint32

func dayOf(e mail.Epoch) day { return day(e / EpochsADay) }

// key orders a day's pages so that those within a prefix follow one another.
func (d day) key(at address.Address, depth int) merkle.Key {
	key := merkle.Key{horizonKind, 2}
	binary.BigEndian.PutUint32(key[2:], uint32(d))
	key[6+copy(key[6:], at[:chain.MaxDepth/8])] = byte(depth)
	return key
}

func (d day) page(p address.Prefix) merkle.Key { return d.key(p.First(), p.Len()) }

// pagesWithin returns the keys of a prefix's page, and of those of all longer prefixes under it.
func (d day) pagesWithin(p address.Prefix) merkle.Range {
	return merkle.Range{First: d.page(p), Last: d.key(p.Last(), chain.MaxDepth)}
}

// pagesOver returns, in order, the keys of a prefix's page and of those of all shorter prefixes over it.
func (d day) pagesOver(p address.Prefix) (keys []merkle.Key) {
	for depth := range p.Len() + 1 {
		keys = append(keys, d.page(p.Shorten(depth)))
	}
	return keys
}

// page is sorted fingerprints, end to end.
type page []byte

const printBytes = 4

func fingerprint(name mail.Stream) page {
	slot := SlotOf(mail.Outbox, name)
	return slot[len(slot)-printBytes:]
}

func (p page) full() bool { return len(p) >= pagePrints*printBytes }

func (p page) has(wanted page) bool {
	for one := range slices.Chunk(p, printBytes) {
		if bytes.Equal(one, wanted) {
			return true
		}
	}
	return false
}

// join returns a page that matches all that two do.
func (p page) join(other page) page {
	if p.full() {
		return p
	}
	all := slices.Collect(slices.Chunk(slices.Concat(p, other), printBytes))
	slices.SortFunc(all, func(a, b page) int { return bytes.Compare(a, b) })
	all = slices.CompactFunc(all, slices.Equal)
	return slices.Concat(all[:min(len(all), pagePrints)]...)
}

// InHorizon reports whether a key is of the horizon's kind.
func InHorizon(key merkle.Key) bool { return key[0] == horizonKind }

// ValidHorizon reports whether a record of that kind is well formed. Its value may be empty.
func ValidHorizon(key merkle.Key, value []byte) bool {
	switch {
	case len(value) == 0:
		return true
	case key == HorizonKey:
		return wire.Decode(value, new(Horizon)) == nil
	case key == floorKey:
		return wire.Decode(value, new(mail.Epoch)) == nil
	}
	return len(value)%printBytes == 0
}

// ClosedList is the list of closed outboxes in a tree. A method that changes the list moves Root to another tree.
type ClosedList struct {
	Trees merkle.Store
	Root  quorum.Hash
	// Since is the tree's horizon for outboxes. No stream from then on matches.
	Since mail.Epoch
}

// floor returns the epoch before which every stream matches. A state with a horizon and no list has no other record.
func (l *ClosedList) floor() (mail.Epoch, error) {
	floor := l.Since
	value, err := l.Trees.Get(l.Root, floorKey)
	if len(value) > 0 {
		err = wire.Decode(value, &floor)
	}
	return floor, err
}

// Matches reports whether a stream's outbox may have been closed.
func (l *ClosedList) Matches(name mail.Stream) (bool, error) {
	if !name.Before(l.Since) {
		return false, nil
	}
	if floor, err := l.floor(); err != nil || name.Before(floor) {
		return err == nil, err
	}
	sender := name.Owner(mail.Outbox).Prefix(chain.MaxDepth)
	pages, err := l.Trees.Find(l.Root, dayOf(name.Epoch()).pagesOver(sender))
	matches := func(r merkle.Record) bool { return page(r.Value).full() || page(r.Value).has(fingerprint(name)) }
	return slices.ContainsFunc(pages, matches), err
}

// Expire drops the fingerprints that are ListedDays older than an epoch. It must precede any move of the horizon.
func (l *ClosedList) Expire(oldestKept mail.Epoch) error {
	return l.raiseFloor(oldestListed(oldestKept))
}

func oldestListed(oldestKept mail.Epoch) mail.Epoch {
	return oldestKept - min(oldestKept, ListedDays*EpochsADay)
}

func (l *ClosedList) raiseFloor(least mail.Epoch) error {
	floor, err := l.floor()
	if err != nil {
		return err
	}
	floor = max(floor, least)
	if today := dayOf(floor); today > 0 {
		var all address.Prefix
		expired := merkle.Range{First: day(0).page(all), Last: (today - 1).pagesWithin(all).Last}
		if l.Root, err = l.Trees.Graft(l.Root, quorum.Hash{}, expired); err != nil {
			return err
		}
	}
	l.Root, err = l.Trees.Update(l.Root, []merkle.Record{{Key: floorKey, Value: wire.Encode(&floor)}})
	return err
}

// Add lists some streams that a section closes, which has so many boxes.
func (l *ClosedList) Add(section address.Prefix, boxes int, closed []mail.Stream) error {
	depth := min(section.Len()+bits.Len(uint(boxes/boxesPerPage)), chain.MaxDepth)
	pages := map[merkle.Key]page{}
	for _, name := range closed {
		key := dayOf(name.Epoch()).page(name.Owner(mail.Outbox).Prefix(depth))
		pages[key] = append(pages[key], fingerprint(name)...)
	}
	return l.joinPages(pages)
}

func (l *ClosedList) joinPages(pages map[merkle.Key]page) (err error) {
	var changes []merkle.Record
	for _, key := range slices.SortedFunc(maps.Keys(pages), merkle.Key.Compare) {
		own, err := l.Trees.Get(l.Root, key)
		if err != nil {
			return err
		}
		changes = append(changes, merkle.Record{Key: key, Value: page(own).join(pages[key])})
	}
	l.Root, err = l.Trees.Update(l.Root, changes)
	return err
}

// Absorb makes the list match whatever a sibling's does of that sibling's senders, as far as those streams are older
// than an epoch. It must precede any move of the horizon.
func (l *ClosedList) Absorb(theirs *ClosedList, sibling address.Prefix, oldestKept mail.Epoch) error {
	floor, err := theirs.floor()
	if err != nil {
		return err
	}
	floor = max(min(floor, oldestKept), oldestListed(oldestKept))
	shared := map[merkle.Key]page{} // These are from before a split, and differ only if one half has lost its state.
	for d := dayOf(floor); d <= dayOf(oldestKept); d++ {
		over, err := theirs.Trees.Find(theirs.Root, d.pagesOver(sibling.Parent()))
		if err != nil {
			return err
		}
		for _, r := range over {
			shared[r.Key] = r.Value
		}
		if l.Root, err = l.Trees.Graft(l.Root, theirs.Root, d.pagesWithin(sibling)); err != nil {
			return err
		}
	}
	if err := l.joinPages(shared); err != nil {
		return err
	}
	return l.raiseFloor(floor)
}
