package mail

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// DeviceKey names one reader of an identity. The reader draws it at random, and keeps it with its cursors.
// It is no secret, and signs nothing. A device with a key of its own is named by PlaceOf.
type DeviceKey [8]byte

// NewDeviceKey draws a key. Its first byte is not zero, unlike that of a PlaceKey.
func NewDeviceKey() (k DeviceKey) {
	for k[0] == 0 {
		rand.Read(k[:])
	}
	return k
}

// PlaceKey stands for whichever device has a number.
func PlaceKey(number uint8) DeviceKey { return DeviceKey{7: number} }

// IsPlace reports whether k is no reader's own key.
func (k DeviceKey) IsPlace() bool { return k[0] == 0 }

// ParseDeviceKey reads what String writes.
func ParseDeviceKey(text string) (DeviceKey, error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(DeviceKey{}) {
		return DeviceKey{}, fmt.Errorf("%q is not a device's key, which has 16 hexadecimal digits", text)
	}
	return DeviceKey(data), nil
}

func (k DeviceKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k DeviceKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *DeviceKey) UnmarshalText(text []byte) (err error) {
	*k, err = ParseDeviceKey(string(text))
	return err
}

// Code implements the canonical encoding.
func (k *DeviceKey) Code(c *wire.Coder) { c.Fixed(k[:]) }

// MaxDeviceName bounds the bytes of a device's name.
const MaxDeviceName = 64

// CheckDeviceName returns nil if a name is short, and safe to show.
func CheckDeviceName(name string) error {
	if len(name) > MaxDeviceName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("a device's name is one line of text, of up to %d bytes", MaxDeviceName)
	}
	return nil
}

// DeviceRuleKind is what a DeviceRule says. The values go on from those of Rule.Block, which starts a Rule.
type DeviceRuleKind uint8

const (
	// DeviceListed lists a key that no other reader needs to hear of: the first, or one whose number was reserved.
	DeviceListed DeviceRuleKind = 2 + iota
	// DeviceJoining lists a key that a running reader may not have heard of yet.
	DeviceJoining
	// DeviceWelcomed says that a listed device has heard of a joining key. It lists nothing by itself.
	DeviceWelcomed
	// NumberClosed says that a number is reserved no longer. It stays for good, so that no number has two holders.
	// Its Of keeps the other numbers reserved, since the rule that reserved them may go with this number's holder.
	// The removal of a list's last device leaves one for the number 0, unless there is another. See DeviceList.Open.
	NumberClosed
)

// DeviceRule is one line of an identity's list of devices. It is kept as a Rule is: signed by the identity, in a
// stream of its own, until it is acknowledged. So edits that are made at the same time do not undo each other.
type DeviceRule struct {
	Kind DeviceRuleKind
	Key  DeviceKey
	// Number is the one that the device claims, or that is closed. Of reserves all the numbers up to it.
	Number, Of uint8
	Name       string

	ownKey bool // it stands for a line of a KeyList, and is never encoded
}

// Code implements the canonical encoding.
func (r *DeviceRule) Code(c *wire.Coder) {
	wire.Small(c, &r.Kind, NumberClosed)
	r.Key.Code(c)
	wire.Small(c, &r.Number, MaxDevices)
	wire.Small(c, &r.Of, MaxDevices)
	c.String(&r.Name, MaxDeviceName)
	c.Require(r.Kind >= DeviceListed && CheckDeviceName(r.Name) == nil, "not a rule about a device")
	c.Require(r.Key.IsPlace() == (r.Kind == NumberClosed), "the key does not fit the kind of rule")
}

// Payload returns that of the rule's message.
func (r DeviceRule) Payload() []byte { return wire.Encode(&r) }

// ParseDeviceRule reads what Payload writes.
func ParseDeviceRule(payload []byte) (r DeviceRule, ok bool) {
	ok = wire.Decode(payload, &r) == nil
	return r, ok
}

// ListedDevice is one reader for which an identity's mail is kept.
type ListedDevice struct {
	// Key is a PlaceKey while a number is reserved for a device that has yet to read.
	Key    DeviceKey `json:"key"`
	Name   string    `json:"name,omitempty"`
	Number uint8     `json:"number,omitempty"` // if it was given one
	// Joining says that no other device has read since this one was added. Its mail is kept all the same.
	Joining bool `json:"joining,omitempty"`

	// OwnKey says that the device has a key of its own, and so is shut out once it is removed.
	OwnKey bool `json:"own_key,omitempty"`

	// place is what stands for the device in the version. For the only holder of a number that is its PlaceKey,
	// so that what the others have acknowledged still counts when a reserved number is taken.
	place DeviceKey
}

