package mail

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// MaxDevices is how many devices may share an identity.
const MaxDevices = 8

// ErrDevices refuses a reader or an acknowledgement that goes by another list of devices than the member holds.
var ErrDevices = errors.New("the identity has another list of devices")

// Device is a place in one version of an identity's list of devices, such as the second of three.
// The zero Device speaks for the whole identity.
type Device struct {
	Number, Of uint8
	// List is the DeviceList's version. It is zero for a list of numbered devices that has never been edited.
	List quorum.Hash
}

// ParseDevice reads what String writes, such as "2/3".
func ParseDevice(text string) (Device, error) {
	first, second, _ := strings.Cut(text, "/")
	number, _ := strconv.ParseUint(first, 10, 8)
	of, _ := strconv.ParseUint(second, 10, 8)
	switch d := (Device{Number: uint8(number), Of: uint8(of)}); {
	case d == Device{Number: 1, Of: 1}:
		return Device{}, nil
	case d.Shared() && d.Valid():
		return d, nil
	}
	return Device{}, fmt.Errorf("%q is not a device such as 2/3, the second of three; there may be up to %d",
		text, MaxDevices)
}

func (d Device) String() string { return fmt.Sprintf("%d/%d", max(d.Number, 1), max(d.Of, 1)) }

// Shared reports whether there are other devices.
func (d Device) Shared() bool { return d.Of > 1 }

// Valid reports whether there can be such a device.
func (d Device) Valid() bool {
	if d.List == (quorum.Hash{}) && !d.Shared() {
		return d == Device{}
	}
	return d.Number >= 1 && d.Number <= d.Of && d.Of <= MaxDevices
}

// versioned is added to the encoded number of a Device whose list's version follows.
const versioned = 16

// Code implements the canonical encoding.
func (d *Device) Code(c *wire.Coder) {
	number := d.Number
	if d.List != (quorum.Hash{}) {
		number += versioned
	}
	if wire.Small(c, &number, versioned+MaxDevices); c.Reading() {
		*d = Device{Number: number % versioned}
	}
	wire.Small(c, &d.Of, MaxDevices)
	if number >= versioned {
		d.List.Code(c)
		c.Require(d.List != quorum.Hash{}, "a list's version is spelt out though it is zero")
	}
	c.Require(d.Valid(), "there is no such device")
}
