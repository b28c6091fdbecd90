package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// office is a firm in a quiet section, whose people do as a test says.
type office struct {
	*testing.T
	*firm
}

// newOffice has the firm in one section, and its partners in another.
func newOffice(t *testing.T, seed uint64) office {
	t.Parallel()
	w := New(Setup{
		Seed: seed, Params: Small(), Sections: []Section{{Prefix("0"), 5}, {Prefix("1"), 5}}, Anchors: 1,
		Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Resend: true, Options: Options{Ranked: true},
	})
	o := office{t, &firm{w: w, dice: newDice(seed, 8)}}
	o.owner = o.newParty("owner", mail.Grant{}, o.secretUnder("0"))
	for i := range 2 {
		o.partners = append(o.partners, o.newParty(fmt.Sprint("partner", i), mail.Grant{}, o.secretUnder("1")))
	}
	return o
}

func (o office) secretUnder(prefix string) *quorum.Secret {
	for {
		if secret := o.newSecret(); Prefix(prefix).Contains(mail.AddressOf(secret.Public())) {
			return secret
		}
	}
}

// watch shows a test some results of a party's present run.
func watch[R clientcore.Result](p *party, hear func(R)) {
	keep := p.keep
	p.keep = func(effects *clientcore.Effects) {
		keep(effects)
		for _, result := range effects.Results {
			if r, ok := result.(R); ok {
				hear(r)
			}
		}
	}
}

// postAndLeave has a party write, and stop for good once it is told that its letter is accepted.
func (o office) postAndLeave(p *party) {
	watch(p, func(clientcore.Accepted) { p.away = true })
	p.write(o.owner)
	o.await("the acceptance", time.Minute, func() bool { return p.away })
}

func (o office) newSecret() *quorum.Secret { return quorum.NewSecret(o.dice.seed()) }

func (o office) await(what string, limit time.Duration, done func() bool) {
	o.Helper()
	if o.w.Await(what, limit, done); o.w.failed() {
		o.Fatal(o.w.Finish().Violation)
	}
}

type taskInput func(*clientcore.Task, *clientcore.Identity) clientcore.Input

// begin starts a task, and returns what waits for its success.
func (o office) begin(p *party, input taskInput) (wait func()) {
	var outcomes []error
	p.input(input(p.task(func(err error) { outcomes = append(outcomes, err) }), p.identity))
	return func() {
		o.Helper()
		if o.await("a task", time.Minute, func() bool { return len(outcomes) > 0 }); outcomes[0] != nil {
			o.Fatal(outcomes[0])
		}
	}
}

func granting(secret *quorum.Secret, grant *mail.Grant) taskInput {
	return func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
		return clientcore.GrantDevice{Task: t, Identity: id, Key: secret.Public(), Grant: grant}
	}
}

func removal(secret *quorum.Secret) taskInput {
	return func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
		return clientcore.RemoveDevices{Task: t, Identity: id, Keys: []mail.DeviceKey{mail.PlaceOf(secret.Public())}}
	}
}

func (o office) lock() (lock mail.Lock) {
	o.begin(o.owner, func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
		return clientcore.FindLock{Task: t, Identity: id, Lock: &lock}
	})()
	return lock
}

// admit grants a key, and unlocks what waits. It returns what switches the device on.
func (o office) admit(secret *quorum.Secret) (start func() *party) {
	var grant mail.Grant
	o.begin(o.owner, granting(secret, &grant))()
	since := o.w.now
	o.unlock(o.lock())
	o.await("the owner's unlocks", time.Minute, func() bool { return o.edit == nil })
	o.begin(o.owner, func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
		return clientcore.AwaitUnlocks{Task: t, Identity: id}
	})()
	return func() *party {
		p := o.newParty(fmt.Sprint("device", len(o.devices)), grant, secret)
		p.since, o.devices = since, append(o.devices, p)
		return p
	}
}

// dismiss removes a device, which stops for good.
func (o office) dismiss(p *party) {
	p.removing = true
	o.begin(o.owner, removal(p.secret))()
	p.between(p.kill)
}

// post has a letter written, and gives it time for its receipt.
func (o office) post(from, to *party) *firmLetter {
	from.write(to)
	o.w.Run(3 * time.Second)
	return o.letters[len(o.letters)-1]
}

func (o office) reads(p *party, letters ...*firmLetter) {
	o.Helper()
	o.await(fmt.Sprintf("%s's reading of %v", p.name, letters), 10*time.Second, func() bool {
		return !slices.ContainsFunc(letters, func(l *firmLetter) bool { return !l.read[p] })
	})
}

// discard drops the mail of all senders but one.
func (o office) discard(kept *party) {
	o.begin(o.owner, func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
		return clientcore.Discard{Task: t, Identity: id, Which: func(u *call.Unread) bool {
			return u.Stream.From() != kept.key()
		}}
	})()
	for _, l := range o.letters {
		l.discarded = l.discarded || l.from != kept
	}
}

