package clientcore

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A receipt that names a lock makes its sender owe an unlock (package secrecy). That is saved, and is kept until it has a
// receipt of its own. A second copy of an unlock does no harm. unlock_wait.go keeps the letters pending meanwhile.

// SendUnlock has an unlock delivered, as if a receipt had named a lock.
type SendUnlock struct {
	Identity *Identity
	Lock     mail.Lock
	Unlock   secrecy.Unlock
}

func (in SendUnlock) apply(m *Machine) {
	unlockerOf(m, in.Identity, in.Unlock.Stream.Recipient).owe(in.Lock, in.Unlock)
}

// AwaitUnlocks is finished once all the unlocks that an identity owes by now have ended.
type AwaitUnlocks struct {
	Task     *Task
	Identity *Identity
}

var errUnlocking = errors.New("it is recorded, but the key with which its recipient's devices open it has no receipt")

func (in AwaitUnlocks) apply(m *Machine) {
	in.Task.trouble = errUnlocking
	for _, u := range in.Identity.allUnlockers() {
		if len(u.owed) > 0 {
			u.await(&in.Task.scope, func(error) { in.apply(m) })
			return
		}
	}
	m.finish(in.Task, nil)
}

// owedUnlock is an unlock without a receipt.
type owedUnlock struct {
	lock    mail.Lock
	unlock  secrecy.Unlock
	name    quorum.Hash // of its record
	waiters []waiter
}

// Code implements the canonical encoding.
func (o *owedUnlock) Code(c *wire.Coder) {
	o.lock.Code(c)
	o.unlock.Code(c)
}

// unlocker sends an identity's unlocks to one recipient, and is the Owner of their stream. That has an Identity of its
// own, as a rule's has.
type unlocker struct {
	m        *Machine
	owner    *Identity
	identity Identity
	to       address.Address
	stream   *Stream // nil until the first, and after a failure
	owed     []owedUnlock
	signed   int // so many of those are the stream's queue
}

func unlockerOf(m *Machine, id *Identity, to address.Address) *unlocker {
	all := id.allUnlockers()
	i, found := slices.BinarySearchFunc(all, to, func(u *unlocker, to address.Address) int {
		return slices.Compare(u.to[:], to[:])
	})
	if !found {
		u := &unlocker{m: m, owner: id, identity: id.aside(), to: to}
		id.unlockers = new(slices.Insert(all, i, u))
	}
	return (*id.unlockers)[i]
}

func (id *Identity) allUnlockers() []*unlocker {
	if id.unlockers == nil {
		return nil
	}
	return *id.unlockers
}

// asksForUnlock reports whether a verified receipt of a stream names a lock of its recipient's.
func asksForUnlock(n *chain.Network, name mail.Stream, receipt *mail.Attestation) bool {
	return !name.Unlocks && receipt.Lock.IsOf(n, name.Recipient)
}

// oweUnlocks is for some messages of a stream, which a receipt that asksForUnlock covers.
func (s *Stream) oweUnlocks(lock mail.Lock, covered []queued) {
	for some := range slices.Chunk(covered, secrecy.MaxSecrets) {
		unlock := secrecy.Unlock{Stream: s.name, Last: some[len(some)-1].Position.Number}
		for i := range some {
			if key, ok := secrecy.Encapsulated(some[i].Message.Payload); ok && some[i].Secret != (quorum.Hash{}) {
				unlock.Secrets = append(unlock.Secrets, secrecy.Secret{Encapsulated: key, Value: some[i].Secret})
			}
		}
		if len(unlock.Secrets) > 0 {
			unlockerOf(s.m, s.identity, s.name.Recipient).owe(lock, unlock)
		}
	}
}

func restoreUnlock(m *Machine, id *Identity, r Record) error {
	var o owedUnlock
	if err := wire.Decode(r.Value, &o); err != nil {
		return err
	}
	unlockerOf(m, id, o.unlock.Stream.Recipient).owe(o.lock, o.unlock)
	return nil
}

