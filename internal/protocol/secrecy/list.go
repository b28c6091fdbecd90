package secrecy

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// ErrNoKey refuses a device to which nothing can be encrypted.
var ErrNoKey = errors.New("it is not a key")

var wrapInfo = []byte("lanternet/1/lock")

// NewList returns a list of some devices, which follows others. It has a lock of its own, and passes on the secrets
// of theirs. The salt covers the devices, so that a repeated nonce gives no secret to another device.
func NewList(
	n *chain.Network, identity *quorum.Secret, earlier mail.KeyLists, number uint32, devices []mail.KeyedDevice,
	nonce uint64,
) (*mail.KeyList, error) {
	l := &mail.KeyList{Number: number, Devices: slices.Clone(devices)}
	l.Salts = []quorum.Hash{n.Digest("lock-salt", &mail.Position{Number: nonce}, l)}
	for _, before := range earlier {
		for _, salt := range before.Salts {
			if len(l.Salts) < mail.MaxLocks && !slices.Contains(l.Salts, salt) {
				l.Salts = append(l.Salts, salt)
			}
		}
	}
	var secrets []byte
	for _, salt := range l.Salts {
		secret := Derive(identity.Seed(), "lock-secret", salt[:])
		secrets = append(secrets, secret[:]...)
	}
	own := [32]byte(secrets)
	lock := newPrivate(own).Public()
	l.Lock = mail.NewLock(n, identity, lock)
	l.Earlier = must(Encrypt(nil, Derive(own, "wrap"), lock, wrapInfo, secrets[len(own):]))
	for i := range l.Devices {
		d := &l.Devices[i]
		to, ok := PublicOf(d.Key)
		wrapped, err := Encrypt(nil, Derive(own, "wrap", wire.Encode(&d.Key)), to, wrapInfo, own[:])
		if !ok || err != nil {
			return nil, ErrNoKey
		}
		copy(d.Wrapped[:], wrapped)
	}
	return l, nil
}

// Take adds the secrets that a list gives to a device.
func (r Ring) Take(device *quorum.Secret, l *mail.KeyList) {
	i := slices.IndexFunc(l.Devices, func(d mail.KeyedDevice) bool { return d.Key == device.Public() })
	if i < 0 || r[l.Lock.Key()].key != nil {
		return
	}
	secrets, ok := decrypt(PrivateOf(device).key, wrapInfo, l.Devices[i].Wrapped[:])
	if !ok {
		return
	}
	earlier, _ := decrypt(newPrivate([32]byte(secrets)).key, wrapInfo, l.Earlier)
	for secrets = append(secrets, earlier...); len(secrets) >= 32; secrets = secrets[32:] {
		key := newPrivate([32]byte(secrets))
		r[key.Public()] = key
	}
}
