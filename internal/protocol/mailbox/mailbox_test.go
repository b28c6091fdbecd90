package mailbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/mailbox"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// member is one of Bob's section. The mail is for Bob, and has yet to be stored.
type member struct {
	*deliverytest.Node
	mailbox *mailbox.Mailbox
	bob     *quorum.Secret
	mail    deliverytest.Mail
}

func newMember(t *testing.T) *member {
	source, section := deliverytest.Sections(t, 5)
	m := &member{Node: section[0], mailbox: mailbox.New(section[0].Member), bob: section.Identity("bob")}
	m.mail, m.Touched = source.Write(source.Identity("alice"), m.bob, "one", "two"), m.mailbox.Touched
	return m
}

// read opens a subscription with a new pass.
func (m *member) read(id call.ID) {
	m.Run(time.Millisecond)
	m.mailbox.Read(id, call.Read{Pass: mail.NewPass(m.Env.Net, m.bob, m.Key, m.Env.Now)})
	m.mailbox.Flush()
}

// served describes what a reader has been sent since the last time.
func (m *member) served(id call.ID) string {
	m.mailbox.Flush()
	var words []string
	for _, event := range m.Heard(id) {
		words = append(words, reflect.TypeOf(event).Name())
		letters, _ := event.(call.Mail)
		for _, run := range letters.Runs {
			for _, message := range run.Messages {
				words = append(words, string(message.Payload))
			}
		}
	}
	return strings.Join(words, " ")
}

func (m *member) acknowledge(id call.ID, signer *quorum.Secret) {
	ack := mail.NewAck(m.Env.Net, signer, m.mail.Stream, m.mail.Head)
	m.mailbox.Acknowledge(id, call.Acknowledge{Acks: []mail.Ack{ack}})
}

func (m *member) held() int { return m.Ledger.Get(mail.Inbox, m.mail.Stream).Held() }

func TestAReaderGetsNewMailOnceUntilItsPassExpires(t *testing.T) {
	m := newMember(t)
	m.read(1)
	m.Store(mail.Inbox, m.mail)
	if got := m.served(1); got != "CaughtUp Mail one two" {
		t.Errorf("the reader got %q", got)
	}
	m.mailbox.More(1)
	if got := m.served(1); got != "" {
		t.Errorf("the reader then got %q", got)
	}
	m.Run(m.Env.Net.Params.Skew)
	if err := m.Refusal(1); !errors.Is(err, mail.ErrUnavailable) {
		t.Errorf("when its pass expired, the reader got %v", err)
	}
}

func TestASalvageNeverSaysThatThereIsNoMoreMail(t *testing.T) {
	m := newMember(t)
	m.Store(mail.Inbox, m.mail)
	pass := mail.NewPass(m.Env.Net, m.bob, mail.SalvageAt(m.Env.Net, m.Env.Self.API), m.Env.Now)
	m.mailbox.Read(1, call.Read{Pass: pass, Salvage: true})
	first := m.served(1)
	m.mailbox.More(1)
	if then := m.served(1); first != "Holders Mail one two" || then != "Refused" {
		t.Errorf("the reader got %q, and then %q", first, then)
	}
}

func TestAReadFromBeforeAMemberHadCaughtUpNeverSaysThatThereIsNoMoreMail(t *testing.T) {
	source, section := deliverytest.Sections(t, 5)
	m := &member{Node: section[0], mailbox: mailbox.New(section[0].Member), bob: section.Identity("bob")}
	m.Touched = m.mailbox.Touched
	streams := make([]deliverytest.Mail, 600) // so that the listing takes two turns
	for i := range streams {
		streams[i] = source.Write(source.Identity(fmt.Sprint(i)), m.bob, "old")
	}
	slices.SortFunc(streams, func(a, b deliverytest.Mail) int {
		x, y := stream.SlotOf(mail.Inbox, a.Stream), stream.SlotOf(mail.Inbox, b.Stream)
		return bytes.Compare(x[:], y[:])
	})
	request := call.Read{Pass: mail.NewPass(m.Env.Net, m.bob, m.Key, m.Env.Now)}
	for _, seen := range streams[1:] {
		m.Store(mail.Inbox, seen)
		request.Seen = append(request.Seen, call.CursorAt(seen.Stream, 1))
	}
	m.Atlas.Unseat()
	m.Atlas.Seal()
	m.Atlas.Witness()
	m.mailbox.Read(1, request)
	first := m.served(1)

	m.Store(mail.Inbox, streams[0]) // It copies what it had forgotten, which the listing has passed.
	m.Atlas.Activate()
	m.Run(10 * time.Millisecond)
	if then := m.served(1); first != "" || then != "Refused" {
		t.Errorf("the reader got %q, and then %q", first, then)
	}
}

func TestANinthReaderOfAMailboxDisplacesTheOldest(t *testing.T) {
	m := newMember(t)
	for id := range call.ID(9) {
		m.read(id)
	}
	for id := range call.ID(9) {
		if err := m.Refusal(id); (err != nil) != (id == 0) {
			t.Errorf("reader %d got %v", id, err)
		}
	}
}

func TestOnlyTheRecipientsAcknowledgementDropsMail(t *testing.T) {
	m := newMember(t)
	m.Store(mail.Inbox, m.mail)
	m.acknowledge(1, m.Env.Secret)
	if err := m.Refusal(1); err == nil || m.held() != 2 {
		t.Fatalf("another's acknowledgement gives %v, and leaves %d messages", err, m.held())
	}
	m.acknowledge(2, m.bob)
	told := atlastest.All[*peer.Release](m.Run(2 * env.Unhurried))
	if err := m.Refusal(2); err != nil || m.held() != 0 || len(told) != 4 {
		t.Errorf("Bob's gives %v, leaves %d messages, and reaches %d members", err, m.held(), len(told))
	}
}

func TestAnAcknowledgementWaitsASecondForItsMail(t *testing.T) {
	for delay, want := range map[time.Duration]error{900 * time.Millisecond: nil, time.Second: mail.ErrGap} {
		m := newMember(t)
		m.acknowledge(1, m.bob)
		m.Run(delay)
		m.Store(mail.Inbox, m.mail)
		m.Run(time.Second)
		if err := m.Refusal(1); !errors.Is(err, want) || (m.held() == 0) != (want == nil) {
			t.Errorf("with mail that is %v late, it gives %v, and leaves %d messages", delay, err, m.held())
		}
	}
}

func TestAListingComesInBoundedPagesOfWhichTheFirstIsSmall(t *testing.T) {
	const senders = 600
	source, section := deliverytest.Sections(t, 5)
	n, bob := section[0], section.Identity("bob")
	mb := mailbox.New(n.Member)
	for i := range senders {
		n.Store(mail.Inbox, source.Write(source.Identity(fmt.Sprint(i)), bob, "x"))
	}
	request, listed := call.List{Pass: mail.NewPass(n.Env.Net, bob, n.Key, n.Env.Now)}, 0
	for id, most := range []int{call.FirstListedBytes, call.ListedBytes, call.ListedBytes} {
		mb.List(call.ID(id+1), request)
		page := n.Heard(call.ID(id + 1))[0].(call.Listed)
		bytes := 0
		for i := range page.Boxes {
			bytes += len(wire.Encode(&page.Boxes[i]))
		}
		if bytes > most {
			t.Errorf("page %d has %d bytes", id+1, bytes)
		}
		request.After, listed = page.Next, listed+len(page.Boxes)
	}
	if listed != senders {
		t.Errorf("%d streams are listed", listed)
	}
}
