package livetest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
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
