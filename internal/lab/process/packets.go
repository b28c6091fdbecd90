package process

import (
	"net"
	"sync"
)

// Packets counts those of some TCP connections, both ways, as the kernel does. It is safe for concurrent use.
type Packets struct {
	mu     sync.Mutex
	open   map[*net.TCPConn]bool
	closed int64
}

// Watch returns what to use in place of a TCP connection.
func (p *Packets) Watch(conn net.Conn) net.Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == nil {
		p.open = map[*net.TCPConn]bool{}
	}
	tcp := conn.(*net.TCPConn)
	p.open[tcp] = true
	return watched{tcp, p}
}

// Count returns the packets so far.
func (p *Packets) Count() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := p.closed
	for conn := range p.open {
		n += segments(conn)
	}
	return n
}

type watched struct {
	*net.TCPConn
	by *Packets
}

func (w watched) Close() error {
	w.by.mu.Lock()
	if w.by.open[w.TCPConn] {
		w.by.closed += segments(w.TCPConn)
		delete(w.by.open, w.TCPConn)
	}
	w.by.mu.Unlock()
	return w.TCPConn.Close()
}
