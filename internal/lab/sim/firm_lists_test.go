package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// lists returns the lists of keys at one of the firm's members.
func (o office) lists() (lists mail.KeyLists) {
	ledger, boxes := o.w.Members(o.owner.address())[0].storedBoxes()
	for _, e := range boxes {
		if e.Box != mail.Inbox || !e.Stream.IsRule() || e.Held() == 0 {
			continue
		}
		if list := mail.ParseKeyList(&ledger.First(e, 0, 1, 1)[0]); list != nil {
			lists = append(lists, list)
		}
	}
	return lists.Latest()
}

// Machines with the identity's key make changes at once. Each change holds afterwards, and receipts name a lock.
func TestSeedsOfRivalChangesOfDevices(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			o := newOffice(t, seed+1)
			machines := []*party{o.owner, o.newParty("owner", mail.Grant{}, o.owner.secret)}
			secrets, grants := []*quorum.Secret{o.newSecret(), o.newSecret(), o.newSecret()}, make([]mail.Grant, 3)
			for i, secret := range secrets {
				o.begin(o.owner, granting(secret, &grants[i]))()
			}
			var waits []func()
			var tasks []*clientcore.Task
			present, removed := []*mail.Grant{&grants[0], &grants[1], &grants[2]}, []*mail.Grant{}
			for i, machine := range machines {
				input := removal(secrets[i])
				if o.dice.chance(0.5) {
					present = append(present, new(mail.Grant))
					input = granting(o.newSecret(), present[len(present)-1])
				} else {
					removed = append(removed, &grants[i])
				}
				waits = append(waits, o.begin(machine, func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
					tasks = append(tasks, t)
					return input(t, id)
				}))
				o.w.Run(o.dice.between(0, 400*time.Millisecond))
			}
			lockless := false
			for range 1000 {
				o.w.Run(10 * time.Millisecond)
				lockless = lockless || o.lists().Lock().IsZero()
			}
			for _, wait := range waits {
				wait()
			}
			for _, grant := range present {
				if want := slices.Contains(removed, grant); o.lists().Removes(*grant) != want {
					t.Errorf("device %v is removed: %t", grant.Terms().Device, !want)
				}
			}
			if told := slices.ContainsFunc(tasks, (*clientcore.Task).MetRivals); o.lists().Lock().IsZero() || lockless && !told {
				t.Errorf("the lock is %v, and a machine is told to unlock: %t", o.lists().Lock(), told)
			}
		})
	}
}

func TestAGrantOfAListedDeviceSignsNoList(t *testing.T) {
	o := newOffice(t, 1)
	secret := o.newSecret()
	o.admit(o.newSecret())
	o.admit(secret)
	lock := o.lock()
	if o.admit(secret); o.lock() != lock {
		t.Error("the lock has changed")
	}
}

func TestALetterIsOpenThoughRivalChangesAreLeftUnfinished(t *testing.T) {
	o := newOffice(t, 1)
	device, secrets := o.admit(o.newSecret())(), []*quorum.Secret{o.newSecret(), o.newSecret()}
	for _, secret := range secrets {
		o.admit(secret)
	}
	before := o.lists()
	for i := range secrets { // as from two machines, which stop once their lists have left
		devices := slices.DeleteFunc(before.Devices(), func(d mail.KeyedDevice) bool { return d.Key == secrets[i].Public() })
		list := must(secrecy.NewList(o.w.Network, o.owner.secret, before, before[0].Number+1, devices, 0))
		name := mail.Stream{Sender: o.owner.key(), Recipient: o.owner.address(), Nonce: [8]byte{7: byte(i)}}
		copy(name.Nonce[:], mail.RuleNonce)
		var rule clientcore.Signed
		rule.Message, rule.Position = mail.NewMessage(o.w.Network, o.owner.secret, name, mail.Position{}, wire.Encode(list))
		o.owner.input(clientcore.Submit{Stream: o.owner.machine.NewStream(o.owner.identity, name), Signed: rule})
	}
	o.w.Run(3 * time.Second)
	letter := o.post(o.partners[0], o.owner)
	o.w.Run(time.Minute)
	knownbug.Expect(t, "WX15", "stays locked", knownbug.If(!letter.read[device], "the letter stays locked"))
}

func TestARestoreUndoesNoRemoval(t *testing.T) {
	o := newOffice(t, 1)
	device, stolen := o.admit(o.newSecret())(), o.admit(o.newSecret())()
	o.w.Run(3 * time.Second)
	for _, n := range o.w.nodes {
		n.Backup()
	}
	o.dismiss(stolen)
	device.restart()
	o.w.Run(3 * time.Second)
	device.between(device.kill)
	down := o.w.Kill(o.w.nodes...)
	for _, n := range o.w.nodes {
		n.RollBack()
		n.forgot = -1
	}
	down.Heal()
	o.w.Run(time.Minute)
	knownbug.Expect(t, "AD3", "is back", knownbug.If(!o.lists().Removes(stolen.grant), "the device is back"))

	device.start()
	o.await("the removal's return", 10*time.Second, func() bool { return o.lists().Removes(stolen.grant) })
	o.reads(device, o.post(o.partners[0], o.owner))
}

func TestMailLeavesThoughRemovedDevicesFillItsCursors(t *testing.T) {
	o := newOffice(t, 1)
	// The cursors at the highest places are crowded out.
	secrets := make([]*quorum.Secret, stream.MaxCursors+2)
	for i := range secrets {
		secrets[i] = o.newSecret()
	}
	slices.SortFunc(secrets, func(a, b *quorum.Secret) int {
		return slices.Compare(new(mail.PlaceOf(b.Public()))[:], new(mail.PlaceOf(a.Public()))[:])
	})
	first, second := o.admit(secrets[0]), o.admit(secrets[1])
	letter := o.post(o.partners[0], o.owner)
	for _, secret := range secrets[2:] {
		device := o.admit(secret)()
		o.reads(device, letter)
		o.w.Run(3 * time.Second)
		o.dismiss(device)
	}
	flush := func(p *party) (flushed bool) {
		o.reads(p, letter)
		o.w.Run(time.Second)
		p.input(clientcore.Confirm{Task: p.task(func(err error) { flushed = err == nil }), Identity: p.identity})
		o.w.Run(10 * time.Second)
		return flushed
	}
	knownbug.Expect(t, "GX13", "waits for", knownbug.If(!flush(first()), "the flush waits for the other device"))
	if !flush(second()) {
		t.Error("the last device's flush does not end")
	}
	if o.settle(); o.w.failed() {
		t.Fatal(o.w.Finish().Violation)
	}
}
