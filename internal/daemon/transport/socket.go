package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// socket lies under TLS. Once the handshake is over it only collects what TLS
// writes, so that encrypting never blocks and many records take one system call.
type socket struct {
	*rawio.Conn
	arrivals       *rawio.Arrivals
	received, sent *atomic.Uint64 // set when the handshake is over

	mu  sync.Mutex // TLS also writes while reading, to answer a key update
	out *[]byte
}

// maxCollected is beyond what the transport itself writes between flushes.
const maxCollected = 4 * chunkBytes

// scratch lends out buffers, since hundreds of connections are idle at any moment.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func release(buf *[]byte) {
	*buf = (*buf)[:0]
	scratch.Put(buf)
}

func newSocket(c net.Conn) (*socket, error) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return nil, fmt.Errorf("peers need TCP, not %T", c)
	}
	raw, err := rawio.NewConn(tcp)
	if err != nil {
		return nil, err
	}
	arrivals, err := raw.TimeArrivals()
	return &socket{Conn: raw, arrivals: arrivals}, errors.Join(err, tcp.SetKeepAlive(false), raw.Control(setAckTimeout))
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if s.received != nil {
		s.received.Add(uint64(n))
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.sent == nil {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		s.out = scratch.Get().(*[]byte)
	}
	if len(*s.out) > maxCollected {
		return 0, errors.New("the peer asks for replies that it does not read")
	}
	*s.out = append(*s.out, p...)
	s.sent.Add(uint64(len(p)))
	return len(p), nil
}

// tryFlush writes what the kernel takes at once, and reports whether that was all.
// Any error is left for flush to find.
func (s *socket) tryFlush() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return true
	}
	out := *s.out
	n, _ := s.TryWrite(out)
	if n < len(out) {
		*s.out = out[:copy(out, out[n:])]
		return false
	}
	release(s.out)
	s.out = nil
	return true
}

// flush writes all that was collected, and may wait for the peer.
func (s *socket) flush() error {
	s.mu.Lock()
	out := s.out
	s.out = nil
	s.mu.Unlock()
	if out == nil {
		return nil
	}
	defer release(out)
	if err := s.SetWriteDeadline(time.Now().Add(core.WriteTimeout)); err != nil {
		return err
	}
	_, err := s.Conn.Write(*out)
	return errors.Join(err, s.SetWriteDeadline(time.Time{}))
}
