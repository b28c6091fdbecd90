package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"syscall"
	"testing"
)

func TestAClientDialsThroughItsProxy(t *testing.T) {
	// The proxy dials nobody, and its tunnels echo.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Header.Get("Proxy-Authorization") != "Basic bWU6c2VjcmV0" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		io.CopyN(conn, conn, 5)
	}))
	defer server.Close()
	proxy, _ := url.Parse(server.URL)
	dial := func(direct *net.Dialer) (net.Conn, error) {
		return proxied(http.ProxyURL(proxy), direct)(t.Context(), "tcp", proxy.Host)
	}
	if _, err := dial(new(net.Dialer)); err == nil || !strings.Contains(err.Error(), "refuses a tunnel") {
		t.Errorf("without the password: %v", err)
	}
	proxy.User = url.UserPassword("me", "secret")
	conn, err := dial(new(net.Dialer))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	io.WriteString(conn, "hello")
	if echo, _ := io.ReadAll(conn); string(echo) != "hello" {
		t.Errorf("the tunnel gives %q", echo)
	}
	guard := func(context.Context, string, string, syscall.RawConn) error { return errors.ErrUnsupported }
	if _, err := dial(&net.Dialer{ControlContext: guard}); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("to an address that the client would not dial itself: %v", err)
	}
}
