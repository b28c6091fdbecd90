package mux

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// machine has one address at a time, and its connections lead to nodes that never answer a call.
type machine struct {
	host, dials atomic.Int32
	tunnel      bool // its connections come from an address that no interface has
}

func (m *machine) ip() net.IP { return net.IPv4(192, 0, 2, byte(m.host.Load())) }

type from struct {
	net.Conn
	ip net.IP
}

func (f from) LocalAddr() net.Addr { return &net.TCPAddr{IP: f.ip} }

func (m *machine) pool() *Pool {
	return &Pool{
		Addresses: func() ([]net.Addr, error) { return []net.Addr{&net.IPNet{IP: m.ip()}}, nil },
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			m.dials.Add(1)
			if address == "unreached:80" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			near, far := net.Pipe()
			go io.Copy(io.Discard, far)
			go io.WriteString(far, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
			if m.tunnel {
				return from{near, net.IPv4(198, 51, 100, 1)}, nil
			}
			return from{near, m.ip()}, nil
		},
	}
}

// ending returns how a call has ended within some time.
func ending(p *Pool, url string, limit time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	for _, err = range p.Call(ctx, url, "Read", nil) {
	}
	return err
}

func TestAddress(t *testing.T) {
	run := func(name string, m *machine, test func(*testing.T, *machine, *Pool)) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := m.pool()
				defer p.CloseIdle()
				test(t, m, p)
			})
		})
	}
	run("OpenCallsEndWithIt", new(machine), func(t *testing.T, m *machine, p *Pool) {
		time.AfterFunc(11*time.Second, func() { m.host.Add(1) })
		ended := make(chan error)
		for _, url := range []string{"http://node", "http://unreached"} {
			go func() { ended <- ending(p, url, 13*time.Second) }()
		}
		for range 2 {
			if err := <-ended; !errors.Is(err, errMoved) {
				t.Errorf("2 s after the move: %v", err)
			}
		}
	})
	run("IdleConnectionsGoTogether", new(machine), func(t *testing.T, m *machine, p *Pool) {
		_, _ = ending(p, "http://one", time.Second), ending(p, "http://other", time.Second)
		synctest.Wait() // The pool looks at its addresses in this same instant, and must not see the move yet.
		m.host.Add(1)
		first, second := ending(p, "http://one", 3*time.Second), ending(p, "http://other", 9*time.Second)
		if !errors.Is(first, errMoved) || !errors.Is(second, context.DeadlineExceeded) || m.dials.Load() != 3 {
			t.Errorf("%v, and then %v, with %d dials", first, second, m.dials.Load())
		}
	})
	slow := func(t *testing.T, m *machine, p *Pool) {
		for range 8 {
			if err := ending(p, "http://node", 5*time.Second); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
		}
		if m.dials.Load() != 1 {
			t.Errorf("a node that is slow for 40 s is dialled %d times", m.dials.Load())
		}
	}
	run("ASlowNodeIsNotDialledAgain", new(machine), slow)
	run("NorThroughATunnel", &machine{tunnel: true}, slow)
}
