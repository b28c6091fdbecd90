package livetest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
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

// takeAll acknowledges so many letters, and waits until the mailbox is empty.
func (g *gatewayProcess) takeAll(me *quorum.Secret, count int) {
	for range count {
		g.takeLease()
	}
	for len(g.drain(me)) > 0 {
		time.Sleep(100 * time.Millisecond)
	}
}

// haveAnswered posts a key, and returns once its recipient's reply and confirmation have their receipts.
func (g *gatewayProcess) haveAnswered(key, text string) {
	bob := g.open(client.Config{Secret: secretIn("11"), Reader: client.Sole})
	g.postQuestion(key, bob)
	g.answerAll(bob, text)
}

func (g *gatewayProcess) postQuestion(key string, bob *client.Client) {
	g.fetch(http.StatusOK, "POST", fmt.Sprint("/v1/messages?wait=120&confirm=true&to=", bob.Identity()), key, nil)
	g.fetch(http.StatusNoContent, "GET", "/v1/messages/"+key+"/reply?wait=0", "", nil)
}

func (g *gatewayProcess) answerAll(bob *client.Client, text string) {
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
	g.takeAll(me, 4)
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
	}{{"DELETE", "/mail", true}, {"PUT", "/block", true}, {"DELETE", "/mail", false}, {"", "by a command", false}} {
		name := fmt.Sprint("shop", i)
		l.name(name, "00")
		g := l.gateway(name, fmt.Sprint("--leases=", c.leases))
		spammer, next := client.IdentityOf(l.name(name+"-spammer", "10")), g.takeLease
		l.lanternet(0, strings.Join(numbers(20), "\n")+"\n", "send", name, "--lines", "--as", name+"-spammer")
		if !c.leases {
			next = g.firstEvent
			next()
		}
		for !strings.Contains(string(g.fetch(http.StatusOK, "GET", "/metrics", "", nil)), "held_letters 20\n") {
			time.Sleep(20 * time.Millisecond)
		}
		if c.method == "" {
			l.lanternet(0, "", "mailbox", name, "--block", spammer.String())
		} else {
			g.fetch(http.StatusNoContent, c.method, fmt.Sprint("/v1/senders/", spammer, c.path), "", nil)
		}
		l.lanternet(0, "", "send", name, "wanted")
		if got := next().Text; got != "wanted" {
			l.Errorf("%+v: the program gets %q", c, got)
		}
	}
}

// The journal lacks the key whose answers come, and the program takes those before it asks about the key.
func gatewayKeepsAnswersToKeysThatOnlyItsLogHas(l *live) {
	me := l.name("me", "00")
	bob := l.open(client.Config{Secret: secretIn("11"), Reader: client.Sole})
	state := func() string { return l.stateOf("me", "gateway") }
	harm := func() { l.check(os.RemoveAll(state())) }
	for _, key := range []string{"lost", "restored"} {
		g := l.gateway()
		g.postQuestion(key, bob)
		g.kill()
		harm()
		g.answerAll(bob, "yes")
		g = l.gateway("--leases")
		g.takeAll(me, 2)
		g.kill()
		g.start()
		l.contains(string(g.fetch(http.StatusOK, "GET", "/v1/messages/"+key+"/reply?wait=0", "", nil)), `"yes"`)
		g.fetch(http.StatusOK, "GET", "/v1/messages/"+key+"/confirmation?wait=0", "", nil)
		g.kill()
		harm = l.backUp(state())
	}
}

// The reply comes, and is acknowledged, after the backup.
func gatewayKnowsOfRepliesThatItsLostStateHad(l *live) {
	me := l.name("me", "00")
	bob := l.open(client.Config{Secret: secretIn("11"), Reader: client.Sole})
	g := l.gateway("--leases")
	g.postQuestion("a", bob)
	g.kill()
	restore := l.backUp(l.stateOf("me", "gateway"))
	g.start()
	g.answerAll(bob, "yes")
	g.takeAll(me, 2)
	status := http.StatusOK
	for end := time.Now().Add(30 * time.Second); status == http.StatusOK && time.Now().Before(end); {
		g.kill() // a member may serve the reply a moment longer
		restore()
		restore = l.backUp(l.stateOf("me", "gateway"))
		g.start()
		status, _ = g.ask("GET", "/v1/messages/a/reply?wait=0", "", "")
	}
	if status != http.StatusOK && status != http.StatusGone {
		l.Errorf("the reply gives %d", status)
	}
	if status, _ = g.ask("GET", "/v1/messages/a/confirmation?wait=0", "", ""); status == http.StatusNoContent {
		l.Error("the confirmation gives 204")
	}
}
