package mail

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"unique"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// keyListKind starts a KeyList, and goes on from the kinds of DeviceRule.
	keyListKind = NumberClosed + 1
	// MaxLocks is how many locks a KeyList gives its devices the secrets of: its own, and those of the lists before.
	MaxLocks = 16
	// WrapBytes is what wrapping adds to some secrets.
	WrapBytes = 32 + 16
	// MaxKeyList bounds the bytes of an encoded KeyList.
	MaxKeyList = 2634
)

// KeyList names the devices that have keys of their own. It is kept as a Rule is, and counts only if the identity's own
// key has signed it. So its receipt shows that a quorum holds it, and that every later root has it.
type KeyList struct {
	Number  uint32
	Lock    Lock
	Devices []KeyedDevice
	// Salts give the identity's key the secrets of Lock and of the earlier locks, the latest first.
	Salts []quorum.Hash
	// Earlier is the secrets of the earlier locks, wrapped for Lock.
	Earlier []byte
}

// KeyedDevice is one line of a KeyList.
type KeyedDevice struct {
	Key     quorum.PublicKey
	Since   uint32 // as in its Grant
	Name    string
	Wrapped [32 + WrapBytes]byte // the secret of the list's lock, for Key
}

// Code implements the canonical encoding.
func (d *KeyedDevice) Code(c *wire.Coder) {
	d.Key.Code(c)
	wire.Small(c, &d.Since, maxListNumber)
	c.String(&d.Name, MaxDeviceName)
	c.Fixed(d.Wrapped[:])
	c.Require(d.Since > 0 && CheckDeviceName(d.Name) == nil, "it is no device")
}

// Code implements the canonical encoding.
func (l *KeyList) Code(c *wire.Coder) {
	kind := keyListKind
	wire.Small(c, &kind, keyListKind)
	wire.Small(c, &l.Number, maxListNumber)
	l.Lock.Code(c)
	wire.List(c, &l.Devices, MaxDevices)
	wire.List(c, &l.Salts, MaxLocks)
	c.Bytes(&l.Earlier, (MaxLocks-1)*32+WrapBytes)
	later := func(d KeyedDevice) bool { return d.Since > l.Number }
	c.Require(kind == keyListKind && !slices.ContainsFunc(l.Devices, later), "it is no list of keys")
}

// ParseKeyList reads a rule's message, which has been checked. It returns nil unless that is a list.
func ParseKeyList(m *Message) *KeyList {
	l := new(KeyList)
	if !m.Stream.Grant.IsZero() || wire.Decode(bytes.Clone(m.Payload), l) != nil {
		return nil
	}
	return l
}

// PlaceOf returns what names a device with a key of its own, in the list of devices and in cursors.
func PlaceOf(device quorum.PublicKey) DeviceKey {
	hash := sha256.Sum256(append([]byte("lanternet/1/place"), device[:]...))
	hash[0] |= 1
	return DeviceKey(hash[:])
}

// KeyLists are all that a mailbox holds. There are several during a change, or if changes were made at once.
//
// The invariant: a further list never brings a device back. So no member need choose between rivals.
type KeyLists []*KeyList

func (ls KeyLists) removes(key quorum.PublicKey, since uint32) bool {
	same := func(d KeyedDevice) bool { return d.Key == key && d.Since == since }
	return slices.ContainsFunc(ls, func(l *KeyList) bool {
		return l.Number >= since && !slices.ContainsFunc(l.Devices, same)
	})
}

// Removes reports whether any list lacks a grant's device, though that list is not from before the grant.
func (ls KeyLists) Removes(g Grant) bool {
	return !g.IsZero() && ls.removes(g.Terms().Device, g.Terms().Since)
}

// Latest returns the lists, the latest first. The order is total, so that all members have the same one.
func (ls KeyLists) Latest() KeyLists {
	return slices.SortedFunc(slices.Values(ls), func(a, b *KeyList) int {
		return cmp.Or(cmp.Compare(b.Number, a.Number), bytes.Compare(wire.Encode(a), wire.Encode(b)))
	})
}

// Devices returns those that no list has removed. The lists must be in the order of Latest.
func (ls KeyLists) Devices() []KeyedDevice {
	if len(ls) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(ls[0].Devices), func(d KeyedDevice) bool { return ls.removes(d.Key, d.Since) })
}

// Lock returns the lock that receipts name. The lists must be in the order of Latest. It is zero if there is no device,
// or if a removed one has the secret. That takes a rival list, and lasts until the identity signs another.
func (ls KeyLists) Lock() Lock {
	if len(ls) == 0 || len(ls[0].Devices) == 0 || len(ls.Devices()) < len(ls[0].Devices) {
		return Lock{}
	}
	return ls[0].Lock
}

// Rules returns what the lists add to the identity's rules about devices. They must be in the order of Latest.
// An identity with a list awaits no first reader, so the first rule closes the number 0.
func (ls KeyLists) Rules() (rules []DeviceRule) {
	if len(ls) > 0 {
		rules = append(rules, DeviceRule{Kind: NumberClosed})
	}
	for _, d := range ls.Devices() {
		rules = append(rules, DeviceRule{Kind: DeviceListed, Key: PlaceOf(d.Key), Name: d.Name, ownKey: true})
	}
	return rules
}

// Lock is an X25519 key of which an identity's present devices have the secret, signed by that identity. A receipt
// that names one asks the sender for an Unlock. The zero Lock is none. It takes one word of memory, as a Grant does.
type Lock struct{ terms unique.Handle[lockTerms] }

type lockTerms struct {
	identity  quorum.PublicKey
	key       quorum.Hash
	signature quorum.Signature
}

// NewLock signs a lock.
func NewLock(n *chain.Network, identity *quorum.Secret, key [32]byte) Lock {
	t := lockTerms{identity: identity.Public(), key: key}
	t.signature = n.Sign(identity, n.Digest("lock", &t.key))
	return Lock{unique.Make(t)}
}

// IsZero reports whether l is none.
func (l Lock) IsZero() bool { return l == Lock{} }

// Key returns the key of a lock that is not zero.
func (l Lock) Key() [32]byte { return l.terms.Value().key }

// IsOf reports whether the identity at an address has signed l.
func (l Lock) IsOf(n *chain.Network, recipient address.Address) bool {
	if l.IsZero() {
		return false
	}
	t := l.terms.Value()
	return AddressOf(t.identity) == recipient && n.Signed(t.identity, n.Digest("lock", &t.key), t.signature)
}

// Code implements the canonical encoding, of a lock that is not zero.
func (l *Lock) Code(c *wire.Coder) {
	var t lockTerms
	if !c.Reading() && !l.IsZero() {
		t = l.terms.Value()
	}
	t.identity.Code(c)
	t.key.Code(c)
	t.signature.Code(c)
	if c.Reading() {
		l.terms = unique.Make(t)
	}
}

// MarshalText implements encoding.TextMarshaler.
func (l Lock) MarshalText() ([]byte, error) {
	if l.IsZero() {
		return nil, nil
	}
	return hex.AppendEncode(nil, wire.Encode(&l)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Lock) UnmarshalText(text []byte) error {
	data, err := hex.DecodeString(string(text))
	if *l = (Lock{}); err != nil || len(data) == 0 {
		return err
	}
	return wire.Decode(data, l)
}
