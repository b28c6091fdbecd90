package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
)

// The webhook's buffers take a whole call at once, and it then needs 45 s to read that.
func TestAWebhookHasTimeForWhatItsBuffersHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		go func() {
			request, _ := http.ReadRequest(bufio.NewReader(far))
			_, _ = io.Copy(io.Discard, request.Body)
			time.Sleep(45 * time.Second)
			_, _ = io.WriteString(far, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
		}()
		h := newWebhook(&Config{Webhook: "http://program.test"})
		h.web.Transport = &http.Transport{
			DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil },
		}
		if err := h.call(t.Context(), &client.Job{Letter: client.Letter{Payload: bytes.Repeat([]byte{0xff}, 600_000)}}); err != nil {
			t.Errorf("the call ended with %v", err)
		}
	})
}

// swallowed is a connection whose writes go nowhere once lost is set.
type swallowed struct {
	net.Conn
	lost *atomic.Bool
}

func (s swallowed) Write(p []byte) (int, error) {
	if s.lost.Load() {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

// pipes is a listener that accepts what is put into it.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func TestAWebhooksDeadConnectionCostsOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h2 http.Protocols
		h2.SetUnencryptedHTTP2(true)
		accepted, lost := make(pipes), new(atomic.Bool)
		server := &http.Server{Protocols: &h2, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
		})}
		go server.Serve(accepted)
		defer server.Close()
		h := newWebhook(&Config{Webhook: "http://program.test"})
		transport := h.web.Transport.(*http.Transport)
		defer transport.CloseIdleConnections()
		transport.Protocols, transport.Proxy = &h2, nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			accepted <- far
			lost = new(atomic.Bool)
			return swallowed{near, lost}, nil
		}
		call := func() error { return h.call(t.Context(), &client.Job{Letter: client.Letter{Payload: []byte("hello")}}) }
		if err := call(); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		lost.Store(true)
		if first, second := call(), call(); first == nil || second != nil {
			t.Errorf("the calls end with %v", errors.Join(first, second))
		}
	})
}
