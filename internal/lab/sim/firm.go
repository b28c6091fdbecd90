package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// firm is an identity whose key grants and removes devices, while those and its partners write to each other.
// A device that is removed goes on as a thief.
type firm struct {
	w        *World
	dice     dice
	owner    *party
	partners []*party
	devices  []*party // removed ones too
	letters  []*firmLetter
	edit     func() // the change of devices that the owner has begun, and not seen end
	shake    func() // draws a fault
	settling bool
}

// firmLetter is found by its salt.
type firmLetter struct {
	id        int
	from      *party
	to        *party // the owner stands for the firm
	written   time.Duration
	last      mail.Message
	accepted  bool
	discarded bool // it may have been
	read      map[*party]bool
}

func (l *firmLetter) String() string {
	return fmt.Sprintf("letter %d from %s to %s", l.id, l.from.name, l.to.name)
}

func (l *firmLetter) text() []byte { return []byte(l.String()) }

// mostGrants bounds the devices of one run.
const mostGrants = 7

// found starts a firm with one device, whose people act about rate times a second until some time.
func (us *users) found(rate float64, end time.Duration, shake func()) *firm {
	f := &firm{w: us.w, dice: us.dice, shake: shake}
	f.owner = f.newParty("owner", mail.Grant{}, quorum.NewSecret(f.dice.seed()))
	for i := range 2 {
		f.partners = append(f.partners, f.newParty(fmt.Sprint("partner", i), mail.Grant{}, quorum.NewSecret(f.dice.seed())))
	}
	if f.dice.chance(0.7) {
		f.recruitAccomplices()
	}
	f.grant()
	for at := time.Duration(0); at < end; at += time.Duration(f.dice.ExpFloat64() / rate * float64(time.Second)) {
		f.w.at(at, f.act)
	}
	return f
}

// present returns the devices that the owner has not begun to remove.
func (f *firm) present() []*party {
	return slices.DeleteFunc(slices.Clone(f.devices), func(p *party) bool { return p.removing })
}

func (f *firm) act() {
	if len(f.devices) == 0 {
		return
	}
	switch lot := f.dice.IntN(40); {
	case lot < 18:
		pick(f.dice, f.partners).write(f.owner)
	case lot < 32:
		pick(f.dice, f.devices).write(pick(f.dice, f.partners))
	case lot < 35:
		f.w.note("client-kill")
		pick(f.dice, slices.Concat(f.partners, f.devices, []*party{f.owner})).restart()
	case f.edit != nil:
	case len(f.present()) > 1 && lot < 38:
		f.remove(pick(f.dice, f.present()))
	case len(f.devices) < mostGrants:
		f.grant()
	}
}

// change has the owner run an input, again after each of its restarts, until that ends.
func (f *firm) change(input func(*clientcore.Task, *clientcore.Identity) clientcore.Input, then func()) {
	tries := 0
	f.edit = func() {
		tries++
		f.owner.input(input(f.owner.task(func(err error) {
			if err != nil && (tries == 1 || !errors.Is(err, clientcore.ErrDeviceEdit)) { // an earlier try may have removed it
				f.w.fail(Liveness, "the owner cannot change its devices: %v", err)
				return
			}
			f.edit = nil
			then()
		}), f.owner.identity))
	}
	f.edit()
}

func (f *firm) grant() {
	secret, grant := quorum.NewSecret(f.dice.seed()), new(mail.Grant)
	f.change(func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
		return clientcore.GrantDevice{Task: t, Identity: id, Key: secret.Public(), Grant: grant}
	}, func() {
		f.w.note("device granted")
		f.devices = append(f.devices, f.newParty(fmt.Sprint("device", len(f.devices)), *grant, secret))
		lock := new(mail.Lock)
		f.change(func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
			return clientcore.FindLock{Task: t, Identity: id, Lock: lock}
		}, func() { f.unlock(*lock) })
	})
}

// unlock has the owner unlock all that waits, as `devices --grant` does.
func (f *firm) unlock(lock mail.Lock) {
	p := f.owner
	f.edit = func() {
		p.lock = lock
		p.reading = p.task(func(err error) {
			if err != nil {
				f.edit()
				return
			}
			f.edit = nil
		})
		onlooker := &clientcore.Identity{Secret: p.secret, Acking: clientcore.AsNobody, Recall: true}
		p.input(clientcore.Read{Task: p.reading, Identity: onlooker, Drain: true}, clientcore.Next{Task: p.reading})
	}
	f.edit()
}

func (f *firm) remove(p *party) {
	p.removing = true
	f.shake()
	f.change(func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
		return clientcore.RemoveDevices{Task: t, Identity: id, Keys: []mail.DeviceKey{mail.PlaceOf(p.secret.Public())}}
	}, func() {
		f.w.note("device removed", "device", p.name)
		p.removed = f.w.now
		(&thief{party: p, ring: secrecy.Ring{}}).prowl()
	})
}

// checkLock demands that no thief has the secret of the lock which a receipt names, if the letter is later than the
// thief's removal.
func (f *firm) checkLock(l *firmLetter, lock mail.Lock) {
	for _, p := range f.devices {
		if p.thief == nil || l.to != f.owner || l.written <= p.removed || lock.IsZero() {
			continue
		}
		if _, has := p.thief.ring[lock.Key()]; has {
			f.w.fail(Genuine, "%v is unlocked for %s, which was removed before", l, p.name)
		}
	}
}

// settle demands that all mail is read where it is owed, and then leaves the firm's mailbox.
func (f *firm) settle() {
	f.settling = true
	for end := f.w.now + 2*restLimit; !f.w.failed(); f.w.Run(time.Second) {
		f.w.operator.attend()
		complaint := f.complaint()
		if complaint == "" {
			return
		}
		if f.w.now > end {
			f.w.fail(Timely, "%s", complaint)
		}
	}
}

func (f *firm) complaint() string {
	if f.edit != nil {
		return "the owner's change of devices has not ended"
	}
	for _, l := range f.letters {
		readers := []*party{l.to}
		if l.to == f.owner {
			readers = f.present()
		}
		for _, p := range readers {
			owed := (l.accepted || !l.from.removing) && l.written >= p.since && !l.discarded
			if owed && !l.read[p] {
				return fmt.Sprintf("%s has not read %v: %v", p.name, l, p.reading.Trouble())
			}
		}
	}
	for _, n := range f.w.Members(f.owner.address()) {
		if n.hostile || !n.Up() {
			continue
		}
		_, boxes := n.storedBoxes()
		for _, e := range boxes {
			if e.Box == mail.Inbox && e.Stream.Recipient == f.owner.address() && e.Held() > 0 && !e.Stream.IsRule() {
				return fmt.Sprintf("all devices have read, but %v has %s, unlocks=%t", n, describeBox(e), e.Stream.Unlocks)
			}
		}
	}
	return ""
}
