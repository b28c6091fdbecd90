package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// ErrDeviceEdit is returned for a change to the list of devices that cannot be made.
var ErrDeviceEdit = errors.New("the list of devices cannot be changed so")

// Devices returns the readers for which the identity's mail is kept. Hostile members can neither add to them, nor
// hide one whose AddDevice has returned.
func (c *Client) Devices(ctx context.Context) ([]mail.ListedDevice, error) {
	rules, err := c.deviceRules(ctx)
	return mail.ListDevices(c.config.Network, rules).Devices, err
}

// AddDevice has the identity's mail kept for the reader with a key, which may be this client's own DeviceKey.
// That reader gets the mail that still waits, and all that comes later. The section can read the name.
// The devices that it replaces are then removed.
func (c *Client) AddDevice(ctx context.Context, key mail.DeviceKey, name string, replaced ...mail.DeviceKey) error {
	if err := mail.CheckDeviceName(name); err != nil {
		return fmt.Errorf("%w: %w", ErrDeviceEdit, err)
	}
	if key.IsPlace() || slices.Contains(replaced, key) {
		return fmt.Errorf("%w: %v cannot be added", ErrDeviceEdit, key)
	}
	if err := c.sync(); err != nil { // the key may be this client's
		return err
	}
	list, err := c.deviceList(ctx)
	if err != nil {
		return err
	}
	old, err := find(&list, replaced)
	if err != nil {
		return err
	}
	if err := c.enlist(ctx, list, mail.DeviceRule{Kind: mail.DeviceJoining, Key: key, Name: name}, replaced); err != nil {
		return err
	}
	return c.unlist(ctx, &list, old)
}

// enlist adds a device to a list, if that has room once some others have gone.
//
// Several clients may do that at once. Each looks again after its rule has a receipt, and withdraws it if the list is
// then too long. So those that stay have room. If too many withdraw, some find room at their next try.
func (c *Client) enlist(ctx context.Context, list mail.DeviceList, rule mail.DeviceRule, going []mail.DeviceKey) error {
	full := func() bool {
		others := slices.DeleteFunc(slices.Clone(list.Devices), func(d mail.ListedDevice) bool {
			return d.Key == rule.Key || slices.Contains(going, d.Key)
		})
		return len(others) >= mail.MaxDevices
	}
	for wait := relistPause; ; wait *= 2 {
		if full() {
			return fmt.Errorf("%w: there may be up to %d, so remove one first", ErrDeviceEdit, mail.MaxDevices)
		}
		if _, listed := list.Find(rule.Key); listed {
			return nil
		}
		err := c.sendRule(ctx, rule.Payload())
		if err != nil {
			return err
		}
		if list, err = c.deviceList(ctx); err != nil || !full() {
			return err
		}
		if err := c.dropDeviceRules(ctx, rule.Key); err != nil {
			return err
		}
		pause(ctx, relistPause+rand.N(wait)) // so the others have withdrawn too
		if list, err = c.deviceList(ctx); err != nil {
			return err
		}
	}
}

// RemoveDevice has mail kept for some devices no longer, and ends their reading. Mail that waited only for them is
// dropped once the others have next read. It takes no secret away: whoever has the identity's key can add any device.
// After the last has gone, mail waits for one that AddDevice adds.
func (c *Client) RemoveDevice(ctx context.Context, keys ...mail.DeviceKey) error {
	list, err := c.deviceList(ctx)
	if err != nil {
		return err
	}
	old, err := find(&list, keys)
	if err != nil || len(old) == 0 {
		return err
	}
	if err := c.keepClosed(ctx, &list, len(old)); err != nil {
		return err
	}
	if err := c.unlist(ctx, &list, old); err != nil {
		return err
	}
	list, err = c.deviceList(ctx) // another client may have removed the rest meanwhile
	if err != nil {
		return err
	}
	return c.keepClosed(ctx, &list, 0)
}

// keepClosed sees to it that a list is not open once so many devices have left. They could otherwise read on.
func (c *Client) keepClosed(ctx context.Context, list *mail.DeviceList, leaving int) error {
	if list.Closed || len(list.Devices) > leaving {
		return nil
	}
	return c.sendRule(ctx, mail.DeviceRule{Kind: mail.NumberClosed}.Payload())
}

// find returns the devices that have some keys. It fails if any has none, so that a mistyped key changes nothing.
func find(list *mail.DeviceList, keys []mail.DeviceKey) (found []mail.ListedDevice, err error) {
	for _, key := range keys {
		device, listed := list.Find(key)
		if !listed {
			return nil, fmt.Errorf("%w: %v is not listed", ErrDeviceEdit, key)
		}
		if !slices.Contains(found, device) {
			found = append(found, device)
		}
	}
	return found, nil
}

// unlist closes a device's number first, or another reader could take it, and with it that one's acknowledgements.
// The other numbers stay reserved.
func (c *Client) unlist(ctx context.Context, list *mail.DeviceList, devices []mail.ListedDevice) error {
	closing := mail.DeviceRule{Kind: mail.NumberClosed}
	for _, d := range list.Devices {
		closing.Of = max(closing.Of, d.Number)
	}
	for _, d := range devices {
		if d.Number > 0 {
			closing.Number = d.Number
			if err := c.sendRule(ctx, closing.Payload()); err != nil {
				return err
			}
		}
		if err := c.dropDeviceRules(ctx, d.Key); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) dropDeviceRules(ctx context.Context, key mail.DeviceKey) error {
	return c.drop(ctx, call.List{Devices: true}, func(unread *call.Unread) bool {
		rule, ok := mail.ParseDeviceRule(c.ruleIn(unread))
		return ok && rule.Key == key
	})
}

func (c *Client) deviceList(ctx context.Context) (mail.DeviceList, error) {
	rules, err := c.deviceRules(ctx)
	return mail.ListDevices(c.config.Network, rules), err
}

// deviceRules returns the rules on which the section agrees.
func (c *Client) deviceRules(ctx context.Context) (rules []mail.DeviceRule, err error) {
	agreed, err := c.agreeOn(ctx, call.List{Devices: true})
	for e, unread := range agreed {
		if e.device.Kind != 0 && unread.Messages > 0 {
			rules = append(rules, e.device)
		}
	}
	return rules, err
}
