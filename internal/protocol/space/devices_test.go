package space_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Anyone can sign as the zero key. The recipient's tally has that for its sender too.
func TestMailFromTheZeroKeyIsCountedLikeAnyOther(t *testing.T) {
	a, s, phone := open(), from(0), mail.PlaceKey(1)
	a.Changed(new(stream.Entry), &stream.Entry{Summary: stream.NewTally(s.Recipient, 100).Summary})
	e := &stream.Entry{Summary: stream.Summary{Box: mail.Inbox, Stream: *s, Head: mail.Position{Number: 5}}}
	e.Cursors = stream.Cursors{{Position: mail.Position{Number: 3}, Places: []mail.DeviceKey{phone, mail.PlaceKey(2)}}}
	a.Changed(new(stream.Entry), e)
	if own, all := a.Dropped(s, phone), a.AllDropped(s.Recipient, phone); own != 3 || all != 103 {
		t.Errorf("the counts are %d for the sender and %d for all, want 3 and 103", own, all)
	}
}

func TestAStoreThatHasOnlyPartsGetsCursors(t *testing.T) {
	source, destination := deliverytest.Sections(t, 5)
	n, bob := destination[0], destination.Identity("bob")
	sent := source.Write(source.Identity("alice"), bob, "1", "2")
	n.Store(mail.Inbox, sent)
	n.Ledger.Acknowledge(new(mail.Device{Number: 2, Of: 2}.Ack(n.Env.Net, bob, sent.Stream, sent.Head)))
	ledger := stream.Open(n.Env.Net, n.Env.Store)
	count := space.Open(ledger, deliverytest.Limits).AllDropped(sent.Recipient, mail.PlaceKey(2))
	cursors := ledger.Get(mail.Inbox, sent.Stream).Record().Cursors
	if count != 2 || len(cursors) != 1 || !cursors[0].Signed(n.Env.Net, sent.Stream) {
		t.Errorf("the device is told of %d letters, and the cursors are %v", count, cursors)
	}
}
