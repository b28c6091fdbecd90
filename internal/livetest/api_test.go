package livetest

import (
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func (l *live) remote(url string) api.Remote {
	transport := api.NewTransport()
	l.Cleanup(transport.CloseIdleConnections)
	return api.NewRemote(transport, url)
}

func (l *live) members(of *quorum.Secret) []chain.Node {
	l.Helper()
	for _, node := range l.net.Nodes() {
		status, err := l.remote(node.API).Status(l.ctx)
		if err == nil && status.Ref.Prefix.Contains(client.IdentityOf(of).Address()) {
			return status.Census.Members
		}
	}
	l.Fatal("no node serves that address")
	return nil
}

// sign makes the start of a stream. The same texts always give the same messages.
func (l *live) sign(from, to *quorum.Secret, texts ...string) (messages []mail.Message) {
	stream, at := mail.Stream{Sender: from.Public(), Recipient: client.IdentityOf(to).Address()}, mail.Position{}
	for _, text := range texts {
		var m mail.Message
		m, at = mail.NewMessage(l.net.Network, from, stream, at, []byte(text))
		messages = append(messages, m)
	}
	return messages
}

// hand gives messages to one node, with no client in between, and returns the receipt's claim.
func (l *live) hand(node chain.Node, messages ...mail.Message) (claim mail.Claim, err error) {
	for event, err := range l.remote(node.API).Send(l.ctx, call.Send{Messages: messages}) {
		if delivered, ok := event.(call.Delivered); ok {
			claim = delivered.Attestation.Claim
		} else if err != nil && !errors.Is(err, io.EOF) {
			return claim, err
		}
	}
	return claim, nil
}

func (l *live) refuses(want error, node chain.Node, messages ...mail.Message) {
	l.Helper()
	if _, err := l.hand(node, messages...); !errors.Is(err, want) {
		l.Errorf("got %v, want: %v", err, want)
	}
}

func (l *live) holds(secret *quorum.Secret, want ...string) {
	l.Helper()
	if got := l.drain(secret); !slices.Equal(got, want) {
		l.Fatalf("the mailbox has %d messages, want %d: %.200q", len(got), len(want), got)
	}
}

func numbers(n int) (texts []string) {
	for i := range n {
		texts = append(texts, strconv.Itoa(i+1))
	}
	return texts
}

func badInput(l *live) {
	alice, bob := secretIn("00"), secretIn("11")
	node, good := l.members(alice)[0], l.sign(alice, bob, "1", "2", "3")
	forged := good[0]
	forged.Payload = []byte("forged")
	l.refuses(mail.ErrTooLarge, node, l.sign(alice, bob, string(make([]byte, mail.MaxPayload+1)))...)
	l.refuses(mail.ErrSignature, node, forged)
	l.refuses(mail.ErrElsewhere, l.members(bob)[0], good[0])
	_, err := l.hand(node, good[0])
	l.check(err)
	l.refuses(mail.ErrGap, node, good[2])
	for _, member := range l.members(alice) {
		l.refuses(mail.ErrConflict, member, l.sign(alice, bob, "another 1")...)
	}
	_, err = l.hand(node, good[1:]...)
	l.check(err)
	l.holds(bob, "1", "2", "3")
}

func fullWindow(l *live) {
	alice, bob := secretIn("00"), secretIn("10")
	large := slices.Repeat([]string{string(make([]byte, mail.MaxPayload))}, mail.WindowBytes/mail.MaxPayload+1)
	l.refuses(mail.ErrWindowFull, l.members(alice)[0], l.sign(alice, bob, large...)...)
	l.refuses(mail.ErrWindowFull, l.members(alice)[0], l.sign(alice, bob, numbers(mail.Window+1)...)...)
}

func fullMailbox(l *live) {
	bob := secretIn("01")
	sender := l.open(client.Config{Secret: secretIn("10")})
	var refused *client.Sending
	for refused == nil {
		sending, err := sender.Send(l.ctx, client.IdentityOf(bob), make([]byte, client.MaxPlaintext))
		l.check(err)
		if _, err = sending.Accepted(l.ctx); errors.Is(err, mail.ErrMailboxFull) {
			refused = sending
		} else if _, err = sending.Delivered(l.ctx); err != nil || sending.Position.Number > 100 {
			l.Fatalf("message %d: %v", sending.Position.Number, err)
		}
	}
	// Once there is room, the refused message arrives without being sent again.
	reader, next := l.open(client.Config{Secret: bob}), uint64(1)
	for letter, err := range reader.Receive(l.ctx) {
		l.check(errors.Join(err, reader.Ack(letter)))
		if letter.Position.Number != next {
			l.Fatalf("read message %d, want %d", letter.Position.Number, next)
		}
		if next++; letter.Position == refused.Position {
			break
		}
	}
	_, err := refused.Delivered(l.ctx)
	l.check(err)
}

func resendThroughAnother(l *live) {
	alice, bob := secretIn("01"), secretIn("10")
	message := l.sign(alice, bob, "once")[0]
	want := mail.Claim{Box: mail.Inbox, Stream: message.Stream, Position: message.Position(l.net.Network)}
	for _, member := range l.members(alice) {
		if got, err := l.hand(member, message); err != nil || got != want {
			l.Fatalf("%s answered %+v, %v", member.API, got, err)
		}
	}
	l.holds(bob, "once")
}

func onlyTheRecipient(l *live) {
	alice, bob, eve, n := secretIn("11"), secretIn("00"), secretIn("00"), l.net.Network
	claim, err := l.hand(l.members(alice)[0], l.sign(alice, bob, "private")...)
	l.check(err)
	members := l.members(bob)
	node, remote := members[0], l.remote(members[0].API)
	posing := mail.NewPass(n, eve, node.Key, time.Now())
	posing.Holder = bob.Public()
	for name, pass := range map[string]mail.Pass{
		"signed by another":     posing,
		"made for another node": mail.NewPass(n, bob, members[1].Key, time.Now()),
		"made long ago":         mail.NewPass(n, bob, node.Key, time.Now().Add(-time.Hour)),
	} {
		for event, err := range remote.Read(l.ctx, call.Read{Pass: pass}) {
			if !errors.Is(err, mail.ErrSignature) {
				l.Fatalf("a pass %s got %T, %v", name, event, err)
			}
		}
	}
	l.holds(eve)
	borrowed := mail.NewAck(n, eve, claim.Stream, claim.Position)
	borrowed.Recipient = bob.Public()
	for _, ack := range []mail.Ack{borrowed, mail.NewAck(n, eve, claim.Stream, claim.Position), mail.NewAck(n, alice, claim.Stream, claim.Position)} {
		if err := remote.Acknowledge(l.ctx, []mail.Ack{ack}); !errors.Is(err, mail.ErrSignature) {
			l.Fatalf("another's acknowledgement got %v", err)
		}
	}
	l.holds(bob, "private")

	// The recipient's own word at one member empties the mailbox at all.
	l.check(remote.Acknowledge(l.ctx, []mail.Ack{mail.NewAck(n, bob, claim.Stream, claim.Position)}))
	for len(l.drain(bob)) > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	// A reader with no state can then start in the middle of the stream.
	_, err = l.hand(l.members(alice)[0], l.sign(alice, bob, "private", "later")[1])
	l.check(err)
	l.holds(bob, "later")
}

func pipelined(l *live) {
	bob, texts := secretIn("11"), numbers(3*mail.Window)
	sender := l.open(client.Config{Secret: secretIn("00"), Dir: l.dir})
	var all []*client.Sending
	for _, text := range texts {
		sending, err := sender.Send(l.ctx, client.IdentityOf(bob), []byte(text))
		l.check(err)
		all = append(all, sending)
	}
	for _, sending := range all {
		delivery, err := sending.Delivered(l.ctx)
		l.check(err)
		if l.check(delivery.Receipt.Connects(l.net.Network)); delivery.Receipt.Message != sending.Position {
			l.Fatalf("message %d has another's receipt", sending.Position.Number)
		}
	}
	l.holds(bob, texts...)
}

// stop kills some members of a section, until the function that it returns is called.
func (l *live) stop(members []chain.Node) (restart func()) {
	each := func(do func(id int) error) {
		for _, node := range l.net.Nodes() {
			if slices.ContainsFunc(members, func(m chain.Node) bool { return m.API == node.API }) {
				l.check(do(node.ID))
			}
		}
	}
	each(l.net.Kill)
	return func() { each(l.net.Restart) }
}
