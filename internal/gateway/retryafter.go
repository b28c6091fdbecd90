package gateway

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// maxRetryAfter keeps one mistaken answer from stopping the mail for longer.
const maxRetryAfter = time.Hour

// retryAfter returns until when a response asks its caller to wait, if it does. That time may have come already.
func retryAfter(response *http.Response, now time.Time) (time.Time, bool) {
	var wait time.Duration
	text := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		wait = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(text); err == nil {
		wait = date.Sub(now)
	} else {
		return now, false
	}
	busy := response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable
	return now.Add(min(wait, maxRetryAfter)), busy
}

// rest holds back every sender's letters for as long as the webhook has asked.
type rest struct {
	mu    sync.Mutex
	until time.Time
}

func (r *rest) extend(until time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if until.After(r.until) {
		r.until = until
	}
}

func (r *rest) left() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Until(r.until)
}

func (r *rest) await(ctx context.Context) error {
	for r.left() > 0 { // a call that was under way may extend it
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(r.left()):
		}
	}
	return nil
}
