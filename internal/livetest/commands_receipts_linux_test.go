package livetest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

func (l *live) writeFile(name, content string) {
	l.check(os.WriteFile(filepath.Join(l.dir, name), []byte(content), 0o600))
}

// obstruct puts a directory that is not empty in a file's place, and returns its path.
func (l *live) obstruct(name string) string {
	obstacle := filepath.Join(l.dir, name)
	l.check(os.MkdirAll(filepath.Join(obstacle, "entry"), 0o700))
	return obstacle
}

// owe has a message delivered, and leaves its receipt unwritten.
func (l *live) owe(to, text, receipt string) {
	obstacle := l.obstruct(receipt)
	if code, said := l.attempt(text, nil, "send", to, "--receipt", receipt); code != exitPending && code != exitSaved {
		l.Fatalf("send exited with %d: %s", code, said)
	}
	l.check(os.RemoveAll(obstacle))
	l.lanternet(0, "", "send", "--resume")
	l.writeFile(text, text)
}

// refusedBy leaves a saved message that its recipient refuses, and returns what send has said of it.
func (l *live) refusedBy(name string, flags ...string) string {
	l.lanternet(0, "", append([]string{"mailbox", name, "--block", "me"}, flags...)...)
	for ; ; l.check(l.ctx.Err()) {
		if code, said := l.attempt("", nil, append([]string{"send", name, "no", "--timeout", "3s"}, flags...)...); code == exitSaved {
			return said
		}
	}
}

// lastOwed returns the file of the newest receipt that is waiting, which a resume for any other file names.
func (l *live) lastOwed() string {
	_, said := l.lanternet(1, "", "send", "--resume", "--receipt", "never-sent.json")
	named := regexp.MustCompile("--receipt (.*)`").FindAllStringSubmatch(said, -1)
	return filepath.Base(named[len(named)-1][1])
}

// Each recipient in turn refuses, while the other has a backlog of several windows.
func refusalHoldsUpNoOtherMailOfAResume(l *live) {
	const backlog = 4 * mail.Window
	me := l.name("me", "0")
	for _, names := range [][2]string{{"anna", "bob"}, {"bob", "anna"}} {
		l.refusedBy(names[0])
		to, err := client.ParseIdentity(l.word("keygen", names[1]))
		l.check(err)
		c, err := client.Open(client.Config{Network: l.net.Network, Secret: me, Dir: l.stateOf("me", "send"), Hold: true})
		l.check(err)
		for range backlog {
			_, err := c.Queue(l.ctx, to, []byte("saved"))
			l.check(err)
		}
		l.check(c.Close())
		if out, _ := l.lanternet(exitSaved, "", "send", "--resume"); strings.Count(out, "delivered in") != backlog {
			l.Errorf("%d of %d messages were delivered", strings.Count(out, "delivered in"), backlog)
		}
		l.check(os.RemoveAll(l.stateOf("me", "send")))
		l.lanternet(0, "", "mailbox", names[0], "--reset", "me")
		for code := exitSaved; code != 0; l.check(l.ctx.Err()) { // the refusal outlasts the reset for a moment
			code, _ = l.attempt("", nil, "send", names[0], "again")
		}
	}
}

func receiptsGoToTheirOwnFiles(l *live) {
	l.lanternet(0, "", "keygen", "me", "carl")
	l.owe("anna", "first", "anna.json")
	l.owe("bob", "second", "bob.json")
	l.lanternet(1, "", "send", "--resume", "--receipt", "never-sent.json")
	l.owe("bob", "third", "bob.json")

	l.lanternet(0, "", "send", "--resume", "--receipt", "bob.json")
	l.lanternet(1, "", "send", "--resume", "--receipt", "bob.json")
	earlier := l.lastOwed()
	l.lanternet(0, "", "send", "--resume", "--receipt", earlier)
	l.lanternet(0, "", "verify", "bob.json", "--to", "bob", "--payload", "third")
	l.lanternet(0, "", "verify", earlier, "--to", "bob", "--payload", "second")

	l.refusedBy("carl")
	l.attempt("", nil, "send", "--resume", "--receipt", "anna.json", "--timeout", "15s")
	l.lanternet(0, "", "verify", "anna.json", "--to", "anna", "--payload", "first")
}

