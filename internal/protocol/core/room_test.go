package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The source is captured. It certifies long runs, and shows all of each but the first message.
func TestRunsThatNeverComeWholeFillNoDisk(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	for i := range 2 * smallDisk / (1 << 20) {
		s := w.from(identity("stranger", i, 0), erin, "")
		parcel := peer.Parcel{Messages: s.write(17, mail.MaxPayload)[1:]}
		w.tell(w.nodes[seats], w.nodes[0].Key, certified(w.nodes[0].Key, uint64(i), parcel, *w.attest(mail.Outbox, s))...)
		w.run(time.Minute)
	}
	w.fits()
}

// stuff has a member of the first section propose a run straight to its fellows, so that it passes no entrance.
func (w *network) stuff(s *writer) {
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(4, mail.MaxPayload)}, Position: s.at}
	for _, voter := range w.nodes[:seats-1] {
		w.tell(voter, w.nodes[seats-1].Key, &peer.Propose{Key: w.status(voter).Ref, Items: []peer.Item{item}})
	}
	w.run(8 * time.Second)
}

// fillFromNear puts some windows of mail in the second section's inboxes from that section, so that the other knows nothing of it.
func (w *network) fillFromNear(to *quorum.Secret, windows int) {
	for i := range windows {
		s := w.from(identity("near", i, 3), to, "")
		item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: s.write(32, mail.MaxPayload)}, Position: s.at}
		item.Attestation = w.attest(mail.Outbox, s)
		for i, voter := range w.nodes[seats:] {
			w.tell(voter, w.nodes[seats+(i+1)%seats].Key, &peer.Propose{Key: w.status(voter).Ref, Items: []peer.Item{item}})
		}
	}
}

// The section is so crowded that the stranger has no share, but its own section has not heard that.
func TestAcceptedMailIsHeldToNoShare(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	w.fillFromNear(erin, smallDisk/2/mail.WindowBytes)
	stranger := w.from(application("stranger", 0), erin, "")
	id := w.call(w.nodes[0], call.Send{Messages: stranger.write(1, 100)})
	if w.run(30 * time.Second); !has[call.Accepted](w, id) || !has[call.Delivered](w, id) {
		t.Fatalf("the stranger was told %v", w.events[id])
	}
	if err := w.try(w.from(application("next", 0), erin, "").write(1, 100)); !errors.Is(err, mail.ErrMailboxFull) {
		t.Errorf("the next stranger got: %v", err)
	}
}

// By then both sections have had many keys.
func TestMailThatWasTurnedAwayForADayArrivesOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	var flood []*writer
	for i := 0; w.status(w.nodes[0]).Held == 0; i++ {
		s := w.from(identity("stranger", i, 0), erin, "")
		w.stuff(s)
		flood = append(flood, s)
	}
	unread := w.status(w.nodes[seats]).Bytes
	if w.run(24 * time.Hour); w.status(w.nodes[seats]).Bytes != unread || w.status(w.nodes[0]).Held == 0 {
		t.Fatalf("of %d bytes of unread mail %d are left, and %d messages wait", unread, w.status(w.nodes[seats]).Bytes, w.status(w.nodes[0]).Held)
	}
	for _, s := range flood[:len(flood)-1] {
		w.acknowledge(erin, s)
	}
	if w.run(30 * time.Second); w.status(w.nodes[0]).Held > 0 {
		t.Error("accepted mail still waits, 30 s after there was room")
	}
	if got := w.served(w.nodes[seats], call.Read{}, erin); len(got) == 0 || got[0].Stream != flood[len(flood)-1].stream {
		t.Errorf("the reader got %d messages", len(got))
	}
	late := w.from(application("late", 0), erin, "")
	w.must("a new sender, a day later", w.try(late.write(1, 100)))
}
