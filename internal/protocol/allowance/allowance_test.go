package allowance

import (
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const members, disk = 25, 1 << 30

var dead, live = address.Address{}.Prefix(1), address.Address{0xff}.Prefix(1)

var self, other = quorum.PublicKey{1}, Account{Member: quorum.PublicKey{2}}

// bring has an account add to an outbox, which then holds some load.
func (b *Book) bring(a Account, nonce byte, load Load) stream.Slot {
	before, after := new(stream.Entry), new(stream.Entry)
	after.Stream.Nonce[0], after.Head.Number = nonce, 1
	b.Weigh(after.Slot(), dead, load)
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
		b := New(self, disk)
		b.bring(other, 0, c.others)
		if b.bring(b.Own(), 1, c.own); b.Open(members, dead) != c.open {
			t.Errorf("%s: the entrance is open: %v", name, !c.open)
		}
	}
}

func TestAnAccountIsSpentOnlyByWhatItBroughtAndUntilItsReceipts(t *testing.T) {
	b := New(self, disk)
	if b.bring(other, 0, Load{Messages: 29_999}); b.Spent(other, members) {
		t.Error("an account is spent under its limit")
	}
	slot := b.bring(other, 1, Load{Messages: 1})
	if !b.Spent(other, members) || b.Spent(b.Own(), members) || b.Spent(Account{Member: other.Member, SecondHand: true}, members) {
		t.Errorf("the accounts are %v", b.accounts)
	}
	if b.Weigh(slot, dead, Load{}); b.Spent(other, members) {
		t.Error("a receipt has given nothing back")
	}
}

func TestWhoeverLastAddedToAnOutboxPaysForAllOfIt(t *testing.T) {
	b := New(self, disk)
	b.bring(b.Own(), 0, Load{1, 10})
	slot := b.bring(other, 0, Load{2, 20})
	same, inbox := new(stream.Entry), new(stream.Entry)
	inbox.Box, inbox.Head.Number = mail.Inbox, 1
	b.Charge(b.Own(), same, same)
	b.Charge(b.Own(), same, inbox)
	if b.Payer(slot) != other || len(b.accounts) != 1 || b.accounts[other] != (Load{2, 20}) {
		t.Errorf("the accounts are %v", b.accounts)
	}
	if b.Weigh(slot, dead, Load{}); len(b.accounts)+len(b.outboxes)+len(b.bound) > 0 || b.total != (Load{}) {
		t.Errorf("an empty book holds %+v", b)
	}
}

func TestMailForADeadSectionLeavesRoomForTheOthers(t *testing.T) {
	b := New(self, disk)
	if b.bring(b.Own(), 0, Load{20_000, 128 << 20}); b.Open(members, dead) || !b.Open(members, live) {
		t.Errorf("the entrance is open for the dead section: %v, and for a live one: %v", b.Open(members, dead), b.Open(members, live))
	}
}

func TestWhatAHostileThirdBringsFitsOnTheDisk(t *testing.T) {
	b, nonce := New(self, disk), byte(0)
	for member := range byte(2 * (members / 3)) {
		for a := (Account{Member: quorum.PublicKey{2, member / 2}, SecondHand: member%2 == 0}); !b.Spent(a, members); nonce++ {
			b.bring(a, nonce, Load{1, 5 << 20})
		}
	}
	if b.total.Bytes > disk || b.Spent(b.Own(), members) {
		t.Errorf("they hold %d MiB, and an unused account is spent: %v", b.total.Bytes>>20, b.Spent(b.Own(), members))
	}
}
