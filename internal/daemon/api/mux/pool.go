package mux

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/mail"
)

// Pool keeps one connection to each node that is in use. The zero Pool is ready.
type Pool struct {
	// Dial and TLS are optional. So is Addresses, which stands in for net.InterfaceAddrs.
	Dial      func(ctx context.Context, network, address string) (net.Conn, error)
	TLS       *tls.Config
	Addresses func() ([]net.Addr, error)
	// Progress, if set, is told of a slow response's bytes when no call is: see WithProgress. The call may have ended.
	Progress func(bytes int)

	countRetransmits func(net.Conn) int // stands in for the kernel, in a test

	mu        sync.Mutex // guards the connections' state too
	conns     map[string]*conn
	unreached map[string]time.Time // when a node could last not be dialled, unless it has been since
	watching  bool                 // a look at the machine's addresses is planned
}

// Call makes a call to the node at a base URL. It yields each response, and then an error, which is io.EOF if the node ended the call well.
func (p *Pool) Call(ctx context.Context, url, method string, request []byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if err := ctx.Err(); err != nil {
			yield(nil, err)
			return
		}
		if len(request) > convert.MaxRequest {
			yield(nil, fmt.Errorf("%w, or the request than 4 MiB", mail.ErrTooLarge))
			return
		}
		progress, _ := ctx.Value(progressKey{}).(func(int))
		x := p.begin(url, len(request), progress)
		defer x.finish()
		x.send(ctx, method, request)
		for {
			response, err := x.next(ctx)
			if !yield(response, err) || err != nil {
				return
			}
		}
	}
}

// CloseIdle closes the connections that have no calls now, and the others when their calls have ended, unless new ones come first.
func (p *Pool) CloseIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		if c.unwanted = true; len(c.calls) == 0 {
			c.fail(net.ErrClosed)
		}
	}
}

// upgrade connects to a node, and asks it for frames. It follows no redirects, by which a node could aim its
// clients at a third party. The connection is closed when c.ctx ends.
func (c *conn) upgrade() (io.Reader, error) {
	first := c.writer.early()
	in, err := c.askUpgrade(first, nil)
	if errors.Is(err, errNotUpgraded) && len(first) > 0 { // HAProxy upgrades no request that has a body
		return c.askUpgrade(nil, first)
	}
	return in, err
}

var errNotUpgraded = errors.New("a proxy before it must pass upgrades on")

// askUpgrade sends the first frames either early, as the request's body, which saves a round trip, or late.
func (c *conn) askUpgrade(early, late []byte) (io.Reader, error) {
	const maxHeaders = 16 << 10
	w := &c.writer
	request, err := http.NewRequest(http.MethodPost, c.url+Path, nil)
	if err != nil {
		return nil, err
	}
	conn, err := c.connect(request)
	if err != nil {
		return nil, err
	}
	if len(early) > 0 {
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(early)), int64(len(early))
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}, "User-Agent": nil}
	var whole bytes.Buffer // so that it takes one packet
	if err := request.Write(&whole); err != nil {
		return nil, err
	}
	if _, err := conn.Write(whole.Bytes()); err != nil {
		return nil, err
	}
	limited := &io.LimitedReader{R: conn, N: maxHeaders}
	in := bufio.NewReader(limited)
	response, err := http.ReadResponse(in, request) //nolint:bodyclose // closing the connection does that
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusServiceUnavailable:
		return nil, fmt.Errorf("%w: it took no connection", mail.ErrUnavailable)
	case response.StatusCode != http.StatusSwitchingProtocols:
		_ = conn.Close() // it has carried no call
		const text = "it answered the upgrade to %s with status %d; %w"
		return nil, fmt.Errorf(text, Protocol, response.StatusCode, errNotUpgraded)
	case len(late) > 0:
		if _, err := conn.Write(late); err != nil {
			return nil, err
		}
	}
	limited.N = 1 << 62
	w.Start(conn)
	return in, nil
}

func (c *conn) connect(request *http.Request) (net.Conn, error) {
	p, ctx := c.pool, c.ctx
	to, dial := request.URL, p.Dial
	if to.Scheme != "http" && to.Scheme != "https" {
		return nil, fmt.Errorf("the scheme %.10q is neither http nor https", to.Scheme)
	}
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: -1}).DialContext // the pings do that work
	}
	port := cmp.Or(to.Port(), map[string]string{"http": "80", "https": "443"}[to.Scheme])
	conn, err := dial(ctx, "tcp", net.JoinHostPort(to.Hostname(), port))
	if ctx.Err() == nil || errors.Is(context.Cause(ctx), errSilent) {
		p.noteDial(c.url, err)
	}
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c.noteSource(conn)
	if to.Scheme == "http" {
		return conn, nil
	}
	config := cmp.Or(p.TLS.Clone(), new(tls.Config))
	config.ServerName, config.NextProtos = cmp.Or(config.ServerName, to.Hostname()), []string{"http/1.1"}
	secure := tls.Client(conn, config)
	return secure, secure.HandshakeContext(ctx)
}
