package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/lanternet/lanternet/internal/daemon/api/pb/pbconnect"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
)

const (
	// budget bounds the bytes that a node holds for the clients on all other machines.
	budget = 24 << 20
	// hostBudget is the most that one of them gets. It fits the largest request.
	hostBudget = 13 << 20
	// hostFloor is enough for a few calls, and a host gets it however many others there are.
	hostFloor = 512 << 10
	// streamBudget and hostStreamBudget bound the open streams of HTTP/2. Those are mostly the same memory as
	// their calls', and these are larger, so that a client which takes its responses is refused before it is cut off.
	streamBudget, hostStreamBudget = 32 << 20, 16 << 20
	// localBudget is for the node's own machine, which may be a proxy for everyone.
	localBudget = 64 << 20
	// callCost and connectionCost are charged for goroutines and buffers.
	callCost       = 16 << 10
	connectionCost = 32 << 10
	// lastWords is how long an evicted call has to say why it ends.
	lastWords = 100 * time.Millisecond
	// A response under smallResponse is covered by callCost.
	smallResponse = callCost / 4
)

// Guard charges each host for the memory and the work that its connections and calls take.
// A host that has had too much memory loses calls, and one that has had too much work waits.
type Guard struct {
	// Called is told of each call, for those who count them. It may be replaced before the guard is used.
	Called func()

	mu            sync.Mutex
	remote, local *quota.Pool[quota.Host]
	streams       *quota.Pool[quota.Host]
	work          quota.Work[quota.Host]
	shares        shares
}

// NewGuard returns a guard for one node.
func NewGuard() *Guard {
	return &Guard{
		Called:  func() {},
		remote:  quota.NewPool[quota.Host](budget, hostBudget, hostFloor),
		local:   quota.NewPool[quota.Host](localBudget, localBudget, 0),
		streams: quota.NewPool[quota.Host](streamBudget, hostStreamBudget, hostFloor),
		work:    quota.NewWork[quota.Host](),
		shares:  shares{named: map[shareName]*share{}, room: quota.NewPool[quota.Host](maxShares, maxShares/2, 2)},
	}
}

