package livetest

import (
	"bufio"
	"context"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/localnet"
)

func TestAChatKeepsWhatWasTypedDuringAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts processes")
	}
	t.Parallel()
	bin := build(t)
	net, err := localnet.Start(localnet.Config{Dir: t.TempDir(), Program: filepath.Join(bin, "lanternet"), Nodes: 1, Params: chain.DefaultParams()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(net.Close)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	l := &live{T: t, net: net, bin: bin, ctx: ctx, dir: t.TempDir()}
	_, err = net.Settle(ctx, func(int, int) {})
	l.check(err)
	dir := filepath.Join(l.dir, "ann")
	chat := l.command("chat", "-network", net.NetworkFile(), "-dir", dir, client.IdentityOf(secretIn("1")).String())
	typed, err := chat.StdinPipe()
	l.check(err)
	shown, err := chat.StdoutPipe()
	l.check(err)
	chat.Stderr = t.Output()
	l.check(chat.Start())
	lines := bufio.NewScanner(shown)
	l.hear(lines, "you are")
	l.check(net.Kill(net.Nodes()[0].ID))
	time.Sleep(time.Second)
	_, err = io.WriteString(typed, string(make([]byte, 2*bufio.MaxScanTokenSize))+"\n")
	l.check(err)
	l.hear(lines, "not sent")
	// The chat answers the last line, which is too long, once it is through with the others.
	_, err = io.WriteString(typed, "one\ntwo\n"+string(make([]byte, client.MaxPlaintext+1))+"\n")
	l.check(err)
	l.hear(lines, "not sent")
	_, _ = chat.Process.Kill(), chat.Wait()
	again, err := client.Open(client.Config{Network: net.Network, Dir: dir})
	l.check(err)
	defer again.Close()
	if kept := len(again.Pending()); kept != 2 {
		t.Errorf("it has kept %d of two lines", kept)
	}
}
