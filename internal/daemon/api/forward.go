package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// forwardBuffer is how much of an answer is passed on at a time, for forwardWork and the price of its bytes.
	forwardBuffer, forwardWork = 8 << 10, 50 * time.Microsecond
	// A connection to a member is kept for its client's next plain call.
	keptTime, keptEach, keptAll = 30 * time.Second, 4, 1024
	// A member rations handshakes by host, those for this node's own traffic too. So clients get well under that.
	dialEvery, dialBurst = 100 * time.Millisecond, 32
	// The node remembers the endpoints of maxLocated members, and for locatedTime. Finding a section may take locateTime.
	maxLocated              = 4096
	locatedTime, locateTime = 10 * time.Minute, 10 * time.Second
)

// Peers is how a node reaches others.
type Peers interface {
	// Tunnel connects to a node's Forwarded handler, if that node proves its key.
	Tunnel(ctx context.Context, to chain.Contact) (net.Conn, error)
	OverBandwidth() bool
}

// forwarder passes calls on to members of any section, without reading them. It connects only to a node that a
// verified census lists, at the endpoint listed there, and only this service's requests and responses get through.
type forwarder struct {
	guard     *Guard
	backend   Backend
	peers     Peers
	transport *http.Transport
	locating  singleflight.Group

	mu      sync.Mutex
	dials   *quota.Meter[quota.Host]
	located map[quorum.PublicKey]located
}

type located struct {
	chain.Contact
	at time.Time
}

// route is where a request asks to go.
type route struct {
	section address.Address
	member  quorum.PublicKey
	path    string
}

type routeKey struct{}

var errOverBandwidth = fmt.Errorf("%w: it has used up its bandwidth", mail.ErrUnavailable)

// Forwarding is like Handler, but has a key to sign with, and also forwards calls to any member: see docs/api.md.
func (g *Guard) Forwarding(backend Backend, secret *quorum.Secret, peers Peers) http.Handler {
	f := &forwarder{guard: g, backend: backend, peers: peers, dials: quota.NewMeter[quota.Host](dialEvery, dialBurst, 1), located: map[quorum.PublicKey]located{}}
	f.transport = &http.Transport{
		DialContext: f.dial, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10,
		IdleConnTimeout: keptTime, MaxIdleConnsPerHost: keptEach, MaxIdleConns: keptAll,
	}
	own, others := g.handler(server{backend, secret}), browsers().Handler(g.limit(f))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch to, ok := parseRoute(r.URL.Path); {
		case !ok:
			own.ServeHTTP(w, r)
		case to.member == secret.Public():
			http.StripPrefix(strings.TrimSuffix(r.URL.Path, to.path), own).ServeHTTP(w, r)
		default:
			others.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), routeKey{}, to)))
		}
	})
}

func parseRoute(path string) (to route, ok bool) {
	parts := strings.Split(path, "/") // "", "via", the address, the key, the service and the method
	if len(parts) != 6 || parts[1] != "via" || to.section.UnmarshalText([]byte(parts[2])) != nil || to.member.UnmarshalText([]byte(parts[3])) != nil {
		return to, false
	}
	to.path = "/" + parts[4] + "/" + parts[5]
	return to, to.path == mux.Path || to.path == Path+parts[5] && describe(parts[5]) != nil
}

// isConnect keeps a hostile member from serving a page under this node's origin.
func isConnect(contentType string) bool {
	kind, _, _ := strings.Cut(contentType, ";")
	return slices.Contains([]string{"application/json", "application/proto", "application/connect+json", "application/connect+proto"}, kind)
}

func (f *forwarder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m := w.(*meter)
	response, err := f.ask(r, m)
	if err != nil {
		if _, refused := errors.AsType[*connect.Error](err); !refused {
			err = refuse(fmt.Errorf("%w: the call cannot be forwarded: %.100s", mail.ErrUnavailable, err.Error()))
		}
		_ = connect.NewErrorWriter().Write(w, r, err) // nobody is left to tell if this fails
		return
	}
	defer response.Body.Close()
	if member, upgraded := response.Body.(io.ReadWriteCloser); upgraded {
		f.splice(r.Context(), m, member)
		return
	}
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds a stream back until its buffer is full
	w.WriteHeader(response.StatusCode)
	if f.pass(r.Context(), &m.lease, flushing{m}, response.Body) != nil {
		panic(http.ErrAbortHandler) // or the client would take half a response for a whole one
	}
}

