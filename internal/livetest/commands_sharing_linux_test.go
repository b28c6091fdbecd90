package livetest

import (
	"bufio"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

func stuckMessageNamesItsRecipient(l *live) {
	anna, _ := l.lanternet(0, "", "keygen", "anna")
	l.lanternet(0, "", "keygen")
	l.contains(l.refusedBy("anna"), " to anna is saved, but not accepted")
	l.check(os.RemoveAll(filepath.Join(l.dir, "lanternet", "identities", "anna"))) // as if she were elsewhere
	for _, command := range []string{"send --resume --json", "trace"} {
		_, said := l.attempt("", nil, append(strings.Fields(command), "--timeout", "3s")...)
		l.contains(said, " to "+strings.TrimSpace(anna))
	}
}

func timeoutOfZeroIsNoLimit(l *live) {
	l.lanternet(0, "", "send", "bob", "hello", "--timeout", "0")
	l.lanternet(0, "", "mailbox", "bob", "--timeout", "0s")
}

func idleSendHoldsUpNoOther(l *live) {
	idle := l.command("lanternet", "send", "bob", "--lines")
	input, _ := idle.StdinPipe()
	output, _ := idle.StdoutPipe()
	l.check(idle.Start())
	results := bufio.NewScanner(output)
	for _, line := range []string{"a", "b"} {
		_, err := io.WriteString(input, line+"\n")
		l.check(err)
		l.hear(results, "delivered")
		l.lanternet(0, "", "send", "bob", "after "+line)
	}
	l.check(input.Close())
	l.check(idle.Wait())
	if got, _ := l.lanternet(0, "", "recv", "bob", "--drain", "--bare"); got != "aafter abafter b" {
		l.Errorf("bob reads %q", got)
	}
}

func rootLeavesAllToTheOwner(l *live) {
	const owner = 4242
	walk := func(visit func(path string, user uint32)) {
		l.check(filepath.Walk(l.dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				visit(path, info.Sys().(*syscall.Stat_t).Uid)
			}
			return err
		}))
	}
	l.writeFile("large.bin", strings.Repeat("x", 100_000))
	if os.Chown(l.dir, owner, owner) != nil {
		l.Skip("only root can give files away")
	}
	walk(func(path string, _ uint32) { l.check(os.Chown(path, owner, owner)) })
	for _, command := range []string{
		"send bob --file large.bin --receipt new.json", "send bob --lines", "recv bob --drain",
		"mailbox bob --discard me", "network init other --dir node --endpoint 127.0.0.1:7420 --trial",
	} {
		l.lanternet(0, "line\n", strings.Fields(command)...)
	}
	walk(func(path string, user uint32) {
		if (user == owner) == (filepath.Base(path) == "offline.key") {
			l.Errorf("%s belongs to user %d", path, user)
		}
	})
}
