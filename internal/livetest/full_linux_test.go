package livetest

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/mail"
)

// These fill real file systems, a gain that has no figure. They are off because they need root. Turn them on, by `make full-disks`, after a
// change to the store. See journal/bugs/RM4.md.
var mounts = flag.Bool("mounts", false, "run the tests that mount file systems, and so need root")

// onSmallDisks starts two sections whose nodes each have a file system of 96 MiB, and the default allowance.
func onSmallDisks(t *testing.T) *live {
	if !*mounts {
		t.Skip("it needs root: run `make full-disks`")
	}
	bin := build(t)
	config := localnet.Config{Dir: t.TempDir(), Program: filepath.Join(bin, "lanternet"), Nodes: 12, Params: chain.DefaultParams()}
	p := &config.Params
	p.MinSeats, p.SplitSeats, p.MaxSeats, p.Batch, p.Renewal, p.Grace = 4, 5, 8, 0, 15*time.Second, 10*time.Second
	net, err := localnet.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(net.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	l := &live{T: t, net: net, bin: bin, ctx: ctx, dir: t.TempDir()}
	l.restartAll(func(dir string) {
		l.check(errors.Join(os.Rename(dir, dir+".old"), os.Mkdir(dir, 0o700), syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=96m")))
		t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
		l.check(exec.Command("cp", "-a", dir+".old/.", dir).Run())
	})
	return l
}

// restartAll kills every node, and starts it again. None may have exited by itself.
func (l *live) restartAll(meanwhile func(dir string)) {
	l.Helper()
	for _, node := range l.net.Nodes() {
		l.check(l.net.Kill(node.ID))
	}
	for _, node := range l.net.Nodes() {
		meanwhile(string(l.net.Dir(node.ID)))
		l.check(l.net.Restart(node.ID))
	}
	_, err := l.net.Settle(l.ctx, func(int, int) {})
	l.check(err)
}

func fill(dir string) {
	file, err := os.OpenFile(filepath.Join(dir, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return // there is not even room for that
	}
	defer file.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
}

func TestReadersGoOnWhileSomethingElseFillsEveryDisk(t *testing.T) {
	l := onSmallDisks(t)
	l.name("me", "0")
	l.name("erin", "1")
	l.lanternet(0, "1\n2\n3\n", "send", "erin", "--lines")
	for _, node := range l.net.Nodes() {
		fill(string(l.net.Dir(node.ID)))
	}
	time.Sleep(20 * time.Second) // so that there is a handover
	l.restartAll(fill)
	if out, _ := l.lanternet(0, "", "recv", "erin", "--drain", "--bare"); out != "123" {
		t.Errorf("erin read %q", out)
	}
	l.listed("erin", "no mail is waiting\n")
	l.lanternet(exitUnsent, "", "send", "erin", "4", "--timeout", "3s")
	for _, node := range l.net.Nodes() {
		l.check(os.Remove(filepath.Join(string(l.net.Dir(node.ID)), "filler")))
	}
	for room := time.Now(); l.command("lanternet", "send", "--resume").Run() != nil; time.Sleep(time.Second) {
		if time.Since(room) > 30*time.Second {
			t.Fatal("mail does not flow again")
		}
	}
	if out, _ := l.lanternet(0, "", "recv", "erin", "--drain", "--bare"); out != "4" {
		t.Errorf("with room again, erin read %q", out)
	}
}

func TestAStrangerWhoFillsTheDisksStopsNoNode(t *testing.T) {
	l := onSmallDisks(t)
	secret := l.name("erin", "1")
	l.name("me", "0")
	l.lanternet(0, "", "send", "erin", "before")
	stranger, junk := l.open(client.Config{Secret: secretIn("0")}), strings.Repeat("x", 60_000)
	var last *client.Sending
	sent := 0
	for full := false; !full; {
		for range 16 {
			sending, err := stranger.Send(l.ctx, client.IdentityOf(secret), []byte(junk))
			if full = errors.Is(err, mail.ErrMailboxFull); full {
				break
			}
			l.check(err)
			last, sent = sending, sent+1
		}
		_, err := last.Accepted(l.ctx)
		if full = full || errors.Is(err, mail.ErrMailboxFull); !full {
			l.check(err)
			brief, cancel := context.WithTimeout(l.ctx, 10*time.Second)
			_, err = last.Delivered(brief)
			full = err != nil
			cancel()
		}
	}
	t.Logf("the disks were full after %d MiB", sent*len(junk)>>20)
	l.restartAll(func(string) {})
	read, began := 0, time.Now()
	for read <= sent {
		l.check(l.ctx.Err())
		out, _ := l.lanternet(0, "", "recv", "erin", "--drain", "--bare")
		read += strings.Count(out, "before") + strings.Count(out, junk)
	}
	if t.Logf("all was read after %v", time.Since(began)); read != sent+1 {
		t.Errorf("erin read %d of %d", read, sent+1)
	}
}
