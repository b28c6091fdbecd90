package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// ErrDeviceEdit fails a change to the list of devices that cannot be made.
var ErrDeviceEdit = errors.New("the list of devices cannot be changed so")

var errDevicesFull = fmt.Errorf("%w: there may be up to %d, so remove one first", ErrDeviceEdit, mail.MaxDevices)

// ListDevices learns the readers for which an identity's mail is kept.
type ListDevices struct {
	Task     *Task
	Identity *Identity
	Devices  *[]mail.ListedDevice
}

// AddDevice has an identity's mail kept for a reader, and then removes the devices that it replaces.
type AddDevice struct {
	Task     *Task
	Identity *Identity
	Key      mail.DeviceKey
	Name     string
	Replaced []mail.DeviceKey
}

// RemoveDevices has an identity's mail kept for some devices no longer.
type RemoveDevices struct {
	Task     *Task
	Identity *Identity
	Keys     []mail.DeviceKey
}

// deviceEditor reads and changes an identity's list of devices.
type deviceEditor struct{ mailbox }

func (in ListDevices) apply(m *Machine) {
	e := deviceEditor{m.mailboxFor(in.Task, in.Identity)}
	e.fetch(func(list *mail.DeviceList) {
		*in.Devices = list.Devices
		e.succeed()
	})
}

func (in AddDevice) apply(m *Machine) {
	e := deviceEditor{m.mailboxFor(in.Task, in.Identity)}
	if err := mail.CheckDeviceName(in.Name); err != nil {
		e.end(fmt.Errorf("%w: %w", ErrDeviceEdit, err))
		return
	}
	if !in.Identity.Grant.IsZero() {
		e.end(errNotOwner)
		return
	}
	if in.Key.IsPlace() || slices.Contains(in.Replaced, in.Key) {
		e.end(fmt.Errorf("%w: %v cannot be added", ErrDeviceEdit, in.Key))
		return
	}
	m.sync(&in.Task.scope, in.Identity, func() { // the key may be this client's
		e.find(in.Replaced, func(rules []mail.DeviceRule, old []mail.ListedDevice) {
			e.enlist(&in, rules, relistPause, func() { e.unlist(e.listOf(rules...), old, e.succeed) })
		})
	})
}

func (in RemoveDevices) apply(m *Machine) {
	e := deviceEditor{m.mailboxFor(in.Task, in.Identity)}
	if !in.Identity.Grant.IsZero() {
		e.end(errNotOwner)
		return
	}
	closeIfEmpty := func() { // another client may have removed the rest meanwhile
		e.fetch(func(list *mail.DeviceList) { e.keepClosed(list, 0, e.succeed) })
	}
	e.find(in.Keys, func(rules []mail.DeviceRule, old []mail.ListedDevice) {
		if len(old) == 0 {
			e.succeed()
			return
		}
		list := e.listOf(rules...)
		e.keepClosed(list, len(old), func() { e.unlist(list, old, closeIfEmpty) })
	})
}

// fetchRules goes on with the rules on which the section agrees.
func (e deviceEditor) fetchRules(then func([]mail.DeviceRule)) {
	e.fetchListing(func(agreed listing) { then(agreed.deviceRules()) })
}

func (e deviceEditor) fetchListing(then func(listing)) {
	keyKeeper(e).fetch(func(agreed listing) {
		if in := e.identity.inbox; in != nil && in.locks != nil {
			in.locks.takeLists(agreed.keyLists())
		}
		then(agreed)
	})
}

func (e deviceEditor) listOf(rules ...mail.DeviceRule) *mail.DeviceList {
	return new(mail.ListDevices(e.m.network, rules))
}

func (e deviceEditor) fetch(then func(*mail.DeviceList)) {
	e.fetchRules(func(rules []mail.DeviceRule) { then(e.listOf(rules...)) })
}

// find goes on with the rules, and the devices that have some keys. It fails if any has none, so that a mistyped key
// changes nothing.
func (e deviceEditor) find(keys []mail.DeviceKey, then func([]mail.DeviceRule, []mail.ListedDevice)) {
	e.fetchListing(func(agreed listing) {
		var found []mail.ListedDevice
		rules := agreed.deviceRules()
		list := e.listOf(rules...)
		for _, key := range keys {
			device, listed := list.Find(key)
			if !listed && inAnyList(agreed.keyLists(), key) { // its removal may have no receipt
				device, listed = mail.ListedDevice{Key: key, OwnKey: true}, true
			}
			if !listed {
				e.end(fmt.Errorf("%w: %v is not listed", ErrDeviceEdit, key))
				return
			}
			if !slices.Contains(found, device) {
				found = append(found, device)
			}
		}
		then(rules, found)
	})
}