// ask makes the request of the member. None of the client's headers go with it but the type of its body.
func (f *forwarder) ask(r *http.Request, m *meter) (*http.Response, error) {
	to := r.Context().Value(routeKey{}).(route)
	header := http.Header{clientHeader: {m.host.Address()}, "User-Agent": nil}
	upgrade := to.path == mux.Path && upgrades(r)
	switch kind := r.Header.Get("Content-Type"); {
	case f.peers.OverBandwidth():
		return nil, refuse(errOverBandwidth)
	case upgrade:
		header["Connection"], header["Upgrade"] = []string{"Upgrade"}, []string{mux.Protocol}
	case r.Method == http.MethodPost && isConnect(kind):
		header.Set("Content-Type", kind)
	default:
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("only Connect's POSTs and multiplexed connections are forwarded"))
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	if !m.take(2*forwardBuffer) || m.pay(r.Context(), quota.Call+quota.Bytes(len(body))) != nil {
		return nil, errBusy()
	}
	// The transport shares connections among requests for one name, and each is charged to one host.
	name := fmt.Sprintf("%v.%x", to.member, m.host.Address())
	request, err := http.NewRequestWithContext(r.Context(), http.MethodPost, "http://"+name+to.path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header, request.Host = header, "member"
	response, err := f.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	plain := (response.StatusCode == http.StatusOK || response.StatusCode >= http.StatusBadRequest) && isConnect(response.Header.Get("Content-Type"))
	if _, upgraded := response.Body.(io.Writer); upgraded != upgrade || !upgrade && !plain {
		return nil, errors.Join(fmt.Errorf("the member answered with status %d", response.StatusCode), response.Body.Close())
	}
	return response, nil
}

// splice joins a client's multiplexed connection to the member's, until either ends.
func (f *forwarder) splice(ctx context.Context, m *meter, member io.ReadWriteCloser) {
	client, buffered, err := m.control.Hijack()
	if err != nil {
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { _, _ = client.Close(), member.Close() })
	m.give(m.cost(m.read)) // the first frames have gone on
	if _, err := io.WriteString(client, switching); err != nil {
		return
	}
	go func() {
		defer end()
		_ = f.pass(ctx, &m.lease, member, buffered.Reader) // either way, it is over
	}()
	_ = f.pass(ctx, &m.lease, client, member)
}

// pass copies bytes as fast as the host's share of work allows. While it cannot write it does not read, so it holds only its buffer.
func (f *forwarder) pass(ctx context.Context, l *lease, to io.Writer, from io.Reader) error {
	for buffer := make([]byte, forwardBuffer); !f.peers.OverBandwidth(); {
		n, err := from.Read(buffer)
		if n > 0 {
			if _, err := to.Write(buffer[:n]); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := l.pay(ctx, forwardWork+quota.Bytes(n)); err != nil {
			return err
		}
	}
	return errOverBandwidth
}

// flushing sends each piece of a response at once, since the next may be long in coming.
type flushing struct{ *meter }

func (f flushing) Write(p []byte) (int, error) {
	f.deadline(f.control.SetWriteDeadline, time.Now().Add(transferTime))
	defer f.deadline(f.control.SetWriteDeadline, time.Time{})
	n, err := f.ResponseWriter.Write(p)
	return n, errors.Join(err, f.control.Flush())
}

// dial connects to the member that a request names. The connection is charged to the client's host for as long as it lasts.
// The transport lets a dial outlive its request, so one that would have to wait is refused.
func (f *forwarder) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	to, host := ctx.Value(routeKey{}).(route), Caller(ctx)
	if !f.mayDial(host) {
		return nil, errors.New("this address has made too many connections")
	}
	ctx, end := context.WithCancel(ctx)
	c := &tunnel{lease: lease{guard: f.guard, host: host}, end: end}
	c.hold.Evicted = end
	context.AfterFunc(ctx, c.release)
	c.charge(connectionWork)
	err := errBusy()
	var contact chain.Contact
	if c.take(connectionCost) {
		contact, err = f.locate(ctx, to)
	}
	if err == nil {
		if c.Conn, err = f.peers.Tunnel(ctx, contact); err != nil {
			f.forget(to.member) // it may have moved
		}
	}
	if err != nil {
		end()
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = c.Conn.Close() })
	return c, nil
}

func (f *forwarder) mayDial(host quota.Host) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if host.Local() || f.dials.Wait(now, host) > 0 {
		return host.Local()
	}
	f.dials.Charge(now, host, 1)
	return true
}

// tunnel is a connection to a member.
type tunnel struct {
	net.Conn
	lease
	end context.CancelFunc
}

func (c *tunnel) Close() error {
	c.end()
	return nil
}

// locate returns a member's endpoint, from the census of its section's newest key.
func (f *forwarder) locate(ctx context.Context, to route) (chain.Contact, error) {
	if contact, ok := f.recall(to.member); ok {
		return contact, nil
	}
	_, err, _ := f.locating.Do(to.section.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, locateTime)
		defer cancel()
		event, _, err := f.backend.Call(ctx, call.Prove{Address: to.section, Current: true}).Next()
		if proved, ok := event.(call.Proved); ok && proved.Census != nil {
			f.remember(proved.Moves.Apply(proved.Census.Members))
			return nil, nil
		}
		return nil, errors.Join(errors.New("the section at that address does not answer"), err)
	})
	if contact, ok := f.recall(to.member); ok || err != nil {
		return contact, err
	}
	return chain.Contact{}, errors.New("the section at that address has no such member")
}

func (f *forwarder) recall(member quorum.PublicKey) (chain.Contact, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l, ok := f.located[member]
	return l.Contact, ok && time.Since(l.at) < locatedTime
}

func (f *forwarder) forget(member quorum.PublicKey) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.located, member)
}

func (f *forwarder) remember(members []chain.Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for member := range f.located { // in no order, which will do
		if len(f.located)+len(members) <= maxLocated {
			break
		}
		delete(f.located, member)
	}
	for _, member := range members {
		if member.API != "" { // or its operator wants no clients
			f.located[member.Key] = located{member.Contact, time.Now()}
		}
	}
}
