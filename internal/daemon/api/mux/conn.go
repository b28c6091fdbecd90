package mux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
)

const (
	// A node that has owed an answer for quietTime, and has said nothing at all, is pinged. After pingTime more it counts as gone.
	quietTime, pingTime = 30 * time.Second, 15 * time.Second
	// A node can answer nothing behind a request that is still on the line, where a byte may take byteTime.
	// That is half of a line of 256 kbit/s.
	byteTime = time.Second / 16_000
	// idleTime is how long a connection is kept without calls.
	idleTime = 2 * time.Minute
	// Overhead is the room in a frame for all but its request or response.
	Overhead = 1 << 10
)

var (
	errSilent = errors.New("the node has fallen silent")
	errFailed = errors.New("the node ended the call")
)

// conn is a client's connection to one node. Its pool's lock guards it.
type conn struct {
	pool   *Pool
	url    string
	key    string // in the pool: the URL, until the connection retires
	writer Writer
	ctx    context.Context // ends when the connection does
	cancel context.CancelCauseFunc

	dialled   time.Time
	connected time.Time // zero while it is being dialled
	socket    net.Conn  // nil until then
	source    net.IP    // nil unless it is an address that the machine can lose

	answered bool // the node has taken the upgrade
	last     uint64
	calls    map[uint64]*exchange
	unwanted bool
	used     time.Time // when a call last ended
	owed     bool      // a call has been made since the node last said anything
	expected time.Time // since when it has been silent while it had something to answer
	pinged   bool      // since then
	watch    *time.Timer
}

// exchange is one call.
type exchange struct {
	*conn
	id        uint64
	progress  func(bytes int) // may be nil
	sent      bool
	leaving   time.Time // until when the request may be on the line, unless the node has answered it
	ready     chan struct{}
	responses [][]byte
	end       error // nil until the node has ended the call
	// Of the window, untaken is all that has not been given back, and taken the part of it that could be.
	untaken, taken int
}

// begin adds a call to the connection to a node, which it starts if need be.
func (p *Pool) begin(url string, requestBytes int, progress func(int)) *exchange {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.conns[url]
	if c == nil {
		c = &conn{pool: p, url: url, key: url, dialled: time.Now(), calls: map[uint64]*exchange{}}
		c.ctx, c.cancel = context.WithCancelCause(context.Background())
		c.watch = time.AfterFunc(quietTime, c.check)
		if p.conns == nil {
			p.conns = map[string]*conn{}
		}
		p.conns[url] = c
		go c.run()
	}
	c.expect()
	c.last++
	x := &exchange{conn: c, id: c.last, progress: progress, ready: make(chan struct{}, 1)}
	if requestBytes > writeChunk {
		x.leaving = time.Now().Add(time.Duration(requestBytes) * byteTime)
	}
	c.calls[x.id], c.unwanted = x, false
	p.watchAddress(c)
	return x
}

// expects reports whether there is reason to hear from the node. Calls that were given up count, or a dead connection would be used for ever.
func (c *conn) expects() bool { return c.owed || len(c.calls) > 0 }

func (c *conn) run() {
	in, err := c.upgrade()
	c.pool.mu.Lock()
	c.answered = err == nil
	c.pool.mu.Unlock()
	for err == nil {
		err = c.receive(in)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF // or the calls would seem to have ended well
	}
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.fail(err)
}

// fail ends the connection and its calls. The next call makes another.
func (c *conn) fail(err error) {
	if c.ctx.Err() == nil {
		delete(c.pool.conns, c.key)
		c.watch.Stop()
		c.cancel(err)
	}
}

func (c *conn) receive(in io.Reader) error {
	var frame pb.NodeFrame
	length, err := ReadLength(in, convert.MaxResponse+Overhead)
	if err == nil {
		now := time.Now()
		err = ReadFrame(&arrival{conn: c, from: in, left: length, began: now, reported: now}, length, &frame)
	}
	if err != nil {
		return err
	}
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if x := c.calls[frame.GetCall()]; x != nil && x.end == nil {
		err = x.add(&frame)
	}
	c.owed, c.expected, c.pinged = false, time.Now(), false
	return err
}

// check closes a connection that is idle or dead. An idle one is not pinged, since most are to members that were only measured.
func (c *conn) check() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	silent := time.Since(c.expected)
	switch {
	case c.ctx.Err() != nil:
	case c.uploading():
		c.watch.Reset(pingTime)
	case c.pinged:
		c.fail(errSilent)
	case len(c.calls) == 0 && time.Since(c.used) >= idleTime:
		c.fail(net.ErrClosed)
	case !c.expects():
		c.watch.Reset(quietTime)
	case silent < quietTime:
		c.watch.Reset(quietTime - silent)
	default:
		c.pinged = true
		c.ping()
		c.watch.Reset(pingTime)
	}
}

func (c *conn) uploading() bool {
	for _, x := range c.calls {
		if time.Now().Before(x.leaving) {
			return true
		}
	}
	return false
}

// send queues the request, unless the call ends while a node that is not reading keeps it waiting.
func (x *exchange) send(ctx context.Context, method string, request []byte) {
	if x.sent = x.writer.awaitRoom(ctx, x.ctx.Done()); x.sent {
		x.writer.Put(&pb.ClientFrame{Call: x.id, Method: method, Request: request})
	}
}

func (x *exchange) add(frame *pb.NodeFrame) error {
	x.leaving = time.Time{}
	if frame.Response != nil {
		if x.untaken >= Window {
			return fmt.Errorf("%w: the node has overrun a call's window", wire.ErrMalformed)
		}
		x.responses, x.untaken = append(x.responses, frame.GetResponse()), x.untaken+Weight(frame.GetResponse())
	}
	switch {
	case frame.GetEnd() && frame.GetError() != "":
		x.end = convert.DecodeFailure(frame.GetReason(), frame.GetError(), errFailed)
	case frame.GetEnd():
		x.end = io.EOF
	}
	select {
	case x.ready <- struct{}{}:
	default:
	}
	return nil
}

func (x *exchange) next(ctx context.Context) ([]byte, error) {
	for ctx.Err() == nil {
		if response, ok, err := x.take(); ok {
			return response, err
		}
		select {
		case <-x.ready:
		case <-x.ctx.Done():
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// take returns a response or the call's end, if either has come. It gives the window back by halves, which most calls never reach.
func (x *exchange) take() (response []byte, ok bool, err error) {
	x.pool.mu.Lock()
	defer x.pool.mu.Unlock()
	switch {
	case len(x.responses) > 0:
	case x.end != nil:
		return nil, true, x.end
	default:
		return nil, x.ctx.Err() != nil, context.Cause(x.ctx)
	}
	response, x.responses[0], x.responses = x.responses[0], nil, x.responses[1:]
	if x.taken += Weight(response); x.taken >= Window/2 && x.end == nil {
		x.writer.Put(&pb.ClientFrame{Call: x.id, Taken: uint32(x.taken)})
		x.untaken, x.taken = x.untaken-x.taken, 0
	}
	return response, true, nil
}

// finish forgets the call, and cancels it if the node may still have it.
func (x *exchange) finish() {
	x.pool.mu.Lock()
	defer x.pool.mu.Unlock()
	delete(x.calls, x.id)
	x.used = time.Now()
	switch {
	case x.unwanted && len(x.calls) == 0:
		x.fail(net.ErrClosed)
	case x.sent && x.end == nil && x.ctx.Err() == nil:
		x.writer.Put(&pb.ClientFrame{Call: x.id, Cancel: true})
	}
}
