package core_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var phoneKey, laptopKey, tabletKey = mail.DeviceKey{1}, mail.DeviceKey{2}, mail.DeviceKey{3}

// household is an identity whose devices come and go while three letters wait for it.
type household struct {
	*network
	erin   *quorum.Secret
	stream mail.Stream
	at     []mail.Position // after each number of letters
	rules  map[mail.DeviceRule]*writer
}

func newHousehold(t *testing.T, keys ...mail.DeviceKey) *household {
	t.Parallel()
	h := &household{network: newNetwork(t, 1), erin: application("erin", 3), rules: map[mail.DeviceRule]*writer{}}
	s := h.from(application("friend", 0), h.erin, "")
	for h.at = make([]mail.Position, 1); len(h.at) <= 3; h.at = append(h.at, s.at) {
		h.must("a letter", h.try(s.write(1, 10)))
	}
	h.stream = s.stream
	for _, key := range keys {
		h.add(key)
	}
	return h
}

func (h *household) add(key mail.DeviceKey) {
	rule := mail.DeviceRule{Kind: mail.DeviceListed, Key: key}
	s := h.from(h.erin, h.erin, fmt.Sprint(mail.RuleNonce, h.calls))
	var m mail.Message
	m, s.at = mail.NewMessage(h.Network, h.erin, s.stream, s.at, rule.Payload())
	h.must("a rule", h.try([]mail.Message{m}))
	h.rules[rule] = s
	h.run(10 * time.Second)
}

func (h *household) remove(key mail.DeviceKey) {
	rule := mail.DeviceRule{Kind: mail.DeviceListed, Key: key}
	h.acknowledge(h.erin, h.rules[rule])
	delete(h.rules, rule)
}

// place returns what a device acknowledges as, under the present list.
func (h *household) place(key mail.DeviceKey) mail.Device {
	var rules []mail.DeviceRule
	for rule := range h.rules {
		rules = append(rules, rule)
	}
	list := mail.ListDevices(h.Network, rules)
	device, _ := list.Place(key)
	return device
}

func (h *household) ack(device mail.Device, letters int) mail.Ack {
	return device.Ack(h.Network, h.erin, h.stream, h.at[letters])
}

func (h *household) reads(key mail.DeviceKey, letters int) {
	h.call(h.nodes[seats], call.Acknowledge{Acks: []mail.Ack{h.ack(h.place(key), letters)}})
	h.run(10 * time.Second)
}

// replay has one member pass an acknowledgement on to the others.
func (h *household) replay(ack mail.Ack) {
	for _, member := range h.nodes[seats+1:] {
		update := stream.Update{Box: mail.Inbox, Stream: h.stream, Evidence: stream.Evidence{Ack: &ack}}
		h.tell(member, h.nodes[seats].Key, &peer.Release{Update: update})
	}
}

// serves checks that every member serves a device so many letters.
func (h *household) serves(key mail.DeviceKey, want int) {
	h.Helper()
	for _, member := range h.nodes[seats:] {
		if got := len(h.served(member, call.Read{Device: h.place(key)}, h.erin)); got != want {
			h.Fatalf("device %v is served %d letters, want %d", key, got, want)
		}
	}
}

func (h *household) holds(want int) {
	h.Helper()
	for _, member := range h.nodes[seats:] {
		if held := stream.Open(h.Network, member.store).Get(mail.Inbox, h.stream).Held(); held != want {
			h.Fatalf("a member holds %d letters, want %d", held, want)
		}
	}
}

// The tablet comes to be the second of two, which the laptop was.
func TestADeviceInheritsNoAcknowledgement(t *testing.T) {
	h := newHousehold(t, phoneKey, laptopKey)
	old := h.ack(h.place(laptopKey), 3)
	h.reads(laptopKey, 3)
	h.add(tabletKey)
	h.reads(tabletKey, 1)
	h.remove(laptopKey)
	h.restart()
	h.replay(old)
	h.reads(phoneKey, 3)
	h.serves(tabletKey, 3)
	h.reads(tabletKey, 3)
	h.holds(0)
}

// The phone does not know that it is no longer the only device.
func TestMembersRefuseAnOldListOfDevices(t *testing.T) {
	h := newHousehold(t, phoneKey)
	alone := h.place(phoneKey)
	h.add(laptopKey)
	h.run(time.Hour + time.Minute) // a handover
	h.restart()
	ack := h.ack(alone, 3)
	for _, member := range h.nodes[seats:] {
		read := call.Read{Pass: mail.NewPass(h.Network, h.erin, member.Key, h.now), Device: alone}
		question := call.Question{Box: mail.Inbox, Device: alone, Streams: []mail.Stream{h.stream}, Acks: []mail.Ack{ack}}
		for _, request := range []call.Request{call.Acknowledge{Acks: question.Acks}, read, h.marks(member, h.erin, question)} {
			if err := h.outcome(h.call(member, request)); !errors.Is(err, mail.ErrDevices) {
				t.Errorf("a %T under the old list ends with: %v", request, err)
			}
		}
	}
	h.replay(ack)
	h.run(10 * time.Second)
	h.serves(laptopKey, 3)
}

// One member has missed a device's acknowledgement and two changes of the list. With another down, a reader needs
// all the rest to agree.
func TestMembersComeToAgreeOnADevicesAcknowledgement(t *testing.T) {
	h := newHousehold(t, phoneKey, laptopKey)
	absent := h.nodes[seats+1]
	absent.machine = nil
	h.reads(phoneKey, 3)
	h.start(absent)
	h.run(time.Minute)
	h.add(tabletKey)
	h.reads(tabletKey, 1)
	h.remove(tabletKey)
	question := call.Question{Box: mail.Inbox, Device: h.place(phoneKey), Streams: []mail.Stream{h.stream}, Again: true}
	for _, member := range h.nodes[seats:] {
		h.call(member, h.marks(member, h.erin, question))
		h.run(time.Second)
	}
	h.serves(phoneKey, 0)
	h.serves(laptopKey, 3)
}

// The question names no stream, so the count does not depend on how many a device has.
func TestMembersCountWhatADeviceHasAcknowledged(t *testing.T) {
	h := newHousehold(t, phoneKey, laptopKey)
	h.reads(phoneKey, 3)
	h.reads(laptopKey, 1)
	h.restart()
	h.reads(laptopKey, 2)
	for device, want := range map[mail.Device]call.Number{h.place(phoneKey): 3, h.place(laptopKey): 2, {}: 2} {
		member := h.nodes[seats]
		id := h.call(member, h.marks(member, h.erin, call.Question{Box: mail.Inbox, Device: device}))
		h.run(time.Second)
		for _, answer := range h.events[id][0].(call.Marked).Answers {
			if answer.AllDropped != want {
				t.Errorf("device %v is told of %d letters, want %d", device, answer.AllDropped, want)
			}
		}
	}
}
