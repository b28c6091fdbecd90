package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// ErrNotUnlocked ends a letter that its recipient's section has recorded, but that the recipient's devices cannot open
// until its own key has run DeviceKeys.Unlock. The sending device has been removed meanwhile, or a release without
// unlocks had saved the letter. It is a mail.ErrConflict too. Do not send the letter again.
var ErrNotUnlocked = clientcore.ErrNotUnlocked

// LockedError ends a Drain of a device with a key of its own, which has yielded all that it can open.
// It is an ErrIncomplete. DeviceKeys.Unlock, Discard or Block lets the device go on.
type LockedError struct {
	// Streams have a letter whose sender has not unlocked it: that sender has stopped, or wrote before any device had a
	// key of its own. Its later letters wait too.
	Streams []mail.Stream
}

func (e *LockedError) Error() string { return (*clientcore.LockedError)(e).Error() }

// Unwrap returns ErrIncomplete.
func (e *LockedError) Unwrap() error { return ErrIncomplete }

// Identity returns whom a client with this configuration acts for. Secret must be set.
func (c *Config) Identity() Identity { return Identity(c.Grant.For(c.Secret.Public())) }

func (c *Config) checkGrant() error {
	switch {
	case c.Grant.IsZero():
		return nil
	case c.Secret == nil || !c.Grant.Covers(c.Network, c.Secret.Public()):
		return errors.New("client: the grant is not for this key and network, or is mistyped")
	case c.Salvage:
		return errors.New("client: a salvage takes the identity's own key, and not a device's")
	case c.Device != mail.Device{}:
		return errors.New("client: a device with a key of its own has no number")
	}
	return nil
}

// DeviceKeys gives an identity's devices keys of their own, so that Client.RemoveDevice shuts one out. Only a client
// with the identity's own key can do that. No machine that has ever had that key can be shut out.
type DeviceKeys struct{ c *Client }

// DeviceKeysOf returns those of a client's identity.
func DeviceKeysOf(c *Client) DeviceKeys { return DeviceKeys{c} }

// Grant lists the device that has a key, and returns that device's Config.Grant. A listed device gets the same again.
// The section can read the name. Call Unlock afterwards, or the device may be unable to open the mail that waits.
func (k DeviceKeys) Grant(ctx context.Context, device Identity, name string) (grant mail.Grant, err error) {
	t := k.c.newTask()
	err = t.run(ctx, clientcore.GrantDevice{
		Task: &t.Task, Identity: &k.c.identity, Key: quorum.PublicKey(device), Name: name, Grant: &grant,
	})
	return grant, err
}

// afterEdit unlocks what has come while another machine was changing the devices too, since its receipts named no lock.
func (k DeviceKeys) afterEdit(ctx context.Context, t *task, err error) error {
	if err != nil || !t.MetRivals() {
		return err
	}
	if _, err := k.Unlock(ctx); err != nil {
		return fmt.Errorf("the devices are changed, but some mail may stay locked until the identity unlocks it: %w", err)
	}
	return nil
}

// Unlock lets the devices open all the mail that waits, and counts its messages. It downloads that mail, and
// acknowledges none. It leaves out blocked senders. If it fails as Drain does, it has unlocked what it could find.
func (k DeviceKeys) Unlock(ctx context.Context) (count int, err error) {
	c, t, lock := k.c, k.c.newTask(), mail.Lock{}
	if err := t.run(ctx, clientcore.FindLock{Task: &t.Task, Identity: &c.identity, Lock: &lock}); err != nil || lock.IsZero() {
		return 0, err
	}
	onlooker, err := Open(Config{Network: c.config.Network, Secret: c.config.Secret, Beside: c, Reader: Onlooker, Log: c.config.Log})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, onlooker.Close()) }()

	key, unlock := secrecy.PrivateOf(c.config.Secret), secrecy.Unlock{Shared: true}
	send := func() {
		if count += len(unlock.Secrets); len(unlock.Secrets) > 0 {
			c.driver.step(clientcore.SendUnlock{Identity: &c.identity, Lock: lock, Unlock: unlock})
		}
		unlock.Secrets = nil
	}
	drained := onlooker.incoming.eachArrival(ctx, true, func(arrived *clientcore.Arrived) (bool, error) {
		patience.Renew(ctx, 0)
		m := arrived.Message.Original()
		if secret, needed := key.Share(c.config.Network, &arrived.Message); needed {
			// Mail that returns after a rollback comes out of its turn.
			if m.Stream != unlock.Stream || m.Number() != unlock.Last+1 || len(unlock.Secrets) == secrecy.MaxSecrets {
				send()
			}
			unlock.Stream, unlock.Last, unlock.Secrets = m.Stream, m.Number(), append(unlock.Secrets, secret)
		}
		return true, nil
	})
	send()
	return count, cmp.Or(k.AwaitUnlocks(ctx), drained)
}

// AwaitUnlocks waits until the devices of this client's recipients can open all that has a receipt. Sending.Delivered
// waits for that too, so this is needed only for what an earlier release has left in the directory.
func (k DeviceKeys) AwaitUnlocks(ctx context.Context) error {
	t := k.c.newTask()
	return t.run(ctx, clientcore.AwaitUnlocks{Task: &t.Task, Identity: &k.c.identity})
}

// decrypt returns a message's plaintext, or its payload as it is if this client cannot open that.
func (c *Config) decrypt(own secrecy.Private, arrived *clientcore.Arrived) (payload []byte, encrypted bool) {
	if arrived.Key != nil {
		return arrived.Key.Open(c.Network, quorum.PublicKey(c.Identity()), &arrived.Message)
	}
	return own.Open(c.Network, &arrived.Message)
}

// noteLocked fails the letters of a stream that have some messages, which their recipient's devices cannot open.
// A file goes on, so that the recipient's own key can unlock all of it.
func (o *outgoing) noteLocked(covered []*Sending, numbers []uint64) {
	for _, s := range covered {
		_, locked := slices.BinarySearch(numbers, s.current.Position.Number)
		if p := s.post; p != nil {
			p.locked = p.locked || locked
			locked = p.locked && s == p.sending
		}
		if locked {
			s.err = ErrNotUnlocked
		}
	}
}

// checkState refuses the state of a key that has acted for another identity.
func (c *Config) checkState(savedDevice []byte) error {
	if len(savedDevice) > 0 && !slices.Equal(savedDevice[min(len(savedDevice), len(mail.DeviceKey{})):], c.grantor()) {
		return fmt.Errorf("its key has acted for another identity than %v", c.Identity())
	}
	return nil
}

// grantor returns the key of the identity that has given the grant, if there is one.
func (c *Config) grantor() []byte {
	if c.Grant.IsZero() {
		return nil
	}
	return new(c.Identity())[:]
}
