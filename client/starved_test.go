package client_test

import (
	"context"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// starving is a carrier in a process that has no CPU for its calls. They get nowhere, and do not even see that they have been hung up on.
type starving struct {
	*world
	doomed  atomic.Bool // it starves from its next Send on
	starved atomic.Bool
	fed     chan struct{}
	calls   atomic.Int64
}

func (s *starving) Call(ctx context.Context, url, method string, request []byte) iter.Seq2[[]byte, error] {
	if method == "Send" && s.doomed.Load() {
		s.starved.Store(true)
	}
	if s.starved.Load() {
		s.calls.Add(1)
		<-s.fed
	}
	return s.world.Call(ctx, url, method, request)
}

// The clock is simulated, so this does not depend on the machine's speed.
func TestAStarvedClientDoesNotPileUpCalls(t *testing.T) {
	inWorld(t, func(w *world) {
		carrier := &starving{world: w, fed: make(chan struct{})}
		c, err := client.Open(client.Config{Secret: alice(), Network: w.chain.Network, Transport: client.TransportOver(carrier)})
		if err != nil {
			w.Fatal(err)
		}
		defer c.Close()
		w.delivered(w.send(c, "first"), 5*time.Second)
		carrier.doomed.Store(true)
		pending := w.send(c, "second")
		time.Sleep(10 * time.Minute)
		if calls := carrier.calls.Load(); calls > 16+2*seats {
			w.Errorf("for one pending message %d calls are under way", calls)
		}
		close(carrier.fed)
		w.delivered(pending, 30*time.Second)
	})
}