// forge has a partner unlock its latest letter with a false secret.
func (o office) forge(p *party) {
	for _, l := range slices.Backward(o.letters) {
		if key, _ := secrecy.Encapsulated(l.last.Payload); l.from == p && l.last.Payload != nil {
			secrets := []secrecy.Secret{{Encapsulated: key, Value: o.dice.seed()}}
			unlock := secrecy.Unlock{Stream: l.last.Stream, Last: l.last.Number(), Secrets: secrets}
			p.input(clientcore.SendUnlock{Identity: p.identity, Lock: o.lock(), Unlock: unlock})
			return
		}
	}
}

// Each device opens each letter that nobody has discarded, and the mailbox ends empty. One device is off until the end.
func TestSeedsOfUnlocks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			o := newOffice(t, seed+1)
			late, device := o.admit(o.newSecret()), o.admit(o.newSecret())()
			for i := range 20 { // so that a listing has several pages
				o.partners = append(o.partners, o.newParty(fmt.Sprint("bystander", i), mail.Grant{}, o.newSecret()))
			}
			for range 12 {
				for i := range o.dice.IntN(40) {
					from := pick(o.dice, o.partners[:pick(o.dice, []int{1, 2, len(o.partners)})])
					o.w.after(time.Duration(i)*30*time.Millisecond, func() { from.write(o.owner) })
				}
				o.w.Run(o.dice.between(0, time.Second))
				switch partner := pick(o.dice, o.partners[:2]); o.dice.IntN(6) {
				case 0, 1:
					o.discard(partner)
				case 2:
					o.forge(partner)
				case 3:
					partner.restart()
				case 4:
					o.postAndLeave(o.newParty("visitor", mail.Grant{}, o.newSecret()))
				case 5:
					o.dismiss(device)
					device = o.admit(pick(o.dice, []*quorum.Secret{device.secret, o.newSecret()}))()
				}
			}
			o.w.Run(2 * time.Second)
			late()
			if o.settle(); o.w.failed() {
				t.Fatal(o.w.Finish().Violation)
			}
		})
	}
}

func TestABlockSparesAnotherIdentityWithTheSameKey(t *testing.T) {
	o := newOffice(t, 1)
	device := o.admit(o.newSecret())()
	stranger, reader := o.newParty("stranger", mail.Grant{}, device.secret), o.partners[0]
	reader.between(reader.kill)
	o.post(stranger, reader)
	wanted := o.post(device, reader)
	o.post(stranger, reader)
	o.begin(o.newParty("owner", mail.Grant{}, reader.secret), func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input {
		return clientcore.SetRule{Task: t, Identity: id, Rule: mail.Rule{Sender: stranger.key(), Block: true}}
	})()
	reader.start()
	if o.reads(reader, wanted); o.letters[0].read[reader] {
		t.Error("the blocked identity's letter is read")
	}
}

func TestOneFetchingSettlesAllUnlocksForUnknownLocks(t *testing.T) {
	o := newOffice(t, 1)
	start, partner := o.admit(o.newSecret()), o.partners[0]
	for range 50 {
		lock := mail.NewLock(o.w.Network, partner.secret, secrecy.PrivateOf(o.newSecret()).Public())
		unlock := secrecy.Unlock{Stream: mail.Stream{Recipient: o.owner.address()}}
		partner.input(clientcore.SendUnlock{Identity: partner.identity, Lock: lock, Unlock: unlock})
	}
	letter := o.post(partner, o.owner)
	o.reads(start(), letter)
}

func TestADiscardLeavesTheUnlocksOfOtherMail(t *testing.T) {
	o := newOffice(t, 1)
	kept := o.post(o.partners[0], o.owner)
	start := o.admit(o.newSecret())
	o.post(o.partners[1], o.owner)
	o.discard(o.partners[0])
	later := o.post(o.partners[1], o.owner)
	o.reads(start(), kept, later)
}

func TestADeviceThatIsGrantedAgainReadsBehindItsFormerCursor(t *testing.T) {
	o := newOffice(t, 1)
	o.admit(o.newSecret()) // and stays off, so that mail waits
	former := o.admit(o.newSecret())()
	o.reads(former, o.post(o.partners[0], o.owner))
	o.w.Run(3 * time.Second) // for its acknowledgement
	o.dismiss(former)
	start := o.admit(former.secret)
	letter := o.post(o.partners[0], o.owner)
	o.reads(start(), letter)
}

func TestADevicesOnlookerSkipsWhatTheDeviceHasPassed(t *testing.T) {
	o := newOffice(t, 1)
	o.admit(o.newSecret())
	device := o.admit(o.newSecret())()
	o.reads(device, o.post(o.partners[0], o.owner))
	o.begin(o.owner, func(t *clientcore.Task, id *clientcore.Identity) clientcore.Input { // as an ordinary device's reading would
		return clientcore.Discard{Task: t, Identity: id, Which: func(u *call.Unread) bool { return u.Stream.Unlocks }}
	})()
	device.input(clientcore.Cancel{Task: device.reading})
	reply := o.post(o.partners[0], o.owner)
	device.reading = device.task(func(error) {})
	onlooker := &clientcore.Identity{Secret: device.secret, Grant: device.grant, Acking: clientcore.AsNobody, Recall: true}
	device.input(clientcore.Read{Task: device.reading, Identity: onlooker}, clientcore.Next{Task: device.reading})
	o.reads(device, reply)
}
