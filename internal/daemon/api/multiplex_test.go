package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// multiplexed returns the lab's node as one host sees it, and counts that host's connections.
func (l *lab) multiplexed(host int) (Remote, *atomic.Int64) {
	dials := new(atomic.Int64)
	return remote.New(&mux.Pool{Dial: func(context.Context, string, string) (net.Conn, error) {
		dials.Add(1)
		return l.dial(host), nil
	}}, "node"), dials
}

// upgraded returns a connection on which frames may be written.
func (l *lab) upgraded(t *testing.T, host int) net.Conn {
	conn := l.dial(host)
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", mux.Path, mux.Protocol)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // it has none
	if err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatalf("the upgrade got %v, %v", response, err)
	}
	return conn
}

func (l *lab) held() int {
	l.guard.mu.Lock()
	defer l.guard.mu.Unlock()
	return l.guard.remote.Used()
}

// follow keeps a Read open, and returns why it ended.
func follow(ctx context.Context, node Remote) (err error) {
	for _, err = range node.Read(ctx, call.Read{}) {
	}
	return err
}

func readFrame(id int) *pb.ClientFrame {
	request, _ := proto.Marshal(&pb.ReadRequest{Pass: wire.Encode(new(mail.Pass))})
	return &pb.ClientFrame{Call: uint64(id), Method: "Read", Request: request}
}

func TestEveryMethodCanBeMultiplexed(t *testing.T) {
	methods := server{}.methods()
	for i := range service().Methods().Len() {
		if name := string(service().Methods().Get(i).Name()); methods[name] == nil {
			t.Errorf("%s cannot", name)
		}
	}
}

func TestParkedCallsShareAConnectionAndAreCancelledSingly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLab(t)
		node, dials := l.multiplexed(1)
		ctx, cancel := context.WithCancel(t.Context())
		for range 100 {
			go follow(ctx, node)
		}
		go follow(t.Context(), node)
		time.Sleep(time.Hour)
		if _, err := node.Status(ctx); err != nil || l.open.Load() != 101 {
			t.Errorf("after an hour %d calls are open, and another got: %v", l.open.Load(), err)
		}
		cancel()
		time.Sleep(time.Second)
		if l.open.Load() != 1 || dials.Load() != 1 {
			t.Errorf("%d calls are open, after %d connections", l.open.Load(), dials.Load())
		}
	})
}

func TestAHostWithoutRoomIsNotReadUntilItHasSome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit = hostBudget / callCost
		l := newLab(t)
		first, _ := l.multiplexed(1)
		ctx, cancel := context.WithCancel(t.Context())
		for range fit / 2 {
			go follow(ctx, first)
		}
		time.Sleep(5 * time.Second)
		conn, written := l.upgraded(t, 1), new(atomic.Int64)
		go io.Copy(io.Discard, conn)
		go func() {
			for i := range fit * 9 / 10 {
				conn.Write(mux.Append(nil, readFrame(i)))
				written.Add(1)
			}
		}()
		time.Sleep(10 * time.Second)
		if err := l.status(2); err != nil || l.open.Load() > fit || written.Load() > fit/2 {
			t.Errorf("the node has read %d calls and holds %d, and another host got: %v", written.Load(), l.open.Load(), err)
		}
		cancel()
		time.Sleep(10 * time.Second)
		if l.open.Load() != fit*9/10 {
			t.Errorf("with room, %d calls of %d are open", l.open.Load(), fit*9/10)
		}
	})
}

func TestAConnectionThatNeverGetsRoomIsClosedWithItsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLab(t)
		conn := l.upgraded(t, 1)
		go io.Copy(io.Discard, conn)
		for i, err := 0, error(nil); err == nil; i++ {
			_, err = conn.Write(mux.Append(nil, readFrame(i)))
		}
		if time.Sleep(time.Second); l.open.Load() > 0 || l.held() > 0 {
			t.Errorf("%d calls are open, and %d bytes charged", l.open.Load(), l.held())
		}
	})
}

func TestMultiplexingHostsDoNotShutOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLab(t)
		for host := range 5 {
			node, _ := l.multiplexed(host)
			for range 840 {
				go follow(t.Context(), node)
			}
		}
		time.Sleep(20 * time.Second)
		node, _ := l.multiplexed(9)
		if _, err := node.Status(t.Context()); err != nil || l.open.Load() == 0 || l.open.Load() > budget/callCost {
			t.Errorf("five hosts hold %d calls, and another got: %v", l.open.Load(), err)
		}
	})
}

// endless is a node that has more mail for every reader.
type endless struct {
	scripted
	served *atomic.Int64
}

func (n endless) Call(ctx context.Context, request call.Request) Call {
	if _, reading := request.(call.Read); reading {
		return n
	}
	return scripted{events: []call.Event{call.Status{}}}.Call(ctx, request)
}

func (endless) Tell(call.Request) {}

func (n endless) Next() (call.Event, bool, error) {
	n.served.Add(1)
	return call.Mail{Runs: []call.Run{{Messages: []mail.Message{{Payload: make([]byte, mail.MaxPayload)}}}}}, false, nil
}

