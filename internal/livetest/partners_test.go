package livetest

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// partners names so many new identities, and lists them in the file "partners".
func (l *live) partners(count int) (secrets []*quorum.Secret) {
	var list []byte
	for i := range count {
		secrets = append(secrets, quorum.GenerateSecret())
		list = fmt.Appendf(list, "p%d,%v\r\n", i, client.IdentityOf(secrets[i]))
	}
	l.check(os.WriteFile(filepath.Join(l.dir, "partners"), list, 0o600))
	l.lanternet(0, "", "name", "--import", "partners")
	return secrets
}

func (l *live) allHave(secrets []*quorum.Secret, want ...string) {
	l.Helper()
	for i, secret := range secrets {
		if got := l.drain(secret); !slices.Equal(got, want) {
			l.Errorf("partner %d has %d messages: %.20q", i, len(got), got)
		}
	}
}

func TestPartners(t *testing.T) {
	t.Parallel()
	shared := fourNodesUnderLimit(t, 4096)
	for name, test := range map[string]func(*live){
		"AreShownByName": partnersAreShownByName, "GetAFileOnceThroughKills": partnersGetAFileOnceThroughKills,
		"GetNothingTwiceFromABackup": partnersGetNothingTwiceFromABackup,
		"AreNotHeldUpByOne":          partnersAreNotHeldUpByOne, "GetNothingFromABadCommand": partnersGetNothingFromABadCommand,
		"GetWhatTheReleaseHasSaved": partnersGetWhatTheReleaseHasSaved, "KeepEachMonthsReceipts": partnersKeepEachMonthsReceipts,
	} {
		t.Run(name, func(t *testing.T) {
			test(&live{T: t, bin: shared.bin, ctx: shared.ctx, dir: t.TempDir(), net: shared.net})
		})
	}
}

func partnersAreShownByName(l *live) {
	secrets, own := l.partners(2), l.name("me", "0")
	told, _ := l.lanternet(0, "", "send", "--to", "p0,p1", "--to", "p0", "--receipts", "proofs", "closed", "today")
	if told != "p0: delivered\np1: delivered\n" {
		l.Errorf("send says %q", told)
	}
	l.allHave(secrets, "closed today")
	l.lanternet(2, "", "send", "--to", "p0", "--receipts", "proofs", "again")
	verified, _ := l.lanternet(0, "", "verify", "proofs/p1.json")
	l.contains(verified, "from     me lnt1", "which is that of p1", "recorded by")
	l.lanternet(5, "", "verify", "proofs/p1.json", "--to", "p0")
	sent, _ := l.lanternet(0, "", "sent", "--to", "p1")
	l.contains(sent, " p1 ", "delivered")

	sending, err := l.open(client.Config{Secret: secrets[1]}).Send(l.ctx, client.IdentityOf(own), []byte("thanks"))
	l.check(err)
	_, err = sending.Delivered(l.ctx)
	l.check(err)
	box, _ := l.lanternet(0, "", "mailbox", "--allow", "p0")
	l.contains(box, "p1: 1 message", "p0 is allowed")
	read, _ := l.lanternet(0, "", "recv", "--drain")
	l.contains(read, "p1: thanks")
}

func (l *live) sendState() string {
	states, _ := filepath.Glob(filepath.Join(l.dir, "*", "*", "me", "send-*"))
	return append(states, filepath.Join(l.dir, "none"))[0]
}

