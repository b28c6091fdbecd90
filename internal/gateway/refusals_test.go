package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

func withAFileOnItsWay(t *testing.T) *Gateway {
	g := open(t, offline(t))
	g.call("POST", "http://localhost/v1/messages?wait=0&name=f&to="+bob.String(), strings.Repeat("x", 100_000), "Idempotency-Key", "f")
	return g
}

func TestNoKeyIsCalledRefusedWithoutAReadingOfTheLog(t *testing.T) {
	t.Parallel()
	g := withAFileOnItsWay(t)
	g.keys.reread = func(context.Context) error { g.hear(receiptOfA); return nil }
	g.expect(t, http.StatusOK, "POST", "hello")
}

// In turn they would take over two minutes.
func TestPostsBehindAFileWaitSideBySide(t *testing.T) {
	t.Parallel()
	g, began := withAFileOnItsWay(t), time.Now()
	var callers sync.WaitGroup
	for i := range 25 {
		callers.Go(func() {
			got := g.call("POST", "http://localhost/v1/messages?wait=0&to="+bob.String(), "", "Idempotency-Key", fmt.Sprint(i))
			if got.Code != http.StatusTooManyRequests || time.Since(began) > time.Minute {
				t.Errorf("a post gets %d after %v", got.Code, time.Since(began))
			}
		})
	}
	callers.Wait()
	if len(g.sender.turns.all) > 0 {
		t.Error("a turn that nobody uses is kept")
	}
	for i := range 1000 { // each would wait for ever if it shared another's
		defer g.sender.turns.take(client.Identity{byte(i), byte(i >> 8)})()
	}
}

func TestAGatewayEndsOnceItCannotConfirm(t *testing.T) {
	g := open(t, offline(t))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	served := make(chan error)
	go func() { served <- g.Serve(ctx, listener) }()
	confirming, err := g.confirmer.open()
	check(t, err)
	confirming.Close() // which halts it, as a failed write does
	if <-served == nil {
		t.Error("it runs on")
	}
}
