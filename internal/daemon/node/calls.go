package node

import (
	"context"
	"sync"

	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// calls are the clients' open calls. Replies queue, so that the loop never waits for
// a client. The protocol sends few for each request, and Mail, which is large, is charged to its call.
type calls struct {
	inbox   *inbox
	stopped chan struct{}

	mu   sync.Mutex
	last call.ID
	open map[call.ID]*openCall
}

type openCall struct {
	*calls
	id      call.ID
	ctx     context.Context
	unwatch func() bool
	hungUp  bool // it stays open until the protocol has heard that, so that its last charges find it
	ready   chan struct{}
	replies []queued
}

type queued struct {
	call.Reply
	taken func()
}

// queue keeps a reply for Next, unless it is Mail that the client's host has no room for. Then the call ends.
func (c *openCall) queue(reply call.Reply) {
	taken := func() {}
	if m, ok := reply.Event.(call.Mail); ok {
		taken = api.Queue(c.ctx, sizeOf(m))
	}
	if taken != nil {
		c.replies = append(c.replies, queued{reply, taken})
		signal(c.ready)
	}
}

// sizeOf is about the length of a Mail's encoding.
func sizeOf(m call.Mail) (size int) {
	for _, run := range m.Runs {
		for i := range run.Messages {
			size += stream.Size(&run.Messages[i])
		}
	}
	return size
}

func newCalls(inbox *inbox) *calls {
	return &calls{inbox: inbox, stopped: make(chan struct{}), open: map[call.ID]*openCall{}}
}

// start begins a call, which is hung up when ctx ends.
func (cs *calls) start(ctx context.Context, request call.Request) *openCall {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.last++
	c := &openCall{calls: cs, id: cs.last, ctx: ctx, ready: make(chan struct{}, 1)}
	cs.open[c.id] = c
	cs.inbox.put(core.Call{ID: c.id, Host: api.Caller(ctx), Request: request})
	c.unwatch = context.AfterFunc(ctx, func() { c.Tell(call.Hangup{}) })
	return c
}

func (cs *calls) reply(replies []call.Reply) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, reply := range replies {
		c := cs.open[reply.Call]
		if c == nil || c.hungUp {
			continue
		}
		c.queue(reply)
		if reply.Last {
			delete(cs.open, c.id)
			c.unwatch()
		}
	}
}

// attribute tells calls of the work that a turn's inputs have caused, and then forgets those that the inputs hung up.
func (cs *calls) attribute(inputs []core.Input, charges []quota.Charge) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, charge := range charges {
		if c := cs.open[call.ID(charge.Call)]; c != nil && api.Caller(c.ctx) == charge.Host {
			api.Attribute(c.ctx, charge.Work)
		}
	}
	for _, in := range inputs {
		if c, ok := in.(core.Call); ok {
			if _, over := c.Request.(call.Hangup); over {
				delete(cs.open, c.ID)
			}
		}
	}
}

// abandoned reports whether an input only asks for something, and its client has hung up while it waited in the inbox.
// A client that finds a node slow asks the next, so a full machine would otherwise work for nobody.
func (cs *calls) abandoned(in core.Input) bool {
	c, _ := in.(core.Call)
	switch c.Request.(type) {
	case call.Prove, call.Read, call.Receipt:
		cs.mu.Lock()
		defer cs.mu.Unlock()
		return cs.open[c.ID] != nil && cs.open[c.ID].hungUp
	}
	return false
}

func (cs *calls) close() { close(cs.stopped) }

// Tell continues the call, unless it is over.
func (c *openCall) Tell(request call.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open[c.id] == nil || c.hungUp {
		return
	}
	_, c.hungUp = request.(call.Hangup)
	c.inbox.put(core.Call{ID: c.id, Request: request})
}

// Next waits for the next event.
func (c *openCall) Next() (event call.Event, last bool, err error) {
	for {
		c.mu.Lock()
		if len(c.replies) > 0 {
			reply := c.replies[0]
			c.replies[0], c.replies = queued{}, c.replies[1:]
			c.mu.Unlock()
			reply.taken()
			return reply.Event, reply.Last, nil
		}
		c.mu.Unlock()
		select {
		case <-c.ready:
		case <-c.ctx.Done():
			return nil, true, c.ctx.Err()
		case <-c.stopped:
			return nil, true, mail.ErrUnavailable
		}
	}
}
