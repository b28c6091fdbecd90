// Package mailbox hands recorded mail to its recipients, and lets the section drop it once they have acknowledged it.
//
//   - reader.go serves a subscription, and salvage.go does so in a section that has lost its quorum.
//   - statement.go brings idle readers the word of other members that no mail waits.
//   - list.go says whose mail waits.
//   - ack.go takes acknowledgements, and early.go holds those that have overtaken their mail.
//   - keyed.go and drop.go ask the section before they act for a device that has a key of its own.
package mailbox

import (
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Mailbox is one node's work for the recipients that belong to its section.
type Mailbox struct {
	*delivery.Member
	Statements *Statements

	readers   map[call.ID]*reader
	mailboxes map[address.Address][]*reader // oldest first
	stirred   []*reader
	owed      *quota.Pool[quota.Host] // the readers' boxes

	serving    int // bytes of the Mail that is on its way to readers
	witnessing int // runs that await a round
	queue      []*reader
	turn       env.Timer

	dropper *dropper

	delayed   *quota.Pool[quota.Host]       // clients' acknowledgements that wait for their mail
	earlyAcks *quota.Pool[quorum.PublicKey] // members' acknowledgements that do
}

// New returns a Mailbox that has no readers.
func New(member *delivery.Member) *Mailbox {
	return &Mailbox{
		Member: member, readers: map[call.ID]*reader{}, mailboxes: map[address.Address][]*reader{},
		Statements: newStatements(member),
		owed:       quota.NewPool[quota.Host](maxBoxes, maxBoxes, 0),
		delayed:    quota.NewPool[quota.Host](earlyBytes, earlyBytes, 0),
		earlyAcks:  quota.NewPool[quorum.PublicKey](maxAcks, maxAcks, 0),
		dropper:    newDropper(member),
	}
}

// Touched follows a change of a stream's inbox.
func (mb *Mailbox) Touched(slot stream.Slot, before, after *stream.Entry) {
	mb.dropper.touched(slot, after)
	switch {
	case after.Head.Number > before.Head.Number:
		mb.announce(slot, after.Stream.Recipient, before.Head.Number)
	case before.Ends > 0: // all of it was acknowledged, and none of it can return
	case after.Head.Number < before.Head.Number:
		// Nothing records how far each reader was served, so it would get the messages twice when they return.
		for _, r := range slices.Clone(mb.mailboxes[before.Stream.Recipient]) {
			mb.expel(r, errRolledBack)
		}
	}
}

var errRolledBack = fmt.Errorf(
	"%w: a handover has rolled back mail that had no receipt, so read again", mail.ErrUnavailable)

// Subscribed reports whether a call is a reader's that is being served.
func (mb *Mailbox) Subscribed(id call.ID) bool { return mb.readers[id] != nil }

// Drops returns what has the section agree to drop mail.
func (mb *Mailbox) Drops() Drops { return Drops{mb.dropper} }

// Hangup forgets a client's call.
func (mb *Mailbox) Hangup(id call.ID) {
	if r, ok := mb.readers[id]; ok {
		mb.dismiss(r)
	}
}
