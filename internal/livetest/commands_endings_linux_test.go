package livetest

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/client"
)

// TestHowCommandsEnd has the faults that need no more than one small section.
func TestHowCommandsEnd(t *testing.T) {
	t.Parallel()
	network := fourNodesUnderLimit(t, 4096)
	for _, c := range []struct {
		name string
		test func(*live)
	}{
		{"send outlives a closed pipe", sendOutlivesAClosedPipe},
		{"a full pipe does not keep a command from ending", fullPipeKeepsNoCommandFromEnding},
		{"a full pipe for its errors does not either", fullPipeForErrorsKeepsNoCommandFromEnding},
		{"send does not fail a message whose receipt it cannot keep", sendDoesNotFailWhatItDelivered},
		{"a gateway keeps its keys when it becomes a second device", gatewayKeepsItsKeysAsASecondDevice},
		{"equal messages have receipts of their own", equalMessagesHaveReceiptsOfTheirOwn},
	} {
		t.Run(c.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			l := &live{T: t, net: network.net, bin: network.bin, ctx: ctx, dir: t.TempDir()}
			l.lanternet(0, "", "keygen", "bob")
			c.test(l)
		})
	}
}

// letters drains Bob's mailbox, and counts what it had.
func (l *live) letters() int {
	out, _ := l.lanternet(0, "", "recv", "bob", "--drain", "--json")
	return strings.Count(out, "\n")
}

// As in `lanternet send --lines | head -1`.
func sendOutlivesAClosedPipe(l *live) {
	const lines = 100
	for _, flag := range []string{"--json=false", "--json"} {
		reader, writer, err := os.Pipe()
		l.check(err)
		l.check(reader.Close())
		var said strings.Builder
		send := l.command("lanternet", "send", "bob", "--lines", flag)
		send.Stdin, send.Stdout, send.Stderr = strings.NewReader(strings.Join(numbers(lines), "\n")+"\n"), writer, &said
		ended := send.Run()
		l.check(writer.Close())
		l.lanternet(0, "", "send", "--resume")
		arrived, code := l.letters(), send.ProcessState.ExitCode()
		all := (code == 0 || code == exitSaved) && arrived == lines
		if some := code == 1 && strings.Contains(said.String(), fmt.Sprintf("first %d lines", arrived)); !all && !some {
			l.Errorf("with %s, %d of %d lines have arrived, and send ended with %v: %s", flag, arrived, lines, ended, &said)
		}
	}
}

// Nobody reads the output, which is more than the pipe holds.
func fullPipeKeepsNoCommandFromEnding(l *live) {
	l.lanternet(0, strings.Repeat("x", 60000), "send", "bob")
	for _, args := range [][]string{{"recv", "bob", "--json"}, {"send", "me", "--lines", "--json"}} {
		reader, writer, err := os.Pipe()
		l.check(err)
		defer reader.Close()
		defer writer.Close()
		size, err := unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1)
		l.check(err)
		cmd := l.command("lanternet", args...)
		cmd.Stdin, cmd.Stdout = strings.NewReader(strings.Join(numbers(size/100), "\n")+"\n"), writer
		l.check(cmd.Start())
		for held := 0; held < size-1000 && l.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			held, err = unix.IoctlGetInt(int(reader.Fd()), unix.TIOCINQ)
			l.check(err)
		}
		l.check(cmd.Process.Signal(syscall.SIGTERM))
		killer := time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() })
		if _ = cmd.Wait(); !killer.Stop() {
			l.Errorf("%s still ran a minute after SIGTERM", args[0])
		}
	}
	if l.letters() != 1 {
		l.Error("the letter that was never read is gone")
	}
}

// As after 2>&1, the command cannot even say why it ends.
func fullPipeForErrorsKeepsNoCommandFromEnding(l *live) {
	l.lanternet(0, "waiting", "send", "bob")
	for _, args := range [][]string{{"recv", "bob", "--timeout", "1s"}, {"recv", "bob", "--drain", "--timeout", "1s"}, {"gateway", "bob", "--listen", "127.0.0.1:0"}} {
		reader, writer, err := os.Pipe()
		l.check(err)
		defer reader.Close()
		defer writer.Close()
		size, err := unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1)
		l.check(err)
		_, err = writer.Write(make([]byte, size))
		l.check(err)
		cmd := l.command("lanternet", args...)
		cmd.Stdout, cmd.Stderr = writer, writer
		l.check(cmd.Start())
		if args[0] == "gateway" { // it has no timeout
			time.AfterFunc(2*time.Second, func() { _ = cmd.Process.Signal(os.Interrupt) })
		}
		killer := time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() })
		if _ = cmd.Wait(); !killer.Stop() {
			l.Errorf("%v still ran after a minute", args)
		}
	}
	if l.letters() != 1 {
		l.Error("the letter that was never read is gone")
	}
}

// A directory in the receipt's place stands for a disk that fails once the message has left.
func sendDoesNotFailWhatItDelivered(l *live) {
	obstacle := l.obstruct("receipt.json")
	code, said := l.attempt("invoice", nil, "send", "bob", "--receipt", "receipt.json")
	l.check(os.RemoveAll(obstacle))
	if arrived := l.letters(); arrived != 1 || code != exitPending && code != exitSaved {
		l.Errorf("%d messages have arrived, and send exited with %d: %s", arrived, code, said)
	}
	l.lanternet(0, "", "send", "--resume", "--receipt", "receipt.json")
	l.lanternet(0, "", "verify", "receipt.json", "--to", "bob")
}

func gatewayKeepsItsKeysAsASecondDevice(l *live) {
	out, _ := l.lanternet(0, "", "keygen", "bob")
	bob, err := client.ParseIdentity(strings.TrimSpace(out))
	l.check(err)
	g := l.gateway()
	g.outcome("order-1", bob, "once")
	g.kill()
	g.args = append(g.args, "--device", "2/2")
	g.start()
	status, _ := g.ask(http.MethodGet, "/v1/messages/order-1", "", "")
	if g.outcome("order-1", bob, "once"); status != http.StatusOK || l.letters() != 1 {
		l.Errorf("asking after the key gives %d, or posting it again has made a second message", status)
	}
	g.kill()
	l.check(os.RemoveAll(l.stateOf("me", "gateway")))
	g.start()
	if g.outcome("order-1", bob, "once"); l.letters() != 0 {
		l.Error("once its state is lost too, it sends the key again")
	}
}

// Two payments of the same amount wait at once.
func equalMessagesHaveReceiptsOfTheirOwn(l *live) {
	l.lanternet(0, "", "send", "bob", "first")
	restart := l.stop(l.members(secretIn("0"))[2:])
	for saved := 0; saved < 2; {
		switch code, said := l.attempt("pay 10", nil, "send", "bob", "--receipt", "never.json", "--timeout", "3s"); {
		case code == exitSaved:
			saved++
		case code != exitUnreachable || l.ctx.Err() != nil: // on a busy machine the time may be up before anything is signed
			l.Fatalf("send exited with %d: %s", code, said)
		}
	}
	restart()
	_, err := l.net.Settle(l.ctx, func(int, int) {})
	l.check(err)
	var messages []string
	for range 2 {
		name := l.lastOwed()
		l.lanternet(0, "", "send", "--resume", "--receipt", name)
		file, err := os.ReadFile(filepath.Join(l.dir, name))
		l.check(err)
		dossier, err := client.ParseDossier(file)
		l.check(err)
		messages = append(messages, dossier.Receipt.Message.Hash.String())
	}
	if len(slices.Compact(messages)) != 2 {
		l.Errorf("both receipts are for message %s", messages[0])
	}
}
