package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// scripted answers every call with the same events, and then waits to be hung up on.
type scripted struct {
	network *chain.Network
	events  []call.Event
	endless bool
	heard   chan call.Request
}

type scriptedCall struct {
	scripted
	ctx context.Context
}

func (s scripted) Network() *chain.Network { return s.network }

func (s scripted) Call(ctx context.Context, request call.Request) Call {
	c := &scriptedCall{s, ctx}
	c.Tell(request)
	return c
}

func (c *scriptedCall) Tell(request call.Request) {
	select {
	case c.heard <- request:
	default:
	}
}

func (c *scriptedCall) Next() (call.Event, bool, error) {
	if len(c.events) == 0 {
		<-c.ctx.Done()
		c.Tell(call.Hangup{})
		return nil, false, c.ctx.Err()
	}
	event := c.events[0]
	c.events = c.events[1:]
	return event, len(c.events) == 0 && !c.endless, nil
}

// bothWays runs a test with plain calls, and again with multiplexed ones.
func bothWays(t *testing.T, test func(t *testing.T, connect func(scripted) Remote)) {
	t.Run("plain", func(t *testing.T) {
		transport := NewTransport()
		defer transport.CloseIdleConnections()
		test(t, func(backend scripted) Remote { return NewRemote(transport, serve(t, backend)) })
	})
	t.Run("multiplexed", func(t *testing.T) {
		pool := new(mux.Pool)
		defer pool.CloseIdle()
		test(t, func(backend scripted) Remote { return remote.New(pool, serve(t, backend)) })
	})
}

