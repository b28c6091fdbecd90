package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Both sections have come back from old disks after their keys have expired, but for one member of the recipient's.
func TestMailThatItsSourceHasForgottenIsHandedBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		count, remembered int
		evicted           bool
	}{
		"all": {count: 3}, "the last": {count: 3, remembered: 2}, "more than goes at once": {count: peer.MaxResent + 10, remembered: 1},
		"its holder is evicted meanwhile": {count: 3, remembered: 1, evicted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var s writer
			w := newQuarantine(t, func(w *quarantine) {
				s = w.writer(0)
				messages := s.write(c.count, 1)
				w.record(w.far[seats-1:], &s, messages)
				for _, n := range w.home {
					_, _ = stream.Open(w.Network, n.store).Apply(&stream.Update{Stream: s.stream, Messages: messages[:c.remembered]}, mail.Position{})
				}
			})
			if w.renew(); c.evicted {
				holder := w.far[seats-1]
				holder.machine = nil
				w.run(5 * time.Minute)
				w.startUnder(holder, s.stream.Owner(mail.Outbox).Prefix(1))
				w.run(10 * time.Minute)
			}
			w.pass = nil
			w.run(10 * time.Minute)
			w.expect("once the source answers", c.count, true)
			id := w.call(w.home[0], call.Send{Messages: s.write(1, 1)})
			if w.run(time.Minute); !has[call.Delivered](w.network, id) {
				t.Errorf("the sender's next message is told %v", w.events[id])
			}
		})
	}
}

// A neighbour uses that way in to open streams, with messages of its own and with spoilt ones.
func TestMailThatIsHandedBackIsCheckedAndRationed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	member, hostile, spoilt := w.nodes[0], w.nodes[seats], w.writer(240)
	forged := spoilt.write(2, 1)
	forged[1].Payload[0]++
	w.send(hostile.Key, member.Key, &peer.Resend{}, &peer.Resend{Messages: forged})
	var writers []writer
	for nonce := range byte(200) {
		s := w.writer(1 + nonce)
		w.send(hostile.Key, member.Key, &peer.Resend{Messages: s.write(1, 1)})
		writers = append(writers, s)
	}
	w.run(30 * time.Second)
	opened := 0
	for i := range writers {
		opened += w.recordedAt([]*node{hostile}, &writers[i])
	}
	if head := w.box(member, mail.Outbox, &spoilt).Head.Number; opened == 0 || opened > 100 || head > 0 {
		t.Errorf("it has opened %d streams, and %d spoilt messages are held", opened, head)
	}
}
