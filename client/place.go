package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// Reader is whom a client's acknowledgements speak for.
type Reader uint8

const (
	// Listed is one of the identity's devices. Mail is kept until each has acknowledged it.
	Listed Reader = iota
	// Onlooker reads the mail that waits without being listed, and cannot acknowledge it. No mail is kept for it.
	// Use it to look into a mailbox that others read. See journal/devices.md.
	Onlooker
	// Sole ignores the list, and its acknowledgements drop mail for all devices, as Discard does. So it needs no Dir,
	// and saves a first reader one message. Use it only where no other program reads as the identity.
	// See journal/devices.md.
	Sole
)

func (r Reader) acking() clientcore.Acking {
	switch r {
	case Onlooker:
		return clientcore.AsNobody
	case Sole:
		return clientcore.AsDevice
	default:
		return clientcore.AsListed
	}
}

// ErrUnlisted is what an UnlistedError wraps.
var ErrUnlisted = errors.New("this reader is not among the identity's devices")

var errOnlooker = errors.New("an onlooker acknowledges nothing")

// UnlistedError ends a reading or a Flush of a client for which no mail is kept: a further reader of an identity,
// one that has lost its state, or one that was removed. It has acknowledged nothing since. AddDevice lets it go on.
type UnlistedError struct {
	Key     mail.DeviceKey // the client's
	Devices []mail.ListedDevice
}

func (e *UnlistedError) Error() string {
	return fmt.Sprintf("%v: it is %v, and they are %s; add it with AddDevice or `lanternet devices NAME --add %[2]v`, "+
		"and remove any that it replaces", ErrUnlisted, e.Key, e.Listed())
}

func (e *UnlistedError) Unwrap() error { return ErrUnlisted }