func serve(t *testing.T, backend scripted) (url string) {
	server := httptest.NewUnstartedServer(Handler(backend))
	server.Config.Protocols = Protocols()
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func sendOne(t *testing.T, remote Remote, payload int) (err error) {
	for _, err = range remote.Send(t.Context(), call.Send{Messages: []mail.Message{{Payload: make([]byte, payload)}}}) {
	}
	return err
}

func TestEachRefusalArrivesAsItselfAlone(t *testing.T) { bothWays(t, eachRefusalArrivesAsItselfAlone) }

func eachRefusalArrivesAsItselfAlone(t *testing.T, connect func(scripted) Remote) {
	for _, sent := range convert.Refusals() {
		reason := fmt.Errorf("%w: in detail", sent.Err)
		remote := connect(scripted{events: []call.Event{call.Refused{Reason: reason}}})
		for _, err := range []error{sendOne(t, remote, 1), remote.Acknowledge(t.Context(), []mail.Ack{{}})} {
			for _, other := range convert.Refusals() {
				if errors.Is(err, other.Err) != (other == sent) || err.Error() != reason.Error() {
					t.Fatalf("%q arrived as %q", reason, err)
				}
			}
		}
	}
}

func TestAnOversizedPayloadNeverReachesTheNode(t *testing.T) {
	bothWays(t, anOversizedPayloadNeverReachesTheNode)
}

func anOversizedPayloadNeverReachesTheNode(t *testing.T, connect func(scripted) Remote) {
	backend := scripted{events: []call.Event{call.Delivered{}}, heard: make(chan call.Request, 1)}
	remote := connect(backend)
	for _, size := range []int{mail.MaxPayload + 1, 1 << 20, 2 * maxRequest} {
		if err := sendOne(t, remote, size); !errors.Is(err, mail.ErrTooLarge) || len(backend.heard) > 0 {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
	if err := sendOne(t, remote, mail.MaxPayload); !errors.Is(err, io.EOF) {
		t.Errorf("the largest payload: %v", err)
	}
}

// A field added to Status must be added here, and so to the API.
func TestStatusArrivesWhole(t *testing.T) { bothWays(t, statusArrivesWhole) }

func statusArrivesWhole(t *testing.T, connect func(scripted) Remote) {
	b := chaintest.New(chaintest.Config{})
	first := b.Genesis()
	rival := b.Branch()
	rival.Change(first)
	key := b.Renew(first)
	want := call.Status{
		Node: b.Census(key).Members[0], Stage: call.Member, Key: *key.Key, Ref: key.Ref, Census: *b.Census(key), Expiry: b.Now.UTC(),
		Neighbours: []chain.Ref{first.Ref}, Renewal: &first.Ref, Forks: []*chain.Fork{{Key: *first.Key, Links: [2]chain.Link{b.Last(), rival.Last()}}},
		Revision: *b.Network.Latest(), RivalRevisions: []chain.Revision{*rival.Revise()}, Wire: 1, Awaited: []quorum.PublicKey{{1}},
		Unconfirmed: true, Recovering: 2, Stalled: time.Minute, Lacks: call.LacksHistory,
		AwaitedAnchors: b.Network.Latest().Contacts(),
		Moves:          chain.Moves{{Listed: b.Census(key).Members[1], Endpoint: "moved:1", Number: 1}},
		Admission:      call.Admission{Expires: b.Now.UTC(), Awaits: call.AwaitsTime, Wait: time.Hour, Anchors: 4, Needed: 3},
		Room: call.Room{
			Outboxes: call.Allowance{Used: 1, Limit: 2}, Refusal: "no room",
			Unread: 5, FullAt: b.Now.Add(time.Hour), IdleBefore: b.Now,
		},
		Leader: key.Roster[1], Down: 2, Held: 3, OldestHeld: time.Second, Bytes: 99, Boxes: 4, Lag: time.Millisecond, Counters: call.Counters{Accepted: 1, Rejected: 2},
	}
	for field, value := range reflect.ValueOf(want).Fields() {
		if value.IsZero() {
			t.Errorf("%s is not tested", field.Name)
		}
	}
	remote := connect(scripted{events: []call.Event{want}})
	if got, err := remote.Status(t.Context()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestAReaderAsksForMoreAndHangsUp(t *testing.T) { bothWays(t, aReaderAsksForMoreAndHangsUp) }

func aReaderAsksForMoreAndHangsUp(t *testing.T, connect func(scripted) Remote) {
	backend := scripted{events: []call.Event{call.Mail{}, call.CaughtUp{}}, endless: true, heard: make(chan call.Request, 3)}
	remote := connect(backend)
	for event, err := range remote.Read(t.Context(), call.Read{}) {
		if _, done := event.(call.CaughtUp); done || err != nil {
			break
		}
	}
	if got := fmt.Sprintf("%T %T %T", <-backend.heard, <-backend.heard, <-backend.heard); got != "call.Read call.More call.Hangup" {
		t.Errorf("the node heard %s", got)
	}
}

func TestBrowsersAndCurlCanCall(t *testing.T) {
	network := chaintest.New(chaintest.Config{}).Network
	url := serve(t, scripted{network: network})
	for _, c := range []struct {
		method, path, body string
		status             int
		want               string
	}{
		{http.MethodPost, "Network", "{}", http.StatusOK, network.ID.String()},
		{http.MethodGet, "Network?encoding=json&message={}", "", http.StatusOK, network.ID.String()},
		{http.MethodOptions, "Send", "", http.StatusNoContent, ""},
		{http.MethodPost, "Prove", `{"address": "AAAA"}`, http.StatusBadRequest, "REASON_MALFORMED"},
		{http.MethodPost, "Prove", "garbage", http.StatusBadRequest, "invalid_argument"},
	} {
		request, _ := http.NewRequest(c.method, url+Path+c.path, strings.NewReader(c.body))
		request.Header = http.Header{
			"Content-Type": {"application/json"}, "Origin": {"https://app.example"}, "Accept-Encoding": {"gzip"},
			"Access-Control-Request-Method": {http.MethodPost}, "Access-Control-Request-Headers": {"content-type"},
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != c.status || !strings.Contains(string(body), c.want) || response.Header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s %s: %s %v %s", c.method, c.path, response.Status, response.Header, body)
		}
	}
}

func TestAFloodFromOneHostLeavesRoomForOthers(t *testing.T) { synctest.Test(t, floodFromOneHost) }

func floodFromOneHost(t *testing.T) {
	entered, release, guard := make(chan bool), make(chan struct{}), NewGuard()
	l := guard.limit(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, err := io.Copy(io.Discard, r.Body)
		if entered <- err == nil; err == nil {
			<-release
		}
	}))
	var calls sync.WaitGroup
	admitted := func(host string, size int) bool {
		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", size)))
		request.RemoteAddr, request.RequestURI = host+":1", ""
		over := make(chan struct{})
		calls.Go(func() { l.ServeHTTP(httptest.NewRecorder(), request); close(over) })
		select {
		case ok := <-entered:
			if !ok {
				<-over
			}
			return ok
		case <-over:
			return false
		}
	}
	const mebibyte = 1<<20 - callCost
	for _, flood := range []struct {
		host       string
		size, want int
	}{
		{"192.0.2.1", 0, hostBudget / callCost},
		{"[2001:db8::1]", mebibyte / 3, budget >> 21},
		{"[2001:db8:0:ffff::2]", 0, 0},
		{"127.0.0.1", mebibyte, localBudget >> 20},
	} {
		got := 0
		for got <= flood.want && admitted(flood.host, flood.size) {
			got++
		}
		if got != flood.want {
			t.Fatalf("%s got %d calls in, want %d", flood.host, got, flood.want)
		}
	}
	close(release)
	calls.Wait()
	if held := guard.remote.Used() + guard.local.Used(); held != 0 {
		t.Errorf("%d bytes are still charged", held)
	}
}

// A member may name any bytes as its API, and protobuf refuses to send a string that is not UTF-8.
func TestAMembersAPICannotSpoilAProof(t *testing.T) {
	bothWays(t, func(t *testing.T, connect func(scripted) Remote) {
		b := chaintest.New(chaintest.Config{})
		key := b.Genesis()
		moves := chain.Moves{{Listed: b.Census(key).Members[0], Endpoint: "\xff", API: "\xff", Number: 1}}
		sent := call.Proved{Key: key.Ref, Census: b.Census(key), Moves: moves, Sibling: []string{"\xff", "http://honest"}}
		got, err := connect(scripted{network: b.Network, events: []call.Event{sent}}).Prove(t.Context(), call.Prove{})
		if err != nil || !slices.Contains(got.Sibling, "http://honest") {
			t.Errorf("the sibling's members are %q: %v", got.Sibling, err)
		}
	})
}
