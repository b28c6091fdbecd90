package space_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// The phone is the device with the key 3. It has acknowledged two letters in a store of disk format 6, under some list.
func TestAPartUnderAnEarlierListGetsACursor(t *testing.T) {
	listing := func(key byte) mail.DeviceRule {
		return mail.DeviceRule{Kind: mail.DeviceListed, Key: mail.DeviceKey{key}}
	}
	passed := func(then, now []byte) int64 {
		source, destination := deliverytest.Sections(t, 5)
		n, bob := destination[0], destination.Identity("bob")
		for _, key := range now {
			s := mail.Stream{Sender: bob.Public(), Recipient: mail.AddressOf(bob.Public()), Nonce: [8]byte{7: key}}
			copy(s.Nonce[:], mail.RuleNonce)
			rule, head := mail.NewMessage(n.Env.Net, bob, s, mail.Position{}, listing(key).Payload())
			n.Store(mail.Inbox, deliverytest.Mail{
				Stream: s, Messages: []mail.Message{rule}, Head: head,
				Certificate: destination.Attest(mail.Claim{Box: mail.Outbox, Stream: s, Position: head}),
			})
		}
		var rules []mail.DeviceRule
		for _, key := range then {
			rules = append(rules, listing(key))
		}
		list, phone := mail.ListDevices(n.Env.Net, rules), mail.DeviceKey{3}
		device, _ := list.Place(phone)
		sent := source.Write(source.Identity("alice"), bob, "1", "2")
		n.Store(mail.Inbox, sent)
		n.Ledger.Acknowledge(new(device.Ack(n.Env.Net, bob, sent.Stream, sent.Head)))
		return space.Open(stream.Open(n.Env.Net, n.Env.Store), deliverytest.Limits).AllDropped(sent.Recipient, phone)
	}
	for _, now := range [][]byte{{3, 5}, {3, 5, 6}, {1, 3, 5}, {1, 2, 3, 4, 5, 6, 7, 8}} {
		if count := passed([]byte{3, 5}, now); count != 2 {
			t.Errorf("with the devices %v, the phone has passed %d of 2 letters", now, count)
		}
	}
	count := passed([]byte{3, 5, 6}, []byte{3, 5})
	knownbug.Expect(t, "WA43", "passed 0", knownbug.If(count != 2, "the device has passed %d of 2 letters", count))
	// After a removal the acknowledgement may be the removed device's. To give the mail again loses none.
	for _, then := range [][]byte{{3, 5, 6}, {1, 3, 5}} {
		if count := passed(then, []byte{3, 5}); count != 0 {
			t.Errorf("after a removal from %v, the phone has passed %d letters on a guess", then, count)
		}
	}
}
