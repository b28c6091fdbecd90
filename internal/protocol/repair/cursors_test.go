package repair_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A forged cursor would hide mail from a device.
func TestACopyTakesOnlyTheCursorsThatTheirDevicesHaveSigned(t *testing.T) {
	for name, change := range map[string]func(*stream.Cursor){
		"genuine":        func(*stream.Cursor) {},
		"another number": func(c *stream.Cursor) { c.Position.Number++ },
		"another device": func(c *stream.Cursor) { c.Index++ },
		"another list":   func(c *stream.Cursor) { c.Places = []mail.DeviceKey{{2}, {1}} },
	} {
		for _, purpose := range []repair.Purpose{repair.AntiEntropy, repair.CatchUp, repair.Report, repair.Proposal} {
			members := section(t)
			copier, source := members[0], members[1]
			bob, places := quorum.NewSecret([32]byte{1}), []mail.DeviceKey{{1}, {2}}
			r := &stream.Record{Summary: stream.Summary{Box: mail.Inbox}}
			r.Stream = mail.Stream{Sender: bob.Public(), Recipient: mail.AddressOf(bob.Public())}
			var message mail.Message
			message, r.Head = mail.NewMessage(copier.Net, bob, r.Stream, mail.Position{}, nil)
			device := mail.Device{Number: 1, Of: 2, List: mail.ListVersion(copier.Net, places)}
			cursor := stream.Cursor{Position: r.Head, Recipient: bob.Public(), Places: places, Versioned: true}
			cursor.Signature = device.Ack(copier.Net, bob, r.Stream, r.Head).Signature
			change(&cursor)
			for _, m := range []member{copier, source} {
				m.ledger.Stage(r, r.Head, []mail.Message{message})
				m.ledger.Set(r.Slot(), r)
				r.Cursors = stream.Cursors{cursor} // for the source
			}
			c := copier.startCopy(t, purpose, source)
			exchange(t, time.Second, copier, source)
			genuine, joins := name == "genuine", purpose == repair.AntiEntropy || purpose == repair.CatchUp
			taken := len(copier.ledger.Get(mail.Inbox, r.Stream).Cursors) > 0
			if c.Whole() != genuine || taken != (genuine && joins) {
				t.Errorf("%s, for purpose %d: whole %v, taken %v", name, purpose, c.Whole(), taken)
			}
		}
	}
}
