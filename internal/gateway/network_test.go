package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/quorum"
)

// online returns the configuration of a gateway with real nodes. It runs in this process, where the race detector is.
func online(ctx context.Context, t *testing.T) Config {
	if testing.Short() {
		t.Skip("it starts a network")
	}
	program := filepath.Join(t.TempDir(), "lanternet")
	if output, err := exec.Command("go", "build", "-o", program, "../../cmd/lanternet").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	net, err := localnet.Start(localnet.Config{Dir: t.TempDir(), Program: program, Nodes: 4})
	check(t, err)
	t.Cleanup(net.Close)
	_, err = net.Settle(ctx, func(int, int) {})
	check(t, err)
	config := offline(t)
	config.Client.Network = net.Network
	return config
}

// Each poster has a recipient of its own, and withdraws as much as it can. Meanwhile all other routes are called.
func TestEveryRouteAtOnce(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	config := online(ctx, t)
	config.Leases = true
	g, err := Open(config)
	check(t, err)
	working, stop := context.WithCancel(ctx)
	var work errgroup.Group
	g.startWork(working, &work)
	g.callWithin(ctx, "GET", "http://localhost/v1/messages/none", "") // which waits for the first reading
	var posters, others sync.WaitGroup
	for poster := range 4 {
		posters.Go(func() { g.postAndWithdraw(ctx, t, fmt.Sprint("p", poster)) })
	}
	for pattern := range g.routes() {
		others.Go(func() { g.keepCalling(working, pattern) })
	}
	go func() {
		posters.Wait()
		stop()
		others.Wait()
		_ = work.Wait()
		if err := g.Close(); err != nil {
			t.Error(err)
		}
		cancel()
	}()
	if <-ctx.Done(); !errors.Is(ctx.Err(), context.Canceled) {
		t.Fatal("the gateway stands still")
	}
}

var wildcard = regexp.MustCompile(`\{(id|lease)\}`)

// keepCalling calls a route about a message that the gateway has sent to itself.
func (g *Gateway) keepCalling(ctx context.Context, pattern string) {
	defer func() {
		if crash := recover(); crash != nil && ctx.Err() == nil { // a call that is ended aborts its handler
			panic(crash)
		}
	}()
	method, path, _ := strings.Cut(wildcard.ReplaceAllString(pattern, quorum.Hash{1}.String()), " ")
	for round := 0; pause(ctx, 100*time.Millisecond) == nil; round++ {
		key, query, body := fmt.Sprint("own-", round/2), []string{}, ""
		if slices.Contains(parameters[pattern], "wait") {
			query = append(query, "wait=0")
		}
		switch pattern {
		case "POST /v1/messages":
			query = append(query, "confirm=true", "to="+g.Identity().String())
		case "POST /v1/batches":
			body = fmt.Sprintf(`[{"key": "%s", "to": "%v", "text": "", "confirm": true}]`, key, g.Identity())
		case "GET /v1/messages":
			query = append(query, "state=pending")
		}
		target := strings.NewReplacer("{key}", key, "{sender}", bob.String()).Replace(path)
		g.callWithin(ctx, method, "http://localhost"+target+"?"+strings.Join(query, "&"), body, "Idempotency-Key", key)
	}
}

// postAndWithdraw demands that just the messages that were not withdrawn arrive, in order.
func (g *Gateway) postAndWithdraw(ctx context.Context, t *testing.T, name string) {
	secret := quorum.GenerateSecret()
	var kept []string
	for round := range 8 {
		var keys []string
		var batch []map[string]any
		for i := range 10 {
			keys = append(keys, fmt.Sprint(name, "-", round*10+i))
			batch = append(batch, map[string]any{"key": keys[i], "text": keys[i], "to": client.IdentityOf(secret)})
		}
		body, _ := json.Marshal(batch)
		g.callWithin(ctx, "POST", "http://localhost/v1/batches?wait=0", string(body))
		var withdrawals sync.WaitGroup
		for i := 1; i < len(keys); i += 2 {
			withdrawals.Go(func() {
				target := "http://localhost/v1/messages/" + keys[i] + "?withdraw=true"
				if g.callWithin(ctx, "DELETE", target, "").Code == http.StatusNoContent {
					keys[i] = ""
				}
			})
		}
		withdrawals.Wait()
		kept = append(kept, slices.DeleteFunc(keys, func(key string) bool { return key == "" })...)
	}
	for _, key := range kept {
		if got := g.callWithin(ctx, "GET", "http://localhost/v1/messages/"+key+"?wait=600", ""); got.Code != http.StatusOK {
			t.Errorf("%s gets %d: %s", key, got.Code, got.Body)
		}
	}
	reader, err := client.Open(client.Config{Network: g.config.Client.Network, Secret: secret, Log: g.log})
	if err != nil {
		t.Error(err)
		return
	}
	defer reader.Close()
	var read []string
	for letter, err := range reader.Drain(ctx) {
		if read = append(read, string(letter.Payload)); err != nil {
			t.Error(err)
		}
	}
	if !slices.Equal(read, kept) {
		t.Errorf("%v were not withdrawn, and %v have arrived", kept, read)
	}
	t.Logf("%s has withdrawn %d", name, 80-len(kept))
}