// Listed names the devices.
func (e *UnlistedError) Listed() string {
	names := make([]string, len(e.Devices))
	for i, d := range e.Devices {
		names[i] = d.String()
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

// tableDeviceKey is the store's record of device.key.
const tableDeviceKey = 'd'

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

// device is a client as a reader.
type device struct {
	key mail.DeviceKey

	placing sync.Mutex
	latest  time.Time // when a fetching last changed nothing
	place   mail.Device
	// withdraw stops the sending of the client's own rule, which goes on after ownRuleWait.
	withdraw context.CancelFunc
}

// DeviceKey returns the key by which this client is listed. It is kept in the Dir, so a copy of that is the same
// device, and a client without one is a new device each time.
func (c *Client) DeviceKey() mail.DeviceKey { return c.device.key }

// Enrol does what a reading does first: it lists this client if it is the identity's first reader, and returns an
// UnlistedError if it is not listed. A client that knows itself to be listed asks nobody.
func (c *Client) Enrol(ctx context.Context) error {
	t := c.newTask()
	return t.run(ctx, clientcore.Enrol{Task: &t.Task, Identity: &c.identity})
}

func (c *Client) restoreDevice(saved []clientcore.Record) {
	c.device.key, c.device.withdraw = mail.NewDeviceKey(), func() {}
	if i := slices.IndexFunc(saved, func(r clientcore.Record) bool { return r.Key[0] == tableDeviceKey }); i >= 0 {
		copy(c.device.key[:], saved[i].Value)
	} else if c.config.Dir != "" {
		c.store.add([]clientcore.Record{{Key: []byte{tableDeviceKey}, Value: c.device.key[:]}})
	}
}

// enroller finds a client its place in the list of devices.
type enroller struct{ *Client }

// place answers the machine's NeedsDevice.
func (c *Client) place() {
	list, err := enroller{c}.placeOnce()
	if err == nil {
		_ = enroller{c}.welcome(&list) // the next reader to start tries again
	}
}

func (c enroller) placeOnce() (mail.DeviceList, error) {
	d := &c.device
	d.placing.Lock()
	defer d.placing.Unlock()
	list, err := c.listSelf(time.Until(d.latest.Add(relistPause)))
	for tries := 1; err == nil && len(list.Devices) > mail.MaxDevices && tries < overfullTries; tries++ {
		list, err = c.listSelf(relistPause)
	}
	place, ok := list.Place(d.key)
	if err == nil && !ok {
		err = fmt.Errorf("the identity has %d devices, and may have %d: remove some", len(list.Devices), mail.MaxDevices)
	}
	if err == nil && place == d.place {
		d.latest = time.Now()
	}
	if d.place = place; c.ctx.Err() == nil {
		c.driver.step(clientcore.SetDevice{Identity: &c.identity, Device: place, Err: err})
	}
	return list, err
}

// listSelf returns a list that has this client, after a pause. It adds the client if the list admits it.
//
// Two readers may do that at once. Each looks again after its rule has a receipt, so at least one sees the other, and
// withdraws before it has read or acknowledged anything. If both do, the later one finds the list empty again.
// A reader whose rule gets no receipt goes on as if it had, once a quorum has granted the mailbox to it alone.
func (c enroller) listSelf(wait time.Duration) (mail.DeviceList, error) {
	key, given := c.device.key, c.config.Device
	own := mail.DeviceRule{Kind: mail.DeviceListed, Key: key, Number: given.Number, Of: given.Of, Name: c.config.DeviceName}
	for refusals := 0; ; wait = rand.N(relistPause) {
		if pause(c.ctx, wait); c.ctx.Err() != nil {
			return mail.DeviceList{}, context.Cause(c.ctx)
		}
		rules, err := c.deviceRules(c.ctx)
		list := mail.ListDevices(c.config.Network, rules)
		if _, listed := list.Find(key); listed || err != nil {
			return list, cmp.Or(err, checkCount(&list, rules, own))
		}
		if err := c.sync(); err != nil { // the key is about to be known outside
			return list, err
		}
		if !admits(&list, given.Number) {
			c.device.withdraw()
			return list, &UnlistedError{key, list.Devices}
		}
		c.driver.step(clientcore.Enrolling{Identity: &c.identity})
		if err := c.checkFirst(rules, own, false); err != nil {
			refusals++
			if !errors.Is(err, ErrUnlisted) || refusals == laggingTries {
				return list, err
			}
			pause(c.ctx, relistPause)
			continue
		}
		c.offer(own)
		if rules, err = c.claim(own); err != nil {
			return list, err
		}
		rules = slices.DeleteFunc(rules, func(r mail.DeviceRule) bool { return r == own })
		if others := mail.ListDevices(c.config.Network, rules); admits(&others, given.Number) {
			return mail.ListDevices(c.config.Network, append(rules, own)), nil
		}
		c.device.withdraw()
		if err := c.dropDeviceRules(c.ctx, key); err != nil {
			return list, err
		}
	}
}

// claim returns the identity's rules, once they list somebody or a quorum has granted the mailbox to this client.
// While grants are divided it only watches, since each claim would renew its own.
func (c enroller) claim(own mail.DeviceRule) ([]mail.DeviceRule, error) {
	for due := time.Now(); ; pause(c.ctx, min(time.Until(due), claimSpread)) {
		rules, err := c.deviceRules(c.ctx)
		if list := mail.ListDevices(c.config.Network, rules); err != nil || !list.Open() {
			return rules, err
		}
		claims := !time.Now().Before(due)
		switch err := c.checkFirst(rules, own, claims); {
		case errors.Is(err, clientcore.ErrContested):
			due = time.Now().Add(call.GrantFor + claimSpread + rand.N(2*claimSpread))
			c.driver.step(clientcore.Enrolling{Identity: &c.identity, Pause: time.Until(due)})
		case err != nil || claims:
			return rules, err
		}
	}
}

// checkFirst returns an UnlistedError if some rules list nobody, but the mailbox has a reader that found no room to list
// itself. With claims, this client becomes that reader otherwise.
func (c enroller) checkFirst(rules []mail.DeviceRule, own mail.DeviceRule, claims bool) error {
	if list := mail.ListDevices(c.config.Network, rules); !list.Open() {
		return nil
	}
	t, alone := c.newTask(), mail.ListDevices(c.config.Network, []mail.DeviceRule{own})
	place, _ := alone.Place(own.Key)
	err := t.run(c.ctx, clientcore.CheckDevice{Task: &t.Task, Identity: &c.identity, Device: place, Claims: claims})
	if !errors.Is(err, mail.ErrDevices) || errors.Is(err, clientcore.ErrContested) {
		return err
	}
	c.device.withdraw()
	list, err := c.deviceList(c.ctx)
	return cmp.Or[error](err, &UnlistedError{own.Key, list.Devices})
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

// offer sends the client's own rule, and waits for its receipt for up to ownRuleWait.
func (c enroller) offer(own mail.DeviceRule) {
	c.device.withdraw()
	ctx, cancel := context.WithCancel(c.ctx)
	c.device.withdraw = cancel
	go func() {
		defer cancel()
		if err := c.sendRule(ctx, own.Payload()); err != nil && ctx.Err() == nil {
			c.config.Log.Warn("this reader could not list itself", "error", err)
		}
	}()
	pause(ctx, ownRuleWait)
}

// admits reports whether a reader may list itself: as the first, or under a number that is reserved for it.
func admits(list *mail.DeviceList, number uint8) bool {
	_, reserved := list.Find(mail.PlaceKey(number))
	return reserved || list.Open()
}

// welcome records that this client has heard of the joining devices. It signs under no earlier list from now on,
// so none of those can drop mail any more. A joining device leaves that to the others, if there are any.
func (c enroller) welcome(list *mail.DeviceList) error {
	own, _ := list.Find(c.device.key)
	settled := func(d mail.ListedDevice) bool { return !d.Joining && !d.Key.IsPlace() }
	if own.Joining && slices.ContainsFunc(list.Devices, settled) {
		return nil
	}
	for _, d := range list.Devices {
		if d.Joining {
			if err := c.sendRule(c.ctx, mail.DeviceRule{Kind: mail.DeviceWelcomed, Key: d.Key}.Payload()); err != nil {
				return err
			}
		}
	}
	return nil
}

// pause waits, unless ctx ends first.
func pause(ctx context.Context, d time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	<-ctx.Done()
}
