package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

func TestAKeyMayBeBase64(t *testing.T) {
	g := open(t, offline(t))
	g.keys.reread = func(context.Context) error { return nil }
	for _, key := range []string{"q3+/Zx9w==", "-q3_Zx9w", "//8="} {
		posted := g.call("POST", "http://localhost/v1/messages?wait=0&to="+bob.String(), "", "Idempotency-Key", key)
		got := g.call("GET", "http://localhost/v1/messages/"+url.PathEscape(key)+"?wait=0", "")
		if posted.Code != http.StatusAccepted || got.Code != http.StatusAccepted {
			t.Errorf("%s: the POST gives %s, and the GET %s", key, posted.Body, got.Body)
		}
	}
}

func TestA401NamesItsScheme(t *testing.T) {
	g := open(t, offline(t))
	g.config.Token = "secret"
	if got := g.call("GET", "http://localhost/v1/identity", ""); got.Header().Get("WWW-Authenticate") != "Bearer" {
		t.Errorf("got %d with %v", got.Code, got.Header())
	}
}

func TestAWebhookIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	calls := make(chan time.Time, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls <- time.Now()
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer server.Close()
	hook := newWebhook(&Config{Webhook: server.URL})
	for range 2 {
		if hook.call(t.Context(), new(client.Job)) == nil {
			t.Fatal("the letter counts as taken")
		}
	}
	if first, second := <-calls, <-calls; second.Sub(first) < time.Second {
		t.Errorf("it was called again after %v", second.Sub(first))
	}
	now := time.Now().UTC().Truncate(time.Second)
	for text, want := range map[string]time.Duration{
		now.Add(time.Minute).Format(http.TimeFormat): time.Minute, "999999": maxRetryAfter, "-1": 0, "soon": 0,
	} {
		response := &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Retry-After": {text}}}
		if until, asked := retryAfter(response, now); until.Sub(now) != want || asked != (want > 0) {
			t.Errorf("%q gives %v", text, until.Sub(now))
		}
	}
}