func TestASlowReaderHoldsUpOnlyItsOwnCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window = mux.Window / mail.MaxPayload
		backend, taken := endless{served: new(atomic.Int64)}, int64(0)
		node, _ := labOf(t, func(*lab) Backend { return backend }).multiplexed(1)
		for _, err := range node.Read(t.Context(), call.Read{}) {
			time.Sleep(time.Minute)
			_, other := node.Status(t.Context())
			if taken++; err != nil || other != nil || backend.served.Load() > taken+window {
				t.Fatalf("%d responses are taken of %d: %v; another call got: %v", taken, backend.served.Load(), err, other)
			}
			if taken == 4*window {
				break
			}
		}
	})
}

// An evicted call is charged nothing, so its response must go, and only closing its connection does that.
func TestResponsesThatNoClientTakesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := labOf(t, func(*lab) Backend { return endless{served: new(atomic.Int64)} })
		const hosts, each = 3, 50 // two fit
		var conns []net.Conn
		for host := range hosts {
			conns = append(conns, l.upgraded(t, host))
			for i := range each {
				conns[host].Write(mux.Append(nil, readFrame(i)))
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(time.Second)
		open := slices.DeleteFunc(conns, func(conn net.Conn) bool { return conn.SetDeadline(time.Time{}) != nil })
		if err := l.status(99); err != nil || len(open) == hosts || len(open) == 0 {
			t.Errorf("the node still holds the mail of %d connections, and another host got: %v", len(open), err)
		}
		if time.Sleep(2 * mux.WriteTime); l.held() > 0 {
			t.Errorf("%d bytes are still charged", l.held())
		}
	})
}

func TestFramesThatAreNoCallsAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, frames := newLab(t).upgraded(t, 1), 0
		for end := time.Now().Add(time.Second); time.Now().Before(end) && frames < 1e6; frames += 1000 {
			conn.Write(make([]byte, 4*1000))
		}
		if frames > int(200*time.Millisecond/quota.Lookup) {
			t.Errorf("the node took %d empty frames in a second", frames)
		}
	})
}

func TestAClientThatBreaksTheRulesIsCutOff(t *testing.T) {
	for name, frames := range map[string][]byte{
		"too long":       {0, 0x50, 0, 0},
		"not protobuf":   {0, 0, 0, 1, 0xff},
		"one call twice": mux.Append(mux.Append(nil, readFrame(1)), readFrame(1)),
		"half a frame":   {0, 1, 0, 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, start := newLab(t), time.Now()
			conn := l.upgraded(t, 1)
			go conn.Write(frames)
			io.Copy(io.Discard, conn)
			if time.Sleep(time.Second); time.Since(start) > transferTime+2*time.Second || l.held() > 0 {
				t.Errorf("%s: it was closed after %v, and %d bytes are still charged", name, time.Since(start), l.held())
			}
		})
	}
}

// impostor is a node that takes the upgrade, says some frames, and then nothing.
func impostor(frames []byte, dials *atomic.Int64) Remote {
	return remote.New(&mux.Pool{Dial: func(context.Context, string, string) (net.Conn, error) {
		dials.Add(1)
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		go far.Write(slices.Concat([]byte("HTTP/1.1 101 Switching Protocols\r\n\r\n"), frames))
		return near, nil
	}}, "node")
}

func TestAClientLeavesANodeThatBreaksTheRules(t *testing.T) {
	for name, frames := range map[string][]byte{
		"too long":        {1, 0, 0, 0},
		"not protobuf":    {0, 0, 0, 1, 0xff},
		"past the window": bytes.Repeat(mux.Append(nil, &pb.NodeFrame{Call: 1, Response: []byte{}}), 2*mux.Window/mux.Weight(nil)),
	} {
		synctest.Test(t, func(t *testing.T) {
			var err error
			for _, err = range impostor(frames, new(atomic.Int64)).Read(t.Context(), call.Read{}) {
				synctest.Wait()
			}
			if !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestASilentConnectionIsReplacedThoughEachCallGivesUpFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dials := new(atomic.Int64)
		node := impostor(nil, dials)
		for range 6 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, _ = node.Status(ctx)
			cancel()
			time.Sleep(9 * time.Second)
		}
		if err := follow(t.Context(), node); dials.Load() != 2 || errors.Is(err, io.EOF) {
			t.Errorf("%d connections in a minute, and then: %v", dials.Load(), err)
		}
	})
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLab(t)
		node, _ := l.multiplexed(1)
		_, err := node.Status(t.Context())
		if time.Sleep(3 * time.Minute); err != nil || l.held() > 0 {
			t.Errorf("%v, and %d bytes are still charged", err, l.held())
		}
	})
}

// The first call is larger than the body of an upgrade may be.
func TestCallsPassAProxyThatSpeaksTLS(t *testing.T) {
	behind, _ := url.Parse(serve(t, scripted{events: []call.Event{call.Delivered{}}}))
	proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(behind))
	proxy.StartTLS()
	defer proxy.Close()
	pool := &mux.Pool{TLS: proxy.Client().Transport.(*http.Transport).TLSClientConfig}
	defer pool.CloseIdle()
	messages := slices.Repeat([]mail.Message{{Payload: make([]byte, mail.MaxPayload)}}, 8)
	for event, err := range remote.New(pool, proxy.URL).Send(t.Context(), call.Send{Messages: messages}) {
		if _, delivered := event.(call.Delivered); !delivered && !errors.Is(err, io.EOF) {
			t.Errorf("got %v, %v", event, err)
		}
	}
}
