package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// lab is a guarded server whose clients connect through pipes, from any address. It belongs in a
// bubble of package synctest, where time passes only when all wait, so what a host gets can be counted exactly.
type lab struct {
	guard    *Guard
	incoming chan net.Conn
	ctx      context.Context
	open     atomic.Int64 // calls that the node has been given and that are not over
	taken    atomic.Int64
}

type piped struct {
	net.Conn
	from net.Addr
}

func (p piped) RemoteAddr() net.Addr { return p.from }

func newLab(t *testing.T) *lab { return labOf(t, func(l *lab) Backend { return idle{l: l} }) }

func labOf(t *testing.T, backend func(*lab) Backend) *lab {
	return labWith(t, NewGuard(), func(l *lab) http.Handler { return l.guard.Handler(backend(l)) })
}

func labWith(t *testing.T, guard *Guard, handler func(*lab) http.Handler) *lab {
	l := &lab{guard: guard, incoming: make(chan net.Conn), ctx: t.Context()}
	server := &http.Server{Handler: handler(l), Protocols: Protocols(), BaseContext: func(net.Listener) context.Context { return l.ctx }}
	go server.Serve(l.guard.Listener(l))
	t.Cleanup(func() { server.Close(); time.Sleep(time.Hour) })
	return l
}

func (l *lab) Addr() net.Addr { return &net.TCPAddr{} }
func (l *lab) Close() error   { return nil }

func (l *lab) Accept() (net.Conn, error) {
	select {
	case c := <-l.incoming:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

const ownMachine = -1

func (l *lab) dial(host int) net.Conn {
	near, far := net.Pipe()
	from := net.IPv4(10, 0, byte(host>>8), byte(host))
	if host == ownMachine {
		from = net.IPv4(127, 0, 0, 1)
	}
	l.incoming <- piped{far, &net.TCPAddr{IP: from, Port: 1}}
	return near
}

// post makes a call over HTTP/1.1, on a connection of its own, and returns the response's body.
func (l *lab) post(host int, method, contentType string, body []byte) (io.ReadCloser, error) {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return l.dial(host), nil }}
	request, _ := http.NewRequestWithContext(l.ctx, http.MethodPost, "http://node"+Path+method, bytes.NewReader(body))
	request.Header.Set("Content-Type", contentType)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response.Body, nil
}

func (l *lab) status(host int) error {
	body, err := l.post(host, "Status", "application/proto", nil)
	if err != nil {
		return err
	}
	return body.Close()
}

// read opens a Read, and leaves it open.
func (l *lab) read(host int) {
	pass := wire.Encode(&mail.Pass{Time: time.Now()})
	_, _ = l.post(host, "Read", "application/connect+proto", append([]byte{0, 0, 0, 0, byte(2 + len(pass)), 0x0a, byte(len(pass))}, pass...))
}

// idle is a node that answers Status, and has no mail for its readers.
type idle struct {
	scripted
	l *lab
}

func (n idle) Call(ctx context.Context, request call.Request) Call {
	n.l.taken.Add(1)
	if _, reading := request.(call.Read); !reading {
		return scripted{events: []call.Event{call.Status{}}}.Call(ctx, request)
	}
	n.l.open.Add(1)
	context.AfterFunc(ctx, func() { n.l.open.Add(-1) })
	return scripted{events: []call.Event{call.CaughtUp{}}, endless: true}.Call(ctx, request)
}

func TestHostsWithIdleReadsDoNotShutOthersOut(t *testing.T) {
	for _, hosts := range []int{5, 4200} {
		synctest.Test(t, func(t *testing.T) {
			const subscriber, reads = 5000, 4200
			l := newLab(t)
			for i := range reads {
				l.read(i % hosts)
			}
			synctest.Wait()
			held := l.open.Load()
			if held == 0 || held > budget/callCost {
				t.Errorf("%d hosts hold %d calls", hosts, held)
			}
			if err := l.status(subscriber); err != nil {
				t.Errorf("beside %d hosts, another's Status got: %v", hosts, err)
			}
			before := l.taken.Load()
			if l.read(subscriber); l.taken.Load() == before {
				t.Errorf("beside %d hosts, another cannot read", hosts)
			}
		})
	}
}

func TestConnectionsThatSayNothingAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLab(t)
		var open atomic.Int64
		for i := range 5000 {
			c := l.dial(i % 5)
			open.Add(1)
			go func() {
				_, _ = io.Copy(io.Discard, c)
				open.Add(-1)
			}()
		}
		time.Sleep(time.Second)
		if err := l.status(9); err != nil || open.Load() > budget/connectionCost {
			t.Errorf("the node keeps %d connections, and another host got: %v", open.Load(), err)
		}
	})
}

func TestBusyHostsShareATenthOfTheNodeAndDelayNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts, enough, span = 5, 20_000, 2 * time.Second
		l, end := newLab(t), time.Now().Add(span)
		var flood sync.WaitGroup
		for i := range 4 * hosts {
			flood.Go(func() {
				for time.Now().Before(end) && l.taken.Load() < enough {
					_ = l.status(i % hosts)
				}
			})
		}
		time.Sleep(span / 2)
		start := time.Now()
		if err := l.status(9); err != nil || time.Since(start) > 0 {
			t.Errorf("another host waited %v, and got: %v", time.Since(start), err)
		}
		flood.Wait()
		// Each has a burst of 50 ms, and all share a tenth of the span. A call on a new connection costs over a millisecond.
		if calls := l.taken.Load(); calls > 600 {
			t.Errorf("the node took %d calls", calls)
		}
	})
}

// Not parallel, since it counts what is allocated.
func TestARequestOfEmptyElementsIsRefusedUndecoded(t *testing.T) {
	handler := Handler(scripted{})
	for contentType, body := range map[string]string{
		"application/proto":               strings.Repeat("\x0a\x00", maxRequest/2),
		"application/json":                fmt.Sprintf(`{"acks":[%s""]}`, strings.Repeat(`"",`, maxRequest/4)),
		"application/json; charset=utf-8": fmt.Sprintf(`{"acks":[%s""]}`, strings.Repeat(`"",`, maxRequest/4)),
	} {
		request, response := httptest.NewRequest(http.MethodPost, Path+"Acknowledge", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", contentType)
		request.RemoteAddr = "127.0.0.1:1"
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		handler.ServeHTTP(response, request)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; response.Code != http.StatusBadRequest || used > 10*maxRequest {
			t.Errorf("%s: status %d, after %d MiB", contentType, response.Code, used>>20)
		}
	}
}
