package space

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// maxDeviceRules bounds the rules that count towards one list of devices. Only its owner can write more.
const maxDeviceRules = 128

// devices is an index of the recipients' lists of devices, and of how far each device is ahead of the others.
type devices struct {
	lists map[address.Address]*deviceList
	// ahead counts the messages that a device has acknowledged and that wait for another, by deviceOf.
	ahead map[name]int64
}

type deviceList struct {
	rules map[stream.Slot]mail.DeviceRule
	mail.DeviceList
}

// deviceOf is a device with the mail of one sender, or with the zero sender that of all.
type deviceOf struct {
	pair
	device mail.Device
}

// noteDeviceRule follows a change to the inbox of a rule, whose message is nil once it is dropped.
func (a *Accounts) noteDeviceRule(e *stream.Entry, m *mail.Message) {
	recipient := e.Stream.Recipient
	list := a.devices.lists[recipient]
	if list == nil {
		list = &deviceList{rules: map[stream.Slot]mail.DeviceRule{}}
	}
	delete(list.rules, e.Slot())
	if m != nil && len(list.rules) < maxDeviceRules {
		if rule, ok := mail.ParseDeviceRule(m.Payload); ok {
			list.rules[e.Slot()] = rule
		}
	}
	if len(list.rules) == 0 {
		delete(a.devices.lists, recipient)
		return
	}
	list.DeviceList = mail.ListDevices(a.ledger.Network(), slices.Collect(maps.Values(list.rules)))
	a.devices.lists[recipient] = list
}

// CheckDevice returns mail.ErrDevices if a device goes by another list than the recipient has here.
func (a *Accounts) CheckDevice(recipient address.Address, device mail.Device) error {
	if list := a.devices.lists[recipient]; list != nil && !list.Current(device) {
		return mail.ErrDevices
	}
	return nil
}

// DeviceRules returns the inboxes that hold a recipient's list of devices, in order.
func (a *Accounts) DeviceRules(recipient address.Address) []stream.Slot {
	list := a.devices.lists[recipient]
	if list == nil {
		return nil
	}
	return slices.SortedFunc(maps.Keys(list.rules), func(a, b stream.Slot) int { return bytes.Compare(a[:], b[:]) })
}

// countAhead adds an inbox's parts to the counts, or with a sign of -1 takes them off.
func (a *Accounts) countAhead(e *stream.Entry, sign int64) {
	for i := range e.Parts {
		part := &e.Parts[i]
		ahead := sign * int64(part.Position.Number-e.Released.Number)
		add(a.devices.ahead, nameOf(a, deviceOf{pairOf(&e.Stream), part.Device}), ahead)
		add(a.devices.ahead, nameOf(a, deviceOf{pair{recipient: e.Stream.Recipient}, part.Device}), ahead)
	}
}

// Dropped returns how many messages from a stream's sender a device is served no more: those that have ever left
// the mailbox, and those that the device has acknowledged. It leaves out forgotten inboxes.
func (a *Accounts) Dropped(s *mail.Stream, device mail.Device) int64 {
	return a.pairs[nameOf(a, pairOf(s))].dropped + a.devices.ahead[nameOf(a, deviceOf{pairOf(s), device})]
}

// AllDropped is Dropped for all of a recipient's senders. It has the forgotten inboxes too, through their tally.
func (a *Accounts) AllDropped(recipient address.Address, device mail.Device) int64 {
	return a.dropped[nameOf(a, recipient)] + a.devices.ahead[nameOf(a, deviceOf{pair{recipient: recipient}, device})]
}