// String gives the key, and what else tells a person which device it is.
func (d ListedDevice) String() string {
	var notes []string
	if d.Name != "" {
		notes = append(notes, strconv.QuoteToGraphic(d.Name))
	}
	switch {
	case d.Key.IsPlace():
		notes = append(notes, fmt.Sprintf("reserved for device %d", d.Number))
	case d.Number > 0:
		notes = append(notes, fmt.Sprintf("device %d", d.Number))
	case d.OwnKey:
		notes = append(notes, "with its own key")
	case d.Joining:
		notes = append(notes, "joining")
	}
	if len(notes) == 0 {
		return d.Key.String()
	}
	return fmt.Sprintf("%v (%s)", d.Key, strings.Join(notes, ", "))
}

// DeviceList is what some rules come to.
type DeviceList struct {
	Devices []ListedDevice // in the order of their places
	// Version is a hash of the places. No place passes from one reader to another, so what a Device has
	// acknowledged stays true whatever the list becomes.
	Version quorum.Hash
	// Closed says that some number is.
	Closed bool
}

// ListDevices returns the list that some rules make, in whatever order they come.
func ListDevices(n *chain.Network, rules []DeviceRule) (list DeviceList) {
	rules = slices.SortedFunc(slices.Values(rules), func(a, b DeviceRule) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(b.Number, a.Number), cmp.Compare(a.Name, b.Name))
	})
	var holders [MaxDevices + 1]int
	var closed [MaxDevices + 1]bool
	var reserved uint8
	for _, r := range rules {
		switch i := list.index(r.Key); {
		case r.Kind == NumberClosed:
			closed[r.Number], reserved = true, max(reserved, r.Of)
		case r.Kind == DeviceWelcomed && i >= 0:
			list.Devices[i].Joining = false
		case r.Kind != DeviceWelcomed:
			if reserved = max(reserved, r.Of); i < 0 {
				list.Devices = append(list.Devices, ListedDevice{r.Key, r.Name, r.Number, r.Kind == DeviceJoining, r.ownKey, r.Key})
				holders[r.Number]++
			}
		}
	}
	list.Closed = slices.Contains(closed[:], true)
	numbered := !list.Closed
	for i, d := range list.Devices {
		if d.Number > 0 && holders[d.Number] == 1 && !closed[d.Number] {
			list.Devices[i].place = PlaceKey(d.Number)
		}
		numbered = numbered && list.Devices[i].place.IsPlace() && d.Number <= reserved
	}
	for number := uint8(1); number <= reserved; number++ {
		if holders[number] == 0 && !closed[number] {
			list.Devices = append(list.Devices, ListedDevice{Key: PlaceKey(number), Number: number, place: PlaceKey(number)})
		}
	}
	slices.SortFunc(list.Devices, func(a, b ListedDevice) int { return bytes.Compare(a.place[:], b.place[:]) })
	if !numbered || reserved < 2 {
		list.Version = ListVersion(n, list.Places())
	}
	return list
}

// Places returns what stands for each device in this and any other version of the list, in order.
func (l *DeviceList) Places() []DeviceKey {
	places := make([]DeviceKey, len(l.Devices))
	for i, d := range l.Devices {
		places[i] = d.place
	}
	return places
}

// ListVersion returns the version of a list that has some places, unless that is zero.
func ListVersion(n *chain.Network, places []DeviceKey) quorum.Hash {
	return n.Digest("devices", wire.Func(func(c *wire.Coder) { wire.List(c, &places, len(places)) }))
}

func (l *DeviceList) index(key DeviceKey) int {
	return slices.IndexFunc(l.Devices, func(d ListedDevice) bool { return d.Key == key })
}

// Find returns the device that has a key.
func (l *DeviceList) Find(key DeviceKey) (ListedDevice, bool) {
	if i := l.index(key); i >= 0 {
		return l.Devices[i], true
	}
	return ListedDevice{}, false
}

// Place returns what a listed key acknowledges as. There is none while over MaxDevices are listed.
func (l *DeviceList) Place(key DeviceKey) (Device, bool) {
	i := l.index(key)
	if i < 0 || len(l.Devices) > MaxDevices {
		return Device{}, false
	}
	return Device{Number: uint8(i + 1), Of: uint8(len(l.Devices)), List: l.Version}, true
}

// Open reports whether the list awaits its first reader. One that has been emptied does not.
func (l *DeviceList) Open() bool { return len(l.Devices) == 0 && !l.Closed }

// Current reports whether a Device goes by this list. Any does if the list is Open, and the zero Device always does.
func (l *DeviceList) Current(d Device) bool {
	return l.Open() || d == Device{} || d.List == l.Version && int(d.Of) == len(l.Devices)
}
