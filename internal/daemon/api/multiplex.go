package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/wire"
)

// smallFrame fits any frame but one that opens a call. So a client whose host has no room can still cancel, unless an opening is ahead.
const smallFrame = 32

// multiplexed is the node's end of a connection that carries frames. Each call on it has a lease, as a plain
// call has. But where a plain call would be refused, the connection is not read, so TCP holds the client back.
type multiplexed struct {
	lease   // for its own goroutine and buffer
	methods map[string]method
	conn    net.Conn
	writer  mux.Writer
	freed   chan struct{} // a call has ended

	mu    sync.Mutex
	calls map[uint64]*framedCall
}

// framedCall is one call on such a connection.
type framedCall struct {
	lease
	on     *multiplexed
	id     uint64
	method string
	ctx    context.Context
	end    context.CancelCauseFunc
	ended  bool          // its last frame has been queued
	credit chan struct{} // some of the window has come back

	// The connection's lock guards these.
	untaken int
	writing bool
}

const switching = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + mux.Protocol + "\r\n\r\n"

var errCancelled = errors.New("the client has cancelled the call")

// multiplex upgrades a request's connection, and serves it until it ends.
func (g *Guard) multiplex(methods map[string]method) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &multiplexed{lease: g.leaseFor(r), methods: methods, freed: make(chan struct{}, 1), calls: map[uint64]*framedCall{}}
		ctx, end := context.WithCancel(r.Context())
		defer end()
		c.hold.Evicted = end
		defer c.release()
		c.charge(quota.Call)
		if !upgrades(r) {
			w.Header().Set("Upgrade", mux.Protocol)
			http.Error(w, "this is for an upgrade of HTTP/1.1: see docs/api.md", http.StatusUpgradeRequired)
			return
		}
		early := int(r.ContentLength)
		if !c.take(callCost+c.cost(headerSize(r))+early) || !c.takeConnection() {
			w.Header().Set("Connection", "close")
			http.Error(w, "there are too many calls open from this address", http.StatusServiceUnavailable)
			return
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			http.Error(w, "this connection cannot be upgraded", http.StatusNotImplemented)
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		c.conn = conn
		if in, err := c.accept(buffered.Reader, early); err == nil {
			for c.receive(ctx, in) == nil {
			}
		}
	}
}

func upgrades(r *http.Request) bool {
	fits := r.ContentLength >= 0 && r.ContentLength <= mux.MaxEarly
	return r.Method == http.MethodPost && r.ProtoMajor == 1 && strings.EqualFold(r.Header.Get("Upgrade"), mux.Protocol) && fits
}

// accept answers the upgrade, and returns the client's frames. It takes the request's body first, since a proxy may not be done with that.
func (c *multiplexed) accept(in io.Reader, early int) (io.Reader, error) {
	c.charge(quota.Bytes(early))
	_ = c.conn.SetDeadline(time.Now().Add(transferTime)) // if this fails, so does the reading
	body := make([]byte, early)
	if _, err := io.ReadFull(in, body); err != nil {
		return nil, err
	}
	if _, err := io.WriteString(c.conn, switching); err != nil {
		return nil, err
	}
	c.writer.Start(c.conn)
	return io.MultiReader(bytes.NewReader(body), afterwards(func() { c.give(early) }), in), c.conn.SetDeadline(time.Time{})
}

// afterwards is an empty reader that runs when it is reached.
type afterwards func()

func (f afterwards) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

// receive takes one frame, which is paid for before it is read. An error ends the connection.
func (c *multiplexed) receive(ctx context.Context, in io.Reader) error {
	length, err := mux.ReadLength(in, maxRequest+mux.Overhead)
	if err != nil {
		return err
	}
	if err := c.pay(ctx, quota.Lookup+quota.Bytes(length)); err != nil {
		return err
	}
	var frame pb.ClientFrame
	var opened *framedCall
	if length > smallFrame {
		if opened, err = c.admit(ctx, length); err != nil {
			return err
		}
		err = c.readLarge(in, length, opened, &frame)
	} else if err = mux.ReadFrame(in, length, &frame); err == nil && frame.GetMethod() != "" {
		opened, err = c.admit(ctx, length)
	}
	if err == nil && frame.GetMethod() != "" {
		return c.open(opened, &frame)
	}
	if opened != nil {
		opened.finish()
	}
	if err == nil {
		c.steer(&frame)
	}
	return err
}

func (c *multiplexed) readLarge(in io.Reader, length int, x *framedCall, frame *pb.ClientFrame) error {
	defer context.AfterFunc(x.ctx, func() { _ = c.conn.Close() })() // half a frame cannot be skipped
	if err := mux.ReadFrame(pace(in, c.conn.SetReadDeadline), length, frame); err != nil {
		return err
	}
	return c.conn.SetReadDeadline(time.Time{})
}

