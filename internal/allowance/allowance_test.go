package allowance

import (
	"testing"

	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const members = 25

var self, other = quorum.PublicKey{1}, Account{Member: quorum.PublicKey{2}}

// bring has an account add to an outbox, which then holds some load.
func (b *Book) bring(a Account, nonce byte, load Load) stream.Slot {
	before, after := new(stream.Entry), new(stream.Entry)
	after.Stream.Nonce[0], after.Head.Number = nonce, 1
	b.Weigh(after.Slot(), load)
	b.Charge(a, before, after)
	return after.Slot()
}

func TestOneCoordinatorMayUseTheWholeAllowanceAndAnotherItsShare(t *testing.T) {
	for name, c := range map[string]struct {
		others, own Load
		open        bool
	}{
		"alone, just under the limit":   {Load{}, Load{19_999, 128<<20 - 1}, true},
		"alone, with too many messages": {Load{}, Load{20_000, 0}, false},
		"alone, with too many bytes":    {Load{}, Load{1, 128 << 20}, false},
		"second, just under its share":  {Load{20_000, 0}, Load{799, 0}, true},
		"second, with its share":        {Load{20_000, 0}, Load{800, 0}, false},
		"second, with its bytes":        {Load{20_000, 0}, Load{1, 128 << 20 / members}, false},
	} {
		b := New(self)
		b.bring(other, 0, c.others)
		if b.bring(b.Own(), 1, c.own); b.Open(members) != c.open {
			t.Errorf("%s: the entrance is open: %v", name, !c.open)
		}
	}
}

func TestAnAccountIsSpentOnlyByWhatItBroughtAndUntilItsReceipts(t *testing.T) {
	b := New(self)
	if b.bring(other, 0, Load{Messages: 29_999}); b.Spent(other) {
		t.Error("an account is spent under its limit")
	}
	slot := b.bring(other, 1, Load{Messages: 1})
	if !b.Spent(other) || b.Spent(b.Own()) || b.Spent(Account{Member: other.Member, SecondHand: true}) {
		t.Errorf("the accounts are %v", b.accounts)
	}
	if b.Weigh(slot, Load{}); b.Spent(other) {
		t.Error("a receipt has given nothing back")
	}
}

func TestWhoeverLastAddedToAnOutboxPaysForAllOfIt(t *testing.T) {
	b := New(self)
	b.bring(b.Own(), 0, Load{1, 10})
	slot := b.bring(other, 0, Load{2, 20})
	same, inbox := new(stream.Entry), new(stream.Entry)
	inbox.Box, inbox.Head.Number = mail.Inbox, 1
	b.Charge(b.Own(), same, same)
	b.Charge(b.Own(), same, inbox)
	if b.Payer(slot) != other || len(b.accounts) != 1 || b.accounts[other] != (Load{2, 20}) {
		t.Errorf("the accounts are %v", b.accounts)
	}
	if b.Weigh(slot, Load{}); len(b.accounts)+len(b.outboxes) > 0 || b.total != (Load{}) {
		t.Errorf("an empty book holds %+v", b)
	}
}
