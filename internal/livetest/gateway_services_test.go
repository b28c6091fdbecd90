package livetest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// tryCall makes one call, and returns its status, or 0 if there was no whole answer.
func (g *gatewayProcess) tryCall(ctx context.Context, method, path string, body []byte, answer any) int {
	request, _ := http.NewRequestWithContext(ctx, method, fmt.Sprint(g.url.Load(), path), bytes.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		time.Sleep(5 * time.Millisecond)
		return 0
	}
	defer response.Body.Close()
	if answer != nil && json.NewDecoder(response.Body).Decode(answer) != nil {
		return 0
	}
	return response.StatusCode
}

// deliverBatch posts a batch of numbers until none is pending, and returns their IDs.
func (g *gatewayProcess) deliverBatch(to client.Identity, first, count int) (ids []string) {
	var batch []map[string]any
	for n := first; n < first+count; n++ {
		batch = append(batch, map[string]any{"key": fmt.Sprint("n-", n), "to": to, "text": fmt.Sprint(n)})
	}
	body, _ := json.Marshal(batch)
	for ids == nil && g.ctx.Err() == nil {
		var results []sent
		status := g.tryCall(g.ctx, "POST", "/v1/batches", body, &results)
		if status == 0 || slices.ContainsFunc(results, func(s sent) bool { return s.State == "pending" }) {
			continue
		}
		for _, result := range results {
			ids = append(ids, result.Receipt.ID)
		}
	}
	return ids
}

// leasePool is workers that keep the IDs of each sender's letters in the order of their first coming.
type leasePool struct {
	mu            sync.Mutex
	ids           map[string][]string
	leases, count int
}

// work drops one lease in fifty, as a worker does that dies.
func (p *leasePool) work(ctx context.Context, g *gatewayProcess) {
	for ctx.Err() == nil {
		var leases []struct {
			Lease  string
			Letter struct{ ID, From string }
		}
		g.tryCall(ctx, "POST", "/v1/leases?max=2&for=1", nil, &leases)
		for _, l := range leases {
			p.mu.Lock()
			p.leases++
			dies := p.leases%50 == 0
			if had := p.ids[l.Letter.From]; !dies && !slices.Contains(had, l.Letter.ID) {
				p.ids[l.Letter.From], p.count = append(had, l.Letter.ID), p.count+1
			}
			p.mu.Unlock()
			if !dies {
				g.tryCall(g.ctx, "DELETE", "/v1/leases/"+l.Lease, nil, nil)
			}
		}
	}
}

func (p *leasePool) has(count int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.count >= count
}

func TestBatchesReachAPoolOfWorkersInOrderThroughKills(t *testing.T) {
	const senders, batches, size = 3, 10, 20
	t.Parallel()
	l := fourNodesUnderLimit(t, 4096)
	secret := l.name("bob", "0")
	reader, pool := l.gateway("bob", "--leases"), &leasePool{ids: map[string][]string{}}
	if status := reader.tryCall(l.ctx, "GET", "/readyz", nil, nil); status != http.StatusOK {
		t.Errorf("with all members up /readyz gives %d", status)
	}
	working, stop := context.WithCancel(l.ctx)
	defer stop()
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() { pool.work(working, reader) })
	}
	gateways, receipts := []*gatewayProcess{reader}, map[string]*[]string{}
	for i := range senders {
		name, ids := fmt.Sprint("sender", i), new([]string)
		receipts[client.IdentityOf(l.name(name, "1")).String()] = ids
		g := l.gateway(name)
		gateways = append(gateways, g)
		group.Go(func() {
			for batch := range batches {
				*ids = append(*ids, g.deliverBatch(client.IdentityOf(secret), batch*size, size)...)
			}
		})
	}
	for kills := 0; !pool.has(senders * batches * size); time.Sleep(50 * time.Millisecond) {
		l.check(l.ctx.Err())
		if kills < 16 && pool.has(1) {
			gateways[kills%len(gateways)].kill()
			gateways[kills%len(gateways)].start()
			kills++
		}
	}
	stop()
	group.Wait()
	for from, ids := range receipts {
		if !slices.Equal(*ids, pool.ids[from]) {
			t.Errorf("%s has the receipts %.4s, and the workers have had %.4s", from, *ids, pool.ids[from])
		}
	}
	for _, node := range l.net.Nodes()[:2] {
		l.check(l.net.Kill(node.ID))
	}
	if status := reader.tryCall(l.ctx, "GET", "/readyz", nil, nil); status != http.StatusServiceUnavailable {
		t.Errorf("without a quorum /readyz gives %d", status)
	}
}

// fleetGateway starts a gateway with so many other identities, and returns those by their tokens.
func (l *live) fleetGateway(count int) (*gatewayProcess, map[string]client.Identity) {
	var lines []byte
	identities := map[string]client.Identity{}
	for i := range count {
		name, token := fmt.Sprint("device", i), fmt.Sprint("token-of-device-", i)
		identities[token], lines = client.IdentityOf(l.name(name, "0")), fmt.Appendln(lines, name, token)
	}
	l.check(os.WriteFile(filepath.Join(l.dir, "others"), lines, 0o600))
	l.check(os.WriteFile(filepath.Join(l.dir, "token"), []byte("token-of-the-operator"), 0o600))
	return l.gateway("--token-file", "token", "--others", "others"), identities
}

// callWith makes a call with a token and the key "same". A POST's content is the token.
func (g *gatewayProcess) callWith(token, method, path string) int {
	var body io.Reader
	if method == http.MethodPost {
		body = strings.NewReader(token)
	}
	request, _ := http.NewRequestWithContext(g.ctx, method, fmt.Sprint(g.url.Load(), path), body)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {"same"}}
	response, err := http.DefaultClient.Do(request)
	g.check(err)
	defer response.Body.Close()
	return response.StatusCode
}

// The gateway is killed after the 202s, and no device calls again until all have arrived.
func TestEachTokenOfAGatewayHasItsOwnIdentityAndKeys(t *testing.T) {
	t.Parallel()
	l := fourNodesUnderLimit(t, 4096)
	bob := l.open(client.Config{})
	g, identities := l.fleetGateway(4)
	expect := func(token, method, path string, want int) {
		t.Helper()
		if got := g.callWith(token, method, path); got != want {
			t.Errorf("%s gets %d, want %d", token, got, want)
		}
	}
	send := fmt.Sprint("/v1/messages?to=", bob.Identity())
	expect("token-of-a-stranger", "POST", send, http.StatusUnauthorized)
	expect("token-of-the-operator", "GET", "/metrics", http.StatusOK)
	for token := range identities {
		expect(token, "GET", "/metrics", http.StatusForbidden)
		expect(token, "POST", send+"&wait=0", http.StatusAccepted)
	}
	g.kill()
	g.start()
	awaited := maps.Clone(identities)
	for letter, err := range bob.Receive(l.ctx) {
		l.check(err)
		if awaited[string(letter.Payload)] != letter.From {
			t.Fatalf("%s came twice, or from %v", letter.Payload, letter.From)
		}
		l.check(bob.Ack(letter))
		delete(awaited, string(letter.Payload))
		if len(awaited) == 0 {
			break
		}
	}
	for token := range identities {
		expect(token, "POST", send, http.StatusOK)
		expect(token, "GET", "/v1/mail", http.StatusOK)
	}
	for letter, err := range bob.Drain(l.ctx) {
		t.Errorf("%s came again: %v", letter.Payload, err)
	}
	l.check(errors.Join(g.cmd.Process.Signal(os.Interrupt), g.cmd.Wait()))
}
