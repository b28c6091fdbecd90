package livetest

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func TestEveryMemberMovesUnderLoad(t *testing.T) {
	slow.BesideIfRoom(t)
	if localnet.Loopback() == "127.0.0.1" {
		t.Skip("it needs several loopback addresses")
	}
	l := ownNetwork(t)
	anchor := l.net.Nodes()[0]
	bob := secretIn("1")
	deliver := func(c *client.Client, text string) {
		sending, err := c.Send(l.ctx, client.IdentityOf(bob), []byte(text))
		l.check(err)
		_, err = sending.Delivered(l.ctx)
		l.check(err)
	}
	// One client sleeps through it all with the old addresses on its disk, and another reaches its section through the anchor.
	sleeper := client.Config{Secret: secretIn("1"), Dir: t.TempDir()}
	asleep, forwarded := l.open(sleeper), l.open(client.Config{Secret: secretIn("1"), Via: anchor.API})
	deliver(asleep, "before")
	l.check(asleep.Close())
	deliver(forwarded, "forwarded before")
	end := l.load()

	// move gives some nodes a new IP address each, at once, and demands that they come back to their seats.
	move := func(nodes ...localnet.Node) {
		before := l.awaitStatus(nodes[0].API, "answered", func(call.Status) bool { return true })
		for i, n := range nodes {
			host, _, _ := strings.Cut(n.Endpoint, ":")
			to := strings.NewReplacer(host, localnet.Loopback())
			nodes[i].Endpoint, nodes[i].API = to.Replace(n.Endpoint), to.Replace(n.API)
			l.check(errors.Join(l.net.Kill(n.ID), l.net.Move(n.ID, nodes[i].Endpoint, nodes[i].API)))
		}
		for _, n := range nodes {
			l.check(l.net.Restart(n.ID))
		}
		for _, n := range nodes {
			after := l.awaitStatus(n.API, "came back", func(s call.Status) bool { return s.Stage == call.Member && s.Down == 0 })
			if after.Ref != before.Ref || after.Node.Endpoint != n.Endpoint {
				l.Errorf("node %d has gone from %v to %v, at %s", n.ID, before.Ref, after.Ref, after.Node.Endpoint)
			}
		}
		time.Sleep(500 * time.Millisecond) // for the load to use them there
	}
	section := func() []localnet.Node {
		return slices.DeleteFunc(l.net.Nodes(), func(n localnet.Node) bool {
			return l.awaitStatus(n.API, "answered", func(call.Status) bool { return true }).Ref.Prefix.String() != "1"
		})
	}
	for _, n := range section() {
		move(n)
	}
	move(section()...)
	deliver(l.open(sleeper), "after")
	deliver(forwarded, "forwarded after")
	members := section()
	report := l.word("doctor", "--node", members[0].API)
	l.contains(report, "the node answers at "+members[0].Endpoint)
	if strings.Contains(report, "no answer") {
		l.Error(report)
	}

	// A leaver brings the next handover forward, and that lists the rest where they are.
	l.check(l.net.Remove(l.ctx, members[0].ID))
	l.awaitStatus(members[1].API, "was listed anew", func(s call.Status) bool {
		return len(s.Moves) == 0 && len(s.Census.Members) == len(members)-1
	})
	end()
	if got := l.drain(bob); len(got) != 4 {
		l.Errorf("read %q", got)
	}
}
