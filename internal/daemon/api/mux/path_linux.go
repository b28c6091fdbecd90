package mux

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// retransmits counts the timeouts since the far kernel last acknowledged anything. It is zero for all but a TCP socket.
func retransmits(socket net.Conn) (count int) {
	system, ok := socket.(syscall.Conn)
	if !ok {
		return 0
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // It fails only if the socket is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = int(info.Retransmits)
		}
	})
	return count
}
