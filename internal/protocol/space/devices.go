package space

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// maxDeviceRules bounds the rules that count towards one list of devices. Only its owner can write more.
const maxDeviceRules = 128

// devices is an index of the recipients' lists of devices, and of how far each device is ahead of the others.
type devices struct {
	lists map[address.Address]*deviceList
	// ahead counts the messages that a device has acknowledged and that wait for another, by deviceOf.
	ahead map[name]int64
	// released counts the inboxes whose last release names a version of the list: by recipient, and by listOf.
	released map[name]int
}

func newDevices() devices {
	return devices{lists: map[address.Address]*deviceList{}, ahead: map[name]int64{}, released: map[name]int{}}
}

type deviceList struct {
	rules map[stream.Slot]mail.DeviceRule
	keyed map[stream.Slot]*mail.KeyList
	keys  mail.KeyLists // the same, the latest first
	mail.DeviceList
}

// deviceOf is a device with the mail of one pair, or with all the mail of one recipient.
type deviceOf[T pair | address.Address] struct {
	mail  T
	place mail.DeviceKey
}

// listOf is one version of a recipient's list.
type listOf struct {
	recipient address.Address
	version   quorum.Hash
}

// noteDeviceRule follows a change to the inbox of a rule, whose message is nil once it is dropped.
func (a *Accounts) noteDeviceRule(e *stream.Entry, m *mail.Message) {
	recipient := e.Stream.Recipient
	list := a.devices.lists[recipient]
	if list == nil {
		list = &deviceList{rules: map[stream.Slot]mail.DeviceRule{}, keyed: map[stream.Slot]*mail.KeyList{}}
	}
	delete(list.rules, e.Slot())
	delete(list.keyed, e.Slot())
	if m != nil && len(list.keyed) < maxDeviceRules {
		if keys := mail.ParseKeyList(m); keys != nil {
			list.keyed[e.Slot()] = keys
		}
	}
	if m != nil && m.Stream.Grant.IsZero() && len(list.rules) < maxDeviceRules {
		if rule, ok := mail.ParseDeviceRule(m.Payload); ok {
			list.rules[e.Slot()] = rule
		}
	}
	if len(list.rules)+len(list.keyed) == 0 {
		delete(a.devices.lists, recipient)
		return
	}
	list.keys = mail.KeyLists(slices.Collect(maps.Values(list.keyed))).Latest()
	list.DeviceList = mail.ListDevices(a.ledger.Network(), slices.AppendSeq(list.keys.Rules(), maps.Values(list.rules)))
	a.devices.lists[recipient] = list
}

// Keys returns a recipient's lists of the devices that have keys of their own, the latest first.
func (d *devices) Keys(recipient address.Address) mail.KeyLists {
	if list := d.lists[recipient]; list != nil {
		return list.keys
	}
	return nil
}

// Removed reports whether this node knows that a grant's device has been removed.
func (d *devices) Removed(g mail.Grant) bool {
	return !g.IsZero() && d.Keys(mail.AddressOf(g.Terms().Identity)).Removes(g)
}

// KeyedPlaces returns the places of all a recipient's devices, if it has a list of keys.
func (d *devices) KeyedPlaces(recipient address.Address) []mail.DeviceKey {
	if len(d.Keys(recipient)) == 0 {
		return nil
	}
	return d.lists[recipient].Places()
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
	slots := slices.AppendSeq(slices.Collect(maps.Keys(list.rules)), maps.Keys(list.keyed))
	slices.SortFunc(slots, func(a, b stream.Slot) int { return bytes.Compare(a[:], b[:]) })
	return slots
}

// HasList reports whether a recipient's list of devices has had its first reader.
func (a *Accounts) HasList(recipient address.Address) bool {
	list := a.devices.lists[recipient]
	return list != nil && !list.Open()
}

// ReadByAnother reports whether a recipient's mail has been released under other lists, and none under a device's.
func (a *Accounts) ReadByAnother(recipient address.Address, device mail.Device) bool {
	released := a.devices.released
	return released[nameOf(a, recipient)] > 0 && released[nameOf(a, listOf{recipient, device.List})] == 0
}

