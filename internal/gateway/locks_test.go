package gateway

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
)

// The client holds its lock, as it does for a callback, while calls come that need it.
func TestNoCallKeepsTheClientsCallbacksWaiting(t *testing.T) {
	config := offline(t)
	g, err := Open(config)
	check(t, err)
	g.keys.reread = func(context.Context) error { return nil }
	g.keys.keyLog.wasRead.Store(true)
	check(t, g.sender.submit(posted("a", bob, []byte("hello")), posted("b", bob, nil)))
	outcome := receiptFor(config, g.client.Pending()[0])
	g.keys.overdue.Store(1) // which spares the waits for the log
	var calls sync.WaitGroup
	calledBack := make(chan struct{})
	go g.client.Verifier(func(*chain.Verifier) {
		defer close(calledBack)
		calls.Go(func() {
			if got := g.call("DELETE", "http://localhost/v1/messages/b?withdraw=true", ""); got.Code != http.StatusNoContent {
				t.Errorf("the withdrawal gets %d", got.Code)
			}
		})
		calls.Go(func() { g.expect(t, http.StatusAccepted, "GET") })
		calls.Go(func() { g.expect(t, http.StatusAccepted, "POST", "hello") })
		for range 30 {
			time.Sleep(10 * time.Millisecond)
			_ = g.sender.ended([]client.Outcome{outcome})
			g.mailbox.gone.note([]client.Span{{}})
		}
	})
	select {
	case <-calledBack:
	case <-time.After(time.Minute):
		t.Fatal("the gateway and its client wait for each other")
	}
	calls.Wait()
	check(t, g.Close())
}
