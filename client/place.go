package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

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
var ErrUnlisted = clientcore.ErrUnlisted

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

// tableDeviceKey is the store's record of the DeviceKey. The identity follows it, if the client has a grant.
const tableDeviceKey = 'd'

// DeviceKey returns the key by which this client is listed. It is kept in the Dir, so a copy of that is the same
// device, and a client without one is a new device each time. With Config.Grant it follows from the Secret.
func (c *Client) DeviceKey() mail.DeviceKey { return c.deviceKey }

// Enrol does what a reading does first: it lists this client if it is the identity's first reader, and returns an
// UnlistedError if it is not listed. A client that knows itself to be listed asks nobody.
func (c *Client) Enrol(ctx context.Context) error {
	t := c.newTask()
	return t.run(ctx, clientcore.Enrol{Task: &t.Task, Identity: &c.identity})
}

// ownListing returns the rule by which a client would list itself. It saves the key if that is new.
func (c *Config) ownListing(s *store, saved []clientcore.Record) (mail.DeviceRule, error) {
	own := mail.DeviceRule{Kind: mail.DeviceListed, Key: mail.NewDeviceKey(), Name: c.DeviceName}
	own.Number, own.Of = c.Device.Number, c.Device.Of
	if !c.Grant.IsZero() {
		own.Key = mail.PlaceOf(c.Secret.Public())
	}
	if i := slices.IndexFunc(saved, func(r clientcore.Record) bool { return r.Key[0] == tableDeviceKey }); i >= 0 {
		copy(own.Key[:], saved[i].Value)
		return own, c.checkState(saved[i].Value)
	}
	if c.Dir != "" {
		s.add([]clientcore.Record{{Key: []byte{tableDeviceKey}, Value: append(own.Key[:], c.grantor()...)}})
	}
	return own, nil
}
