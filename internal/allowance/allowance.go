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
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// The entrance closes at what a section can deliver well within 30 s of a heal.
	// Each member's share stays open beyond that, so honest ones take up to twice as much.
	sectionMessages = 20_000
	sectionBytes    = 128 << 20
	// One coordinator may bring all of that, and its voters' releases lag behind its own.
	accountMessages = sectionMessages * 3 / 2
	accountBytes    = sectionBytes * 3 / 2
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

func (l Load) under(messages int, bytes int64) bool { return l.Messages < messages && l.Bytes < bytes }

// charge is one outbox's load, and who pays for it.
type charge struct {
	Load
	Account
}

// Book is one node's accounts.
type Book struct {
	own      Account
	outboxes map[stream.Slot]charge
	accounts map[Account]Load
	total    Load
}

// New returns an empty book for a node.
func New(self quorum.PublicKey) *Book {
	return &Book{own: Account{Member: self}, outboxes: map[stream.Slot]charge{}, accounts: map[Account]Load{}}
}

// Own is the account for what the node takes from clients.
func (b *Book) Own() Account { return b.own }

// Weigh notes how much of an outbox can still be delivered.
func (b *Book) Weigh(slot stream.Slot, load Load) {
	b.enter(slot, charge{load, b.Payer(slot)})
}

// Charge has an account pay for all of a box, if it is an outbox that has just grown.
func (b *Book) Charge(a Account, before, after *stream.Entry) {
	if after.Box == mail.Outbox && after.Head.Number > before.Head.Number {
		slot := after.Slot()
		b.enter(slot, charge{b.outboxes[slot].Load, a})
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
	if b.accounts[c.Account] = b.accounts[c.Account].plus(c.Load, times); b.accounts[c.Account].Messages == 0 {
		delete(b.accounts, c.Account)
	}
}

// Counts reports whether some account pays for an outbox. None does for a forked one that will never be delivered.
func (b *Book) Counts(slot stream.Slot) bool { return b.outboxes[slot].Messages > 0 }

// Payer returns the account that last added to an outbox.
func (b *Book) Payer(slot stream.Slot) Account { return b.outboxes[slot].Account }

// Spent reports whether an account has brought more than any honest coordinator takes from its clients.
func (b *Book) Spent(a Account) bool { return !b.accounts[a].under(accountMessages, accountBytes) }

// Open reports whether the node may take more from clients, in a section of so many members.
func (b *Book) Open(members int) bool {
	return b.total.under(sectionMessages, sectionBytes) || b.accounts[b.own].under(sectionMessages/members, sectionBytes/int64(members))
}
