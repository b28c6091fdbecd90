package livetest

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestFiles(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts 28 processes")
	}
	bin := build(t)
	net := startWith(t, bin, "256MiB")
	for name, test := range map[string]func(*live){
		"killed commands": killedFileCommands, "answers": answeredCommands, "gateways": filesBetweenGateways,
		"closed ports": closedPorts, "silent ports": silentPorts,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			test(&live{T: t, net: net, bin: bin, ctx: ctx, dir: t.TempDir()})
		})
	}
}

func (l *live) randomFile(name string, size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	l.check(os.WriteFile(filepath.Join(l.dir, name), content, 0o600))
	return content
}

// stopMidFile leaves a sender stopped, once a mailbox holds the start of its file.
// The sender runs only between two listings, since one listing may take as long as the whole file.
func (l *live) stopMidFile(sender *os.Process, secret *quorum.Secret) {
	onlooker := l.open(client.Config{Secret: secret, Reader: client.Onlooker})
	for ; ; time.Sleep(20 * time.Millisecond) {
		l.check(sender.Signal(syscall.SIGSTOP))
		box, err := onlooker.Mailbox(l.ctx)
		if l.check(err); len(box.Unread) > 0 && box.Unread[0].Messages > 3 {
			return
		}
		l.check(sender.Signal(syscall.SIGCONT))
	}
}

func killedFileCommands(l *live) {
	bob, content := l.name("bob", "11"), l.randomFile("invoice.pdf", 8<<20)
	sender := l.command("lanternet", "send", "bob", "--file", "invoice.pdf", "--receipt", "r.json")
	reader := l.command("lanternet", "recv", "bob", "--into", "inbox")
	l.check(reader.Start())
	l.check(sender.Start())
	l.stopMidFile(sender.Process, bob)
	_, _, _, _ = sender.Process.Kill(), reader.Process.Kill(), sender.Wait(), reader.Wait()
	l.check(os.Remove(filepath.Join(l.dir, "invoice.pdf")))
	if out, _ := l.lanternet(0, "", "recv", "bob", "--drain", "--into", "inbox"); out != "" {
		l.Fatalf("half a file is shown as %q", out)
	}
	l.lanternet(0, "", "send", "--resume", "--receipt", "r.json")
	out, _ := l.lanternet(0, "", "recv", "bob", "--drain", "--into", "inbox")
	l.contains(out, "a file of 8.0 MiB, saved as inbox/invoice.pdf")
	entries, _ := os.ReadDir(filepath.Join(l.dir, "inbox"))
	got, _ := os.ReadFile(filepath.Join(l.dir, "inbox/invoice.pdf"))
	if !bytes.Equal(got, content) || len(entries) != 1 {
		l.Fatalf("%d bytes have come, in %v", len(got), entries)
	}
	out, _ = l.lanternet(0, "", "verify", "r.json", "--to", "bob", "--payload", "inbox/invoice.pdf")
	l.contains(out, `"invoice.pdf"`, "application/pdf")
	l.randomFile("other.pdf", len(content))
	l.lanternet(5, "", "verify", "r.json", "--to", "bob", "--payload", "other.pdf")
	l.check(os.Truncate(filepath.Join(l.dir, "other.pdf"), mail.MaxFile+1))
	l.lanternet(4, "", "send", "bob", "--file", "other.pdf")
	if box, err := l.open(client.Config{Secret: bob}).Mailbox(l.ctx); err != nil || len(box.Unread) > 0 {
		l.Fatalf("the mailbox has %+v: %v", box, err)
	}
}

