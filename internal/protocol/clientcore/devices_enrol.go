package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// relistPause spaces the fetchings of the list, which any member can prompt.
const relistPause = time.Second

// ownRuleWait is how long a reader waits for the receipt of the rule with which it lists itself. A section whose
// disks are full gives none until readers have emptied it.
const ownRuleWait = 10 * time.Second

// A first reader whose claim was contested claims again after call.GrantFor, and from one to three times claimSpread.
// The rivals' grants have lapsed by then, and one reader comes first.
const claimSpread = 5 * time.Second

// laggingTries is how often members may refuse a first reader, while nobody is listed, before it stops. Each of them
// may still have the rule of a rival that has withdrawn.
const laggingTries = 5

// overfullTries is how often a reader fetches a list that is too long before it stops. A list is so for a moment while
// a device of a full one is replaced, or while too many are added at once.
const overfullTries = 20

// ErrUnlisted is what an UnlistedError wraps.
var ErrUnlisted = errors.New("this reader is not among the identity's devices")

// UnlistedError is client.UnlistedError.
type UnlistedError struct {
	Key     mail.DeviceKey
	Devices []mail.ListedDevice
}

func (e *UnlistedError) Error() string { return fmt.Sprintf("%v: it is %v", ErrUnlisted, e.Key) }

func (e *UnlistedError) Unwrap() error { return ErrUnlisted }

// ListAs gives the rule by which an identity would list itself. It is needed before one that acknowledges AsListed
// reads. The driver keeps the rule's key among the identity's records.
func (m *Machine) ListAs(id *Identity, own mail.DeviceRule) { m.listings[id] = own }

// enroller finds a reader its place in the list of devices. It adds the reader if the list admits it.
//
// Two readers may do that at once. Each looks again after its rule has a receipt, so at least one sees the other, and
// withdraws before it has read or acknowledged anything. If both do, the later one finds the list empty again.
// A reader whose rule gets no receipt goes on as if it had, once a quorum has granted the mailbox to it alone.
type enroller struct {
	deviceEditor
	inbox *inbox
	own   mail.DeviceRule

	place     mail.Device
	unchanged time.Time // when a fetching last changed nothing
	offering  *Task     // of its own rule, which goes on after ownRuleWait
	refusals  int       // in this search, as a first reader
	overfull  int       // lists in this search
}

// seekPlace starts a search for the identity's place, which ends with setPlace. Only one may be under way.
func (in *inbox) seekPlace() {
	if in.enroller == nil {
		in.enroller = &enroller{inbox: in, own: in.m.listings[in.identity]}
	}
	e := in.enroller
	if e.task == nil || e.task.scope.over() {
		e.mailbox = in.background(func(err error) { in.setPlace(mail.Device{}, err) })
	}
	e.refusals, e.overfull = 0, 0
	e.lookAfter(e.unchanged.Add(relistPause).Sub(in.m.now))
}

// background is for work that lasts until it ends, or the identity is closed. It tells of a failure.
func (in *inbox) background(failed func(error)) mailbox {
	t := &Task{scope: scope{parent: &in.scope}}
	return mailbox{in.m, in.identity, t, func(err error) {
		if in.m.end(&t.scope); err != nil {
			failed(err)
		}
	}}
}

func (e *enroller) lookAfter(pause time.Duration) {
	e.m.steps.after(e.task, pause, func() { e.fetchRules(e.consider) })
}

func (e *enroller) consider(rules []mail.DeviceRule) {
	list := e.listOf(rules...)
	if _, listed := list.Find(e.own.Key); listed {
		e.settle(list, checkCount(list, rules, e.own))
		return
	}
	e.m.sync(&e.task.scope, e.identity, func() { // the key is about to be known outside
		if !admits(list, e.own.Number) || !e.identity.Grant.IsZero() {
			e.withdraw()
			e.settle(list, &UnlistedError{e.own.Key, list.Devices})
			return
		}
		e.inbox.noteEnrolling(0)
		e.checkFirst(list, false, func(err error) {
			if err == nil {
				e.offer()
				return
			}
			if e.refusals++; e.refusals == laggingTries {
				e.settle(list, err)
				return
			}
			e.lookAfter(relistPause + e.m.upTo(relistPause))
		})
	})
}

// checkFirst gives an UnlistedError if a list is open, but the mailbox has a reader that found no room to list
// itself. With claims, this client becomes that reader otherwise.
func (e *enroller) checkFirst(list *mail.DeviceList, claims bool, then func(error)) {
	if !list.Open() {
		then(nil)
		return
	}
	place, _ := e.listOf(e.own).Place(e.own.Key)
	e.inbox.askAboutDevice(&e.task.scope, place, claims, func(err error) {
		if err == nil || errors.Is(err, errContested) {
			then(err)
			return
		}
		e.withdraw()
		e.fetch(func(list *mail.DeviceList) { then(&UnlistedError{e.own.Key, list.Devices}) })
	})
}

