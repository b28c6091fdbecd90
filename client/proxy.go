package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// proxied returns a dial that goes through a tunnel wherever there is a proxy for an address. A tunnel
// serves plain HTTP too, since a forward proxy passes no upgrade on. The dialler's control judges the far end.
func proxied(proxyFor func(*http.Request) (*url.URL, error), direct *net.Dialer) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		proxy, err := proxyFor(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
		if proxy == nil && err == nil {
			proxy, err = proxyFor(&http.Request{URL: &url.URL{Scheme: "http", Host: address}})
		}
		switch {
		case err != nil:
			return nil, err
		case proxy == nil:
			return direct.DialContext(ctx, network, address)
		case proxy.Scheme != "http":
			return nil, fmt.Errorf("the proxy %s is not an http:// one", proxy.Redacted())
		}
		if err := permitted(ctx, direct, address); err != nil {
			return nil, err
		}
		conn, err := tunnel(ctx, proxy, address)
		if err != nil {
			return nil, fmt.Errorf("the proxy %s: %w", proxy.Host, err)
		}
		return conn, nil
	}
}

// permitted shows a dialler's control each IP address of a host. A name that only the proxy can look up passes.
func permitted(ctx context.Context, dialer *net.Dialer, address string) error {
	if dialer.ControlContext == nil {
		return nil
	}
	host, port, _ := net.SplitHostPort(address)
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		if err := dialer.ControlContext(ctx, "tcp", net.JoinHostPort(ip.Unmap().String(), port), nil); err != nil {
			return err
		}
	}
	return nil
}

func tunnel(ctx context.Context, proxy *url.URL, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80")))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := askForTunnel(conn, proxy.User, address); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func askForTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	const maxHeaders = 16 << 10
	header := http.Header{}
	if user != nil {
		password, _ := user.Password()
		credentials := base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
		header.Set("Proxy-Authorization", "Basic "+credentials)
	}
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Host: address}, Header: header}
	if err := request.Write(conn); err != nil {
		return err
	}
	// The node says nothing first, so the buffer takes nothing of its bytes.
	in := bufio.NewReader(io.LimitReader(conn, maxHeaders))
	response, err := http.ReadResponse(in, request) //nolint:bodyclose // the body is the connection
	if err == nil && response.StatusCode/100 != 2 {
		return fmt.Errorf("it refuses a tunnel to %s, with status %d", address, response.StatusCode)
	}
	return err
}
