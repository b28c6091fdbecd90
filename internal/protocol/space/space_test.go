package space_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	part    = 16 << 20 // a sixteenth of the disk
	mailbox = 256 << 10
)

func open() *space.Accounts {
	ledger := stream.Open(chaintest.New(chaintest.Config{}).Network, kv.NewMemory())
	return space.Open(ledger, space.Limits{Disk: 16 * part, Mailbox: mailbox})
}

func from(sender byte) *mail.Stream {
	return &mail.Stream{Sender: quorum.PublicKey{sender}, Recipient: address.Address{sender}}
}

// charge tells the accounts of a new inbox with so much unread mail.
func charge(a *space.Accounts, s *mail.Stream, bytes int64) {
	e := &stream.Entry{Summary: stream.Summary{Box: mail.Inbox, Stream: *s, Head: mail.Position{Number: 1}}}
	e.Bytes = bytes
	a.Changed(new(stream.Entry), e)
}

func TestAFillingDiskRefusesStrangersFirstAndAcceptedMailLast(t *testing.T) {
	type verdict struct{ stranger, known, accepted, recorded bool }
	for used, want := range map[int64]verdict{
		5 * part:        {true, true, true, true},
		6 * part:        {false, true, true, true},
		9*part + part/2: {false, false, false, true},
		10 * part:       {},
	} {
		a := open()
		charge(a, from(1), used)
		charge(a, from(2), 1)
		if got := (verdict{!a.Full(from(3)), !a.Full(from(2)), !a.TurnsAway(), !a.InboxesClosed()}); got != want {
			t.Errorf("with %d bytes used, there is room for %+v", used, got)
		}
	}
}

func TestAFullMailboxRefusesOnlyTheSenderThatIsOverItsShare(t *testing.T) {
	source, destination := deliverytest.Sections(t, 5)
	n, bob := destination[0], destination.Identity("bob")
	largest := strings.Repeat("x", mail.MaxPayload)
	flood := source.Write(source.Identity("flooder"), bob, largest, largest, largest, largest)
	modest := source.Write(source.Identity("alice"), bob, "hello")
	n.Store(mail.Inbox, flood)
	n.Store(mail.Inbox, modest)
	a := space.Open(n.Ledger, space.Limits{Disk: 16 * part, Mailbox: mailbox}) // as after a restart
	share := mailbox/2 - int64(delivery.SizeOf(modest.Messages))
	if a.Room(&flood.Stream) != 0 || a.Room(&modest.Stream) != share {
		t.Errorf("the flooder has %d bytes left, and the other %d", a.Room(&flood.Stream), a.Room(&modest.Stream))
	}
}

func TestStreamsAreClosedOnlyAsFarAsOverAThirdWant(t *testing.T) {
	roster, now := quorum.Roster{{1}, {2}, {3}, {4}, {5}, {6}, {7}}, time.Unix(1000, 0)
	said := space.Shortages{}
	for seat, c := range []struct{ wanted, agreed mail.Epoch }{{900, 0}, {800, 0}, {5, 5}, {7, 7}} {
		said[roster[seat]] = space.Shortage{Before: [2]mail.Epoch{mail.Inbox: c.wanted}, At: now}
		if got := said.Agreed(roster, mail.Inbox); got != c.agreed {
			t.Errorf("%d members agree on epoch %d, want %d", seat+1, got, c.agreed)
		}
	}
	said.Shed(now.Add(2 * time.Minute))
	if got := said.Agreed(roster, mail.Inbox); got != 0 {
		t.Errorf("shortages that were not repeated still agree on epoch %d", got)
	}
}

