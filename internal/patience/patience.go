// Package patience has timeouts for work whose size is not known beforehand. The work puts the timeout off whenever it
// has come further, so only a wait without progress runs out.
package patience

import (
	"context"
	"sync"
	"time"
)

type key struct{}

type timeout struct {
	limit time.Duration
	timer *time.Timer

	mu  sync.Mutex
	due time.Time
}

// WithTimeout returns a context that ends, with context.DeadlineExceeded as its cause, once limit has passed without
// a Renew.
func WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	t := &timeout{limit: limit, due: time.Now().Add(limit)}
	t.timer = time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, key{}, t), func() {
		t.timer.Stop()
		cancel(nil)
	}
}

// WithListener returns a context whose every Renew calls a function, and does nothing else.
func WithListener(ctx context.Context, renewed func()) context.Context {
	return context.WithValue(ctx, key{}, renewed)
}

// Renew starts a context's timeout again, if it has one, after the time that the next step is allowed.
func Renew(ctx context.Context, allowed time.Duration) {
	if renewed, ok := ctx.Value(key{}).(func()); ok {
		renewed()
	}
	t, ok := ctx.Value(key{}).(*timeout)
	if !ok || ctx.Err() != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if due := time.Now().Add(allowed).Add(t.limit); due.After(t.due) {
		t.due = due
		t.timer.Reset(time.Until(due))
	}
}
