package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/lanternet/lanternet/client"
)

// A webhook takes one call, and keeps its connection. Then something goes wrong.
func TestAWebhooksJobIsChargedOnlyForItsOwnFailure(t *testing.T) {
	silent := func(ctx context.Context) error { <-ctx.Done(); return context.DeadlineExceeded }
	hangs := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	busy := func(retryAfter string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", retryAfter)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	for name, c := range map[string]struct {
		serve   http.HandlerFunc
		dial    func(context.Context) error
		charged [2]bool // the call on the old connection, and the next
	}{
		"HostIsOff":  {hangs, silent, [2]bool{false, false}},
		"HangsOnJob": {hangs, nil, [2]bool{true, true}},
		"CrashesOnJob": {
			func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
			func(context.Context) error { return syscall.ECONNREFUSED }, [2]bool{true, false},
		},
		"RetryAtOnce":     {busy("0"), nil, [2]bool{false, false}},
		"RetryInThePast":  {busy("Mon, 01 Jan 1990 00:00:00 GMT"), nil, [2]bool{false, false}},
		"RetryUnreadable": {busy("soon"), nil, [2]bool{true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var broken atomic.Bool
				accepted := make(pipes)
				server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if _, _ = io.Copy(io.Discard, r.Body); broken.Load() {
						c.serve(w, r)
					}
				})}
				go server.Serve(accepted)
				defer server.Close()
				h := newWebhook(&Config{Webhook: "http://program.test"})
				h.dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
					if broken.Load() && c.dial != nil {
						return nil, c.dial(ctx)
					}
					near, far := net.Pipe()
					accepted <- far
					return near, nil
				}
				h.web.Transport = &http.Transport{DialContext: h.dial}
				defer h.web.CloseIdleConnections()
				if err := h.call(t.Context(), new(client.Job)); err != nil {
					t.Fatal(err)
				}
				synctest.Wait()
				broken.Store(true)
				for i, charged := range c.charged {
					if err := h.call(t.Context(), new(client.Job)); err == nil || errors.Is(err, client.ErrNotAttempted) == charged {
						t.Errorf("call %d ends with %v", i, err)
					}
				}
			})
		})
	}
}
