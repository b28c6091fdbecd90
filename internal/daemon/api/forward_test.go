package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// relays is one member, and any number of forwarders. Forwarder i is host 1000+i at the member.
type relays struct {
	*testing.T
	network *chain.Network
	secret  *quorum.Secret
	member  *lab // as forwarders reach it
	direct  *lab // as clients do
	tunnels atomic.Int64
	capped  atomic.Bool
}

// costly is idle, but each Status takes it three milliseconds, and it answers a Send or a salvage as it is told.
type costly struct {
	idle
	guard **Guard
}

func (n costly) Call(ctx context.Context, request call.Request) Call {
	switch r := request.(type) {
	case call.Inspect:
		(*n.guard).Charge(Caller(ctx), 3*time.Millisecond)
		Attribute(ctx, 3*time.Millisecond)
	case call.Send:
		return n.scripted.Call(ctx, request)
	case call.Read:
		if r.Salvage {
			return n.scripted.Call(ctx, request)
		}
	}
	return n.idle.Call(ctx, request)
}

func inRelays(t *testing.T, events []call.Event, test func(r *relays)) {
	synctest.Test(t, func(t *testing.T) {
		r := &relays{T: t, network: chaintest.New(chaintest.Config{}).Network, secret: quorum.GenerateSecret()}
		backend := func(l *lab) Backend {
			return costly{idle{scripted{network: r.network, events: events}, l}, &r.member.guard}
		}
		r.member = labWith(t, NewGuard(), func(l *lab) http.Handler {
			r.member = l
			return l.guard.Forwarded(backend(l), r.secret)
		})
		r.direct = labWith(t, r.member.guard, func(l *lab) http.Handler { return l.guard.Handler(backend(l)) })
		test(r)
	})
}

type peersOf struct {
	*relays
	host int
}

func (p peersOf) OverBandwidth() bool { return p.capped.Load() }

func (p peersOf) Tunnel(_ context.Context, to chain.Contact) (net.Conn, error) {
	if p.tunnels.Add(1); to.Endpoint != "listed:7420" {
		p.Errorf("a forwarder dialled %q", to.Endpoint)
	}
	return p.member.dial(p.host), nil
}

// shy is a member that offers no API.
var shy = quorum.PublicKey{7}

func (r *relays) forwarder(i int) *lab {
	census := &chain.Census{Members: []chain.Node{
		{Contact: chain.Contact{Key: r.secret.Public(), Endpoint: "listed:7420", API: "http://closed"}}, {Contact: chain.Contact{Key: shy, Endpoint: "shy:7420"}},
	}}
	backend := scripted{events: []call.Event{call.Proved{Census: census}}}
	return labWith(r.T, NewGuard(), func(l *lab) http.Handler {
		return l.guard.Forwarding(backend, quorum.GenerateSecret(), peersOf{r, 1000 + i})
	})
}

// carriers returns a host's two ways of calling a lab.
func carriers(l *lab, host int) []remote.Carrier {
	dial := func(context.Context, string, string) (net.Conn, error) { return l.dial(host), nil }
	return []remote.Carrier{plain{&http.Transport{DialContext: dial}}, &mux.Pool{Dial: dial}}
}

func (r *relays) over(carrier remote.Carrier) Remote {
	return remote.New(carrier, "forwarder").Via(r.network, address.Address{}, r.secret.Public())
}

func (r *relays) via(forwarder *lab, host int) Remote { return r.over(carriers(forwarder, host)[1]) }

func last(events iter.Seq2[call.Event, error]) (event call.Event, err error) {
	for e, err := range events {
		if err != nil {
			return event, err
		}
		event = e
	}
	return event, nil
}

func TestForwardedCallsEndWithTheirClientAndLeaveNothingCharged(t *testing.T) {
	inRelays(t, nil, func(r *relays) {
		forwarder := r.forwarder(0)
		ctx, cancel := context.WithCancel(r.Context())
		for _, carrier := range carriers(forwarder, 1) {
			go follow(ctx, r.over(carrier))
			for range 5 {
				if _, err := r.over(carrier).Status(ctx); err != nil {
					r.Errorf("%T: %v", carrier, err)
				}
			}
		}
		if time.Sleep(5 * time.Minute); r.member.open.Load() != 2 || r.tunnels.Load() > 3 {
			r.Errorf("%d Reads are open, after %d connections", r.member.open.Load(), r.tunnels.Load())
		}
		cancel()
		if time.Sleep(time.Hour); r.member.open.Load() > 0 || r.member.held()+forwarder.held() > 0 {
			r.Errorf("%d Reads are open, and %d and %d bytes charged", r.member.open.Load(), r.member.held(), forwarder.held())
		}
		r.capped.Store(true)
		if _, err := r.via(forwarder, 1).Status(r.Context()); !errors.Is(err, mail.ErrUnavailable) {
			r.Errorf("over its bandwidth, the forwarder answered: %v", err)
		}
	})
}

