package livetest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// listed waits for a mailbox's listing to be some text. The members take a moment to agree.
func (l *live) listed(name, want string) {
	l.Helper()
	for out := ""; out != want; time.Sleep(100 * time.Millisecond) {
		if l.ctx.Err() != nil {
			l.Fatalf("the mailbox has:\n%swant:\n%s", out, want)
		}
		out, _ = l.lanternet(0, "", "mailbox", name)
	}
}

// Each acknowledges every letter as it comes, so all of them race.
func devicesAtOnce(l *live) {
	const devices, letters = 3, 200
	bob := l.name("bob", "10")
	var group errgroup.Group
	for number := range uint8(devices) {
		device := l.open(client.Config{Secret: bob, Device: mail.Device{Number: 1 + number, Of: devices}})
		group.Go(func() error {
			next := uint64(1)
			for letter, err := range device.Receive(l.ctx) {
				if err != nil || letter.Message.Number() != next {
					return fmt.Errorf("device %d got message %d, want %d: %w", 1+number, letter.Message.Number(), next, err)
				}
				if next++; device.Ack(letter) != nil || next > letters {
					break
				}
			}
			return device.Flush(l.ctx)
		})
	}
	sender := l.open(client.Config{Secret: secretIn("01")})
	for range letters {
		sending, err := sender.Send(l.ctx, client.IdentityOf(bob), nil)
		l.check(err)
		_, err = sending.Accepted(l.ctx)
		l.check(err)
	}
	l.check(group.Wait())
	l.listed("bob", "no mail is waiting\n")
}

func floodedMailbox(l *live) {
	l.name("friend", "00")
	l.name("spammer", "00")
	pest := client.IdentityOf(l.name("pest", "10"))
	l.name("erin", "11")
	l.lanternet(0, "", "send", "erin", "--as", "friend", "before")
	junk := strings.Repeat("x", 60_000)
	for sent := 0; ; sent++ {
		cmd := l.command("lanternet", "send", "erin", "--as", "spammer", "--timeout", "10s", junk)
		if out, err := cmd.CombinedOutput(); strings.Contains(string(out), "mailbox is full") {
			break
		} else if sent > 25 {
			l.Fatalf("the spammer's message %d: %v\n%s", sent, err, out)
		}
	}
	l.lanternet(0, "", "send", "erin", "--as", "friend", junk)
	l.lanternet(0, "", "send", "erin", "--as", "pest", "psst")
	out, _ := l.lanternet(0, "", "mailbox", "erin")
	l.contains(out, "spammer: 1", "friend: ")

	l.lanternet(0, "", "mailbox", "erin", "--block", "spammer", "--allow", "friend", "--discard-except", "friend")
	var box client.Mailbox
	for len(box.Unread) != 1 || len(box.Blocked) != 1 || len(box.Allowed) != 1 {
		box = client.Mailbox{}
		out, _ = l.lanternet(0, "", "mailbox", "erin", "--json")
		l.check(json.Unmarshal([]byte(out), &box))
	}
	_, errs := l.lanternet(exitUnsent, "", "send", "--resume", "--as", "spammer", "--timeout", "10s")
	l.contains(errs, "mailbox is full")
	if out, _ = l.lanternet(0, "", "recv", "erin", "--drain", "--bare"); !strings.Contains(out, "before"+junk) {
		l.Fatalf("erin read %d bytes", len(out))
	}

	g := l.gateway("erin")
	g.call(http.MethodPut, fmt.Sprintf("/v1/senders/%v/block", pest))
	g.call(http.MethodDelete, fmt.Sprintf("/v1/senders/%v", box.Blocked[0]))
	for l.command("lanternet", "send", "--resume", "--as", "spammer").Run() != nil { // members go by their last inquiry for a moment
		l.check(l.ctx.Err())
	}
	g.call(http.MethodDelete, fmt.Sprintf("/v1/senders/%v/mail", box.Blocked[0]))
	l.listed("erin", "no mail is waiting\npest is blocked\nfriend is allowed\n")
	g.call(http.MethodGet, "/v1/senders")
}

// exitUnsent is the exit code for a message that is saved, but not accepted.
const exitUnsent = 8

func (g *gatewayProcess) call(method, path string) {
	g.Helper()
	request, _ := http.NewRequestWithContext(g.ctx, method, fmt.Sprint(g.url.Load(), path), nil)
	response, err := http.DefaultClient.Do(request)
	g.check(err)
	if response.Body.Close(); response.StatusCode >= http.StatusMultipleChoices {
		g.Fatalf("%s %s: %s", method, path, response.Status)
	}
}
