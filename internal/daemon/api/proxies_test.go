package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
)

func TestCallsPassAProxyThatUpgradesNoRequestWithABody(t *testing.T) {
	var backend scripted
	node := Handler(backend)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 0 { // as HAProxy does
			r.Header.Del("Upgrade")
		}
		node.ServeHTTP(w, r)
	}))
	defer server.Close()
	pool := new(mux.Pool)
	defer pool.CloseIdle()
	if _, err := remote.New(pool, server.URL).Ping(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAProxyIsToldNotToBuffer(t *testing.T) {
	var backend scripted
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path+"Ping", strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	response := httptest.NewRecorder()
	Handler(backend).ServeHTTP(response, request)
	if response.Code != http.StatusOK || response.Header().Get("X-Accel-Buffering") != "no" {
		t.Errorf("got %d with %v", response.Code, response.Header())
	}
}
