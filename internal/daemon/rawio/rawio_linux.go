// Package rawio has what differs among systems: private and durable files, locks, and, on Linux, system calls
// that do not tell the Go scheduler.
//
// An ordinary call wakes the scheduler's monitor thread, which then polls every
// 20 µs, and soon starts another thread in case the call blocks. A node sleeps
// between messages, so it would pay for that on every one. The price is that no
// other goroutine can have the processor until the call returns.
package rawio

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is syscall.Read.
func Read(fd uintptr, p []byte) (int, error) { return transfer(syscall.SYS_READ, fd, p) }

// Write is syscall.Write.
func Write(fd uintptr, p []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, p) }

func transfer(trap, fd uintptr, p []byte) (int, error) {
	for {
		n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno == 0 {
			return int(n), nil
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func renameUnlessTaken(from, to string) error {
	return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
}

// Direct makes a file's reads and writes bypass the kernel's cache. They must then be of whole, aligned blocks.
func Direct(fd uintptr) error {
	_, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	return err
}

// ReadCached fills p from a file if the kernel has those bytes in memory, and reports whether it had.
func ReadCached(fd uintptr, p []byte, offset int64) bool {
	vector := unix.Iovec{Base: unsafe.SliceData(p)}
	vector.SetLen(len(p))
	n, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(n) == len(p)
}

// StatCached returns a file's stamp if the kernel has that in memory, and reports whether it had.
func StatCached(path string) (_ Stamp, ok bool) {
	const resolveCached = 0x20
	name, err := unix.BytePtrFromString(path)
	if err != nil {
		return Stamp{}, false
	}
	how, here := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveCached}, unix.AT_FDCWD
	fd, _, errno := syscall.RawSyscall6(unix.SYS_OPENAT2, uintptr(here), uintptr(unsafe.Pointer(name)),
		uintptr(unsafe.Pointer(&how)), unsafe.Sizeof(how), 0, 0)
	if errno != 0 {
		return Stamp{}, false
	}
	var stat unix.Statx_t
	var empty byte
	_, _, errno = syscall.RawSyscall6(unix.SYS_STATX, fd, uintptr(unsafe.Pointer(&empty)),
		unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_CTIME, uintptr(unsafe.Pointer(&stat)), 0)
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
	return Stamp{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino, time.Unix(stat.Ctime.Sec, int64(stat.Ctime.Nsec))}, errno == 0
}

// readStart reads from the start of a file, and returns how much it got. A failure gets nothing.
func readStart(fd uintptr, p []byte) int {
	n, _, errno := syscall.RawSyscall6(unix.SYS_PREAD64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// askForStamps may fail, and then reads bring no timestamp.
func askForStamps(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// sinceReadable returns how long ago a connection last had bytes that were next in order.
func sinceReadable(fd uintptr) time.Duration {
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

// receive reads from a socket. It returns when the last packet that it read from arrived.
func receive(fd uintptr, p []byte) (n int, stamp time.Time, err error) {
	var control struct {
		header unix.Cmsghdr
		stamp  unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(p)}
	vector.SetLen(len(p))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	for {
		n, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
		if errno == syscall.EINTR {
			continue
		} else if errno != 0 {
			return 0, stamp, errno
		}
		if control.header.Level == unix.SOL_SOCKET && control.header.Type == unix.SCM_TIMESTAMPNS {
			stamp = time.Unix(control.stamp.Unix())
		}
		return int(n), stamp, nil
	}
}
