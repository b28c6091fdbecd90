package livetest

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// A section accepts mail while the recipient's is down, and is then lost with its senders. Three of its seven members
// come back after its key has expired, and are rescued.
// Any three include one of the five that have accepted the mail.
func TestSurvivorsSendOnTheMailOfASectionThatIsLost(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() {
		t.Skip("it starts 28 processes, and waits for a key to expire")
	}
	bin := build(t)
	config := localnet.Config{Dir: t.TempDir(), Program: filepath.Join(bin, "lanternet"), Nodes: 28}
	config.Params = chain.DefaultParams()
	p := &config.Params
	p.MinSeats, p.SplitSeats, p.MaxSeats, p.Batch, p.Silence = 4, 6, 8, 0, time.Hour
	p.Lifetime, p.Renewal, p.Grace, p.Skew = 90*time.Second, 25*time.Second, 10*time.Second, 5*time.Second
	net, err := localnet.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(net.Close)
	ctx, cancel := context.WithTimeout(t.Context(), p.Lifetime+patience)
	defer cancel()
	l := &live{T: t, net: net, bin: bin, ctx: ctx, dir: t.TempDir()}
	_, err = net.Settle(ctx, func(int, int) {})
	l.check(err)

	alice, bob := secretIn("01"), secretIn("10")
	sender, source := l.open(client.Config{Secret: alice}), l.members(alice)
	send := func(text string) *client.Sending {
		sending, err := sender.Send(ctx, client.IdentityOf(bob), []byte(text))
		l.check(err)
		return sending
	}
	want := []string{"first"}
	_, err = send(want[0]).Delivered(ctx)
	l.check(err)
	restartDestination := l.stop(l.members(bob))
	var last *client.Sending
	for i := range 20 {
		want = append(want, fmt.Sprint(i))
		last = send(want[i+1])
	}
	_, err = last.Accepted(ctx)
	l.check(err)
	l.stop(source[3:])
	restartSurvivors := l.stop(source[:3])
	l.check(sender.Close())
	restartDestination()
	time.Sleep(p.Lifetime + p.Skew)
	if got := l.drain(bob); len(got) != 1 {
		t.Fatalf("without the survivors the recipient reads %q", got)
	}

	restartSurvivors()
	for _, survivor := range source[:3] {
		l.awaitStatus(survivor.API, "an answer", func(call.Status) bool { return true })
	}
	anchor := net.Nodes()[0]
	l.lanternet(0, "", "rescue", "--yes", "--dir", string(net.Dir(anchor.ID)), "--node", anchor.API)
	began := time.Now()
	for len(l.drain(bob)) < len(want) {
		time.Sleep(time.Second)
	}
	t.Logf("the mail came %v after the order", time.Since(began).Round(time.Second))
	if got := l.drain(bob); !slices.Equal(got, want) {
		t.Errorf("the recipient reads %q", got)
	}
}