func releasedUnder(e *stream.Entry) quorum.Hash {
	if e.Ack == nil {
		return quorum.Hash{}
	}
	return e.Ack.Device.List
}

func (a *Accounts) countReleasers(before, after *stream.Entry) {
	count := func(version quorum.Hash, more int) {
		if version != (quorum.Hash{}) {
			add(a.devices.released, nameOf(a, after.Stream.Recipient), more)
			add(a.devices.released, nameOf(a, listOf{after.Stream.Recipient, version}), more)
		}
	}
	if was, is := releasedUnder(before), releasedUnder(after); was != is {
		count(was, -1)
		count(is, 1)
	}
}

// places returns those of the list by which a device goes, or nil if this node does not hold that list.
func (a *Accounts) places(recipient address.Address, device mail.Device) (places []mail.DeviceKey) {
	if device.List == (quorum.Hash{}) {
		for number := range device.Of {
			places = append(places, mail.PlaceKey(number+1))
		}
		return places
	}
	if !a.HasList(recipient) || a.CheckDevice(recipient, device) != nil {
		return nil
	}
	return a.devices.lists[recipient].Places()
}

// Place returns what names a device in the inboxes' cursors. It is zero, which no device has, if that is unknown here.
func (a *Accounts) Place(recipient address.Address, device mail.Device) mail.DeviceKey {
	if places := a.places(recipient, device); len(places) > 0 {
		return places[device.Number-1]
	}
	return mail.DeviceKey{}
}

// MoveCursors brings an inbox's cursors up to its parts, as far as this node holds their lists.
func (a *Accounts) MoveCursors(s mail.Stream) {
	for _, part := range a.ledger.Get(mail.Inbox, s).Parts {
		if places := a.places(s.Recipient, part.Device); len(places) > 0 {
			a.ledger.MoveCursor(&part, places)
		}
	}
}

// migrateParts makes cursors of an inbox's parts, also of those under a list to which devices have since been added.
// A list that has since lost a device cannot be found, since only its hash is left.
func (a *Accounts) migrateParts(e *stream.Entry) {
	a.MoveCursors(e.Stream)
	list := a.devices.lists[e.Stream.Recipient]
	if list == nil || len(list.Devices) > mail.MaxDevices {
		return
	}
	for _, part := range e.Parts {
		for _, places := range choose(list.Places(), int(part.Device.Of)) {
			if mail.ListVersion(a.ledger.Network(), places) == part.Device.List {
				a.ledger.MoveCursor(&part, places)
			}
		}
	}
}

// choose returns each way to take so many of some places, in their order.
func choose(places []mail.DeviceKey, count int) (ways [][]mail.DeviceKey) {
	if count == 0 {
		return [][]mail.DeviceKey{nil}
	}
	for i := count - 1; i < len(places); i++ {
		for _, before := range choose(places[:i], count-1) {
			ways = append(ways, append(before, places[i]))
		}
	}
	return ways
}

// countAhead adds an inbox's cursors to the counts, or with a sign of -1 takes them off.
func (a *Accounts) countAhead(e *stream.Entry, sign int64) {
	for i := range e.Cursors {
		place := e.Cursors[i].Place()
		ahead := sign * int64(e.Passed(place)-e.Released.Number)
		add(a.devices.ahead, nameOf(a, deviceOf[pair]{pairOf(&e.Stream), place}), ahead)
		add(a.devices.ahead, nameOf(a, deviceOf[address.Address]{e.Stream.Recipient, place}), ahead)
	}
}

// Dropped returns how many messages from a stream's sender the device at a place is given no more: those that have
// ever left the mailbox, and those that the device has acknowledged. It leaves out forgotten inboxes.
func (a *Accounts) Dropped(s *mail.Stream, place mail.DeviceKey) int64 {
	return a.pairs[nameOf(a, pairOf(s))].dropped + a.devices.ahead[nameOf(a, deviceOf[pair]{pairOf(s), place})]
}

// AllDropped is Dropped for all of a recipient's senders. It has the forgotten inboxes too, through their tally.
func (a *Accounts) AllDropped(recipient address.Address, place mail.DeviceKey) int64 {
	return a.dropped[nameOf(a, recipient)] + a.devices.ahead[nameOf(a, deviceOf[address.Address]{recipient, place})]
}
