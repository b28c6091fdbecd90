package space_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// One of two devices has acknowledged two letters in a store of disk format 6. A third device may have been added since.
func TestAPartUnderAnEarlierListGetsACursor(t *testing.T) {
	passed := func(devices byte) int64 {
		source, destination := deliverytest.Sections(t, 5)
		n, bob := destination[0], destination.Identity("bob")
		var rules []mail.DeviceRule
		for i := range devices {
			rules = append(rules, mail.DeviceRule{Kind: mail.DeviceListed, Key: mail.DeviceKey{i + 1}})
			s := mail.Stream{Sender: bob.Public(), Recipient: mail.AddressOf(bob.Public()), Nonce: [8]byte{7: i}}
			copy(s.Nonce[:], mail.RuleNonce)
			rule, head := mail.NewMessage(n.Env.Net, bob, s, mail.Position{}, rules[i].Payload())
			n.Store(mail.Inbox, deliverytest.Mail{
				Stream: s, Messages: []mail.Message{rule}, Head: head,
				Certificate: destination.Attest(mail.Claim{Box: mail.Outbox, Stream: s, Position: head}),
			})
		}
		list, phone := mail.ListDevices(n.Env.Net, rules[:2]), rules[0].Key
		device, _ := list.Place(phone)
		sent := source.Write(source.Identity("alice"), bob, "1", "2")
		n.Store(mail.Inbox, sent)
		n.Ledger.Acknowledge(new(device.Ack(n.Env.Net, bob, sent.Stream, sent.Head)))
		return space.Open(stream.Open(n.Env.Net, n.Env.Store), deliverytest.Limits).AllDropped(sent.Recipient, phone)
	}
	if count := passed(2); count != 2 {
		t.Fatalf("even under the same list, the device has passed %d letters", count)
	}
	count := passed(3)
	knownbug.Expect(t, "WA43", "passed 0", knownbug.If(count != 2, "the device has passed %d of 2 letters", count))
}
