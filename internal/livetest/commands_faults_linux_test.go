package livetest

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The limit on the size of files stands for a full disk.
func sendSaysSavedOnlyIfItIs(l *live) {
	l.name("me", "00")
	bob, text := l.name("bob", "11"), strings.Repeat("x", 60000)
	l.lanternet(0, "", "send", "bob", "first")
	state, err := os.Stat(filepath.Join(l.stateOf("me", "send"), "client.db"))
	l.check(err)
	code, output := l.attempt(text, []string{"prlimit", fmt.Sprint("--fsize=", state.Size())}, "send", "bob")
	l.lanternet(0, "", "send", "--resume")
	arrived := slices.Contains(l.drain(bob), text)
	if kept := code == 0 || code == exitPending || code == exitSaved; kept != arrived {
		l.Errorf("send exited with %d, and after --resume the message has arrived: %v\n%s", code, arrived, output)
	}
}

// Exit codes 3 and 8 say that nothing must be sent again, and that --resume will do the rest.
func sendSaysWhichLinesItHasNotTaken(l *live) {
	l.name("me", "00")
	bob, texts := l.name("bob", "01"), numbers(5000)
	restart := l.stop(l.members(bob)[:3])
	code, output := l.attempt(strings.Join(texts, "\n")+"\n", nil, "send", "bob", "--lines", "--timeout", "5s")
	restart()
	l.lanternet(0, "", "send", "--resume")
	_, err := l.net.Settle(l.ctx, func(int, int) {})
	l.check(err)
	arrived := len(l.drain(bob))
	if arrived < len(texts) && (code == exitPending || code == exitSaved || !strings.Contains(output, fmt.Sprint(arrived))) {
		l.Errorf("send exited with %d and --resume with 0, but %d of %d lines have arrived:\n%s", code, arrived, len(texts), output)
	}
}

func sendStartsAgainAfterAFullDisk(l *live) {
	l.name("me", "00")
	l.name("bob", "11")
	l.attempt("", []string{"prlimit", "--fsize=8192"}, "send", "bob", "lost")
	if code, output := l.attempt("", nil, "send", "bob", "hello"); code != 0 {
		l.Errorf("with room on the disk again, send exited with %d: %.200s", code, output)
	}
}

// The network drops a letter once it is acknowledged, so the file is then its only copy.
func recvSyncsBeforeItAcknowledges(l *live) {
	l.name("me", "00")
	l.name("bob", "11")
	l.lanternet(0, "", "send", "bob", "the only copy")
	under := tracingPaths("-e", "trace=write,fsync,fdatasync", "-o", "calls", "sh", "-c", `exec "$0" "$@" > letter.txt`)
	if code, output := l.attempt("", under, "recv", "bob", "--count", "1", "--bare"); code != 0 {
		l.Fatal(output)
	}
	calls, err := os.ReadFile(filepath.Join(l.dir, "calls"))
	l.check(err)
	_, after, written := strings.Cut(string(calls), `letter.txt>, "the only copy"`)
	before, _, acknowledged := strings.Cut(after, "client.db>")
	if !written || !acknowledged || !strings.Contains(before, "letter.txt>") {
		l.Errorf("written: %v, acknowledged: %v, and the file was not synced in between", written, acknowledged)
	}
}

// The shell's read takes exactly one line. The reader ends only when recv has, or has had ample time to.
func recvLeavesWhatAPipeHolds(l *live) {
	l.name("me", "00")
	bob := l.name("bob", "11")
	l.lanternet(0, strings.Join(numbers(100), "\n")+"\n", "send", "bob", "--lines")
	l.attempt("", []string{"sh", "-c", `("$0" "$@"; touch ended) | (read -r line; for i in $(seq 50); do [ -e ended ] || sleep 0.1; done)`}, "recv", "bob", "--drain")
	time.Sleep(time.Second)
	if left := len(l.drain(bob)); left < 99 {
		l.Errorf("one letter of 100 was taken from the pipe, and %d are left in the mailbox", left)
	}
}

func recvShowsAnEmptyMessage(l *live) {
	l.name("me", "00")
	l.name("bob", "11")
	for _, flag := range []string{"--raw=false", "--raw"} { // the first is the control
		for _, text := range []string{"one", "", "three"} {
			l.lanternet(0, text, "send", "bob", flag)
		}
		l.lanternet(0, "", "trace", "bob")
		out, said := l.lanternet(0, "", "recv", "bob", "--drain", "--json")
		if !strings.Contains(said, "passing over a probe") {
			l.Errorf("recv has acknowledged a probe without a word: %s", said)
		}
		if strings.Count(out, "\n") != 3 {
			l.Errorf("with %s three messages were delivered, and recv acknowledged all after printing:\n%s", flag, out)
		}
	}
}

