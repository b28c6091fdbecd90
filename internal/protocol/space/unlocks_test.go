package space_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/mail"
)

func TestABlockedSenderUnlocksOnlyWhatWaits(t *testing.T) {
	source, destination := deliverytest.Sections(t, 5)
	n, bob, spammer := destination[0], destination.Identity("bob"), source.Identity("spammer")
	rule := mail.Stream{Sender: bob.Public(), Recipient: mail.AddressOf(bob.Public())}
	copy(rule.Nonce[:], mail.RuleNonce)
	payload := mail.Rule{Sender: spammer.Public(), Block: true}.Payload()
	block, head := mail.NewMessage(n.Env.Net, bob, rule, mail.Position{}, payload)
	certificate := destination.Attest(mail.Claim{Box: mail.Outbox, Stream: rule, Position: head})
	n.Store(mail.Inbox, deliverytest.Mail{Stream: rule, Messages: []mail.Message{block}, Head: head, Certificate: certificate})
	a := space.Open(n.Ledger, space.Limits{Disk: 16 * part, Mailbox: mailbox})

	letters := source.Write(spammer, bob).Stream
	unlocks := letters.Unlocking([8]byte{1})
	none := a.Room(&unlocks)
	charge(a, &letters, 1000)
	some := a.Room(&unlocks)
	charge(a, &unlocks, some)
	if none != 0 || some < 3000 || a.Room(&unlocks) != 0 || a.Room(&letters) != 0 {
		t.Errorf("its unlocks have %d bytes without a letter, %d with one, and then %d", none, some, a.Room(&unlocks))
	}
}