// offer sends the reader's own rule, and waits for its receipt for up to ownRuleWait.
func (e *enroller) offer() {
	e.withdraw()
	waiting := e.task.subtask()
	goOn := func() {
		if !waiting.scope.over() {
			e.m.end(&waiting.scope)
			e.claim(e.m.now)
		}
	}
	b := e.inbox.background(func(err error) {
		e.m.log.Warn("this reader could not list itself", "error", err)
		goOn()
	})
	e.offering = b.task
	b.sendRule(e.own.Payload(), goOn)
	e.m.steps.after(waiting, ownRuleWait, goOn)
}

func (e *enroller) withdraw() {
	if e.offering != nil {
		e.m.end(&e.offering.scope)
	}
}

// claim goes on once the identity's rules list somebody, or a quorum has granted the mailbox to this reader.
// While grants are divided it only watches until the next claim is due, since each claim would renew its own.
func (e *enroller) claim(due time.Time) {
	e.fetchRules(func(rules []mail.DeviceRule) {
		list, claims := e.listOf(rules...), !e.m.now.Before(due)
		e.checkFirst(list, claims, func(err error) {
			switch {
			case errors.Is(err, errContested):
				pause := call.GrantFor + claimSpread + e.m.upTo(2*claimSpread)
				due = e.m.now.Add(pause)
				e.inbox.noteEnrolling(pause)
			case err != nil:
				e.settle(list, err)
				return
			case claims || !list.Open():
				e.stayOrLeave(rules)
				return
			}
			e.m.steps.after(e.task, min(due.Sub(e.m.now), claimSpread), func() { e.claim(due) })
		})
	})
}

// stayOrLeave keeps the reader's rule if the others' rules admit it.
func (e *enroller) stayOrLeave(rules []mail.DeviceRule) {
	others := slices.DeleteFunc(slices.Clone(rules), func(r mail.DeviceRule) bool { return r.Key == e.own.Key })
	if admits(e.listOf(others...), e.own.Number) {
		e.settle(e.listOf(append(rules, e.own)...), nil)
		return
	}
	e.withdraw()
	// A rule by which its user has added it meanwhile stays.
	own := func(r mail.DeviceRule) bool { return r.Kind == mail.DeviceListed && r.Key == e.own.Key }
	e.dropRules(own, func() { e.lookAfter(e.m.upTo(relistPause)) })
}

// settle ends the search, with a list that has the reader or with the reason why there is none.
func (e *enroller) settle(list *mail.DeviceList, err error) {
	if e.overfull++; err == nil && len(list.Devices) > mail.MaxDevices && e.overfull < overfullTries {
		e.refusals = 0
		e.lookAfter(relistPause)
		return
	}
	place, ok := list.Place(e.own.Key)
	if err == nil && !ok {
		const text = "the identity has %d devices, and may have %d: remove some"
		err = fmt.Errorf(text, len(list.Devices), mail.MaxDevices)
	}
	if err == nil && place == e.place {
		e.unchanged = e.m.now
	}
	e.place = place
	e.inbox.setPlace(place, err)
	if err == nil && e.identity.Grant.IsZero() && welcomes(list, e.own.Key) {
		// It signs under no earlier list from now on, so no joining device can lose mail any more.
		// After a failure, the next reader to start tries again.
		deviceEditor{e.inbox.background(func(error) {})}.welcome(list.Devices)
	}
}

// welcomes reports whether a device is to welcome those that join. One that joins leaves that to any others.
func welcomes(list *mail.DeviceList, key mail.DeviceKey) bool {
	own, _ := list.Find(key)
	settled := func(d mail.ListedDevice) bool { return !d.Joining && !d.Key.IsPlace() }
	return !own.Joining || !slices.ContainsFunc(list.Devices, settled)
}

// checkCount refuses a reader that has listed itself, and is now told of more devices than are listed or were ever
// reserved. The reader would drop mail that its user believes to be kept for those devices.
func checkCount(list *mail.DeviceList, rules []mail.DeviceRule, own mail.DeviceRule) error {
	known, listedItself := len(list.Devices), false
	for _, r := range rules {
		known = max(known, int(r.Of))
		listedItself = listedItself || r.Kind == mail.DeviceListed && r.Key == own.Key
	}
	if !listedItself || int(own.Of) <= known {
		return nil
	}
	return fmt.Errorf("this reader is already listed, so its count of %d devices reserves nothing: start the new device, "+
		"and add it as its error says, or else start this reader as before", own.Of)
}

// admits reports whether a reader may list itself: as the first, or under a number that is reserved for it.
func admits(list *mail.DeviceList, number uint8) bool {
	_, reserved := list.Find(mail.PlaceKey(number))
	return reserved || list.Open()
}
