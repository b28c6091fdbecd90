package livetest

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
)

// events connects to a gateway's event stream, and returns the IDs of its first letters by their texts, once it has them all.
func (g *gatewayProcess) events(count int) (texts []string, ids map[string]string) {
	request, _ := http.NewRequestWithContext(g.ctx, http.MethodGet, fmt.Sprint(g.url.Load(), "/v1/mail"), nil)
	response, err := http.DefaultClient.Do(request)
	g.check(err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for ids = map[string]string{}; len(texts) < count; {
		var letter struct{ ID, Text string }
		g.check(json.Unmarshal([]byte(strings.TrimPrefix(g.hear(lines, "data: "), "data: ")), &letter))
		texts, ids[letter.Text] = append(texts, letter.Text), letter.ID
	}
	return texts, ids
}

// A sender has two streams open. The program is at work on a letter of one while its gateway restarts, and mail comes in the other.
func acknowledgementAfterARestartSkipsNoLetter(l *live) {
	secret, bob := l.name("me", "00"), client.IdentityOf(l.name("bob", "11"))
	config := client.Config{Secret: secret, Hold: true}
	lasting, other := l.open(config), l.open(config)
	write := func(c *client.Client, to client.Identity, text string) *client.Sending {
		sending, err := c.Send(l.ctx, to, []byte(text))
		l.check(err)
		return sending
	}
	deliver := func(sending *client.Sending) {
		sending.Release()
		_, err := sending.Delivered(l.ctx)
		l.check(err)
	}
	first, late := write(lasting, bob, "1"), write(lasting, bob, "3") // which is ranked before 2, and comes after it
	deliver(write(other, client.IdentityOf(secret), "from now on it goes by its clock"))
	deliver(first)
	deliver(write(other, bob, "2"))
	g := l.gateway("bob")
	_, ids := g.events(2)
	acknowledge := func(text string) {
		if status, _ := g.ask(http.MethodDelete, "/v1/mail/"+ids[text], "", ""); status != http.StatusNoContent {
			l.Fatalf("the acknowledgement of %s got %d", text, status)
		}
	}
	acknowledge("1")
	g.kill()
	deliver(late)
	g.start()
	g.events(2) // which the program has yet to look at
	acknowledge("2")
	g.kill()
	deliver(write(lasting, bob, "4"))
	g.start()
	if texts, _ := g.events(1); texts[0] != "3" {
		l.Errorf("the next letter is %s, and the program never had 3", texts[0])
	}
}

func rulesThatAreMadeAtOnceAllStand(l *live) {
	secret, pest := secretIn("10"), client.IdentityOf(secretIn("01"))
	devices := []*client.Client{l.open(client.Config{Secret: secret}), l.open(client.Config{Secret: secret})}
	for _, block := range []bool{true, false, true, false} {
		var both errgroup.Group
		for _, c := range devices {
			both.Go(func() error {
				if block {
					return c.Block(l.ctx, pest)
				}
				return c.Allow(l.ctx, pest)
			})
		}
		l.check(both.Wait())
		box, err := devices[0].Mailbox(l.ctx)
		l.check(err)
		if slices.Contains(box.Blocked, pest) != block || slices.Contains(box.Allowed, pest) == block {
			l.Fatalf("both calls succeeded, with block %v, and the mailbox has %+v", block, box)
		}
	}
}
