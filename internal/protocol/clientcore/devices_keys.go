package clientcore

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var errNotOwner = fmt.Errorf("%w: that takes the identity's own key, and this is a device's", ErrDeviceEdit)

// GrantDevice lists a device that has a key of its own, unless it is listed, and then sets Grant.
type GrantDevice struct {
	Task     *Task
	Identity *Identity
	Key      quorum.PublicKey
	Name     string
	Grant    *mail.Grant
}

func (in GrantDevice) apply(m *Machine) {
	e := keyEditor{deviceEditor{m.mailboxFor(in.Task, in.Identity)}}
	switch err := mail.CheckDeviceName(in.Name); {
	case !in.Identity.Grant.IsZero():
		e.end(errNotOwner)
	case err != nil:
		e.end(fmt.Errorf("%w: %w", ErrDeviceEdit, err))
	case in.Key == in.Identity.Secret.Public():
		e.end(fmt.Errorf("%w: a device needs another key than the identity's", ErrDeviceEdit))
	default:
		e.publish(keyChange{add: &mail.KeyedDevice{Key: in.Key, Name: in.Name}}, func(lists mail.KeyLists) {
			devices := lists.Devices()
			*in.Grant = mail.NewGrant(m.network, in.Identity.Secret, in.Key, devices[indexOfKey(devices, in.Key)].Since)
			e.succeed()
		})
	}
}

// FindLock sets Lock to the one that the identity's receipts name, or to zero if no device has a key of its own.
// If rival lists have left the devices without a lock, it first signs a list that ends that.
type FindLock struct {
	Task     *Task
	Identity *Identity
	Lock     *mail.Lock
}

func (in FindLock) apply(m *Machine) {
	e := keyEditor{deviceEditor{m.mailboxFor(in.Task, in.Identity)}}
	found := func(lists mail.KeyLists) {
		*in.Lock = lists.Lock()
		e.succeed()
	}
	if !in.Identity.Grant.IsZero() {
		e.end(errNotOwner)
		return
	}
	e.fetchListing(func(agreed listing) {
		if lists := agreed.keyLists(); hasLock(lists) {
			found(lists)
		} else {
			e.publish(keyChange{}, found)
		}
	})
}

// hasLock reports whether some lists name a lock, or need none.
func hasLock(lists mail.KeyLists) bool { return !lists.Lock().IsZero() || len(lists.Devices()) == 0 }

func indexOfKey(devices []mail.KeyedDevice, key quorum.PublicKey) int {
	return slices.IndexFunc(devices, func(d mail.KeyedDevice) bool { return d.Key == key })
}

// keyChange is an edit of the devices that have keys of their own. To make it twice changes nothing more.
type keyChange struct {
	add    *mail.KeyedDevice
	remove []mail.DeviceKey
}

// of returns the devices of the list with some number.
func (c keyChange) of(devices []mail.KeyedDevice, number uint32) []mail.KeyedDevice {
	devices = slices.DeleteFunc(devices, func(d mail.KeyedDevice) bool {
		return slices.Contains(c.remove, mail.PlaceOf(d.Key))
	})
	if c.add != nil && indexOfKey(devices, c.add.Key) < 0 {
		devices = append(devices, mail.KeyedDevice{Key: c.add.Key, Since: number, Name: c.add.Name})
	}
	return devices
}

// keyEditor signs an identity's lists of keys.
type keyEditor struct{ deviceEditor }

// publish goes on once a list with a change has its receipt, no rival has undone that change, and the list has shut out
// no device that a rival has added.
func (e keyEditor) publish(change keyChange, then func(mail.KeyLists)) {
	(&keyEdit{keyEditor: e, change: change, then: then}).try()
}

// keyEdit is one change, through all its tries.
type keyEdit struct {
	keyEditor
	change keyChange
	then   func(mail.KeyLists)
	// tried has the locks of its lists. A further try takes no devices from those, and makes the change again. So a
	// device comes back only if this edit has removed it unasked, and no other list lacks it.
	tried []mail.Lock
}

// others returns the lists of a listing that are not this edit's, the latest first.
func (e *keyEdit) others(agreed listing) mail.KeyLists {
	return slices.DeleteFunc(agreed.keyLists(), func(l *mail.KeyList) bool { return slices.Contains(e.tried, l.Lock) })
}

// try signs a list. Its number is the time, unless a clock has gone back. So a list removes all earlier devices that it
// lacks, even if the section has lost their lists.
func (e *keyEdit) try() {
	e.fetchListing(func(before listing) {
		n, lists, present := e.m.network, before.keyLists(), e.others(before).Devices()
		if e.isMade(lists) {
			e.then(lists)
			return
		}
		e.task.rivals = e.task.rivals || !hasLock(lists) || len(e.tried) > 0
		number := uint32(min(max(e.m.now.Sub(n.Founded)/time.Second, 1), 1<<31))
		if len(lists) > 0 {
			number = max(number, lists[0].Number+1)
		}
		devices := e.change.of(slices.Clone(present), number)
		if len(devices) > len(present) && e.isFull(before, devices) {
			e.end(errDevicesFull)
			return
		}
		list, err := secrecy.NewList(n, e.identity.Secret, lists, number, devices, e.m.fresh())
		if err != nil {
			e.end(fmt.Errorf("%w: the device: %w", ErrDeviceEdit, err))
			return
		}
		e.tried = append(e.tried, list.Lock)
		e.sendRule(wire.Encode(list), func() { e.review(list, before) })
	})
}

// isMade reports whether a grant needs no list, which would cost the devices their oldest lock. A list that stands
// alone, though it follows another, has had its receipt.
func (e *keyEdit) isMade(lists mail.KeyLists) bool {
	settled := len(e.tried) == 0 && len(lists) == 1 && len(lists[0].Salts) > 1
	return settled && e.change.add != nil && indexOfKey(lists.Devices(), e.change.add.Key) >= 0
}

// isFull reports whether some devices with keys of their own are too many beside the others.
func (e keyEditor) isFull(agreed listing, keyed []mail.KeyedDevice) bool {
	others := slices.DeleteFunc(e.listOf(agreed.deviceRules()...).Devices, func(d mail.ListedDevice) bool { return d.OwnKey })
	return len(others)+len(keyed) > mail.MaxDevices
}

// review drops the lists that a new one has taken in, or tries again if another client has signed one meanwhile.
func (e *keyEdit) review(own *mail.KeyList, before listing) {
	e.fetchListing(func(after listing) {
		others := e.others(after)
		lists := append(slices.Clone(others), own).Latest()
		devices := lists.Devices()
		undone := !slices.Equal(e.change.of(lists.Devices(), 0), devices)
		shutOut := slices.ContainsFunc(e.change.of(others.Devices(), 0), func(d mail.KeyedDevice) bool {
			return indexOfKey(devices, d.Key) < 0
		})
		if !hasLock(lists) || undone || shutOut {
			e.m.steps.after(e.task, e.m.upTo(relistPause), e.try)
			return
		}
		takenIn := map[mail.Stream]bool{}
		for entry, unread := range before {
			takenIn[entry.stream] = entry.keys != "" && unread.Messages > 0
		}
		if len(before.keyLists()) == 0 {
			e.then(lists)
			return
		}
		e.drop(call.List{Devices: true}, func(u *call.Unread) bool { return takenIn[u.Stream] }, func() { e.then(lists) })
	})
}
