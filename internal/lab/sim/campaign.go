package sim

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"
)

// Campaign runs the seeds from first to last, so many at a time, and yields their results as they come.
func Campaign(ctx context.Context, first, last uint64, parallel int, draw Draw) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var taken atomic.Uint64
		var workers sync.WaitGroup
		results := make(chan Result)
		for range parallel {
			workers.Go(func() {
				for seed := first + taken.Add(1) - 1; seed <= last && ctx.Err() == nil; seed = first + taken.Add(1) - 1 {
					began := time.Now()
					result := Random(seed, draw)
					result.Took = time.Since(began)
					select {
					case results <- result:
					case <-ctx.Done():
					}
				}
			})
		}
		go func() {
			workers.Wait()
			close(results)
		}()
		for result := range results {
			if !yield(result) {
				return
			}
		}
	}
}