func inAnyList(lists mail.KeyLists, key mail.DeviceKey) bool {
	return slices.ContainsFunc(lists, func(l *mail.KeyList) bool {
		return slices.ContainsFunc(l.Devices, func(d mail.KeyedDevice) bool { return mail.PlaceOf(d.Key) == key })
	})
}

// full reports whether a list has no room for the device, even once the replaced ones have gone.
func (in *AddDevice) full(list *mail.DeviceList) bool {
	others := slices.DeleteFunc(slices.Clone(list.Devices), func(d mail.ListedDevice) bool {
		return d.Key == in.Key || slices.Contains(in.Replaced, d.Key)
	})
	return len(others) >= mail.MaxDevices
}

// enlist adds a device to a list, if that has room.
//
// Several clients may do that at once. Each looks again after its rule has a receipt, and withdraws it if the list is
// then too long. So those that stay have room. If too many withdraw, some find room at their next try.
func (e deviceEditor) enlist(in *AddDevice, rules []mail.DeviceRule, spread time.Duration, then func()) {
	if in.full(e.listOf(rules...)) {
		e.end(errDevicesFull)
		return
	}
	// A rule by which the device has listed itself will not do, since the device may be about to withdraw that.
	adds := func(r mail.DeviceRule) bool { return r.Kind == mail.DeviceJoining && r.Key == in.Key }
	if slices.ContainsFunc(rules, adds) {
		then()
		return
	}
	retry := func() { e.fetchRules(func(rules []mail.DeviceRule) { e.enlist(in, rules, 2*spread, then) }) }
	e.sendRule(mail.DeviceRule{Kind: mail.DeviceJoining, Key: in.Key, Name: in.Name}.Payload(), func() {
		e.fetch(func(list *mail.DeviceList) {
			if !in.full(list) {
				then()
				return
			}
			// After the pause the others have withdrawn too.
			e.dropRules(adds, func() { e.m.steps.after(e.task, relistPause+e.m.upTo(spread), retry) })
		})
	})
}

// keepClosed sees to it that a list is not open once so many devices have left. They could otherwise read on.
func (e deviceEditor) keepClosed(list *mail.DeviceList, leaving int, then func()) {
	if list.Closed || len(list.Devices) > leaving {
		then()
		return
	}
	e.sendRule(mail.DeviceRule{Kind: mail.NumberClosed}.Payload(), then)
}

// unlist closes a device's number first, or another reader could take it, and with it that one's acknowledgements.
// The other numbers stay reserved.
func (e deviceEditor) unlist(list *mail.DeviceList, devices []mail.ListedDevice, then func()) {
	if len(devices) == 0 {
		then()
		return
	}
	var keyed keyChange
	others := slices.DeleteFunc(slices.Clone(devices), func(d mail.ListedDevice) bool {
		if d.OwnKey {
			keyed.remove = append(keyed.remove, d.Key)
		}
		return d.OwnKey
	})
	if len(keyed.remove) > 0 {
		keyEditor{e}.publish(keyed, func(mail.KeyLists) { e.unlist(list, others, then) })
		return
	}
	closing := mail.DeviceRule{Kind: mail.NumberClosed, Number: devices[0].Number}
	for _, d := range list.Devices {
		closing.Of = max(closing.Of, d.Number)
	}
	its := func(r mail.DeviceRule) bool { return r.Key == devices[0].Key }
	drop := func() { e.dropRules(its, func() { e.unlist(list, devices[1:], then) }) }
	if closing.Number == 0 {
		drop()
	} else {
		e.sendRule(closing.Payload(), drop)
	}
}

func (e deviceEditor) dropRules(which func(mail.DeviceRule) bool, then func()) {
	e.drop(call.List{Devices: true}, func(unread *call.Unread) bool {
		rule, ok := mail.ParseDeviceRule(ruleIn(e.m.network, unread))
		return ok && which(rule)
	}, then)
}

// welcome records that this client has heard of the joining ones of some devices.
func (e deviceEditor) welcome(devices []mail.ListedDevice) {
	i := slices.IndexFunc(devices, func(d mail.ListedDevice) bool { return d.Joining })
	if i < 0 {
		e.succeed()
		return
	}
	rule := mail.DeviceRule{Kind: mail.DeviceWelcomed, Key: devices[i].Key}
	e.sendRule(rule.Payload(), func() { e.welcome(devices[i+1:]) })
}