// Streams that were written late cannot be closed yet, so a shortage must reach past them to those that can.
func TestStreamsThatWereWrittenLateDoNotHideAShortage(t *testing.T) {
	net := chaintest.New(chaintest.Config{}).Network
	const late, timely, now mail.Epoch = 1, 10, 100
	for _, box := range []mail.Box{mail.Outbox, mail.Inbox} {
		a := space.Open(stream.Open(net, kv.NewMemory()), space.Limits{Disk: 16 * part, Mailbox: mailbox})
		finish := func(dated, written mail.Epoch) {
			at, rank := mail.Position{Number: 1}, mail.RankAt(written.Start(net))
			e := &stream.Entry{Summary: stream.Summary{Box: box, Stream: *from(1), Head: at, Released: at}}
			e.Stream.Nonce = mail.Dated(e.Stream.Nonce, dated)
			if box == mail.Outbox {
				e.Top.Rank = rank
			} else {
				e.Rivals = []mail.Header{{Rank: rank}}
			}
			a.Changed(new(stream.Entry), e)
		}
		for range 100 {
			finish(late, now)
		}
		for a.Shortage(box) == 0 {
			finish(timely, timely+mail.WritableEpochs-1)
		}
		if before := a.Shortage(box); before != timely+1 {
			t.Errorf("boxes of kind %v are to go before epoch %d, want %d", box, before, timely+1)
		}
	}
}

func TestOnlyAFreshAnswerHasMailRefused(t *testing.T) {
	o, now, section := space.NewOutlook(), time.Unix(1000, 0), address.Prefix{}
	run := slices.Repeat([]mail.Message{{Stream: *from(1)}}, 3)
	expect := func(when string, fit int, doubts bool) {
		t.Helper()
		if o.Fit(now, run) != fit || o.Doubts(now, section, from(1)) != doubts {
			t.Errorf("%s: %d messages fit, and doubts is %v", when, o.Fit(now, run), o.Doubts(now, section, from(1)))
		}
	}
	expect("at first", 3, false)
	o.Note(section, from(1), true, false)
	expect("after a receipt that says full", 3, true)
	o.Answered(now, from(1), int64(delivery.SizeOf(run[:2])), false)
	expect("after an answer", 2, false)
	o.Took(from(1), stream.Size(&run[0]))
	expect("after one message", 1, false)
	now = now.Add(2 * time.Second)
	expect("once the answer is old", 3, true)
}

func TestRulesHaveAnAllowanceOfTheirOwnInAFlood(t *testing.T) {
	for name, ownMail := range map[string]int64{"only rules": 0, "and mail to itself": 2 * mailbox} {
		a := open()
		for i := range 6000 {
			charge(a, &mail.Stream{Sender: quorum.PublicKey{9, byte(i), byte(i >> 8)}}, part/1000)
		}
		rule, made := from(1), 0
		rule.Recipient = mail.AddressOf(rule.Sender)
		charge(a, rule, ownMail)
		copy(rule.Nonce[:], mail.RuleNonce)
		for ; made < 10_000 && !a.Full(rule); made++ {
			charge(a, rule, 1000)
		}
		if !a.Crowded() || made < 200 || made > 1000 {
			t.Errorf("%s: there was room for %d rules", name, made)
		}
	}
}

func TestFilesThatFillAMailboxAreFinishedInTurn(t *testing.T) {
	const size, senders = 16, 6 // four of the files fit
	source, destination := deliverytest.Sections(t, 5)
	n, bob := destination[0], destination.Identity("bob")
	text := strings.Repeat("x", mail.PartSize)
	each := int64(stream.Size(&mail.Message{}) + mail.PartSize)
	var streams []mail.Stream
	for i := range senders {
		written := source.Write(source.Identity(fmt.Sprint(i)), bob, slices.Repeat([]string{text}, 11+i/5)...)
		n.Store(mail.Inbox, written)
		streams = append(streams, written.Stream)
	}
	a := space.Open(n.Ledger, space.Limits{Disk: 16 * part, Mailbox: 4 * size * each})
	for i := range streams {
		if finishes := a.Room(&streams[i]) >= (size-12)*each; finishes != (i == senders-1) {
			t.Errorf("sender %d has room for %d bytes", i, a.Room(&streams[i]))
		}
	}
	if 4*space.LargestFile > 264<<20 {
		t.Errorf("four files of %d bytes do not fit the default mailbox", space.LargestFile)
	}
}
