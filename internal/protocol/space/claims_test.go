package space_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// readAgo is a whole record in which every mailbox was last read so many epochs ago.
type readAgo mail.Epoch

func (readAgo) Covers(mail.Epoch) bool                              { return true }
func (r readAgo) ReadWithin(_ space.Reader, epochs mail.Epoch) bool { return mail.Epoch(r) <= epochs }

func TestIdleMailboxesLoseTheirRoomFirst(t *testing.T) {
	type verdict struct{ empty, known bool }
	for _, c := range []struct {
		unread int64
		days   mail.Epoch
		want   verdict
	}{
		{part / 2, 1000, verdict{true, true}},
		{part, 32, verdict{true, true}},
		{part, 33, verdict{true, false}},
		{3 * part / 2, 8, verdict{true, true}},
		{3 * part / 2, 9, verdict{}},
		{5 * part, 1, verdict{true, true}},
		{5 * part, 2, verdict{}},
	} {
		a := open()
		a.Claims.Reads = readAgo(c.days * stream.EpochsADay)
		charge(a, from(1), c.unread)
		charge(a, from(2), 1)
		if got := (verdict{!a.Full(from(3)), !a.Full(from(2))}); got != c.want || a.TurnsAway() {
			t.Errorf("with %d bytes unread, %d days after a read, there is room for %+v", c.unread, c.days, got)
		}
	}
}

func TestAnIdleMailboxTakesRulesAndAllowedSenders(t *testing.T) {
	source, destination := deliverytest.Sections(t, 5)
	n, bob, alice := destination[0], destination.Identity("bob"), source.Identity("alice")
	rule := mail.Stream{Sender: bob.Public(), Recipient: mail.AddressOf(bob.Public())}
	copy(rule.Nonce[:], mail.RuleNonce)
	allow, head := mail.NewMessage(n.Env.Net, bob, rule, mail.Position{}, mail.Rule{Sender: alice.Public()}.Payload())
	certificate := destination.Attest(mail.Claim{Box: mail.Outbox, Stream: rule, Position: head})
	n.Store(mail.Inbox, deliverytest.Mail{Stream: rule, Messages: []mail.Message{allow}, Head: head, Certificate: certificate})
	a := space.Open(n.Ledger, space.Limits{Disk: 16 * part, Mailbox: mailbox})
	a.Claims.Reads = readAgo(mail.MaxEpoch)
	charge(a, from(1), 3*part)
	allowed, other := source.Write(alice, bob).Stream, source.Write(source.Identity("carol"), bob).Stream
	if a.Full(&rule) || a.Full(&allowed) || !a.Full(&other) {
		t.Errorf("a rule has %d bytes, an allowed sender %d, and another %d", a.Room(&rule), a.Room(&allowed), a.Room(&other))
	}
}