// restoreUnlockStream has the identity go on in the stream of its last unlocks to a recipient, since each stream costs
// two sections a head. That needs no Resume: if a copy of the identity has gone on there, the unlocks take a new stream.
func restoreUnlockStream(m *Machine, id *Identity, r Record) error {
	s := m.NewStream(nil, mail.Stream{})
	if err := wire.Decode(r.Value, wire.Func(s.codeHead)); err != nil {
		return err
	}
	if s.name.Grant != id.Grant || !s.name.Writable(m.network, m.now) {
		m.save(id, r.Key, nil)
		return nil
	}
	if u := unlockerOf(m, id, s.name.Recipient); len(u.owed) == 0 { // or the next numbers may be taken
		s.identity, s.Owner, s.accepted, u.stream = &u.identity, u, s.delivered.Number, s
	}
	return nil
}

// await goes on once all that is owed by now has ended, with the reason if the last has failed.
func (u *unlocker) await(sc *scope, then func(error)) {
	w := waiter{scope: sc, then: then}
	if len(u.owed) == 0 {
		u.m.soon(w)
		return
	}
	last := &u.owed[len(u.owed)-1]
	last.waiters = append(last.waiters, w)
}

func (u *unlocker) owe(lock mail.Lock, unlock secrecy.Unlock) {
	o := owedUnlock{lock: lock, unlock: unlock}
	o.name = wire.Sum(nil, &o)
	u.m.save(u.owner, kv.Key(tableUnlock, o.name[:]), wire.Encode(&o))
	u.owed = append(u.owed, o)
	u.m.soon(waiter{then: u.submit}) // a stream is being changed
}

// submit signs those that the stream lacks. A stream that is too old for more is replaced once it is idle.
func (u *unlocker) submit(error) {
	m := u.m
	if u.stream != nil && !u.stream.name.Writable(m.network, m.now) {
		if len(u.stream.queue) > 0 {
			return
		}
		u.stream = nil
	}
	if u.stream == nil && len(u.owed) > 0 {
		var nonce [8]byte
		binary.BigEndian.PutUint64(nonce[:], m.fresh())
		name := u.owner.streamTo(u.to)
		u.stream = m.NewStream(&u.identity, name.Unlocking(mail.Dated(nonce, mail.EpochAt(m.network, m.now))))
		u.stream.Owner = u
	}
	for s := u.stream; u.signed < len(u.owed); u.signed++ {
		o := &u.owed[u.signed]
		message := mail.Message{Stream: s.name, After: s.Tail(), Salt: m.fresh()}
		// A lock of small order gets an empty message, which its recipient ignores.
		message.Payload, _ = o.unlock.Payload(m.network, u.identity.Secret, o.lock, s.name, s.Tail())
		position := message.Sign(m.network, u.identity.Secret)
		s.submit(Signed{Message: message, Position: position}, nil)
	}
}

func (u *unlocker) hear(m *Machine, result Result) {
	switch r := result.(type) {
	case Delivered:
		u.end(u.signed-len(r.Stream.queue), nil)
		m.save(u.owner, kv.Key(tableUnlocked, u.to[:]), r.Stream.head())
	case Abandoned:
		m.save(u.owner, kv.Key(tableUnlocked, u.to[:]), nil)
		if u.stream, u.signed = nil, 0; errors.Is(r.Reason, mail.ErrRemoved) || errors.Is(r.Reason, mail.ErrSignature) {
			m.log.Warn("a recipient's devices cannot open some mail until it unlocks that", "reason", r.Reason)
			u.end(len(u.owed), r.Reason)
		}
	default:
		return
	}
	m.soon(waiter{then: u.submit})
}

// end forgets the first so many unlocks.
func (u *unlocker) end(count int, failure error) {
	for _, o := range u.owed[:count] {
		u.m.save(u.owner, kv.Key(tableUnlock, o.name[:]), nil)
		u.m.release(o.waiters, failure)
	}
	u.owed, u.signed = slices.Delete(u.owed, 0, count), max(u.signed-count, 0)
}

// stop leaves what is owed to the identity's next machine.
func (u *unlocker) stop() {
	if u.stream != nil {
		u.m.sender.stop(u.stream)
	}
	u.stream, u.owed, u.signed = nil, nil, 0
}
