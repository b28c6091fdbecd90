package stream

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

// The acknowledgement of one device among several drops nothing. It waits beside its inbox, as a part, until each
// other device of the same list has given one. A part is not in the section's state: a member that lacks it
// serves that device the mail again, which prompts another. The device's Cursor keeps that mail from its application.

// maxParts has room for the devices of several versions of a list. Beyond it the oldest part goes.
const maxParts = mail.MaxDevices * (mail.MaxDevices + 1) / 2

// Acknowledged returns the furthest acknowledgement that speaks for a device, or nil, and the number up to which
// the device needs no mail.
func (e *Entry) Acknowledged(device mail.Device) (*mail.Ack, uint64) {
	if i := slices.IndexFunc(e.Parts, func(part mail.Ack) bool { return part.Device == device }); i >= 0 {
		return &e.Parts[i], e.Parts[i].Position.Number
	}
	return e.Ack, e.Released.Number
}

// Acknowledge takes an acknowledgement of a position that an inbox holds, and reports whether the signatures were good.
func (l *Ledger) Acknowledge(ack *mail.Ack) bool {
	if !ack.Complete() {
		if ack.CheckDevice(l.net) != nil {
			return false
		}
		parts := l.keepPart(ack)
		if len(parts) < int(ack.Device.Of) {
			return true
		}
		ack = new(mail.CombineAcks(parts))
	}
	// With no messages there is nothing to refuse.
	e, _ := l.Apply(&Update{Box: mail.Inbox, Stream: ack.Stream, Evidence: Evidence{Ack: ack}}, mail.Position{})
	return e.Released == ack.Position
}

// keepPart stores one device's acknowledgement, and returns the parts of that device's list, in order.
func (l *Ledger) keepPart(ack *mail.Ack) []mail.Ack {
	before := l.entries.get(mail.Inbox, ack.Stream)
	e := l.Versions.edit(before)
	others := slices.DeleteFunc(slices.Clone(e.Parts), func(part mail.Ack) bool { return part.Device == ack.Device })
	e.Parts = append(others[max(len(others)+1-maxParts, 0):], *ack)
	l.save(e.Slot(), before, e)
	parts := slices.DeleteFunc(slices.Clone(e.Parts), func(part mail.Ack) bool {
		return part.Device.Of != ack.Device.Of || part.Device.List != ack.Device.List
	})
	slices.SortFunc(parts, func(a, b mail.Ack) int { return int(a.Device.Number) - int(b.Device.Number) })
	return parts
}

// Network returns the one whose mail the ledger holds.
func (l *Ledger) Network() *chain.Network { return l.net }

// prune forgets the devices' acknowledgements of mail that a box holds no longer.
func (e *Entry) prune() {
	e.pruneGuesses()
	e.Parts = slices.DeleteFunc(slices.Clone(e.Parts), func(part mail.Ack) bool {
		return !e.holdsNumber(part.Position.Number)
	})
	e.Cursors = slices.DeleteFunc(slices.Clone(e.Cursors), func(cur Cursor) bool {
		return cur.Position.Number <= e.Released.Number
	})
}
