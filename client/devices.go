package client

import (
	"context"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// ErrDeviceEdit is returned for a change to the list of devices that cannot be made.
var ErrDeviceEdit = clientcore.ErrDeviceEdit

// Devices returns the readers for which the identity's mail is kept. Hostile members can neither add to them, nor
// hide one whose AddDevice has returned.
func (c *Client) Devices(ctx context.Context) (devices []mail.ListedDevice, err error) {
	t := c.newTask()
	err = t.run(ctx, clientcore.ListDevices{Task: &t.Task, Identity: &c.identity, Devices: &devices})
	return devices, err
}

// AddDevice has the identity's mail kept for the reader with a key, which may be this client's own DeviceKey.
// That reader gets the mail that still waits, and all that comes later. The section can read the name.
// The devices that it replaces are then removed.
func (c *Client) AddDevice(ctx context.Context, key mail.DeviceKey, name string, replaced ...mail.DeviceKey) error {
	t := c.newTask()
	err := t.run(ctx, clientcore.AddDevice{Task: &t.Task, Identity: &c.identity, Key: key, Name: name, Replaced: replaced})
	return DeviceKeysOf(c).afterEdit(ctx, t, err)
}

// RemoveDevice has mail kept for some devices no longer, and ends their reading. Mail that waited only for them is
// dropped once the others have next read.
//
// A device with a key of its own is shut out once this returns: it can send, read, discard and change nothing, and
// cannot open mail that is recorded from then on. Any other device keeps the identity's key, and can add itself again.
// After the last has gone, mail waits for one that AddDevice adds.
func (c *Client) RemoveDevice(ctx context.Context, keys ...mail.DeviceKey) error {
	t := c.newTask()
	err := t.run(ctx, clientcore.RemoveDevices{Task: &t.Task, Identity: &c.identity, Keys: keys})
	return DeviceKeysOf(c).afterEdit(ctx, t, err)
}
