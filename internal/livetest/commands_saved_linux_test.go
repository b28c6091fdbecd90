package livetest

import (
	"context"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

func TestWhatSendSaves(t *testing.T) {
	t.Parallel()
	network := fourNodesUnderLimit(t, 4096)
	for name, test := range map[string]func(*live){
		"an interrupted pipeline sends no fragment": interruptedPipelineSendsNoFragment,
		"the next send takes saved mail along":      nextSendTakesSavedMailAlong,
		"sent lists it, and gives its receipts":     sentListsMessagesAndGivesReceipts,
		"an earlier release's notes become records": oldNotesBecomeRecords,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			test(&live{T: t, net: network.net, bin: network.bin, ctx: ctx, dir: t.TempDir()})
		})
	}
}

// The command is stopped meanwhile, so that it meets the end of its input and the signal at once.
func interruptedPipelineSendsNoFragment(l *live) {
	l.lanternet(0, "", "keygen", "bob")
	for try := range 60 {
		flag, silent := []string{"--file=/dev/stdin", "--lines"}[try%2], try >= 58
		reader, writer, err := os.Pipe()
		l.check(err)
		defer reader.Close()
		defer writer.Close()
		_, err = writer.WriteString("pay 30")
		l.check(err)
		send := l.command("lanternet", "send", "bob", flag)
		send.Stdin = reader
		l.check(send.Start())
		for unread := 1; unread > 0 && l.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			unread, err = unix.IoctlGetInt(int(reader.Fd()), unix.TIOCINQ)
			l.check(err)
		}
		l.check(send.Process.Signal(syscall.SIGSTOP))
		l.check(unix.Waitid(unix.P_PID, send.Process.Pid, nil, unix.WSTOPPED, nil))
		l.check(send.Process.Signal(syscall.SIGTERM))
		if !silent {
			l.check(writer.Close())
		}
		l.check(send.Process.Signal(syscall.SIGCONT))
		if err := send.Wait(); send.ProcessState.ExitCode() != 1 {
			l.Fatalf("send %s ended with %v", flag, err)
		}
	}
	l.lanternet(0, "", "send", "--resume")
	if fragments := l.letters(); fragments > 0 {
		l.Errorf("%d fragments have arrived", fragments)
	}
}

func nextSendTakesSavedMailAlong(l *live) {
	const lines = 900
	me, bob := l.name("me", "10"), l.name("bob", "01")
	l.lanternet(0, "", "keygen", "carol")
	l.lanternet(0, "", "send", "carol", "first")
	earlier := l.open(client.Config{Secret: me, Dir: l.stateOf("me", "send"), Hold: true})
	for _, text := range numbers(lines) {
		_, err := earlier.Queue(l.ctx, client.IdentityOf(bob), []byte(text))
		l.check(err)
	}
	_, err := earlier.Post(l.ctx, client.IdentityOf(bob), mail.Envelope{}, strings.NewReader(strings.Repeat("x", 1e6)))
	l.check(err)
	l.check(earlier.Close())
	l.lanternet(0, "", "send", "carol", "next")
	for len(l.drain(bob)) < lines+1 {
		time.Sleep(100 * time.Millisecond) // what is accepted arrives by itself
	}
}
