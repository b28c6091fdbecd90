package mux

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// A frame that takes longer than reportEvery to arrive is reported that often. After slowFrame its connection retires.
const reportEvery, slowFrame = 50 * time.Millisecond, 300 * time.Millisecond

type progressKey struct{}

// WithProgress returns a context whose call is told how many more bytes have come of a response that is not whole yet.
func WithProgress(ctx context.Context, report func(bytes int)) context.Context {
	return context.WithValue(ctx, progressKey{}, report)
}

// arrival reads the body of one frame, and reports its progress.
type arrival struct {
	conn            *conn
	from            io.Reader
	left            int
	start           []byte // enough to hold the call's number, which a node writes first
	untold          int
	began, reported time.Time
}

func (a *arrival) Read(p []byte) (int, error) {
	const callField = 11 // bytes, at most
	n, err := a.from.Read(p)
	a.left, a.untold = a.left-n, a.untold+n
	if err != nil || a.left == 0 {
		return n, err
	}
	a.start = append(a.start, p[:min(n, callField-len(a.start))]...)
	if time.Since(a.reported) >= reportEvery {
		a.report()
	}
	return n, nil
}

func (a *arrival) report() {
	field, _, tag := protowire.ConsumeTag(a.start)
	if field != 1 {
		return
	}
	id, _ := protowire.ConsumeVarint(a.start[tag:])
	c := a.conn
	c.pool.mu.Lock()
	x := c.calls[id]
	c.expected, c.pinged = time.Now(), false // the answer to a ping would wait behind this frame
	if time.Since(a.began) >= slowFrame {
		c.retire()
	}
	c.pool.mu.Unlock()
	if x != nil && x.progress != nil {
		x.progress(a.untold)
	} else if c.pool.Progress != nil {
		c.pool.Progress(a.untold)
	}
	a.untold, a.reported = 0, time.Now()
}

// retire gives a connection no new calls, which would wait behind all the responses in the node's socket. It is closed
// with its last call, since the node cannot take those responses back.
func (c *conn) retire() {
	if c.ctx.Err() != nil || c.key != c.url {
		return
	}
	delete(c.pool.conns, c.key)
	c.key, c.unwanted = fmt.Sprintf("%p", c), true
	c.pool.conns[c.key] = c
	if len(c.calls) == 0 {
		c.fail(net.ErrClosed)
	}
}
