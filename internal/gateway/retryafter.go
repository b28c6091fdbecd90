package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/lanternet/lanternet/client"
)

// maxRetryAfter keeps one mistaken answer from stopping the mail for longer.
const maxRetryAfter = time.Hour

// busyError is a webhook's answer that asks not to be called for a while.
type busyError struct {
	status string
	until  time.Time
}

func (e *busyError) Error() string {
	return fmt.Sprintf("it answered %s, and is left alone until %s", e.status, e.until.Format(time.RFC3339))
}

// retryAfter returns until when a response asks its caller to wait, if it does.
func retryAfter(response *http.Response, now time.Time) (time.Time, bool) {
	var wait time.Duration
	text := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		wait = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(text); err == nil {
		wait = date.Sub(now)
	}
	busy := response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable
	return now.Add(min(wait, maxRetryAfter)), busy && wait > 0
}

// politeWebhook holds back every sender's letters for as long as the webhook has asked.
type politeWebhook struct {
	url   string
	until time.Time
}

func (h *politeWebhook) call(ctx context.Context, letter *client.Letter) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(time.Until(h.until)):
	}
	err := callWebhook(ctx, h.url, letter)
	if busy, ok := errors.AsType[*busyError](err); ok {
		h.until = busy.until
	}
	return err
}
