package transport

import "golang.org/x/sys/unix"

// setAckTimeout makes the kernel give up on a black hole.
func setAckTimeout(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(ackTimeout.Seconds()))
}
