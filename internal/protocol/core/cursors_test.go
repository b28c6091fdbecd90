package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// words returns what the members say to a question about the household's letters, whichever of them gathers that.
func (h *household) words(device mail.Device, claims bool) (words []call.Word) {
	question := call.Question{Box: mail.Inbox, Device: device, Streams: []mail.Stream{h.stream}, Claims: claims}
	for _, member := range h.nodes[seats:] {
		id := h.call(member, h.marks(member, h.erin, question))
		h.run(2 * time.Second)
		for _, answer := range h.events[id][0].(call.Marked).Answers {
			words = append(words, answer.Word)
		}
	}
	return words
}

// replaceDisks has each member in turn lose its store, and catch up.
func (h *household) replaceDisks() {
	for _, member := range h.nodes[seats:] {
		h.wipe(member)
		h.run(time.Minute)
	}
}

func TestADevicesCursorLasts(t *testing.T) {
	for name, change := range map[string]func(*household){
		"NewDisks": (*household).replaceDisks,
		"Addition": func(h *household) { h.add(tabletKey) },
		"Removal":  func(h *household) { h.remove(laptopKey) },
		"AllOfThose": func(h *household) {
			h.add(tabletKey)
			h.remove(laptopKey)
			h.run(time.Hour + time.Minute) // a handover
			h.replaceDisks()
			h.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHousehold(t, phoneKey, laptopKey)
			h.reads(phoneKey, 2)
			change(h)
			for rule := range h.rules {
				want := map[mail.DeviceKey]call.Number{phoneKey: 2}[rule.Key]
				for _, w := range h.words(h.place(rule.Key), false) {
					if w.Past.Own || w.Acknowledged[0] != want || w.Dropped[0] != want || w.AllDropped != want {
						t.Fatalf("device %v has acknowledged %d, and is told %+v", rule.Key, want, w)
					}
				}
			}
		})
	}
}

func (h *household) takesDevice(when string, device mail.Device, claims, want bool) {
	h.Helper()
	for _, word := range h.words(device, claims) {
		if word.Past.Own == want {
			h.Fatalf("%s, a member takes the device: %v", when, !want)
		}
	}
}

func TestMembersSayWhetherAListIsTheirs(t *testing.T) {
	h := newHousehold(t, phoneKey)
	alone := h.place(phoneKey)
	h.takesDevice("at first", alone, true, true)
	h.add(laptopKey)
	h.takesDevice("under the old list", alone, true, false)
	h.takesDevice("under the new list", h.place(phoneKey), true, true)
	h.takesDevice("with no list", mail.Device{}, false, true)
	h.reads(phoneKey, 1)
	h.takesDevice("with no list, beside a cursor", mail.Device{}, false, false)
}

func TestAMailboxWithoutAListIsGrantedToOneReader(t *testing.T) {
	h := newHousehold(t)
	alone := func(key mail.DeviceKey) mail.Device {
		return mail.Device{Number: 1, Of: 1, List: mail.ListVersion(h.Network, []mail.DeviceKey{key})}
	}
	h.takesDevice("before any claim", alone(laptopKey), false, true)
	h.takesDevice("at the first claim", alone(phoneKey), true, true)
	h.takesDevice("at the second claim", alone(laptopKey), true, false)
	h.call(h.nodes[seats], call.Acknowledge{Acks: []mail.Ack{h.ack(alone(phoneKey), 1)}})
	h.run(10 * time.Second)
	h.replaceDisks()
	h.takesDevice("after the other has read", alone(laptopKey), false, false)
	h.takesDevice("after it has read", alone(phoneKey), true, true)
	h.add(laptopKey)
	h.takesDevice("once it is listed", alone(laptopKey), true, true)
}

func TestAnOpenReadOfARemovedDeviceGetsNoLaterMail(t *testing.T) {
	h := newHousehold(t, phoneKey, laptopKey)
	member := h.nodes[seats]
	read := call.Read{Pass: mail.NewPass(h.Network, h.erin, member.Key, h.now), Device: h.place(laptopKey)}
	read.Seen = call.Seen{call.CursorAt(h.stream, 3)}
	id := h.call(member, read)
	h.remove(laptopKey)
	h.must("a later letter", h.try(h.from(application("friend", 0), h.erin, "later").write(1, 10)))
	for _, event := range h.events[id] {
		if _, served := event.(call.Mail); served {
			t.Fatal("it is served")
		}
	}
	if last, _ := h.events[id][len(h.events[id])-1].(call.Refused); !errors.Is(last.Reason, mail.ErrDevices) {
		t.Errorf("it hears %v", h.events[id])
	}
}
