package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// hookAnswer is what a scriptedHook does with a call.
type hookAnswer struct {
	status     int
	took       time.Duration
	retryAfter time.Duration
}

// hookCall is a call that a scriptedHook has had.
type hookCall struct {
	sender, status int
	at             time.Duration
}

// scriptedHook is a webhook for a bubble's clock. It fails the test if a call begins within a Retry-After.
type scriptedHook struct {
	t      *testing.T
	answer func(sender int, now time.Duration) hookAnswer // is called under mu

	mu                    sync.Mutex
	began                 time.Time
	pausedAt, pausedUntil time.Duration
	calls                 []hookCall
}

type senderKey struct{}

func (h *scriptedHook) RoundTrip(r *http.Request) (*http.Response, error) {
	h.mu.Lock()
	sender, now := r.Context().Value(senderKey{}).(int), time.Since(h.began)
	if now > h.pausedAt && now < h.pausedUntil {
		h.t.Errorf("a call comes at %v, in the pause from %v to %v", now, h.pausedAt, h.pausedUntil)
	}
	answer := h.answer(sender, now)
	h.calls = append(h.calls, hookCall{sender, answer.status, now})
	h.mu.Unlock()

	time.Sleep(answer.took)
	response := &http.Response{StatusCode: answer.status, Header: http.Header{}, Body: http.NoBody}
	if answer.retryAfter > 0 {
		response.Header.Set("Retry-After", fmt.Sprint(answer.retryAfter.Seconds()))
		h.mu.Lock()
		defer h.mu.Unlock()
		h.pausedAt = time.Since(h.began)
		h.pausedUntil = h.pausedAt + answer.retryAfter
	}
	return response, nil
}

// run posts a letter for each element of senders, and returns the calls that began within some time.
func (h *scriptedHook) run(workers int, senders []int, limit time.Duration) []hookCall {
	b := &backlog{arrived: make(chan client.Letter, len(senders)), workers: workers}
	for _, sender := range senders {
		b.arrived <- client.Letter{From: client.Identity{byte(sender)}}
	}
	hook := newWebhook(&Config{Webhook: "http://localhost/"})
	hook.web.Transport, h.began = h, time.Now()
	ctx, cancel := context.WithTimeout(h.t.Context(), limit)
	defer cancel()
	_ = b.offer(ctx, func(ctx context.Context, letter *client.Letter) (bool, error) {
		return hook.call(context.WithValue(ctx, senderKey{}, int(letter.From[0])), &client.Job{Letter: *letter}) == nil, nil
	})
	return h.calls
}

func forSomeWorkers(t *testing.T, test func(t *testing.T, workers int)) {
	for _, workers := range []int{1, 2, 8} {
		t.Run(fmt.Sprint(workers), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, workers) }) })
	}
}

// A friend's first call fails, quickly or slowly, and a stranger's letter always gets a Retry-After.
func TestALetterThatAlwaysGetsARetryAfterStarvesNoOtherRetry(t *testing.T) {
	const friend, stranger = 0, 1
	for _, asked := range []time.Duration{2 * time.Second, lastPause, maxRetryAfter} {
		for _, failing := range []time.Duration{10 * time.Millisecond, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(asked, ",", failing), func(t *testing.T) {
				forSomeWorkers(t, func(t *testing.T, workers int) {
					taken := false
					hook := scriptedHook{t: t, answer: func(sender int, now time.Duration) hookAnswer {
						if sender == stranger {
							return hookAnswer{http.StatusServiceUnavailable, time.Millisecond, asked}
						}
						if now == 0 {
							return hookAnswer{status: http.StatusInternalServerError, took: failing}
						}
						taken = true
						return hookAnswer{status: http.StatusOK}
					}}
					if calls := hook.run(workers, []int{friend, stranger}, 3*asked+lastPause); !taken {
						t.Errorf("the friend's letter is not retried: %v", calls)
					}
				})
			})
		}
	}
}

// The webhook takes three calls a second, and sixty senders have eight letters each.
func TestALetterThatARateLimiterRefusesIsRetriedThoughOthersAreReady(t *testing.T) {
	const limit = 100 * time.Second
	forSomeWorkers(t, func(t *testing.T, workers int) {
		var window time.Duration
		var inWindow int
		hook := scriptedHook{t: t, answer: func(_ int, now time.Duration) hookAnswer {
			if now >= window+time.Second {
				window, inWindow = now, 0
			}
			if inWindow++; inWindow > 3 {
				return hookAnswer{http.StatusTooManyRequests, time.Millisecond, time.Second}
			}
			return hookAnswer{status: http.StatusOK, took: time.Millisecond}
		}}
		var senders []int
		for i := range 60 * 8 {
			senders = append(senders, i%60)
		}
		// Only first retries are timed, since the later ones' backoff may itself reach lastPause.
		refusals, taken, longest := map[int][]time.Duration{}, 0, time.Duration(0)
		for _, call := range hook.run(workers, senders, limit) {
			if earlier := refusals[call.sender]; len(earlier) == 1 {
				longest = max(longest, call.at-earlier[0])
			}
			refusals[call.sender] = append(refusals[call.sender], call.at)
			if call.status == http.StatusOK {
				taken++
				delete(refusals, call.sender)
			}
		}
		for _, earlier := range refusals {
			if len(earlier) == 1 {
				longest = max(longest, limit-earlier[0])
			}
		}
		t.Log(workers, longest, taken)
		if longest > lastPause+5*time.Second || taken < 250 {
			t.Errorf("a retry has waited for %v, and %d letters are taken", longest, taken)
		}
	})
}

// The webhook answers a stranger's letter with a Retry-After each time, and takes a second for each of a friend's.
func TestALetterThatAlwaysGetsARetryAfterPausesOthersOnce(t *testing.T) {
	const friend, stranger = 0, 1
	const many, asked = 1000, 5 * time.Minute
	forSomeWorkers(t, func(t *testing.T, workers int) {
		taken := 0
		hook := scriptedHook{t: t, answer: func(sender int, _ time.Duration) hookAnswer {
			if sender == friend {
				taken++
				return hookAnswer{status: http.StatusOK, took: time.Second}
			}
			return hookAnswer{http.StatusServiceUnavailable, time.Millisecond, asked}
		}}
		hook.run(workers, append([]int{stranger}, make([]int, many)...), 2*asked+(many+1)*time.Second)
		knownbug.Expect(t, "HG103", "letters are taken", knownbug.If(taken < many, "%d of %d letters are taken", taken, many))
	})
}
