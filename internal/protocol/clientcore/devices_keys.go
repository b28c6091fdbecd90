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

// publish goes on once a list with a change has its receipt, and no rival has undone that change.
//
// A list's number is the time, unless a clock has gone back. So a list removes all earlier devices that it lacks, even
// if the section has lost their lists.
func (e keyEditor) publish(change keyChange, then func(mail.KeyLists)) {
	e.fetchListing(func(before listing) {
		n, lists := e.m.network, before.keyLists()
		number := uint32(min(max(e.m.now.Sub(n.Founded)/time.Second, 1), 1<<31))
		if len(lists) > 0 {
			number = max(number, lists[0].Number+1)
		}
		devices := change.of(lists.Devices(), number)
		if added := len(devices) - len(lists.Devices()); added > 0 && e.isFull(before) {
			e.end(errDevicesFull)
			return
		}
		list, err := secrecy.NewList(n, e.identity.Secret, lists, number, devices, e.m.fresh())
		if err != nil {
			e.end(fmt.Errorf("%w: the device: %w", ErrDeviceEdit, err))
			return
		}
		e.sendRule(wire.Encode(list), func() { e.review(change, list, before, then) })
	})
}

func (e keyEditor) isFull(agreed listing) bool {
	return len(e.listOf(agreed.deviceRules()...).Devices) >= mail.MaxDevices
}

// review drops the lists that a new one has taken in, or tries again if another client has signed one meanwhile.
func (e keyEditor) review(change keyChange, own *mail.KeyList, before listing, then func(mail.KeyLists)) {
	e.fetchListing(func(after listing) {
		lists := append(after.keyLists(), own).Latest()
		if devices := lists.Devices(); !hasLock(lists) || !slices.Equal(change.of(lists.Devices(), 0), devices) {
			e.m.steps.after(e.task, e.m.upTo(relistPause), func() { e.publish(change, then) })
			return
		}
		takenIn := map[mail.Stream]bool{}
		for entry, unread := range before {
			takenIn[entry.stream] = entry.keys != "" && unread.Messages > 0
		}
		if len(before.keyLists()) == 0 {
			then(lists)
			return
		}
		e.drop(call.List{Devices: true}, func(u *call.Unread) bool { return takenIn[u.Stream] }, func() { then(lists) })
	})
}