// admit waits until the host has room for a call. A connection that is not read cannot be seen to close, so it gives up in the end.
func (c *multiplexed) admit(ctx context.Context, length int) (*framedCall, error) {
	x := &framedCall{lease: c.another(), on: c, credit: make(chan struct{}, 1)}
	x.ctx, x.end = context.WithCancelCause(context.WithValue(ctx, leaseKey{}, &x.lease))
	x.hold.Evicted = x.evict
	for start := time.Now(); !x.take(callCost + x.cost(length)); {
		if ctx.Err() != nil || time.Since(start) >= transferTime {
			x.finish()
			return nil, errBusy()
		}
		select {
		case <-c.freed:
		case <-time.After(recheckEvery):
		}
	}
	return x, nil
}

func (c *multiplexed) open(x *framedCall, frame *pb.ClientFrame) error {
	c.mu.Lock()
	taken := c.calls[frame.GetCall()] != nil
	if !taken {
		x.id, x.method = frame.GetCall(), frame.GetMethod()
		c.calls[x.id] = x
	}
	c.mu.Unlock()
	if taken {
		x.finish()
		return fmt.Errorf("%w: call %d is open already", wire.ErrMalformed, frame.GetCall())
	}
	c.guard.Called()
	x.charge(quota.Call)
	go x.serve(frame.GetRequest())
	return nil
}

// steer cancels a call or opens its window, unless it is over.
func (c *multiplexed) steer(frame *pb.ClientFrame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch x := c.calls[frame.GetCall()]; {
	case x == nil:
	case frame.GetCancel():
		x.end(errCancelled)
	default:
		x.untaken = max(x.untaken-int(frame.GetTaken()), 0)
		signal(x.credit)
	}
}

func (x *framedCall) serve(request []byte) {
	defer x.finish()
	err := fmt.Errorf("there is no method %.40q", x.method)
	if method := x.on.methods[x.method]; method != nil {
		err = method(x.ctx, request, x.respond)
	}
	if x.ended || errors.Is(context.Cause(x.ctx), errCancelled) {
		return
	}
	last := &pb.NodeFrame{Call: x.id, End: true}
	if err != nil {
		refusal, _ := convert.RefusalOf(err)
		if refused, ok := errors.AsType[*connect.Error](err); ok {
			err = refused.Unwrap()
		}
		last.Reason, last.Error = refusal.Reason, strings.ToValidUTF8(fmt.Sprintf("%.200v", err), "?")
	}
	x.write(last)
}

// respond sends a response, and waits until the window has room for another. Nothing is held meanwhile.
func (x *framedCall) respond(response proto.Message, last bool) error {
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte{}, response) // never nil, which would mean no response
	if err != nil {
		return err
	}
	size := len(data)
	if !carriesMail(Path + x.method) {
		x.charge(quota.Bytes(size))
	}
	held := 0
	if size >= smallResponse {
		if held = x.cost(size); !x.take(held) {
			return errBusy()
		}
	}
	x.on.mu.Lock()
	x.untaken += mux.Weight(data)
	x.on.mu.Unlock()
	x.ended = last
	x.write(&pb.NodeFrame{Call: x.id, Response: data, End: last})
	x.give(held)
	for !last && x.windowFull() {
		select {
		case <-x.credit:
		case <-x.ctx.Done():
			return context.Cause(x.ctx)
		}
	}
	return nil
}

func (x *framedCall) windowFull() bool {
	x.on.mu.Lock()
	defer x.on.mu.Unlock()
	return x.untaken >= mux.Window
}

// write returns when the frame is out or lost, even if the call is cancelled. So its lease covers the frame for as long as that is held.
func (x *framedCall) write(frame *pb.NodeFrame) {
	x.setWriting(true)
	<-x.on.writer.Put(frame)
	x.setWriting(false)
}

func (x *framedCall) setWriting(writing bool) {
	x.on.mu.Lock()
	defer x.on.mu.Unlock()
	x.writing = writing
}

// evict ends a call whose lease is gone. If it is stuck on its client, only closing the connection frees its memory.
func (x *framedCall) evict() {
	x.end(errBusy())
	time.AfterFunc(lastWords, func() {
		x.on.mu.Lock()
		stuck := x.writing
		x.on.mu.Unlock()
		if stuck {
			_ = x.on.conn.Close() // the client is not listening
		}
	})
}

func (x *framedCall) finish() {
	x.end(nil)
	x.release()
	x.on.mu.Lock()
	defer x.on.mu.Unlock()
	if x.on.calls[x.id] == x {
		delete(x.on.calls, x.id)
	}
	signal(x.on.freed)
}

// signal wakes whoever waits on a channel of capacity one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