// A receipt cannot be had again once the client has forgotten its message. So a command that cannot write it must send nothing, or keep it.
func receiptOutlastsAFailureToWriteIt(l *live) {
	l.name("me", "00")
	bob := l.name("bob", "11")
	code, said := l.attempt("", nil, "send", "bob", "invoice", "--receipt", "/proc/receipt.json")
	if len(l.drain(bob)) == 0 {
		return
	}
	if again, why := l.attempt("", nil, "send", "--resume", "--receipt", "receipt.json"); again != 0 {
		l.Errorf("the message was delivered, send exited with %d, and no command gives its receipt:\n%s%s", code, said, why)
	}
}

// Node's child_process gives a child a socket where other parents give it a pipe.
func TestRecvLeavesWhatTheReaderOfASocketHasNotTaken(t *testing.T) {
	t.Parallel()
	l := fourNodesUnderLimit(t, 4096)
	l.lanternet(0, "", "keygen", "bob")
	l.lanternet(0, strings.Repeat("a letter\n", 100), "send", "bob", "--lines")
	syscall.ForkLock.RLock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	l.check(err)
	syscall.CloseOnExec(ends[0])
	syscall.CloseOnExec(ends[1])
	syscall.ForkLock.RUnlock()
	parent, child := os.NewFile(uintptr(ends[0]), "parent"), os.NewFile(uintptr(ends[1]), "child")
	recv := l.command("lanternet", "recv", "bob", "--drain", "--json")
	recv.Stdout = child
	l.check(recv.Start())
	l.check(child.Close())
	_, err = bufio.NewReaderSize(parent, 16).ReadString('\n')
	l.check(err)
	time.Sleep(5 * time.Second)
	l.check(parent.Close())
	_ = recv.Wait()
	if left, _ := l.lanternet(0, "", "recv", "bob", "--drain", "--json"); strings.Count(left, "\n") < 99 {
		t.Errorf("one letter of 100 was taken from the socket, and %d are left in the mailbox", strings.Count(left, "\n"))
	}
}

// The receipt comes only after the command has given up, and a send that does not ask for one takes it.
func receiptOutlastsATimeout(l *live) {
	l.name("me", "00")
	bob := l.name("bob", "01")
	l.check(os.WriteFile(filepath.Join(l.dir, "invoice"), []byte("invoice"), 0o600))
	restart := l.stop(l.members(bob)[:3])
	code, said := exitUnreachable, ""
	for code == exitUnreachable { // on a busy machine the time may be up before anything is signed
		code, said = l.attempt("invoice", nil, "send", "bob", "--receipt", "receipt.json", "--timeout", "5s")
	}
	restart()
	_, err := l.net.Settle(l.ctx, func(int, int) {})
	l.check(err)
	if code != exitPending && code != exitSaved {
		l.Fatalf("send exited with %d: %s", code, said)
	}
	_, said = l.lanternet(0, "", "send", "bob", "later")
	l.contains(said, "1 receipt from before must be written")
	l.lanternet(0, "", "send", "--resume", "--receipt", "receipt.json")
	l.lanternet(0, "", "verify", "receipt.json", "--to", "bob", "--payload", "invoice")
	l.lanternet(1, "", "send", "--resume", "--receipt", "another.json")
}

// Each sync of the client's file fails in turn. A commit whose last sync fails is in the file all the same.
func sendIsTruthfulWhicheverSyncFails(l *live) {
	l.name("me", "00")
	bob := l.name("bob", "11")
	l.lanternet(0, "", "send", "bob", "first")
	for failing := range 8 {
		text := fmt.Sprint("sync ", failing)
		under := []string{"strace", "-f", "-o", "calls", "-e", "trace=fdatasync", "-e", fmt.Sprintf("inject=fdatasync:error=EIO:when=%d", failing%4+1)}
		code, said := l.attempt("", under, "send", "bob", text)
		l.lanternet(0, "", "send", "--resume")
		kept := code == 0 || code == exitPending || code == exitSaved
		if arrived := slices.Contains(l.drain(bob), text); kept != arrived && !strings.Contains(said, "may or may not be saved") {
			l.Errorf("send exited with %d, and after --resume the message has arrived: %v\n%s", code, arrived, said)
		}
	}
}

func verifyRefusesAnEmptyClaim(l *live) {
	l.name("me", "00")
	l.name("bob", "11")
	l.lanternet(0, "", "send", "bob", "hello", "--receipt", "receipt.json")
	l.lanternet(2, "", "verify", "receipt.json", "--to", "")
	l.lanternet(2, "", "verify", "receipt.json", "--to", "bob", "--payload", "")
}

func keygenEndsAtADanglingLink(l *live) {
	dir := filepath.Join(l.dir, "lanternet", "identities", "me")
	l.check(errors.Join(os.MkdirAll(dir, 0o700), os.Symlink("nowhere", filepath.Join(dir, "identity.key"))))
	l.lanternet(1, "", "keygen")
}