// Charge adds to a host's work, and returns how long the host must now wait.
func (g *Guard) Charge(host quota.Host, work time.Duration) time.Duration {
	if host.Local() {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.work.Charge(now, host, work)
	return g.work.Wait(now, host)
}

// lease is the memory of one call or connection.
type lease struct {
	guard *Guard
	host  quota.Host
	hold  quota.Hold
	parts []part // of a forwarded call
}

func (g *Guard) leaseFor(r *http.Request) lease {
	parts, _ := r.Context().Value(partsKey{}).([]part)
	return (&lease{guard: g, host: quota.HostOf(r.RemoteAddr), parts: parts}).another()
}

// another returns an empty lease on the same accounts.
func (l *lease) another() lease {
	other := lease{guard: l.guard, host: l.host}
	for i := range l.parts {
		other.parts = append(other.parts, part{share: l.parts[i].share, account: l.parts[i].account})
	}
	return other
}

// charge adds to the work of the lease's host, and returns how long it must now wait.
func (l *lease) charge(work time.Duration) time.Duration {
	return max(l.guard.Charge(l.host, work), l.chargeShares(work))
}

func (l *lease) pool() *quota.Pool[quota.Host] {
	if l.host.Local() {
		return l.guard.local
	}
	return l.guard.remote
}

// cost is what some bytes of a request or a response count for. They are held in a buffer that doubles as it grows, and decoded too.
func (l *lease) cost(bytes int) int {
	if l.host.Local() {
		return bytes
	}
	return 3 * bytes
}

func (l *lease) take(n int) bool {
	l.guard.mu.Lock()
	defer l.guard.mu.Unlock()
	if !l.takeShares(n) {
		return false
	}
	if !l.pool().Take(l.host, &l.hold, n) {
		giveShares(l.parts, n)
		return false
	}
	return true
}

func (l *lease) give(n int) {
	l.guard.mu.Lock()
	defer l.guard.mu.Unlock()
	l.pool().Give(&l.hold, n)
	giveShares(l.parts, n)
}

func (l *lease) release() {
	l.guard.mu.Lock()
	defer l.guard.mu.Unlock()
	l.pool().Release(&l.hold)
	for i := range l.parts {
		l.parts[i].memory.Release(&l.parts[i].hold)
	}
}

// pay charges for some work, and waits until the host may have it.
func (l *lease) pay(ctx context.Context, work time.Duration) error {
	return sleep(ctx, l.charge(work))
}

func sleep(ctx context.Context, wait time.Duration) error {
	if wait == 0 {
		return nil
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

type leaseKey struct{}

// Caller returns the host whose call a context belongs to.
func Caller(ctx context.Context) quota.Host {
	if l, ok := ctx.Value(leaseKey{}).(*lease); ok {
		return l.host
	}
	return quota.Host{}
}

// Queue charges a call for an event that waits for it, perhaps behind one that its client never takes.
// If there is no room it ends the call, and returns nil. Otherwise it returns what gives the room back.
func Queue(ctx context.Context, bytes int) (taken func()) {
	l, guarded := ctx.Value(leaseKey{}).(*lease)
	if !guarded {
		return func() {}
	}
	if !l.take(l.cost(bytes)) {
		l.hold.Evicted()
		return nil
	}
	return func() { l.give(l.cost(bytes)) }
}

// awaitTurn holds up a call for as long as its host has had too much work.
func awaitTurn(ctx context.Context) error { return ctx.Value(leaseKey{}).(*lease).pay(ctx, 0) }

func errBusy() error {
	return refuse(fmt.Errorf("%w: it has too many calls open from this address", mail.ErrUnavailable))
}

func errTooLarge() error {
	return refuse(fmt.Errorf("%w, or the request than 4 MiB", mail.ErrTooLarge))
}

// carriesMail reports whether a method's responses are priced by the protocol, which knows whether they are news.
func carriesMail(path string) bool {
	return path == pbconnect.NodeServiceReadProcedure || path == pbconnect.NodeServiceSendProcedure
}

// limit puts each call to a handler under the guard.
func (g *Guard) limit(next http.Handler) http.Handler {
	errors := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, end := context.WithCancelCause(r.Context())
		defer end(nil)
		m := &meter{
			ResponseWriter: w, control: http.NewResponseController(w), body: r.Body, Closer: r.Body,
			lease: g.leaseFor(r), mail: carriesMail(r.URL.Path),
		}
		m.hold.Evicted = func() {
			end(errBusy())
			go m.evict()
		}
		g.Called()
		defer m.finish()
		if err := m.admit(ctx, r); err != nil {
			_ = errors.Write(w, r, err) // nobody is left to tell if this fails
			return
		}
		r = r.WithContext(context.WithValue(ctx, leaseKey{}, &m.lease))
		r.Body = m
		next.ServeHTTP(m, r)
	})
}

// meter charges one call for its request until it ends, and for each response until it is taken.
type meter struct {
	http.ResponseWriter
	io.Closer // of the request
	lease
	control *http.ResponseController
	body    io.Reader
	mail    bool
	read    int

	mu                sync.Mutex
	evicted, finished bool
}

func (m *meter) admit(ctx context.Context, r *http.Request) error {
	if r.ContentLength > maxRequest || !m.take(callCost+m.cost(headerSize(r))) || !m.takeConnection() {
		m.charge(quota.Call)
		if r.ContentLength > maxRequest {
			return errTooLarge()
		}
		return errBusy()
	}
	if m.pay(ctx, quota.Call) != nil {
		return errBusy()
	}
	if r.Method == http.MethodPost {
		m.body = pace(m.body, func(at time.Time) error {
			m.deadline(m.control.SetReadDeadline, at)
			return nil
		})
	}
	return nil
}

func headerSize(r *http.Request) int {
	const perField = 32
	size := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += perField + len(name) + len(value)
		}
	}
	return size
}

// deadline sets one, unless that would undo an eviction.
func (m *meter) deadline(set func(time.Time) error, at time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.evicted {
		_ = set(at) // fails only where there is no socket
	}
}

// evict frees a call that is stuck on its client, after a moment in which to say why it ends.
func (m *meter) evict() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.finished {
		m.evicted = true
		_, _ = m.control.SetReadDeadline(time.Now()), m.control.SetWriteDeadline(time.Now().Add(lastWords))
	}
}

func (m *meter) finish() {
	m.mu.Lock()
	m.finished = true
	m.mu.Unlock()
	m.release()
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.body.Read(p)
	m.read += n
	m.charge(quota.Bytes(n))
	switch {
	case m.read > maxRequest:
		return 0, errTooLarge()
	case !m.take(m.cost(n)):
		return 0, errBusy()
	}
	return n, err
}

func (m *meter) Write(p []byte) (int, error) {
	if !m.mail {
		m.charge(quota.Bytes(len(p)))
	}
	if len(p) < smallResponse {
		return m.ResponseWriter.Write(p)
	}
	if !m.take(m.cost(len(p))) {
		panic(http.ErrAbortHandler) // half a response is out, so there is no way left to say why
	}
	defer m.give(m.cost(len(p)))
	defer m.deadline(m.control.SetWriteDeadline, time.Time{})
	written := 0
	for chunk := range slices.Chunk(p, transferBytes) {
		m.deadline(m.control.SetWriteDeadline, time.Now().Add(transferTime))
		n, err := m.ResponseWriter.Write(chunk)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (m *meter) Flush() { _ = m.control.Flush() }
