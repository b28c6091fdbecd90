package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

// household is an identity whose devices come and go while three letters wait for it.
type household struct {
	*network
	t      *testing.T
	stream mail.Stream
	at     []mail.Position // after each number of letters
}

func newHousehold(t *testing.T) *household {
	h := &household{network: newNetwork(t, 1), t: t, at: make([]mail.Position, 1)}
	s := h.from(application("friend", 0), application("erin", 3), "")
	for range 3 {
		h.must("a letter", h.try(s.write(1, 10)))
		h.stream, h.at = s.stream, append(h.at, s.at)
	}
	return h
}

func (h *household) reads(number, of uint8, letters int) {
	ack := mail.Device{Number: number, Of: of}.Ack(h.Network, application("erin", 3), h.stream, h.at[letters])
	h.call(h.nodes[seats], call.Acknowledge{Acks: []mail.Ack{ack}})
	h.run(10 * time.Second)
}

// fewestServed returns the fewest letters that a member serves to a device.
func (h *household) fewestServed(number, of uint8) int {
	fewest := len(h.at)
	for _, member := range h.nodes[seats:] {
		fewest = min(fewest, len(h.served(member, call.Read{Device: mail.Device{Number: number, Of: of}}, application("erin", 3))))
	}
	return fewest
}

// The first of two devices is replaced with an overlap: a third is added, and then takes its number.
func TestARenumberedDeviceInheritsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.reads(1, 2, 3)
	h.reads(3, 3, 1)
	h.restart()
	// A member that was slow passes on the former holder's acknowledgement only now.
	old := mail.Device{Number: 1, Of: 2}.Ack(h.Network, application("erin", 3), h.stream, h.at[3])
	for _, member := range h.nodes[seats+1:] {
		h.tell(member, h.nodes[seats].Key, &peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: h.stream, Evidence: stream.Evidence{Ack: &old}}})
	}
	h.reads(2, 2, 3)
	if served := h.fewestServed(1, 2); served != 3 {
		t.Fatalf("the device that took the number is served %d letters of 3", served)
	}
	// Anyone may replay what was said under the higher count, which must not keep the mail from being dropped.
	h.reads(3, 3, 1)
	h.reads(1, 2, 3)
	for _, member := range h.nodes[seats:] {
		if held := stream.Open(h.Network, member.store).Get(mail.Inbox, h.stream).Held(); held != 0 {
			t.Errorf("both devices have read, and a member holds %d", held)
		}
	}
}

// The first of three devices is given up, and the third takes its number. Then a new one is added.
func TestADeviceInheritsNoAcknowledgementWhenTheCountRisesAgain(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.reads(1, 3, 3)
	h.reads(1, 2, 1)
	served := h.fewestServed(1, 3)
	knownbug.Expect(t, "AK3", "is served 0 letters", knownbug.If(served < 2, "the device that has had one of three is served %d letters", served))
}

// The mail that all three devices have read is dropped, and with it their acknowledgements.
func TestDroppingMailRevivesNoFormerAcknowledgement(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.reads(1, 2, 3)
	for number := range uint8(3) {
		h.reads(number+1, 3, 1)
	}
	if served := h.fewestServed(1, 2); served != 2 {
		t.Errorf("the device that took the number is served %d letters of 2", served)
	}
}

// One member has missed the acknowledgement that made the device's void. With another down, a reader needs all the rest to agree.
func TestMembersComeToAgreeOnAVoidAcknowledgement(t *testing.T) {
	t.Parallel()
	h, device := newHousehold(t), mail.Device{Number: 1, Of: 2}
	h.reads(1, 2, 3)
	absent := h.nodes[seats+1]
	absent.machine = nil
	h.reads(3, 3, 1)
	h.start(absent)
	h.run(5 * time.Second)
	for _, member := range h.nodes[seats:] {
		h.call(member, h.marks(member, application("erin", 3), call.Question{Box: mail.Inbox, Device: device, Streams: []mail.Stream{h.stream}, Again: true}))
		h.run(time.Second)
	}
	numbers := map[uint64]bool{}
	for _, member := range h.nodes[seats:] {
		_, number := stream.Open(h.Network, member.store).Get(mail.Inbox, h.stream).Acknowledged(device)
		numbers[number] = true
	}
	knownbug.Expect(t, "AK4", "still differ", knownbug.If(len(numbers) > 1, "after the reader has asked again, they still differ: %v", numbers))
}
