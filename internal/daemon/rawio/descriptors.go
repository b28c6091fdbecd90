package rawio

import (
	"errors"
	"net"
	"syscall"
)

// A store that cannot open a file ends its node, and anyone can open connections or have the node dial.
// So a socket is closed at once if its descriptor, which was the lowest that was free, lies beyond its kind's share.

// Share is how many quarters of the descriptors that the store does not need may be in use when a socket is made.
type Share uint64

// Clients cannot keep out peers, and neither can keep the node from dialling.
const (
	ForClients Share = 2
	ForPeers   Share = 3
	ForDials   Share = 4
)

// storeDescriptors covers the tables that the store keeps open, and its logs.
const storeDescriptors = 320

var errNoShare = errors.New("too few descriptors are left")

// Control fails if a new socket is beyond the share. It fits a net.Dialer.
func (s Share) Control(_, _ string, socket syscall.RawConn) (err error) {
	limit, limited := descriptorLimit()
	if !limited {
		return nil
	}
	room := limit - min(limit/2, storeDescriptors)
	_ = socket.Control(func(fd uintptr) { // it fails only once the socket is closed
		if uint64(fd) >= room/4*uint64(s) {
			err = errNoShare
		}
	})
	return err
}

// Listener returns one that hangs up on the connections that are beyond the share, or nil for nil.
func (s Share) Listener(inner net.Listener) net.Listener {
	if inner == nil {
		return nil
	}
	return &sparing{Listener: inner, share: s}
}

type sparing struct {
	net.Listener
	share Share
	flood Flood
}

func (l *sparing) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.admits(conn) {
			return conn, err
		}
		_ = conn.Close() // nothing was written
		l.flood.Note()
	}
}

func (l *sparing) admits(conn net.Conn) bool {
	if raw, ok := conn.(*Conn); ok {
		conn = raw.Conn
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := socket.SyscallConn()
	return err == nil && l.share.Control("", "", raw) == nil
}
