package transport

import "golang.org/x/sys/unix"

// setAckTimeout makes the kernel give up on a black hole, where it would
// otherwise retry for a quarter of an hour, up to two minutes apart.
func setAckTimeout(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(ackTimeout.Milliseconds()))
}
