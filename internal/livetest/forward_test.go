package livetest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// behindFirewall returns a client that can connect to one URL alone.
func (l *live) behindFirewall(secret *quorum.Secret, via string) *client.Client {
	transport := &client.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != strings.TrimPrefix(via, "http://") {
			return nil, errors.New("the firewall forbids it")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	l.Cleanup(transport.CloseIdleConnections)
	return l.open(client.Config{Secret: secret, Via: via, Transport: transport, Reader: client.Onlooker})
}

func forwarded(l *live) {
	me, bob := l.name("me", "00"), l.name("bob", "11")
	// One is of neither end's section, and the other is a member that a reader asks, among the rest.
	far, near := l.members(secretIn("01"))[0].API, l.members(bob)[0].API
	l.lanternet(0, "", "send", "bob", "1", "--via", far, "--receipt", "receipt.json")
	l.lanternet(0, "", "verify", "receipt.json")
	for _, via := range []string{far, near} {
		var texts []string
		for letter, err := range l.behindFirewall(bob, via).Drain(l.ctx) {
			l.check(err)
			texts = append(texts, string(letter.Payload))
		}
		if !slices.Equal(texts, []string{"1"}) {
			l.Errorf("through %s, Bob read %q", via, texts)
		}
	}
	member := l.remote(far).Via(l.net.Network, client.IdentityOf(me).Address(), l.members(me)[0].Key)
	forged := l.sign(me, bob, "signed")
	forged[0].Payload = []byte("forged")
	for _, err := range member.Send(l.ctx, call.Send{Messages: forged}) {
		if !errors.Is(err, mail.ErrSignature) {
			l.Errorf("a forged message got: %v", err)
		}
	}
}

// killedForwarder kills the forwarder again and again, and two members of each section, while mail flows through it both ways.
func killedForwarder(l *live) {
	const rounds, each = 4, 100
	alice, bob, forwarder := secretIn("00"), secretIn("11"), l.members(secretIn("01"))[1:2]
	victims := slices.Concat(l.members(alice)[:2], l.members(bob)[:2])
	sender, reader := l.behindFirewall(alice, forwarder[0].API), l.behindFirewall(bob, forwarder[0].API)
	read := make(chan string, 2*rounds*each)
	go func() {
		defer close(read)
		for letter, err := range reader.Receive(l.ctx) {
			if err != nil {
				return
			}
			read <- string(letter.Payload)
		}
	}()
	for round := range rounds {
		var sendings []*client.Sending
		restart := func() {}
		for i := range each {
			sending, err := sender.Send(l.ctx, reader.Identity(), fmt.Append(nil, round*each+i))
			l.check(err)
			if sendings = append(sendings, sending); i != each/2 {
				continue
			}
			_, err = sendings[0].Delivered(l.ctx) // so that the rest are in flight on open connections
			l.check(err)
			if round%2 == 0 {
				l.stop(forwarder)()
			} else {
				restart = l.stop(victims)
			}
		}
		for i, sending := range sendings {
			_, err := sending.Delivered(l.ctx)
			l.check(err)
			if got, want := <-read, fmt.Sprint(round*each+i); got != want {
				l.Fatalf("Bob read %q, and not %q", got, want)
			}
		}
		restart()
		_, err := l.net.Settle(l.ctx, func(int, int) {})
		l.check(err)
	}
}