func receiptDoesNotReplaceItsContent(l *live) {
	l.writeFile("invoice", "the only copy")
	l.check(os.Symlink("invoice", filepath.Join(l.dir, "link")))
	l.lanternet(2, "", "send", "bob", "--file", "invoice", "--receipt", "invoice")
	l.lanternet(2, "", "send", "bob", "--file", "invoice", "--receipt", "link")
	fromInvoice := []string{"sh", "-c", `exec "$@" <invoice`, "sh"}
	if code, said := l.attempt("", fromInvoice, "send", "bob", "--receipt", "invoice"); code != 2 || l.letters() != 0 {
		l.Errorf("send exited with %d, or sent something: %s", code, said)
	}
}

func contentLikeAnEnvelopeHasAReceipt(l *live) {
	for _, size := range []int{100, mail.MaxSingle, mail.MaxSingle + 1, client.MaxPlaintext} {
		content := ("\x00lanternet/envelope\x00" + strings.Repeat("x", size))[:size]
		l.writeFile("content", content)
		l.lanternet(0, content, "send", "bob", "--receipt", "r.json")
		l.lanternet(0, "", "verify", "r.json", "--to", "bob", "--payload", "content")
	}
}

func printedCommandsWork(l *live) {
	const keys = "--identities=Bob's $keys"
	runPrinted := func(said string) (code int, output string) {
		line := regexp.MustCompile("hint: .*`lanternet (.*)`").FindStringSubmatch(said)
		if line == nil {
			l.Fatalf("no command is printed: %s", said)
		}
		return l.attempt("", []string{"sh", "-c", `exec "$@" ` + line[1], "sh"})
	}
	l.lanternet(0, "", "keygen", "me", "bob", keys)
	said := l.refusedBy("bob", keys)
	l.lanternet(0, "", "mailbox", "bob", "--reset", "me", keys)
	for code := exitSaved; code != 0; l.check(l.ctx.Err()) { // the refusal outlasts the reset for a moment
		code, said = runPrinted(said)
	}
	l.contains(said, "delivered")

	for said = ""; !strings.Contains(said, "lanternet await"); l.check(l.ctx.Err()) {
		_, said = l.attempt("", nil, "send", "bob", "sign", "--confirm", "--receipt", "my r.json", "--timeout", "3s", keys)
	}
	l.lanternet(0, "", "recv", "bob", "--drain", "--confirm-all", keys)
	l.lanternet(0, "", "recv", "--count", "1", keys)
	for range 2 { // a wait consumes nothing
		_, out := runPrinted(said)
		l.contains(out, "confirmed by")
	}
}

func acceptedFileHasItsID(l *live) {
	l.randomFile("file", 2*mail.MaxSingle)
	var sent struct{ Hash string }
	var read struct{ ID string }
	l.check(json.Unmarshal([]byte(l.word("send", "bob", "--file", "file", "--accepted", "--json")), &sent))
	l.check(json.Unmarshal([]byte(l.word("recv", "bob", "--count", "1", "--json")), &read))
	if sent.Hash != read.ID {
		l.Errorf("it was sent as %s, and read as %s", sent.Hash, read.ID)
	}
}

func sentLinesAreNotCalledRefused(l *live) {
	tooLong := strings.Repeat("x", 70_000) + "\n"
	l.lanternet(4, tooLong, "send", "bob", "--lines")
	l.lanternet(1, "one\n"+tooLong, "send", "bob", "--lines")
}

func stampGoesOnPastABadFile(l *live) {
	l.lanternet(0, "", "send", "bob", "hello", "--receipt", "r.json")
	l.asVersion2("r.json", "bare.json")
	l.writeFile("bad.json", "{}")
	l.lanternet(5, "", "stamp", "bad.json", "bare.json")
	l.contains(l.word("verify", "bare.json"), "recorded by")
}
