package rawio

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

// Conn is a TCP connection whose reads and writes are raw. They never block in
// the kernel: waiting is left to Go's poller, as usual, and deadlines apply.
type Conn struct {
	net.Conn
	raw      syscall.RawConn
	arrivals *Arrivals // nil unless asked for
}

// NewConn wraps a connection. It closes it on failure.
func NewConn(c *net.TCPConn) (*Conn, error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return &Conn{Conn: c, raw: raw}, nil
}

// Control runs f on the socket's descriptor.
func (c *Conn) Control(f func(fd int) error) error {
	var failed error
	err := c.raw.Control(func(fd uintptr) { failed = f(int(fd)) })
	return errors.Join(err, failed)
}

// TimeArrivals makes reads keep the time at which their bytes arrived. Call it before the first.
func (c *Conn) TimeArrivals() (*Arrivals, error) {
	c.arrivals = new(Arrivals)
	return c.arrivals, c.raw.Control(c.arrivals.start)
}

// outcome keeps a call's results together, so that they cost one allocation.
type outcome struct {
	n   int
	err error
}

func (c *Conn) Read(p []byte) (int, error) {
	var o outcome
	if err := c.raw.Read(func(fd uintptr) bool {
		o.n, o.err = c.read(fd, p)
		return !errors.Is(o.err, syscall.EAGAIN)
	}); err != nil {
		return 0, err
	}
	if o.n == 0 && o.err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return o.n, o.err
}

func (c *Conn) read(fd uintptr, p []byte) (int, error) {
	if c.arrivals == nil {
		return Read(fd, p)
	}
	n, stamp, err := receive(fd, p)
	if n <= 0 {
		return n, err
	}
	// A packet that has overtaken a lost one keeps its timestamp, and a peer can arrange that to feign overload.
	if c.arrivals.note(stamp); c.arrivals.read.Sub(c.arrivals.latest) > doubted {
		c.arrivals.NotBefore(c.arrivals.read.Add(-sinceReadable(fd)))
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) { return c.write(p, true) }

// TryWrite writes as much as the kernel takes at once.
func (c *Conn) TryWrite(p []byte) (int, error) { return c.write(p, false) }

func (c *Conn) write(p []byte, wait bool) (int, error) {
	var o outcome
	if err := c.raw.Write(func(fd uintptr) bool {
		for o.n < len(p) && o.err == nil {
			n, err := Write(fd, p[o.n:])
			if errors.Is(err, syscall.EAGAIN) {
				return !wait
			}
			o = outcome{o.n + n, err}
		}
		return true
	}); err != nil {
		return o.n, err
	}
	return o.n, o.err
}

// keepAlive is how long a connection is silent before the kernel asks whether the other
// end is still there. Go's 15 s would be most of an idle machine's packets.
const keepAlive = 5 * time.Minute

// Listen listens on TCP, and accepts connections as Conns.
func Listen(address string) (net.Listener, error) {
	l, err := (&net.ListenConfig{KeepAlive: keepAlive}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{l}, nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConn(c.(*net.TCPConn))
}
