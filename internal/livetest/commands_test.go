package livetest

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The exit codes, as `lanternet --help` gives them.
const (
	exitUsage       = 2
	exitPending     = 3
	exitRefused     = 4
	exitInvalid     = 5
	exitUnreachable = 6
	exitSaved       = 8
)

// name makes an identity in a section, for the commands to use.
func (l *live) name(name, section string) *quorum.Secret {
	secret := secretIn(section)
	l.check(node.WriteKey(filepath.Join(l.dir, "lanternet", "identities", name, "identity.key"), secret))
	return secret
}

func commands(l *live) {
	l.name("me", "00")
	bob := client.IdentityOf(l.name("bob", "11")).String()
	carol, _ := l.lanternet(0, "", "keygen", "carol")
	if again, _ := l.lanternet(0, "", "keygen", "carol"); again != carol || !strings.HasPrefix(carol, "lnt1") {
		l.Fatalf("keygen printed %q, and then %q", carol, again)
	}

	out, _ := l.lanternet(0, "", "send", bob, "hello", "Bob", "--receipt", "receipt.json")
	l.contains(out, "message 1 delivered", "receipt verified")
	out, _ = l.lanternet(0, "", "trace", "bob")
	l.contains(out, "section 00", "section 11", "0 links attached, 0 bytes")
	out, _ = l.lanternet(0, "\x1b[2J", "send", "bob", "--raw", "--json")
	l.contains(out, `"stage":"delivered"`, `"number":3`)
	_, errs := l.lanternet(exitRefused, strings.Repeat("x", mail.MaxPayload+1), "send", "bob")
	l.contains(errs, "larger than 64 KiB", "hint:")
	l.lanternet(exitUsage, "", "send", bob[:len(bob)-1], "hello")
	l.lanternet(exitUsage, "", "send", "nobody", "hello")

	// Bob has been offline so far.
	out, _ = l.lanternet(0, "", "recv", "bob", "--count", "1", "--keep", "--json")
	l.contains(out, `"text":"hello Bob"`, `"encrypted":true`)
	for _, want := range []string{"me: hello Bob\n" + `me (not encrypted): "\x1b[2J"` + "\n", ""} {
		if out, _ = l.lanternet(0, "", "recv", "bob", "--drain"); out != want {
			l.Fatalf("recv printed %q, want %q", out, want)
		}
	}

	l.check(os.WriteFile(filepath.Join(l.dir, "said"), []byte("hello Bob"), 0o600))
	l.lanternet(0, "", "verify", "receipt.json", "--to", bob, "--payload", "said")
	out, _ = l.lanternet(0, "", "verify", "receipt.json")
	l.contains(out, "valid receipt", "recorded by", "stamp counts until")
	file, err := os.ReadFile(filepath.Join(l.dir, "receipt.json"))
	l.check(err)
	dossier, err := client.ParseDossier(file)
	l.check(err)
	dossier.Receipt.Message.Number++
	l.check(os.WriteFile(filepath.Join(l.dir, "forged.json"), dossier.File(), 0o600))
	l.lanternet(exitInvalid, "", "verify", "forged.json")

	out, _ = l.lanternet(0, "", "chain")
	if l.contains(out, "first", "split of"); strings.Count(out, "(newest)") != 4 {
		l.Fatalf("want four sections:\n%s", out)
	}
	out, _ = l.lanternet(0, "", "chain", "bob", "--dot")
	if l.contains(out, "digraph", "section 11", `[label="split"]`); strings.Contains(out, "section 0") {
		l.Fatalf("want Bob's section alone:\n%s", out)
	}
}

// killedSender kills `lanternet send` again and again in the middle of a stream,
// and has it go on from the first line that its journal does not hold.
func killedSender(l *live) {
	alice, bob, texts := l.name("me", "10"), l.name("bob", "01"), numbers(2000)
	journal := client.Config{Secret: alice, Dir: filepath.Join(l.dir, "lanternet", "identities", "me", fmt.Sprintf("send-%.8s", l.net.Network.ID))}
	saved, interrupted := 0, 0
	for saved < len(texts) {
		cmd := l.command("lanternet", "send", "bob", "--lines", "--accepted")
		stdin, _ := cmd.StdinPipe()
		stdout, _ := cmd.StdoutPipe()
		l.check(cmd.Start())
		_, err := io.WriteString(stdin, strings.Join(texts[saved:min(saved+400, len(texts))], "\n")+"\n")
		l.check(err)
		_, err = bufio.NewReader(stdout).ReadString('\n')
		l.check(err)
		l.check(cmd.Process.Kill())
		_ = cmd.Wait()
		c := l.open(journal)
		saved, interrupted = int(c.Sent(client.IdentityOf(bob))), interrupted+len(c.Pending())
		l.check(c.Close())
	}
	if interrupted == 0 {
		l.Error("no kill found a message on its way")
	}
	l.lanternet(0, "", "send", "--resume")
	l.holds(bob, texts...)
}

