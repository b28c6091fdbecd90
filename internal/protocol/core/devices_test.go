package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

func TestMailIsKeptUntilEveryDeviceHasAcknowledgedIt(t *testing.T) {
	t.Parallel()
	w, erin := newNetwork(t, 1), application("erin", 3)
	phone, laptop := mail.Device{Number: 1, Of: 2}, mail.Device{Number: 2, Of: 2}
	s := w.from(application("friend", 0), erin, "")
	w.must("two", w.try(s.write(2, 10)))
	second := s.at
	w.must("a third", w.try(s.write(1, 10)))
	members := w.nodes[seats:]
	expect := func(when string, held int, served map[mail.Device]int) {
		t.Helper()
		for _, member := range members {
			if got := stream.Open(w.Network, member.store).Get(mail.Inbox, s.stream).Held(); got != held {
				t.Errorf("%s, a member holds %d", when, got)
			}
			for _, device := range []mail.Device{phone, laptop} {
				if got := len(w.served(member, call.Read{Device: device}, erin)); got != served[device] {
					t.Errorf("%s, device %v is served %d", when, device, got)
				}
			}
		}
	}

	part := phone.Ack(w.Network, erin, s.stream, s.at)
	w.call(members[0], call.Acknowledge{Acks: []mail.Ack{part}})
	// A hostile member passes the phone's word off as all that is needed, and makes up the laptop's.
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Evidence: stream.Evidence{Ack: &part}}, Position: s.at}
	forged := part
	forged.Device = laptop
	for _, member := range members[:seats-1] {
		w.tell(member, members[seats-1].Key, &peer.Propose{Key: w.status(member).Ref, Items: []peer.Item{item}},
			&peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Evidence: stream.Evidence{Ack: &forged}}})
	}
	w.run(10 * time.Second)
	expect("after the phone", 3, map[mail.Device]int{laptop: 3})
	w.run(time.Hour + time.Minute)
	w.restart()
	expect("after a handover and a restart", 3, map[mail.Device]int{laptop: 3})

	w.call(members[1], call.Acknowledge{Acks: []mail.Ack{laptop.Ack(w.Network, erin, s.stream, second)}})
	w.run(10 * time.Second)
	expect("after the laptop", 1, map[mail.Device]int{laptop: 1})
	w.run(time.Hour + time.Minute)
	expect("after another handover", 1, map[mail.Device]int{laptop: 1})
}