func answeredCommands(l *live) {
	l.name("bob", "10")
	l.name("me", "00")
	_, refusal := l.lanternet(2, "", "send", "bob", "halt", "--deadline", "0s")
	l.contains(refusal, "has passed already")
	out, hint := l.lanternet(3, "", "send", "bob", "reboot", "--json", "--confirm", "--await-reply",
		"--deadline", "1ms",
		"--receipt", "r.json", "--timeout", "8s")
	var sent struct{ Hash string }
	l.check(json.Unmarshal([]byte(out), &sent))
	l.contains(hint, "lanternet await", sent.Hash)
	l.lanternet(0, "", "mailbox", "bob", "--allow", "me")
	out, notice := l.lanternet(0, "", "recv", "bob", "--drain", "--bare")
	if l.contains(notice, "(lapsed at ", "reboot"); out != "" {
		l.Fatalf("a lapsed command is passed on as %q", out)
	}
	l.lanternet(0, "", "send", "me", "too late", "--as", "bob", "--answers", sent.Hash)
	out, _ = l.lanternet(0, "", "await", "bob", sent.Hash, "--bare")
	l.contains(out, "too late")
	out, _ = l.lanternet(0, "", "recv", "--drain") // after which the network has no confirmation
	l.contains(out, "confirmed at", "too late")
	l.lanternet(0, "", "await", "bob", sent.Hash, "--confirm", "--receipt", "r.json")
	out, _ = l.lanternet(0, "", "verify", "r.json")
	l.contains(out, "recipient has confirmed")
}

func (g *gatewayProcess) fetch(status int, method, path, key string, body []byte) []byte {
	g.Helper()
	request, _ := http.NewRequestWithContext(g.ctx, method, fmt.Sprint(g.url.Load(), path), bytes.NewReader(body))
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	g.check(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != status {
		g.Fatalf("%s %s gives %d, %v: %.200s", method, path, response.StatusCode, err, answer)
	}
	return answer
}

func (g *gatewayProcess) firstEvent() (e gateway.Event) {
	request, _ := http.NewRequestWithContext(g.ctx, http.MethodGet, fmt.Sprint(g.url.Load(), "/v1/mail"), nil)
	response, err := http.DefaultClient.Do(request)
	g.check(err)
	defer response.Body.Close()
	for lines := bufio.NewReader(response.Body); ; {
		line, err := lines.ReadString('\n')
		g.check(err)
		if data, ok := strings.CutPrefix(line, "data: "); ok {
			g.check(json.Unmarshal([]byte(data), &e))
			return e
		}
	}
}

func filesBetweenGateways(l *live) {
	bob, content := l.name("bob", "01"), l.randomFile("scan.tiff", 4<<20+1)
	sender := l.gateway()
	post := fmt.Sprintf("/v1/messages?to=%v&name=scan.tiff&confirm=true", client.IdentityOf(bob))
	sender.fetch(202, "POST", post+"&wait=0", "scan", content)
	l.stopMidFile(sender.cmd.Process, bob)
	sender.kill()
	sender.start()
	sender.fetch(422, "POST", post+"&type=other", "scan", content)
	sender.fetch(200, "POST", post+"&wait=100", "scan", content)
	sender.fetch(204, "GET", "/v1/messages/scan/confirmation?wait=0", "", nil)

	reader := l.gateway("bob")
	e := reader.firstEvent()
	if !bytes.Equal(e.Payload, content) || e.Name != "scan.tiff" {
		l.Fatalf("%d bytes have come, as %+v", len(e.Payload), e.Envelope)
	}
	reader.fetch(204, "PUT", fmt.Sprintf("/v1/senders/%v/allow", e.From), "", nil)
	reader.fetch(204, "DELETE", "/v1/mail/"+e.ID.String(), "", nil)
	sender.fetch(204, "DELETE", "/v1/mail/"+sender.firstEvent().ID.String(), "", nil)
	sender.kill()
	sender.start()
	reader.fetch(200, "POST", fmt.Sprintf("/v1/messages?to=%v&answers=%v", e.From, e.ID), "thanks", []byte("thanks"))
	l.contains(string(sender.fetch(200, "GET", "/v1/messages/scan/reply", "", nil)), `"text":"thanks"`)
	sender.fetch(200, "GET", "/v1/messages/scan/confirmation", "", nil)
	l.check(os.WriteFile(filepath.Join(l.dir, "r.json"),
		sender.fetch(200, "GET", "/v1/messages/scan/receipt", "", nil), 0o600))
	out, _ := l.lanternet(0, "", "verify", "r.json", "--to", "bob", "--payload", "scan.tiff")
	l.contains(out, "recipient has confirmed")
	bodies, _ := filepath.Glob(filepath.Join(l.dir, "lanternet/identities/me/gateway-*/bodies"))
	if left, err := os.ReadDir(bodies[0]); err != nil || len(left)+len(l.drain(bob)) > 0 {
		l.Fatalf("the gateway keeps %v, or the file has come twice: %v", left, err)
	}
}