// sectionDown takes the quorum from the recipient's section and then from the
// sender's. The commands must say how far each message came, and lose none.
func sectionDown(l *live) {
	alice, bob := l.name("me", "01"), l.name("bob", "10")
	senders, recipients := l.members(alice), l.members(bob)
	l.lanternet(0, "", "send", "bob", "1")

	restartRecipients := l.stop(recipients[:3])
	out, errs := l.lanternet(exitUnreachable, "", "recv", "bob", "--drain", "--keep")
	l.contains(errs, "too few members")
	if out != "me (no quorum: it may be a repeat, or out of order): 1\n" {
		l.Errorf("four members of seven served:\n%s", out)
	}
	l.lanternet(0, "", "send", "bob", "2", "--accepted")
	_, errs = l.lanternet(exitPending, "", "send", "--resume", "--timeout", "10s")
	l.contains(errs, "accepted, but has no receipt", "--resume", "the recipient's section has no quorum: 4 of 7 up, 5 needed")
	_, errs = l.lanternet(exitSaved, "", "send", "bob", "3", "--timeout", "2s") // its stream waits for that receipt
	l.contains(errs, "saved, but not accepted", "the recipient's section has no quorum")

	restartSenders := l.stop(senders[:3])
	l.lanternet(exitSaved, "", "send", "bob", "4", "--timeout", "5s")
	restartSenders()
	restartRecipients()
	l.lanternet(0, "", "send", "--resume")
	l.holds(bob, "1", "2", "3", "4")

	l.net.Close()
	l.lanternet(exitUnreachable, "", "send", "bob", "5")
	if _, errs = l.lanternet(exitUnreachable, "", "send", "--resume"); strings.Contains(errs, "from before") {
		l.Errorf("a message was kept, though no node was reached:\n%s", errs)
	}
}

func examples(l *live) {
	ann, annSays := l.chat()
	identity := strings.TrimPrefix(l.hear(ann, "you are "), "you are ")
	ben, benSays := l.chat(identity)
	fmt.Fprintln(benSays, "hi Ann")
	l.hear(ann, `"hi Ann"`)
	fmt.Fprintln(annSays, "hi Ben")
	l.hear(ben, `"hi Ben"`)
	l.hear(ann, "(line 1 delivered)")

	for _, tool := range []string{"bash", "curl", "jq", "openssl", "xxd", "base32"} {
		if _, err := exec.LookPath(tool); err != nil {
			l.Skipf("the curl recipe needs %s", tool)
		}
	}
	bob := secretIn("10")
	script := exec.CommandContext(l.ctx, "../../examples/curl/send.sh", l.net.Nodes()[0].API, client.IdentityOf(bob).String(), strings.Repeat("curl ", 40))
	out, err := script.CombinedOutput()
	lines := bytes.Split(bytes.TrimSpace(out), []byte("\n"))
	var last struct{ Delivered struct{ Number string } }
	if err != nil || json.Unmarshal(lines[len(lines)-1], &last) != nil || last.Delivered.Number != "1" {
		l.Fatalf("%v\n%s", err, out)
	}
	l.holds(bob, strings.Repeat("curl ", 40))
}

func (l *live) chat(args ...string) (*bufio.Scanner, io.Writer) {
	cmd := l.command("chat", append([]string{"-network", l.net.NetworkFile(), "-dir", l.TempDir()}, args...)...)
	stdin, _ := cmd.StdinPipe()
	stdout, _ := cmd.StdoutPipe()
	l.check(cmd.Start())
	l.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return bufio.NewScanner(stdout), stdin
}

func (l *live) hear(lines *bufio.Scanner, want string) string {
	l.Helper()
	for lines.Scan() {
		if strings.Contains(lines.Text(), want) {
			return lines.Text()
		}
	}
	l.Fatalf("the output ended without %q", want)
	return ""
}

func secondDevice(l *live) {
	l.name("me", "00")
	l.check(node.WriteKey(filepath.Join(l.dir, "lanternet", "identities", "laptop", "identity.key"), l.name("phone", "11")))
	l.lanternet(0, "", "send", "phone", "1")
	l.lanternet(0, "", "send", "phone", "2")
	l.lanternet(0, "", "recv", "phone", "--count", "2")
	l.lanternet(0, "", "send", "phone", "3")
	// The acknowledgement takes a moment to reach every member.
	told := regexp.MustCompile(`"number":[1-3],"missed":2,`) // by how many of the sends have opened a stream
	for out, errs := "", ""; !told.MatchString(out) || !strings.Contains(errs, "missed 2 messages from me"); {
		out, errs = l.lanternet(0, "", "recv", "laptop", "--count", "1", "--keep", "--json")
	}
}

// No later letter comes to tell of it.
func missedInSilence(l *live) {
	l.name("me", "00")
	l.check(node.WriteKey(filepath.Join(l.dir, "lanternet", "identities", "laptop", "identity.key"), l.name("phone", "11")))
	l.lanternet(0, "1\n2\n", "send", "phone", "--lines")
	for errs := "acknowledgements"; strings.Contains(errs, "acknowledgements"); { // until they are flushed
		_, errs = l.lanternet(0, "", "recv", "phone", "--drain")
	}
	l.takeStep(l.drains(2, "", "laptop"), 0)
	for i, reader := range []string{"phone", "laptop", "laptop"} {
		if _, errs := l.lanternet(0, "", "recv", reader, "--drain"); strings.Contains(errs, "never came here, 2 messages in all") != (i == 1) {
			l.Errorf("reading %d is told %q", i, errs)
		}
	}
}