// killOnceSaved kills a send to many as soon as it has saved its messages. Its output is full, so it cannot end first.
func (l *live) killOnceSaved(args ...string) {
	reader, full, err := os.Pipe()
	l.check(err)
	defer func() { _, _ = reader.Close(), full.Close() }()
	l.check(full.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
	for _, size := range []int{1 << 20, 1} {
		for written := size; written == size; {
			written, _ = full.Write(make([]byte, size))
		}
	}
	send, copied := l.command("lanternet", args...), l.TempDir()
	send.Stdout = full
	l.check(send.Start())
	defer func() { _, _ = send.Process.Kill(), send.Wait() }()
	for {
		l.check(l.ctx.Err())
		state, _ := os.ReadFile(filepath.Join(l.sendState(), "client.db")) // until it is there and whole, no record is listed
		l.check(os.WriteFile(filepath.Join(copied, "client.db"), state, 0o600))
		if page, _ := client.ListRecords(copied, client.Query{Limit: 1}); len(page.Records) > 0 && page.Records[0].Key != "" {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// saveAsReleased leaves a message to many as release 16816792 does before any recipient's turn.
// It returns the place, and how the keys of its records start.
func (l *live) saveAsReleased(secrets []*quorum.Secret, proofs, content string) (place quorum.Hash, keys string) {
	place = l.open(client.Config{}).Records.NewPlace()
	fields := map[string]any{
		"format": 1, "size": len(content), "digest": quorum.Hash(sha256.Sum256([]byte(content))),
		"place": place,
	}
	var to, receipts []string
	for i, secret := range secrets {
		to, receipts = append(to, client.IdentityOf(secret).String()), append(receipts, filepath.Join(proofs, fmt.Sprintf("p%d.json", i)))
	}
	if fields["to"], fields["receipts"] = to, receipts; len(content) > client.MaxPlaintext {
		fields["envelope"] = mail.Envelope{Name: "prices", Sent: chain.Millis(time.Now())}
	}
	text, err := json.Marshal(fields)
	dir := filepath.Join(l.sendState(), "mailings", "1799570400-"+rand.Text())
	l.check(errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "content"), []byte(content), 0o600),
		os.WriteFile(filepath.Join(dir, "mailing.json"), text, 0o600)))
	return place, "mailing:" + filepath.Base(dir) + ":"
}

// The backup is made once the message is saved, by this build or by the release. More is sent before it is put back.
func partnersGetNothingTwiceFromABackup(l *live) {
	secrets, file := l.partners(8), strings.Repeat("price\n", 20_000)
	l.check(os.WriteFile(filepath.Join(l.dir, "prices"), []byte(file), 0o600))
	l.lanternet(0, "", "send", "--to-list", "partners", "hello")
	state := l.sendState()
	for _, save := range []func(proofs string){
		func(proofs string) { l.killOnceSaved("send", "--to-list", "partners", "--receipts", proofs, "notice") },
		func(proofs string) {
			l.killOnceSaved("send", "--to-list", "partners", "--receipts", proofs, "--file", "prices")
		},
		func(proofs string) { l.saveAsReleased(secrets, proofs, "notice") },
		func(proofs string) { l.saveAsReleased(secrets, proofs, file) },
	} {
		backup, proofs := l.TempDir(), l.TempDir()
		save(proofs)
		l.check(os.CopyFS(backup, os.DirFS(state)))
		first, _ := l.lanternet(0, "", "send", "--resume", "--json")
		l.lanternet(0, "", "send", "p0", "more")
		l.check(errors.Join(os.RemoveAll(state), os.RemoveAll(proofs), os.Rename(backup, state)))
		if again, _ := l.lanternet(0, "", "send", "--resume", "--json"); again != first || first == "" {
			l.Errorf("the original says %s, and its backup %s", first, again)
		}
		l.lanternet(0, "", "verify", filepath.Join(proofs, "p0.json"), "--to", "p0")
	}
	l.allHave(secrets[:1], "hello", "notice", "more", file, "more", "notice", "more", file, "more")
	l.allHave(secrets[1:], "hello", "notice", file, "notice", file)
}

// One recipient has had its turn. The release's message is listed, and keeps its place before a correction.
// Then a backup brings its directory back.
func partnersGetWhatTheReleaseHasSaved(l *live) {
	own, secrets, stale, proofs := l.name("me", "0"), l.partners(3), l.TempDir(), l.TempDir()
	l.lanternet(0, "", "send", "p0", "hello")
	place, keys := l.saveAsReleased(secrets, proofs, "closed")
	released, first := l.open(client.Config{Secret: own, Dir: l.sendState(), Hold: true}), client.IdentityOf(secrets[0])
	_, err := released.Records.QueueAt(l.ctx, keys+first.String(), place, first, mail.Envelope{}, strings.NewReader("closed"))
	l.check(errors.Join(err, released.Close()))
	mailings := filepath.Join(l.sendState(), "mailings")
	l.check(os.CopyFS(stale, os.DirFS(mailings)))
	listed, _ := l.lanternet(0, "", "sent", "--state", "pending")
	l.contains(listed, " p0 ", " p1 ", " p2 ")
	l.lanternet(0, "", "send", "p2", "open")
	l.lanternet(0, "", "send", "--resume")
	l.lanternet(0, "", "verify", filepath.Join(proofs, "p0.json"), "--to", "p0")
	l.check(os.CopyFS(mailings, os.DirFS(stale)))
	l.lanternet(0, "", "send", "--resume")
	l.allHave(secrets[:1], "hello", "closed")
	l.allHave(secrets[1:2], "closed")
	l.allHave(secrets[2:], "closed", "open")
}

// January's file is stuck for one partner. Its receipts are archived, and February's take their names.
func partnersKeepEachMonthsReceipts(l *live) {
	secrets, own := l.partners(2), l.name("me", "0")
	blocker := l.open(client.Config{Secret: secrets[0]})
	l.check(blocker.Block(l.ctx, client.IdentityOf(own)))
	l.lanternet(0, "", "send", "p0", "first") // whose receipt tells the sender's section of the block
	l.lanternet(8, "", "send", "p0", "december", "--receipt", "proofs/p0.json")
	for _, month := range []string{"january", "february"} {
		l.check(os.RemoveAll(filepath.Join(l.dir, "proofs")))
		l.check(os.WriteFile(filepath.Join(l.dir, month), bytes.Repeat([]byte(month), 20_000), 0o600))
		told, _ := l.lanternet(8, "", "send", "--to-list", "partners", "--receipts", "proofs", "--file", month)
		l.contains(told, "p0: saved", "p1: delivered")
	}
	l.check(blocker.Reset(l.ctx, client.IdentityOf(own)))
	for l.command("lanternet", "send", "--resume").Run() != nil {
		l.check(l.ctx.Err())
	}
	l.lanternet(1, "", "send", "--resume", "--receipt", "proofs/p0.json") // December's has another name now
	for _, name := range []string{"p0", "p1"} {
		l.lanternet(0, "", "verify", "proofs/"+name+".json", "--to", name, "--payload", "february")
	}
	late, _ := filepath.Glob(filepath.Join(l.dir, "proofs", "*.json.*"))
	if len(late) != 1 {
		l.Fatalf("January's receipts are %q", late)
	}
	l.lanternet(0, "", "verify", late[0], "--to", "p0", "--payload", "january")
	l.allHave(secrets[:1], "first", "december", strings.Repeat("january", 20_000), strings.Repeat("february", 20_000))
}

// Each run is killed later than the one before, until one ends by itself.
func partnersGetAFileOnceThroughKills(l *live) {
	secrets, file := l.partners(12), bytes.Repeat([]byte("price\n"), 20_000)
	l.check(os.WriteFile(filepath.Join(l.dir, "prices"), file, 0o600))
	l.name("me", "0")
	send := []string{"send", "--to-list", "partners", "--file", "prices", "--receipts", "proofs"}
	l.killOnceSaved(send...)
	_, refusal := l.lanternet(8, "", send...)
	l.contains(refusal, "has saved this very message")
	l.check(os.WriteFile(filepath.Join(l.dir, "prices"), []byte("changed"), 0o600))
	for life := 10 * time.Millisecond; ; life += life / 4 {
		l.check(l.ctx.Err())
		resume := l.command("lanternet", "send", "--resume")
		l.check(resume.Start())
		killer := time.AfterFunc(life, func() { _ = resume.Process.Kill() })
		if err := resume.Wait(); killer.Stop() {
			l.check(err)
			break
		}
	}
	l.allHave(secrets, string(file))
	l.check(os.WriteFile(filepath.Join(l.dir, "prices"), file, 0o600))
	for i := range secrets {
		l.lanternet(0, "", "verify", fmt.Sprintf("proofs/p%d.json", i), "--to", fmt.Sprint("p", i), "--payload", "prices")
	}
	if told, _ := l.lanternet(0, "", "send", "--resume"); told != "" {
		l.Errorf("a further resume says %q", told)
	}
}

func partnersAreNotHeldUpByOne(l *live) {
	secrets, own := l.partners(3), l.name("me", "0")
	blocker := l.open(client.Config{Secret: secrets[0]})
	l.check(blocker.Block(l.ctx, client.IdentityOf(own)))
	l.lanternet(0, "", "send", "p0", "first") // whose receipt tells the sender's section of the block
	told, complaint := l.lanternet(8, "", "send", "--to-list", "partners", "--receipts", "proofs", "--json", "notice")
	l.contains(complaint, "no receipt for 1 of 3 recipients: p0", "--resume")
	var stages []string
	for line := range strings.Lines(told) {
		var result struct{ Name, Stage string }
		l.check(json.Unmarshal([]byte(line), &result))
		stages = append(stages, result.Name+" "+result.Stage)
	}
	if !slices.Equal(stages, []string{"p0 saved", "p1 delivered", "p2 delivered"}) {
		l.Errorf("send says %q", stages)
	}
	_, warning := l.lanternet(0, "", "send", "p1", "--timeout", "1s", "later")
	l.contains(warning, "an earlier message to 3 recipients is unfinished")
	l.check(blocker.Reset(l.ctx, client.IdentityOf(own)))
	for l.command("lanternet", "send", "--resume").Run() != nil {
		l.check(l.ctx.Err())
	}
	l.allHave(secrets[:1], "first", "notice")
	l.allHave(secrets[1:2], "notice", "later")
	l.allHave(secrets[2:], "notice")
	l.lanternet(0, "", "verify", "proofs/p0.json", "--to", "p0")
}

func partnersGetNothingFromABadCommand(l *live) {
	l.name("me", "0")
	secrets := l.partners(2)
	l.check(os.WriteFile(filepath.Join(l.dir, "two"), []byte("p0\np1 p0\n"), 0o600))
	for cause, args := range map[string][]string{
		"no identity here is called p2": {"--to", "p0", "--to", "p2", "hello"},
		"may be a recipient":            {"--to", "p0", "p1", "hello"},
		"two, line 2":                   {"--to-list", "two", "hello"},
		"only its name would be sent":   {"--to", "p0", "partners"},
		"standard input is empty":       {"--to", "p0"},
		"give no text":                  {"--to", "p0", "--file", "partners", "p1"},
		"give 1 to 10000":               {"--receipts", "proofs", "p0", "hello"},
		"with --to":                     {"p0", "p1", "hello"},
		"[confirm to]":                  {"--to", "p0", "--confirm", "hello"},
	} {
		_, complaint := l.lanternet(2, "", append([]string{"send"}, args...)...)
		l.contains(complaint, cause)
	}
	l.lanternet(4, strings.Repeat("x", client.MaxPlaintext+1), "send", "--to", "p0,p1")
	l.lanternet(0, "", "send", "--resume", "--as", "me")
	l.allHave(secrets)
}
