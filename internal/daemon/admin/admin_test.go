package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

type fake struct {
	api.Backend
	status call.Status
	err    error
}

func (f *fake) Call(context.Context, call.Request) api.Call { return f }
func (f *fake) Next() (call.Event, bool, error)             { return f.status, true, f.err }
func (f *fake) Tell(call.Request)                           {}
func (f *fake) Traffic() transport.Stats                    { return transport.Stats{} }
func (f *fake) OverBandwidth() bool                         { return false }

func get(node *fake, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	Handler(node).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestLiveIsNotReady(t *testing.T) {
	for _, test := range []struct {
		node        fake
		live, ready int
	}{
		{fake{status: call.Status{Stage: call.Member}}, 200, 200},
		{fake{status: call.Status{Stage: call.CatchingUp}}, 200, 503},
		{fake{status: call.Status{Stage: call.Member, Key: chain.Key{Roster: make(quorum.Roster, 9)}, Down: 2}}, 200, 200},
		{fake{status: call.Status{Stage: call.Member, Key: chain.Key{Roster: make(quorum.Roster, 9)}, Down: 3}}, 200, 503},
		{fake{status: call.Status{Stage: call.Member, Room: call.Room{Refusal: "no room"}}}, 200, 503},
		{fake{err: context.DeadlineExceeded}, 503, 503},
	} {
		if live, ready := get(&test.node, "/livez").Code, get(&test.node, "/readyz").Code; live != test.live || ready != test.ready {
			t.Errorf("stage %q, error %v: live %d, ready %d", test.node.status.Stage, test.node.err, live, ready)
		}
	}
}

func TestDashboardAndAlertsUseMetricsThatExist(t *testing.T) {
	metrics := get(&fake{status: call.Status{Held: 3, OldestHeld: 12 * time.Second}}, "/metrics").Body.String()
	if !strings.Contains(metrics, "\nlanternet_held_oldest_seconds 12\n") {
		t.Errorf("got\n%s", metrics)
	}
	for _, path := range []string{"../../../deploy/dashboard.json", "../../../deploy/alerts.yml", "../../../docs/operating.md"} {
		file, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`lanternet_\w+`).FindAllString(string(file), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s uses %s", path, name)
			}
		}
	}
}
