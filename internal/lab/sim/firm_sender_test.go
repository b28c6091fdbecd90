package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestALetterIsOpenOnceItsSenderIsTold(t *testing.T) {
	o := newOffice(t, 1)
	device := o.admit(o.newSecret())()
	o.postAndLeave(o.partners[0])
	o.reads(device, o.letters...)
}

func TestALetterThatIsAcceptedInAnOutageIsOpenWithoutItsSender(t *testing.T) {
	o := newOffice(t, 1)
	device := o.admit(o.newSecret())()
	outage := o.w.Pause(o.w.Members(o.owner.address())...)
	o.postAndLeave(o.partners[0])
	outage.Heal()
	o.w.Run(time.Minute)
	knownbug.Expect(t, "LX11", "stays locked", knownbug.If(!o.letters[0].read[device], "the letter stays locked"))
}

// lockedOutcomes gathers whether each delivery of a party's present run has left a letter locked.
func lockedOutcomes(p *party) *[]bool {
	var locked []bool
	watch(p, func(d clientcore.Delivered) { locked = append(locked, len(d.Locked) > 0) })
	return &locked
}

func TestARemovedDeviceIsToldThatItsLetterStaysLocked(t *testing.T) {
	o := newOffice(t, 1)
	device, partner := o.admit(o.newSecret())(), o.partners[0]
	partner.between(partner.kill)
	o.begin(o.newParty("owner", mail.Grant{}, partner.secret), granting(o.newSecret(), new(mail.Grant)))()
	outage, locked := o.w.Pause(o.w.Members(partner.address())...), lockedOutcomes(device)
	o.post(device, partner)
	device.removing = true
	o.begin(o.owner, removal(device.secret))()
	outage.Heal()
	if o.await("the outcome", time.Minute, func() bool { return len(*locked) > 0 }); !(*locked)[0] {
		t.Error("the letter counts as delivered")
	}
}

func TestALetterThatWasSavedWithoutItsSecretIsNotCalledDelivered(t *testing.T) {
	o := newOffice(t, 1)
	o.admit(o.newSecret())
	p := o.partners[0]
	locked, name := lockedOutcomes(p), mail.Stream{Sender: p.key(), Recipient: o.owner.address()}
	signed := p.sign(o.newLetter(p, o.owner), name, mail.Position{})
	signed.Secret = quorum.Hash{}
	p.input(clientcore.Submit{Stream: p.machine.NewStream(p.identity, name), Signed: signed})
	if o.w.Run(5 * time.Second); !slices.Equal(*locked, []bool{true}) {
		t.Errorf("it is locked: %v", *locked)
	}
}

func TestASendersRunsShareOneStreamOfUnlocks(t *testing.T) {
	o := newOffice(t, 1)
	device, p := o.admit(o.newSecret())(), o.partners[0]
	o.post(p, o.owner)
	twin := o.newParty("twin", mail.Grant{}, p.secret)
	for key, value := range p.records {
		twin.records[key] = value
	}
	for range 3 {
		p.restart()
		o.post(p, o.owner)
	}
	_, boxes := o.w.Members(o.owner.address())[0].storedBoxes()
	streams := 0
	for _, e := range boxes {
		if e.Box == mail.Inbox && e.Stream.Unlocks {
			streams++
		}
	}
	if streams != 1 {
		t.Errorf("there are %d streams of unlocks", streams)
	}
	twin.restart() // from a backup, whose next number is taken
	o.post(twin, o.owner)
	o.reads(device, o.letters...)
}

func TestARemovedDeviceGetsTheReceiptsOfWhatWasCertified(t *testing.T) {
	o := newOffice(t, 1)
	device, partner := o.admit(o.newSecret())(), o.partners[0]
	outage := o.w.Pause(o.w.Members(partner.address())...)
	o.post(device, partner)
	o.post(device, partner)
	own := o.w.Pause(o.w.Members(device.address())...)
	device.write(partner)
	o.w.Run(time.Millisecond) // it is saved, and has not left
	device.between(device.kill)
	o.w.Run(time.Second)
	own.Heal()
	outage.Heal()
	o.w.Run(30 * time.Second)
	o.dismiss(device)
	device.start()
	var delivered uint64
	watch(device, func(d clientcore.Delivered) { delivered = d.Attestation.Position.Number })
	s := device.streams[partner.address()]
	if o.await("the stream's end", time.Minute, s.Abandoned); delivered != 2 {
		t.Errorf("%d letters have receipts", delivered)
	}
}
