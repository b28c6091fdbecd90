package doctor

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func TestClockGoesByTheMedian(t *testing.T) {
	for want, errors := range map[Verdict][]time.Duration{
		OK:      {0, 0, time.Hour},
		Warning: {time.Minute, time.Minute, 0},
		Failed:  {-time.Hour, -time.Hour, 0},
	} {
		var others []chain.Contact
		for _, offset := range errors {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(offset).UTC().Format(http.TimeFormat))
			}))
			defer server.Close()
			others = append(others, chain.Contact{API: server.URL})
		}
		if got := clock(offsets(t.Context(), http.DefaultTransport, others), 5*time.Minute); got.Verdict != want {
			t.Errorf("got %+v, want %s", got, want)
		}
	}
}

// anchoredAt returns a network whose anchors are never dialled.
func anchoredAt(endpoint string) *chain.Network {
	network := chaintest.New(chaintest.Config{}).Network
	for i := range network.Latest().Anchors {
		network.Latest().Anchors[i].Endpoint = endpoint
	}
	return network
}

func TestANodeOfAPublicNetworkCannotAimTheDoctorAtAPrivateAddress(t *testing.T) {
	for anchor, want := range map[string]bool{"192.0.2.1:1": false, "127.0.0.1:1": true} {
		var dialled atomic.Bool
		victim := httptest.NewUnstartedServer(http.NotFoundHandler())
		victim.Config.ConnState = func(net.Conn, http.ConnState) { dialled.Store(true) }
		victim.Start()
		defer victim.Close()
		c, err := newCaller(anchoredAt(anchor))
		if err != nil {
			t.Fatal(err)
		}
		named := chain.Node{Contact: chain.Contact{Endpoint: victim.Listener.Addr().String(), API: victim.URL}}
		fellow := named
		fellow.Key[0]++
		c.outside, c.status.Node, c.status.Census.Members = true, named, []chain.Node{named, fellow}
		runAll(t.Context(), c.inbound, c.api, c.section)
		c.close()
		if dialled.Load() != want {
			t.Errorf("with anchors at %s, it dials: %v", anchor, !want)
		}
	}
}

func TestCapBeyondTheDisk(t *testing.T) {
	if got := space(t.TempDir(), 1<<60); got.Verdict == OK {
		t.Errorf("got %+v", got)
	}
}

// A node that has moved answers where it believes that it is, which is not where others look for it.
func TestInboundDialsWhatTheSectionLists(t *testing.T) {
	c, err := newCaller(anchoredAt("127.0.0.1:1"))
	if err != nil {
		t.Fatal(err)
	}
	listed := chain.Node{Contact: chain.Contact{Endpoint: "127.0.0.1:1", API: "http://127.0.0.1:1"}}
	c.status.Census.Members, c.status.Node.Endpoint = []chain.Node{listed}, "127.0.0.1:2"
	if got := c.inbound(t.Context()); got.Verdict != Failed || !strings.Contains(got.Detail, "lists it at 127.0.0.1:1") {
		t.Errorf("got %+v", got)
	}
	for outside, want := range map[bool]Verdict{false: Warning, true: Failed} {
		if c.outside = outside; c.api(t.Context()).Verdict != want {
			t.Errorf("a closed API, from outside %v: got %+v", outside, c.api(t.Context()))
		}
	}
}

// Many routers cannot be dialled from inside. The anchors' dialling back shows that the port is open all the same.
func TestANewcomerBehindARouterGoesByTheAnchors(t *testing.T) {
	c, err := newCaller(anchoredAt("127.0.0.1:1"))
	if err != nil {
		t.Fatal(err)
	}
	c.status.Node.Contact = chain.Contact{Endpoint: "127.0.0.1:1", API: "http://127.0.0.1:1"}
	for _, test := range []struct {
		awaits  call.Awaited
		outside bool
		want    Verdict
	}{{call.AwaitsTime, false, OK}, {call.AwaitsTime, true, Failed}, {call.AwaitsDial, false, Failed}} {
		c.status.Admission.Awaits, c.outside = test.awaits, test.outside
		if got := c.inbound(t.Context()); got.Verdict != test.want {
			t.Errorf("%+v: got %+v", test, got)
		}
		if got := c.api(t.Context()); strings.Contains(got.Detail, "section lists") {
			t.Errorf("no section has admitted it, but got %+v", got)
		}
	}
}

func TestAnAnchorWithoutItsSigningKeyFails(t *testing.T) {
	b, dir := chaintest.New(chaintest.Config{}), node.Dir(t.TempDir())
	anchor := b.Network.Latest().Anchors[0]
	if err := node.WriteKey(dir.KeyFile(), b.Secret(anchor.Key)); err != nil || key(dir, b.Network).Verdict != Failed {
		t.Errorf("without it: %+v, %v", key(dir, b.Network), err)
	}
	if err := node.WriteKey(dir.AnchorFile(), b.Secret(anchor.Signer)); err != nil || key(dir, b.Network).Verdict != OK {
		t.Errorf("with it: %+v, %v", key(dir, b.Network), err)
	}
}
