package rawio

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// receiveBuffer holds a few seconds of a busy node's datagrams. The kernel may grant less.
const receiveBuffer = 1 << 20

// Packets is a UDP socket whose reads and writes are raw.
type Packets struct {
	*net.UDPConn
	Arrivals Arrivals // of the datagram that Serve is handing over
	raw      syscall.RawConn
	v4       bool // it cannot take IPv6's form of an address
}

// ListenPackets opens a UDP socket.
func ListenPackets(address string) (*Packets, error) {
	c, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	p := &Packets{UDPConn: c.(*net.UDPConn), v4: len(c.LocalAddr().(*net.UDPAddr).IP) == net.IPv4len}
	if p.raw, err = p.SyscallConn(); err == nil {
		err = p.raw.Control(p.Arrivals.start)
	}
	if err := errors.Join(err, p.SetReadBuffer(receiveBuffer)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return p, nil
}

// Send sends a datagram if it can at once. One that fails is as good as lost on the way.
func (p *Packets) Send(datagram []byte, to netip.AddrPort) {
	if host := to.Addr().Unmap(); host.Is4() || !p.v4 {
		_ = p.raw.Control(func(fd uintptr) { sendTo(fd, datagram, host, to.Port(), p.v4) })
	}
}

// Serve hands over each datagram, cut to a size, with the address that it came from, until the socket is closed.
func (p *Packets) Serve(size int, take func(datagram []byte, from netip.AddrPort)) {
	buf := make([]byte, size)
	var n int
	var from netip.AddrPort
	var stamp time.Time
	var err error
	read := func(fd uintptr) bool {
		n, from, stamp, err = receive(fd, buf)
		return !errors.Is(err, syscall.EAGAIN)
	}
	for p.raw.Read(read) == nil {
		if err == nil {
			p.Arrivals.note(stamp)
			take(buf[:n], netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
		}
	}
}
