package main

import (
	"flag"
	"io"
	"net"
	"syscall"
	"unsafe"
)

// With rawdisk, this took a node's round from 10.4 to 6.2 ms of CPU, and alone to 9.5; the gain in this probe was not recorded. It is off
// because the floor is what ordinary Go costs. Turn both on to compare the probe with a node. See journal/transport.md.
var rawNet = flag.Bool("rawnet", false, "read and write sockets with raw system calls")

// rawConn reads and writes without telling the Go scheduler. An ordinary system
// call in an idle process wakes the runtime's monitor thread, which then polls
// on a timer. The socket never blocks, so there is nothing for it to do.
type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

func maybeRaw(conn net.Conn, err error) (net.Conn, error) {
	if err != nil || !*rawNet {
		return conn, err
	}
	raw, err := conn.(*net.TCPConn).SyscallConn()
	return rawConn{conn, raw}, err
}

// transfer makes one read or write, parking in wait while the socket is not ready.
func transfer(wait func(func(uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := wait(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	}
	return int(n), nil
}

func (c rawConn) Read(p []byte) (int, error) {
	n, err := transfer(c.raw.Read, syscall.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c rawConn) Write(p []byte) (done int, err error) {
	for done < len(p) && err == nil {
		var n int
		n, err = transfer(c.raw.Write, syscall.SYS_WRITE, p[done:])
		done += n
	}
	return done, err
}
