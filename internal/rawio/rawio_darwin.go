package rawio

import (
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Read is syscall.Read. On macOS all calls go through the scheduler.
func Read(fd uintptr, p []byte) (int, error) { return transfer(syscall.Read, fd, p) }

// Write is syscall.Write.
func Write(fd uintptr, p []byte) (int, error) { return transfer(syscall.Write, fd, p) }

func transfer(call func(int, []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := call(int(fd), p); err != syscall.EINTR {
			return max(n, 0), err
		}
	}
}

// SyncData flushes a file all the way to the medium.
func SyncData(fd uintptr) error {
	_, err := unix.FcntlInt(fd, unix.F_FULLFSYNC, 0)
	return err
}

// Direct makes a file's reads and writes bypass the kernel's cache.
func Direct(fd uintptr) error {
	_, err := unix.FcntlInt(fd, unix.F_NOCACHE, 1)
	return err
}

// ReadCached never reads on macOS, which cannot promise not to wait.
func ReadCached(uintptr, []byte, int64) bool { return false }

func sendTo(fd uintptr, p []byte, host netip.Addr, port uint16, v4 bool) {
	var to unix.Sockaddr = &unix.SockaddrInet6{Addr: host.As16(), Port: int(port)}
	if v4 {
		to = &unix.SockaddrInet4{Addr: host.As4(), Port: int(port)}
	}
	_ = unix.Sendto(int(fd), p, 0, to)
}

func askForStamps(uintptr) {}

func receive(fd uintptr, p []byte) (n int, source netip.AddrPort, stamp time.Time, err error) {
	n, err = transfer(func(fd int, p []byte) (int, error) {
		n, from, err := unix.Recvfrom(fd, p, 0)
		switch from := from.(type) {
		case *unix.SockaddrInet4:
			source = netip.AddrPortFrom(netip.AddrFrom4(from.Addr), uint16(from.Port))
		case *unix.SockaddrInet6:
			source = netip.AddrPortFrom(netip.AddrFrom16(from.Addr), uint16(from.Port))
		}
		return n, err
	}, fd, p)
	return n, source, stamp, err
}
