package livetest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/mail"
)

type leased struct {
	Lease  string
	Letter gateway.Event
}

// takeLease waits for one letter, and acknowledges it.
func (g *gatewayProcess) takeLease() gateway.Event {
	var leases []leased
	for len(leases) == 0 {
		g.check(json.Unmarshal(g.fetch(http.StatusOK, "POST", "/v1/leases", "", nil), &leases))
	}
	g.fetch(http.StatusNoContent, "DELETE", "/v1/leases/"+leases[0].Lease, "", nil)
	return leases[0].Letter
}

// haveAnswered posts a key, and returns once its recipient's reply and confirmation have their receipts.
func (g *gatewayProcess) haveAnswered(key, text string) {
	bob := g.open(client.Config{Secret: secretIn("11"), Reader: client.Sole})
	g.fetch(http.StatusOK, "POST", fmt.Sprint("/v1/messages?wait=120&confirm=true&to=", bob.Identity()), key, nil)
	g.fetch(http.StatusNoContent, "GET", "/v1/messages/"+key+"/reply?wait=0", "", nil)
	deliver := func(sending *client.Sending, err error) {
		g.check(err)
		_, err = sending.Delivered(g.ctx)
		g.check(err)
	}
	for letter, err := range bob.Drain(g.ctx) {
		g.check(err)
		deliver(bob.Reply(g.ctx, letter, mail.Envelope{}, []byte(text)))
		deliver(bob.Confirm(g.ctx, letter))
	}
}

func gatewayFindsAnswersWithoutWaiting(l *live) {
	l.name("me", "00")
	g := l.gateway()
	g.haveAnswered("a", "yes")
	l.contains(string(g.fetch(http.StatusOK, "GET", "/v1/messages/a/reply?wait=0", "", nil)), `"yes"`)
	g.haveAnswered("b", "yes")
	g.fetch(http.StatusOK, "GET", "/v1/messages/b/confirmation?wait=0", "", nil)

	g.kill()
	g.env = []string{"TMPDIR=" + l.dir + "/none"} // as in a container that has no temporary directory
	g.start()
	g.haveAnswered("file", strings.Repeat("x", 2*mail.MaxSingle))
	g.fetch(http.StatusOK, "GET", "/v1/messages/file/reply", "", nil)
}

func gatewayKnowsOfRepliesThatItsProgramHasTaken(l *live) {
	me := l.name("me", "00")
	g := l.gateway("--leases")
	g.haveAnswered("small", "yes")
	g.haveAnswered("file", strings.Repeat("x", 2*mail.MaxSingle))
	for range 4 {
		g.takeLease()
	}
	for len(l.drain(me)) > 0 { // until the acknowledgements have gone round
		time.Sleep(100 * time.Millisecond)
	}
	g.kill()
	g.start()
	l.contains(string(g.fetch(http.StatusOK, "GET", "/v1/messages/small/reply?wait=0", "", nil)), `"yes"`)
	for status := http.StatusOK; status != http.StatusGone; { // a member may serve it a moment longer
		status, _ = g.ask("GET", "/v1/messages/file/reply?wait=0", "", "")
		if status == http.StatusOK {
			g.kill()
			g.start()
		} else if status != http.StatusGone {
			l.Fatalf("a reply that has come and gone gives %d", status)
		}
	}
}

func gatewayDropsFetchedMailThatIsDiscarded(l *live) {
	for i, c := range []struct {
		method, path string
		leases       bool
	}{{"DELETE", "/mail", true}, {"PUT", "/block", true}, {"DELETE", "/mail", false}} {
		name := fmt.Sprint("shop", i)
		l.name(name, "00")
		g := l.gateway(name, fmt.Sprint("--leases=", c.leases))
		spammer, next := client.IdentityOf(l.name(name+"-spammer", "10")), g.takeLease
		l.lanternet(0, strings.Join(numbers(20), "\n"), "send", name, "--lines", "--as", name+"-spammer")
		if !c.leases {
			next = g.firstEvent
			next()
		}
		for !strings.Contains(string(g.fetch(http.StatusOK, "GET", "/metrics", "", nil)), "held_letters 20\n") {
			time.Sleep(20 * time.Millisecond)
		}
		g.fetch(http.StatusNoContent, c.method, fmt.Sprint("/v1/senders/", spammer, c.path), "", nil)
		l.lanternet(0, "", "send", name, "wanted")
		if got := next().Text; got != "wanted" {
			l.Errorf("%+v: the program gets %q", c, got)
		}
	}
}
