package livetest

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// keyLife is the lifetime of a key in a network that foundByHand makes.
const keyLife = 30 * time.Second

// foundByHand follows the manual's four hosts, each a founder and an anchor, in the directories that it names.
func (l *live) foundByHand(dirs ...string) (hosts []string, nodes []*exec.Cmd) {
	for range dirs {
		hosts = append(hosts, localnet.Loopback())
	}
	init := []string{"network", "init", "ours", "--dir", dirs[0], "--endpoint", hosts[0] + ":7420"}
	for i, dir := range dirs[1:] {
		contact := l.word("network", "contact", "--anchor", "--dir", dir, "--endpoint", hosts[i+1]+":7420")
		init = append(init, "--anchor", contact, "--founder", contact)
	}
	l.word(append(init, "--lifetime", keyLife.String(), "--renewal", "10s", "--batch", "0s", "--slots", "0")...)
	l.check(os.Link(filepath.Join(l.dir, dirs[0], "network.json"), filepath.Join(l.dir, "founding.json")))
	for i, dir := range dirs {
		if i > 0 {
			l.word("network", "found", "founding.json", "--dir", dir)
		}
		listen, api := hosts[i]+":7420", hosts[i]+":7421"
		cmd := l.command("lanternet", "node", "--dir", dir, "--listen", listen, "--api", api, "--admin=off", "--router=off")
		l.check(cmd.Start())
		l.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		nodes = append(nodes, cmd)
	}
	for _, host := range hosts {
		l.awaitStatus(host+":7421", "was ready", func(s call.Status) bool { return s.Stage.Ready() })
	}
	return hosts, nodes
}

// asVersion2 copies a receipt file as a program without stamps would have written it.
func (l *live) asVersion2(from, to string) {
	text, err := os.ReadFile(filepath.Join(l.dir, from))
	l.check(err)
	var fields map[string]any
	l.check(json.Unmarshal(text, &fields))
	text, err = json.Marshal(map[string]any{"version": 2, "network": fields["network"], "dossier": fields["dossier"]})
	l.check(err)
	l.check(os.WriteFile(filepath.Join(l.dir, to), text, 0o600))
}

func (l *live) download(url, to string) {
	request, err := http.NewRequestWithContext(l.ctx, http.MethodGet, url, nil)
	l.check(err)
	response, err := http.DefaultClient.Do(request)
	l.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	l.check(err)
	l.check(os.WriteFile(filepath.Join(l.dir, to), body, 0o600))
}

func TestAReceiptOutlastsEveryKeyAndAnchor(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() || localnet.Loopback() == "127.0.0.1" {
		t.Skip("it starts real processes, at several loopback addresses")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	l := &live{T: t, bin: build(t), dir: t.TempDir(), ctx: ctx}
	const founding, revised = "--network=founding.json", "--network=new/network.json"
	hosts, nodes := l.foundByHand("a", "b", "c", "d")
	host := localnet.Loopback()
	anchor := l.word("network", "contact", "--anchor", "--dir", "new", "--endpoint", host+":7420")
	door := l.volunteer("new", host, founding, "--router=off")
	l.word("keygen", "shop")
	bob := client.IdentityOf(secretIn(""))
	send := func(file string) { l.word("send", bob.String(), "due: 17", "--receipt", file, founding) }
	l.check(os.WriteFile(filepath.Join(l.dir, "invoice"), []byte("due: 17"), 0o600))
	verify := func(code int, file, network string) string {
		out, errs := l.lanternet(code, "", "verify", file, "--to", bob.String(), "--payload", "invoice", network)
		return out + errs
	}

	began := time.Now()
	gateway := l.gateway("shop", founding) // whose file nobody asks for until the end
	gateway.outcome("invoice", bob, "due: 17")
	send("first.json")
	l.asVersion2("first.json", "mended.json")
	l.asVersion2("first.json", "bare.json")
	l.contains(verify(0, "mended.json", founding), "not stamped")
	l.word("stamp", "mended.json", founding)
	audit := l.deliverInvoices("founding.json")
	l.check(nodes[3].Process.Kill())
	send("second.json")
	stamped := time.Now()
	time.Sleep(keyLife)
	l.contains(verify(0, "first.json", founding), "valid receipt", "recorded by")
	verify(9, "bare.json", founding)
	l.lanternet(9, "", "stamp", "bare.json", founding)

	flags := []string{"--anchor", anchor}
	for _, old := range hosts {
		flags = append(flags, "--remove", old+":7420")
	}
	l.check(os.WriteFile(filepath.Join(l.dir, "none.json"), []byte(`{"stamp_logs": "AA=="}`), 0o600))
	l.lanternet(6, "", append([]string{"network", "revise", founding, "--stamps", "none.json"}, flags...)...)
	l.signed("second-draft.json", "founding.json", []string{"offline.key"}, flags...)
	send("after-the-draft.json")
	l.word("network", "publish", "second-draft.json", "--node", door)
	awaitCopies := func(revision uint64) {
		for ; ; time.Sleep(100 * time.Millisecond) {
			saved, err := node.ReadNetwork(filepath.Join(l.dir, "new", "network.json"))
			l.check(err)
			if saved.Latest().Number == revision && l.command("lanternet", "network", "stamps", revised).Run() == nil {
				return
			}
			l.check(ctx.Err())
		}
	}
	awaitCopies(2)
	l.word("network", "stamps", revised, "--save", "heads.json")
	l.signed("third-draft.json", "new/network.json", []string{"offline.key"}, "--overlap=0s", "--stamps=heads.json")
	l.word("network", "publish", "third-draft.json", "--node", door)
	awaitCopies(3)

	files := []string{"first.json", "mended.json", "second.json", "after-the-draft.json"}
	l.contains(verify(9, "first.json", revised), "lanternet stamp first.json")
	l.word(append([]string{"stamp", revised, "founding.json"}, files...)...)
	l.download(gateway.url.Load().(string)+"/v1/messages/invoice/receipt", "gateway.json")
	for _, file := range append(files, "gateway.json") {
		l.contains(verify(0, file, founding), "proof for good")
		l.contains(verify(0, file, revised), "proof for good")
	}
	audit(revised)
	var result struct {
		By time.Time `json:"recorded_by"`
	}
	l.check(json.Unmarshal([]byte(l.word("verify", "first.json", "--json", revised)), &result))
	if result.By.Before(began) || result.By.After(stamped) {
		t.Errorf("it was sent between %v and %v, and is dated %v", began, stamped, result.By)
	}
}
