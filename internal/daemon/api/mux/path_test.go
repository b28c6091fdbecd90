package mux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
)

// routed is a connection to a node that answers only its first call. A router may forget it.
type routed struct {
	net.Conn
	forgotten func() bool
	unheard   atomic.Pointer[time.Time] // when the first packet was dropped
}

func (r *routed) Write(p []byte) (int, error) {
	if r.forgotten() {
		r.unheard.CompareAndSwap(nil, new(time.Now()))
	}
	return len(p), nil
}

func (r *routed) retransmits() int {
	since := r.unheard.Load()
	if since == nil {
		return 0
	}
	return bits.Len(uint(time.Since(*since)/(200*time.Millisecond))+1) - 1
}

func TestConnectionsThatARouterForgetsEndTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, restarts := new(machine), new(atomic.Int32)
		p := m.pool()
		defer p.CloseIdle()
		p.Dial = func(context.Context, string, string) (net.Conn, error) {
			m.dials.Add(1)
			near, far := net.Pipe()
			go func() {
				io.WriteString(far, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
				var w Writer
				w.Put(&pb.NodeFrame{Call: 1, End: true})
				far.Write(w.early())
			}()
			born := restarts.Load()
			return &routed{Conn: from{near, m.ip()}, forgotten: func() bool { return restarts.Load() > born }}, nil
		}
		p.countRetransmits = func(socket net.Conn) int {
			if r, connected := socket.(*routed); connected {
				return r.retransmits()
			}
			return 0
		}
		callAll := func() {
			for i := range 25 {
				if err := ending(p, fmt.Sprint("http://node", i), time.Second); !errors.Is(err, io.EOF) {
					t.Fatalf("node %d: %v", i, err)
				}
			}
		}
		callAll()
		restarts.Add(1)
		if err := ending(p, "http://node0", 9*time.Second); !errors.Is(err, errUnacknowledged) {
			t.Fatalf("after 9 s: %v", err)
		}
		time.Sleep(5 * time.Second)
		callAll()
		if m.dials.Load() != 50 {
			t.Errorf("25 nodes were dialled %d times", m.dials.Load())
		}
	})
}
