package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/restart"
)

// stopper carries out a planned stop.
type stopper struct {
	now   context.CancelFunc
	queue atomic.Pointer[func()] // asks the machine for a turn; nil while the node is starting, when it needs none
}

// watchStop returns a context that ends at most restart.LongestWait after a request to stop.
func watchStop(ctx context.Context, requested <-chan struct{}) (context.Context, *stopper) {
	ctx, cancel := context.WithCancel(ctx)
	s := &stopper{now: cancel}
	go func() {
		defer cancel()
		select {
		case <-ctx.Done():
			return
		case <-requested:
		}
		if queue := s.queue.Load(); queue != nil {
			defer time.AfterFunc(restart.LongestWait, cancel).Stop()
			(*queue)()
			<-ctx.Done()
		}
	}()
	return ctx, s
}
