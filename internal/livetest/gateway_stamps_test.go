package livetest

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// proves fetches the receipt of a message whose content is its key, and returns its date.
func (g *gatewayProcess) proves(key string, to client.Identity) (time.Time, error) {
	g.download(g.url.Load().(string)+"/v1/messages/"+key+"/receipt", "receipt.json")
	g.check(os.WriteFile(filepath.Join(g.dir, "content"), []byte(key), 0o600))
	args := []string{"verify", "receipt.json", "--json", "--network=a/network.json", "--payload=content"}
	out, err := g.command("lanternet", append(args, "--to", to.String())...).Output()
	if err != nil {
		return time.Time{}, fmt.Errorf("the receipt of %s is no proof: %w", key, err)
	}
	var result struct {
		By time.Time `json:"recorded_by"`
	}
	err = json.Unmarshal(out, &result)
	return result.By, err
}

// Three gateways send while an anchor is removed without an overlap, which voids any stamp that they get.
// One then stays idle. The others are killed, and are down until the receipts' keys have expired.
func TestAGatewayMendsReceiptsThatHaveNoGoodStamp(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() || localnet.Loopback() == "127.0.0.1" {
		t.Skip("it starts real processes, at several loopback addresses")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	l := &live{T: t, bin: build(t), dir: t.TempDir(), ctx: ctx}
	hosts, _ := l.foundByHand("a", "b", "c", "d")
	for _, host := range hosts { // A receipt of the first key needs no checkpoint, so no revision voids it.
		l.awaitStatus(host+":7421", "had a later key", func(s call.Status) bool { return s.Key.Generation > 0 })
	}
	bob := client.IdentityOf(secretIn(""))
	startAndSend := func(name string, count int) *gatewayProcess {
		l.word("keygen", name)
		g := l.gateway(name, "--network=founding.json")
		for _, key := range numbers(count) {
			g.outcome(key, bob, key)
		}
		return g
	}
	l.signed("draft.json", "founding.json", []string{"offline.key"}, "--remove", hosts[0]+":7420", "--overlap=0s")
	busy := startAndSend("busy", 1)
	var batch []map[string]any
	for _, key := range numbers(300) {
		batch = append(batch, map[string]any{"key": "later-" + key, "to": bob, "text": key})
	}
	body, _ := json.Marshal(batch)
	busy.fetch(http.StatusOK, "POST", "/v1/batches?wait=0", "", body)
	busy.outcome("last", bob, "last")
	idle, killed := startAndSend("idle", 1), startAndSend("killed", 5)
	killed.kill()
	busy.kill()
	l.word("network", "publish", "draft.json", "--node", "http://"+hosts[1]+":7421")
	time.Sleep(keyLife)

	fetched := time.Now()
	if by, err := idle.proves(numbers(1)[0], bob); err != nil || by.IsZero() || by.After(fetched) {
		t.Errorf("the idle gateway's receipt was fetched at %v, and is dated %v: %v", fetched, by, err)
	}
	for range 2 { // the second time from its journal
		killed.start()
		for _, key := range numbers(5) {
			if by, err := killed.proves(key, bob); err != nil || by.IsZero() {
				t.Errorf("the killed gateway's receipt is dated %v: %v", by, err)
			}
		}
		killed.kill()
	}
	busy.start()
	_, err := busy.proves("last", bob)
	l.check(err)
	// No section recounts the first any more, so the gateway's own records lead from there to the last.
	if by, err := busy.proves(numbers(1)[0], bob); err != nil || by.IsZero() {
		t.Errorf("the receipt behind 301 messages is dated %v: %v", by, err)
	}
	busy.fetch(http.StatusOK, "GET", "/v1/messages/"+numbers(1)[0], "", nil)
}