func TestAForwarderIsNoOpenProxy(t *testing.T) {
	inRelays(t, nil, func(r *relays) {
		var heard atomic.Int64
		r.member = labWith(r.T, NewGuard(), func(*lab) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if heard.Add(1); request.Header.Get("Cookie") != "" || request.Header.Get(clientHeader) != "10.0.0.1:0" {
					r.Errorf("the member got %v", request.Header)
				}
				w.Header().Set("Set-Cookie", "evil")
				w.Header().Set("Location", "http://evil")
				w.Header().Set("Content-Type", map[bool]string{true: "text/html", false: "application/json"}[strings.HasSuffix(request.URL.Path, "Status")])
				if strings.HasSuffix(request.URL.Path, "Ping") {
					w.WriteHeader(http.StatusTemporaryRedirect)
				}
			})
		})
		web := carriers(r.forwarder(0), 1)[0].(plain)
		base := func(key quorum.PublicKey) string { return fmt.Sprintf("/via/%v/%v", address.Address{}, key) }
		member := base(r.secret.Public())
		for _, c := range []struct {
			method, path string
			heard        int64
			status       int
		}{
			{http.MethodPost, member + Path + "History", 1, http.StatusOK},
			{http.MethodPost, member + Path + "Status", 1, http.StatusServiceUnavailable},
			{http.MethodPost, member + Path + "Ping", 1, http.StatusServiceUnavailable},
			{http.MethodPost, base(quorum.PublicKey{1}) + Path + "History", 0, http.StatusServiceUnavailable},
			{http.MethodPost, base(shy) + Path + "History", 0, http.StatusServiceUnavailable},
			{http.MethodPost, member + "/debug/pprof", 0, http.StatusNotFound},
			{http.MethodPost, member + Path + "History%3F", 0, http.StatusNotFound},
			{http.MethodPost, member + member + Path + "History", 0, http.StatusNotFound},
			{http.MethodGet, member + Path + "History", 0, http.StatusNotImplemented},
		} {
			request, _ := http.NewRequest(c.method, "http://forwarder"+c.path, strings.NewReader("{}"))
			request.Header = http.Header{"Content-Type": {"application/json"}, "Cookie": {"secret"}, clientHeader: {"192.0.2.1:0"}}
			response, err := web.Do(request)
			if err != nil {
				r.Fatal(err)
			}
			response.Body.Close()
			if got := heard.Swap(0); got != c.heard || response.StatusCode != c.status || strings.Contains(fmt.Sprint(response.Header), "evil") {
				r.Errorf("%s %s reached the member %d times, and got %s %v", c.method, c.path, got, response.Status, response.Header)
			}
		}
	})
}

