package clientcore

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
)

// backlog is a queue in which destinations take turns, so that one which is down holds up no other.
// For each destination the oldest item goes first. The zero backlog is empty.
type backlog[T comparable] struct {
	turns  []address.Prefix // that have a queue
	queues map[address.Prefix][]dated[T]
	where  map[T]address.Prefix
}

type dated[T any] struct {
	item  T
	since time.Time
}

func (b *backlog[T]) len() int { return len(b.where) }

func (b *backlog[T]) has(destination address.Prefix) bool { return len(b.queues[destination]) > 0 }

// add queues an item that is not waiting yet.
func (b *backlog[T]) add(item T, destination address.Prefix, since time.Time) {
	if b.queues == nil {
		b.queues, b.where = map[address.Prefix][]dated[T]{}, map[T]address.Prefix{}
	}
	queue := b.queues[destination]
	if len(queue) == 0 {
		b.turns = append(b.turns, destination)
	}
	older := func(other dated[T], since time.Time) int { return cmp.Or(other.since.Compare(since), -1) }
	place, _ := slices.BinarySearchFunc(queue, since, older)
	b.queues[destination], b.where[item] = slices.Insert(queue, place, dated[T]{item, since}), destination
}

// remove takes an item out, if it is waiting.
func (b *backlog[T]) remove(item T) {
	destination, waits := b.where[item]
	if !waits {
		return
	}
	delete(b.where, item)
	b.queues[destination] = slices.DeleteFunc(b.queues[destination], func(d dated[T]) bool { return d.item == item })
	if !b.has(destination) {
		delete(b.queues, destination)
		b.turns = slices.DeleteFunc(b.turns, func(p address.Prefix) bool { return p == destination })
	}
}

// next takes out the item whose turn it is, among the destinations that are open.
func (b *backlog[T]) next(open func(address.Prefix) bool) (item T, found bool) {
	i := slices.IndexFunc(b.turns, open)
	if i < 0 {
		return item, false
	}
	destination := b.turns[i]
	b.turns, item = append(slices.Delete(b.turns, i, i+1), destination), b.queues[destination][0].item
	b.remove(item)
	return item, true
}

// destination returns the prefix of the recipient's section, as far as the client knows it.
func (s *Stream) destination() address.Prefix {
	return s.m.trust.verifier.Head(s.name.Recipient).Prefix
}
