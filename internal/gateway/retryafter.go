package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// maxRetryAfter keeps one mistaken answer from stopping the mail for longer.
const maxRetryAfter = time.Hour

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

// busyError is a refusal with a Retry-After.
type busyError struct {
	status string
	until  time.Time
}

func (e busyError) Error() string {
	return fmt.Sprintf("it answered %s, and asks for a pause until %s", e.status, e.until.Format(time.RFC3339))
}

// throttle decides whose letters a Retry-After holds back. It holds back all, unless the webhook has taken another
// letter since it first refused this one. Otherwise one letter that is always refused would stop everyone's mail.
type throttle struct {
	until time.Time // no call begins before then
	taken uint64    // counts the letters that the program has taken
}

// refused notes a Retry-After for a line's first letter.
func (t *throttle) refused(l *line, until time.Time) {
	if l.busySince == nil {
		l.busySince = new(t.taken)
	}
	if *l.busySince == t.taken && until.After(t.until) {
		t.until = until
	}
}
