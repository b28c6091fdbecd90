//go:build unix

package gateway

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func limitUnsent(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) // it only helps slow readers
	})
}