// flood calls some nodes as fast as they answer, several calls at once, and returns how many were answered.
func flood(ctx context.Context, span time.Duration, nodes []Remote, ask func(context.Context, Remote) error) int64 {
	ctx, cancel := context.WithTimeout(ctx, span)
	defer cancel()
	var answered atomic.Int64
	var group sync.WaitGroup
	for i := range 4 * len(nodes) {
		group.Go(func() {
			for ctx.Err() == nil {
				if ask(ctx, nodes[i%len(nodes)]) == nil {
					answered.Add(1)
				} else {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	group.Wait()
	return answered.Load()
}

func askStatus(ctx context.Context, node Remote) error {
	_, err := node.Status(ctx)
	return err
}

func openStream(ctx context.Context, node Remote) error {
	if _, err := last(node.Send(ctx, call.Send{Messages: make([]mail.Message, 1)})); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func TestManyForwardersBringAHostNoMoreThanOne(t *testing.T) {
	inRelays(t, []call.Event{call.Delivered{}}, func(r *relays) {
		const forwarders, span = 40, 10 * time.Second
		var nodes []Remote
		for i := range forwarders {
			nodes = append(nodes, r.via(r.forwarder(i), 1))
		}
		// A host that called directly would have a tenth of the span, and 100 new streams and then 5 a second.
		if got := flood(r.Context(), span, nodes, askStatus); got == 0 || got > int64(span/10/(3*time.Millisecond)) {
			r.Errorf("it had %d answers", got)
		}
		if got := flood(r.Context(), 3*span, nodes, openStream); got == 0 || got > 100+5*int64(3*span/time.Second) {
			r.Errorf("it opened %d streams", got)
		}
		for i := range 50 * forwarders {
			go follow(r.Context(), nodes[i%forwarders])
		}
		if time.Sleep(20 * time.Second); r.member.open.Load() == 0 || r.member.open.Load() > hostBudget/callCost {
			r.Errorf("it holds %d calls", r.member.open.Load())
		}
	})
}

func TestOneClientCannotUseUpItsForwarder(t *testing.T) {
	inRelays(t, []call.Event{call.Delivered{}}, func(r *relays) {
		forwarder := r.forwarder(0)
		greedy := []Remote{r.via(forwarder, 1)}
		served := func(what string, host int) {
			start, node := time.Now(), r.via(forwarder, host)
			if err := errors.Join(askStatus(r.Context(), node), openStream(r.Context(), node)); err != nil || time.Since(start) > 100*time.Millisecond {
				r.Errorf("beside %s, another client waited %v, and got: %v", what, time.Since(start), err)
			}
		}
		for range 8 {
			go flood(r.Context(), 10*time.Second, greedy, askStatus)
		}
		time.Sleep(5 * time.Second)
		served("questions", 2)
		time.Sleep(time.Minute)
		if got := flood(r.Context(), 10*time.Second, greedy, openStream); got > 60 {
			r.Errorf("it opened %d of its forwarder's 150 streams", got)
		}
		for range 1000 {
			go follow(r.Context(), greedy[0])
		}
		time.Sleep(10 * time.Second)
		served("idle Reads", 3)
	})
}

func TestAForwarderOnTheMembersMachineDoesNotLendItsFreedom(t *testing.T) {
	inRelays(t, nil, func(r *relays) {
		const hosts, span = 5, 10 * time.Second
		forwarder, nodes := r.forwarder(ownMachine-1000), []Remote{}
		for host := range hosts {
			nodes = append(nodes, r.via(forwarder, host))
		}
		if got := flood(r.Context(), span, nodes, askStatus); got == 0 || got > int64((span/10+hosts*50*time.Millisecond)/(3*time.Millisecond)) {
			r.Errorf("its clients had %d answers", got)
		}
	})
}

// naming is a liar's transport, which goes straight to the member, and names any client.
type naming struct {
	http.RoundTripper
	client func() string
}

func (n naming) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set(clientHeader, n.client())
	return n.RoundTripper.RoundTrip(r)
}

func TestALyingForwarderGainsNothingAndShutsNobodyOut(t *testing.T) {
	inRelays(t, nil, func(r *relays) {
		const span = 10 * time.Second
		liar := func(client func() string) Remote {
			return NewRemote(naming{carriers(r.member, 66)[0].(plain).transport, client}, "member")
		}
		var invented atomic.Int64
		inventor := liar(func() string { i := invented.Add(1); return fmt.Sprintf("172.16.%d.%d:0", i>>8&255, i&255) })
		if got := flood(r.Context(), span, []Remote{inventor}, askStatus); got == 0 || got > int64(span/10/(3*time.Millisecond)) {
			r.Errorf("under invented names it had %d answers", got)
		}
		poser := liar(func() string { return "10.0.0.1:0" })
		for range 300 {
			go follow(r.Context(), poser)
		}
		go flood(r.Context(), 3*span, []Remote{poser}, askStatus)
		time.Sleep(2 * span)
		direct, _ := r.direct.multiplexed(1)
		for way, node := range map[string]Remote{"directly": direct, "through another": r.via(r.forwarder(0), 1)} {
			if start := time.Now(); askStatus(r.Context(), node) != nil || time.Since(start) > 100*time.Millisecond {
				r.Errorf("its victim was not served %s within %v", way, time.Since(start))
			}
		}
	})
}

// tampering is a forwarder that changes what it passes on. Either change may be nil.
type tampering struct {
	remote.Carrier
	request   func([]byte) []byte
	responses func([][]byte) [][]byte
}

func (t tampering) Call(ctx context.Context, url, method string, request []byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if t.request != nil {
			request = t.request(request)
		}
		var all [][]byte
		var end error
		for response, err := range t.Carrier.Call(ctx, url, method, request) {
			if end = err; err == nil {
				all = append(all, response)
			}
		}
		if t.responses != nil {
			all = t.responses(all)
		}
		for _, response := range all {
			if !yield(response, nil) {
				return
			}
		}
		yield(nil, end)
	}
}

// adding merges a message into the encoding of another of its type.
func adding(message proto.Message) func([]byte) []byte {
	more, _ := proto.Marshal(message)
	return func(data []byte) []byte { return append(data[:len(data):len(data)], more...) }
}

func TestAForwarderCannotFakeARefusal(t *testing.T) {
	inRelays(t, []call.Event{call.Refused{Reason: mail.ErrConflict}}, func(r *relays) {
		other := adding(&pb.SendResponse{Stage: &pb.SendResponse_Refused{Refused: &pb.Refusal{Reason: pb.Reason_REASON_SIGNATURE}}})
		for _, carrier := range carriers(r.forwarder(0), 1) {
			if err := openStream(r.Context(), r.over(carrier)); !errors.Is(err, mail.ErrConflict) {
				r.Errorf("a true refusal arrived as: %v", err)
			}
			for name, lie := range map[string]tampering{
				"unsigned":             {carrier, nil, func([][]byte) [][]byte { return nil }},
				"for another reason":   {carrier, nil, func(all [][]byte) [][]byte { return [][]byte{other(all[0])} }},
				"of another's request": {carrier, adding(&pb.SendRequest{Messages: [][]byte{make([]byte, 2*mail.MaxPayload)}}), nil},
			} {
				if err := openStream(r.Context(), r.over(lie)); !errors.Is(err, mail.ErrUnavailable) && !strings.Contains(err.Error(), "not signed") {
					r.Errorf("a refusal %s arrived as: %v", name, err)
				}
			}
		}
	})
}

func TestAForwarderCannotHideWhatIsWithheld(t *testing.T) {
	withheld := []mail.Stream{{Nonce: [8]byte{1}}, {Nonce: [8]byte{2}}}
	inRelays(t, []call.Event{call.CaughtUp{Withheld: withheld}}, func(r *relays) {
		for _, carrier := range carriers(r.forwarder(0), 1) {
			for keep := range len(withheld) + 1 {
				lie := tampering{carrier, nil, func(all [][]byte) [][]byte {
					response := new(pb.ReadResponse)
					_ = proto.Unmarshal(all[0], response)
					response.Withheld, response.CaughtUp = response.GetWithheld()[:keep], keep == 0
					all[0], _ = proto.Marshal(response)
					return all
				}}
				event, _ := last(r.over(lie).Read(r.Context(), call.Read{Salvage: true}))
				if _, believed := event.(call.CaughtUp); believed != (keep == len(withheld)) {
					r.Errorf("a forwarder that passes on %d of the streams is believed: %v", keep, believed)
				}
			}
		}
	})
}

func TestAForwarderCannotHideARestore(t *testing.T) {
	inRelays(t, []call.Event{call.CaughtUp{Restored: time.UnixMilli(1)}}, func(r *relays) {
		for _, carrier := range carriers(r.forwarder(0), 1) {
			for _, hides := range []bool{false, true} {
				lie := tampering{carrier, nil, func(all [][]byte) [][]byte {
					response := new(pb.ReadResponse)
					if _ = proto.Unmarshal(all[0], response); hides {
						response.Restored = nil
					}
					all[0], _ = proto.Marshal(response)
					return all
				}}
				event, _ := last(r.over(lie).Read(r.Context(), call.Read{Salvage: true}))
				if end, believed := event.(call.CaughtUp); believed == hides || believed && end.Restored.IsZero() {
					r.Errorf("if the forwarder hides it (%v), the reader hears %+v", hides, event)
				}
			}
		}
	})
}

func TestAForwarderCannotEndADrainEarly(t *testing.T) {
	letter := call.Mail{Runs: []call.Run{{Messages: make([]mail.Message, 1)}}}
	inRelays(t, []call.Event{letter, letter, call.CaughtUp{}}, func(r *relays) {
		caughtUp := func(carrier remote.Carrier) bool {
			event, _ := last(r.over(carrier).Read(r.Context(), call.Read{Salvage: true}))
			_, said := event.(call.CaughtUp)
			return said
		}
		change := func(i int, message proto.Message) func([][]byte) [][]byte {
			return func(all [][]byte) [][]byte { all[i] = adding(message)(all[i]); return all }
		}
		ref, seen := chain.Ref{Generation: 1}, call.Seen{{Number: 1}}
		for _, carrier := range carriers(r.forwarder(0), 1) {
			if !caughtUp(carrier) {
				r.Error("an honest forwarder's reader never caught up")
			}
			for name, lie := range map[string]tampering{
				"drops a letter":          {carrier, nil, func(all [][]byte) [][]byte { return all[1:] }},
				"hides one behind others": {carrier, nil, change(0, &pb.ReadResponse{Holders: [][]byte{{1}}})},
				"names another key":       {carrier, nil, change(2, &pb.ReadResponse{Serving: wire.Encode(&ref)})},
				"says that mail was seen": {carrier, adding(&pb.ReadRequest{Seen: wire.Encode(&seen)}), nil},
			} {
				if caughtUp(lie) {
					r.Errorf("a forwarder that %s was believed", name)
				}
			}
		}
	})
}
