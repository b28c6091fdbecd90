package livetest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/mail"
)

// Strangers fill the spare room of a section whose nodes have 8 MiB.
func TestAFloodIsPushedBackAndPasses(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() {
		t.Skip("it starts 12 processes")
	}
	const disk = 8 << 20
	bin := build(t)
	config := localnet.Config{Dir: t.TempDir(), Program: filepath.Join(bin, "lanternet"), Nodes: 12, Params: chain.DefaultParams()}
	p := &config.Params
	p.MinSeats, p.SplitSeats, p.MaxSeats, p.Batch = 4, 5, 8, 0
	p.Lifetime, p.Renewal, p.Grace, p.Skew = time.Minute, 5*time.Second, 5*time.Second, 5*time.Second
	net, err := localnet.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(net.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	l := &live{T: t, net: net, bin: bin, ctx: ctx, dir: t.TempDir()}
	for _, node := range net.Nodes() {
		l.check(errors.Join(os.WriteFile(net.Dir(node.ID).SettingsFile(), []byte(`disk = "8MiB"`), 0o600), net.Kill(node.ID), net.Restart(node.ID)))
	}
	_, err = net.Settle(ctx, func(int, int) {})
	l.check(err)

	secret := l.name("erin", "1")
	erin := client.IdentityOf(secret)
	l.name("friend", "0")
	l.lanternet(0, "", "send", "erin", "--as", "friend", "before")

	var refused *client.Sending
	strangers := 0
	for ; refused == nil; strangers++ {
		stranger := l.open(client.Config{Secret: secretIn("0")})
		sending, err := stranger.Send(ctx, erin, make([]byte, client.MaxPlaintext))
		l.check(err)
		if _, err = sending.Accepted(ctx); errors.Is(err, mail.ErrMailboxFull) {
			refused = sending
		} else if _, err = sending.Delivered(ctx); err != nil || strangers*mail.MaxPayload > disk/2 {
			t.Fatalf("stranger %d: %v", strangers, err)
		} else {
			l.check(stranger.Close())
		}
	}
	l.lanternet(0, "", "send", "erin", "--as", "friend", "during")
	l.lanternet(0, "", "send", "friend", "--as", "erin", "out of the flooded section")

	l.lanternet(0, "", "mailbox", "erin", "--discard-except", "friend")
	_, err = refused.Delivered(ctx)
	l.check(err)
	l.contains(strings.Join(l.drain(secret), ", "), "before", "during")
}
