package stream

import (
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// The acknowledgement of one device among several drops nothing. It waits beside its inbox until each of the others has come.
// It is no part of the section's state, and a member that lacks it just serves that device the mail again, which prompts another.

// maxParts is how many devices there can be, since a recipient may change its mind about how many it has.
const maxParts = mail.MaxDevices * (mail.MaxDevices + 1) / 2

// Acknowledged returns the furthest acknowledgement that speaks for a device, or nil, and the number up to which that needs no mail.
func (e *Entry) Acknowledged(device mail.Device) (*mail.Ack, uint64) {
	if i := e.partOf(device); i >= 0 && !e.void(i) {
		return &e.Parts[i], e.Parts[i].Position.Number
	}
	return e.Ack, e.Released.Number
}

// Voided reports whether one device's acknowledgement goes no further than one of its that is void. Only the device itself can renew that.
func (e *Entry) Voided(ack *mail.Ack) bool {
	i := e.partOf(ack.Device)
	return !ack.Complete() && i >= 0 && e.void(i) && ack.Position.Number <= e.Parts[i].Position.Number
}

func (e *Entry) partOf(device mail.Device) int {
	return slices.IndexFunc(e.Parts, func(part mail.Ack) bool { return part.Device == device })
}

// void reports whether a part under a higher count has come after a part. If the count falls again, its number may have another holder.
// A lower count makes nothing void, or replaying old parts in turn would keep the mail from ever being dropped.
func (e *Entry) void(i int) bool {
	return slices.ContainsFunc(e.Parts[i+1:], func(later mail.Ack) bool { return later.Device.Of > e.Parts[i].Device.Of })
}

// validParts returns a copy of the parts that are not void.
func (e *Entry) validParts() (parts []mail.Ack) {
	for i := range e.Parts {
		if !e.void(i) {
			parts = append(parts, e.Parts[i])
		}
	}
	return parts
}

// Acknowledge takes an acknowledgement of a position that an inbox holds, and reports whether the signatures were good.
func (l *Ledger) Acknowledge(ack *mail.Ack) bool {
	before := l.Get(mail.Inbox, ack.Stream)
	if !ack.Complete() {
		if ack.CheckDevice(l.net) != nil {
			return false
		}
		e := l.edit(before)
		e.Parts = append(slices.DeleteFunc(slices.Clone(e.Parts), func(part mail.Ack) bool { return part.Device == ack.Device }), *ack)
		l.save(e.Slot(), before, e)
		parts := slices.DeleteFunc(e.validParts(), func(part mail.Ack) bool { return part.Device.Of != ack.Device.Of })
		if len(parts) < int(ack.Device.Of) {
			return true
		}
		slices.SortFunc(parts, func(a, b mail.Ack) int { return int(a.Device.Number) - int(b.Device.Number) })
		ack = new(mail.CombineAcks(parts))
	}
	e, _ := l.Apply(&Update{Box: mail.Inbox, Stream: ack.Stream, Evidence: Evidence{Ack: ack}}, mail.Position{}) // with no messages there is nothing to refuse
	return e.Released == ack.Position
}

// prune forgets the devices' acknowledgements of mail that a box holds no longer, and the void ones, which would otherwise count again.
func (e *Entry) prune() {
	e.Parts = slices.DeleteFunc(e.validParts(), func(part mail.Ack) bool { return !e.holdsNumber(part.Position.Number) })
}
