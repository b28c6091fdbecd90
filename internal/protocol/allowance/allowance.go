// Package allowance charges the mail that waits in a node's outboxes to whoever brought it.
//
// A member cannot tell what was accepted from what was only proposed, so it can
// drop neither, and identities cost nothing. What it does know is which of its
// fellows each message came from. With an account for each, a hostile third can
// use up its own allowance and nobody else's.
//
// The accounts are not saved. After a restart all that is held counts as synced.
package allowance

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// The entrance closes at what a section can deliver well within 30 s of a heal.
	// Each member's share stays open beyond that, so honest ones take up to twice as much.
	sectionMessages = 20_000
	sectionBytes    = 128 << 20
	// The disk must have room for all the accounts together, which may hold this many times as much.
	diskTimes = 8
	// However much waits for sections that are dead, this fraction of a member's share stays open for each of the others.
	destinationShare = 8
)

// Account is one way in which mail reaches a node. The zero Account is for all syncs.
type Account struct {
	Member quorum.PublicKey
	// SecondHand is for what a member passes on, but did not take from a client. It has
	// no say in how much of that there is, so that must not use up its clients' room.
	SecondHand bool
}

// Load is an amount of mail.
type Load struct {
	Messages int
	Bytes    int64
}

func (l Load) plus(other Load, times int) Load {
	return Load{l.Messages + times*other.Messages, l.Bytes + int64(times)*other.Bytes}
}

// under reports whether l is less than a fraction of a limit.
func (l Load) under(limit Load, times, parts int) bool {
	return l.Messages < limit.Messages*times/parts && l.Bytes < limit.Bytes*int64(times)/int64(parts)
}

// charge is one outbox's load, and who pays for it.
type charge struct {
	Load
	Account
	destination address.Prefix
}

// Book is one node's accounts.
type Book struct {
	// Draining says that the node coordinates no new mail for a moment, so that what is in flight reaches every member.
	Draining bool
	Intake   Intake
	Throttle Throttle

	own      Account
	limit    Load // of the entrance
	outboxes map[stream.Slot]charge
	accounts map[Account]Load
	total    Load
	bound    map[address.Prefix]Load // the node's own account, by destination
}

// New returns an empty book for a node that has so many bytes of disk for this mail.
func New(self quorum.PublicKey, disk int64) *Book {
	return &Book{
		own: Account{Member: self}, limit: Load{sectionMessages, min(sectionBytes, disk/diskTimes)},
		outboxes: map[stream.Slot]charge{}, accounts: map[Account]Load{}, bound: map[address.Prefix]Load{},
	}
}

// Own is the account for what the node takes from clients.
func (b *Book) Own() Account { return b.own }

// Weigh notes how much of an outbox can still be delivered.
func (b *Book) Weigh(slot stream.Slot, destination address.Prefix, load Load) {
	b.enter(slot, charge{load, b.Payer(slot), destination})
}

// Charge has an account pay for all of a box, if it is an outbox that has just grown.
func (b *Book) Charge(a Account, before, after *stream.Entry) {
	if after.Box == mail.Outbox && after.Head.Number > before.Head.Number {
		slot := after.Slot()
		b.enter(slot, charge{b.outboxes[slot].Load, a, b.outboxes[slot].destination})
	}
}

func (b *Book) enter(slot stream.Slot, c charge) {
	b.add(b.outboxes[slot], -1)
	b.add(c, 1)
	if b.outboxes[slot] = c; c.Messages == 0 {
		delete(b.outboxes, slot)
	}
}

func (b *Book) add(c charge, times int) {
	if c.Messages == 0 {
		return
	}
	b.total = b.total.plus(c.Load, times)
	if addTo(b.accounts, c.Account, c.Load, times); c.Account == b.own {
		addTo(b.bound, c.destination, c.Load, times)
	}
}

func addTo[K comparable](loads map[K]Load, key K, load Load, times int) {
	if loads[key] = loads[key].plus(load, times); loads[key].Messages == 0 {
		delete(loads, key)
	}
}

// Weight returns that of an outbox, for the throttle.
func (b *Book) Weight(slot stream.Slot) int64 { return b.outboxes[slot].Weight() }

// Payer returns the account that last added to an outbox.
func (b *Book) Payer(slot stream.Slot) Account { return b.outboxes[slot].Account }

// Spent reports whether an account has brought more than any honest coordinator takes from its clients, in a section of so many members.
// One may bring all that the entrance takes, and its voters' releases lag behind its own. But a hostile third must not fill the disk that way.
func (b *Book) Spent(a Account, members int) bool {
	short := b.total.Bytes >= b.limit.Bytes*diskTimes/2
	return !b.accounts[a].under(b.limit, 3, 2) || short && b.accounts[a].Bytes >= b.limit.Bytes*diskTimes/2/int64(2*members+1)
}

// Open reports whether the node may take more from clients for a destination, in a section of so many members.
func (b *Book) Open(members int, destination address.Prefix) bool {
	own := b.accounts[b.own]
	return b.total.under(b.limit, 1, 1) || own.under(b.limit, 1, members) ||
		b.bound[destination].under(b.limit, 1, members*destinationShare) && own.under(b.limit, 5, 4)
}
