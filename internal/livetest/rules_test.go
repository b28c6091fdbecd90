package livetest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// question is a delivered letter that asks for a confirmation.
type question struct {
	from *client.Client
	to   client.Identity
	id   quorum.Hash
}

func (l *live) askToConfirm(from *client.Client, to *quorum.Secret) question {
	sending, err := from.Post(l.ctx, client.IdentityOf(to), mail.Envelope{Confirm: true}, bytes.NewReader([]byte("sign")))
	l.check(err)
	delivery, err := sending.Delivered(l.ctx)
	l.check(err)
	return question{from, client.IdentityOf(to), delivery.ID()}
}

func (l *live) awaitConfirmed(q question) {
	l.Helper()
	_, err := q.from.AwaitConfirmation(l.ctx, q.to, q.id)
	l.check(err)
}

// isUnconfirmed is for when a later letter of the same sender's has its confirmation, which would follow this one's.
func (l *live) isUnconfirmed(q question) {
	l.Helper()
	if _, err := q.from.FindConfirmation(l.ctx, q.to, q.id); !errors.Is(err, client.ErrNoAnswer) {
		l.Errorf("the search for a stranger's confirmation gives: %v", err)
	}
}

func blockedSendersAreNotShown(l *live) {
	bob := l.name("bob", "11")
	pest := l.open(client.Config{Secret: l.name("pest", "00")})
	l.lanternet(0, "", "mailbox", "bob", "--block", "pest")
	l.askToConfirm(pest, bob)
	l.lanternet(0, "", "send", "bob", "hello")
	out, said := l.lanternet(0, "", "recv", "bob", "--drain", "--confirm-all")
	if l.contains(said, "not shown: 1 message"); out != "me: hello\n" {
		l.Errorf("recv shows %q", out)
	}
	out, _ = l.lanternet(0, "", "mailbox", "bob", "--json")
	var box client.Mailbox
	if l.check(json.Unmarshal([]byte(out), &box)); len(box.Unread) != 1 || box.Unread[0].From != pest.Identity() {
		l.Errorf("the mailbox has %+v", box)
	}
	l.lanternet(0, "", "mailbox", "bob", "--reset", "pest")
	out, _ = l.lanternet(0, "", "recv", "bob", "--drain")
	l.contains(out, "pest: sign")
}

func recvConfirmsOnlyToAllowedSenders(l *live) {
	bob := l.name("bob", "11")
	alice := l.open(client.Config{Secret: l.name("alice", "00")})
	first := l.askToConfirm(alice, bob)
	_, said := l.lanternet(0, "", "recv", "bob", "--drain")
	l.contains(said, fmt.Sprintf("lanternet confirm %v %v --as bob", alice.Identity(), first.id))
	_, said = l.lanternet(3, "", "await", "bob", first.id.String(), "--as", "alice", "--confirm", "--timeout", "1s")
	l.contains(said, "need not confirm")

	l.lanternet(0, "", "mailbox", "bob", "--allow", "alice")
	second := l.askToConfirm(alice, bob)
	l.lanternet(0, "", "recv", "bob", "--drain")
	l.awaitConfirmed(second)
	l.isUnconfirmed(first)

	l.lanternet(0, "", "confirm", "alice", first.id.String(), "--as", "bob")
	l.awaitConfirmed(first)

	l.lanternet(0, "", "mailbox", "bob", "--reset", "alice")
	third := l.askToConfirm(alice, bob)
	l.lanternet(0, "", "recv", "bob", "--drain", "--confirm-all")
	l.awaitConfirmed(third)
}

func gatewayConfirmsOnlyToAllowedSenders(l *live) {
	for i, flags := range [][]string{{}, {"--leases"}, {"--leases", "--confirm-all"}} {
		name := fmt.Sprint("shop", i)
		shop, alice := l.name(name, "11"), l.open(client.Config{Secret: secretIn("00")})
		g := l.gateway(append([]string{name}, flags...)...)
		asks := func() question {
			q := l.askToConfirm(alice, shop)
			if len(flags) > 0 {
				g.takeLease()
			} else {
				g.fetch(http.StatusNoContent, "DELETE", "/v1/mail/"+g.firstEvent().ID.String(), "", nil)
			}
			return q
		}
		first, sender := asks(), fmt.Sprint("/v1/senders/", alice.Identity())
		if len(flags) < 2 {
			g.fetch(http.StatusNoContent, "PUT", sender+"/allow", "", nil)
			l.awaitConfirmed(asks())
			l.isUnconfirmed(first)
			g.fetch(http.StatusBadRequest, "PUT", sender+"/confirm/17", "", nil)
			g.fetch(http.StatusNoContent, "PUT", fmt.Sprint(sender, "/confirm/", first.id), "", nil)
		}
		l.awaitConfirmed(first)
	}
}
