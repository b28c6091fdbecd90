package main

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// awaitReader waits until the reader of a pipe or a socket has taken all that was written, and fails if it ends first.
func awaitReader(ctx context.Context, file *os.File, mode os.FileMode) error {
	const spinTime, longestPause = 100 * time.Microsecond, 50 * time.Millisecond
	fd, unread := int(file.Fd()), unreadInPipe
	if mode&os.ModeSocket != 0 {
		unread = unreadInSocket
	}
	for began := time.Now(); ; {
		if left, err := unread(fd); err != nil || left == 0 {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		// A quick reader has taken it before the shortest sleep would end.
		if pause := min(time.Since(began), longestPause); pause > spinTime {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pause))), nil) // time.Sleep would take a millisecond
		}
	}
}

func unreadInPipe(fd int) (int, error) {
	gone, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd)}}, 0) // with no events asked for, it tells only of the reader's end
	left, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
	if err == nil && left > 0 && gone > 0 {
		return left, unix.EPIPE
	}
	return left, err
}

// unreadInSocket looks for an error last, since a reader that ends empties the socket too.
func unreadInSocket(fd int) (int, error) {
	left, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	if err != nil {
		return 0, err
	}
	failure, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	if failure != 0 {
		return left, unix.Errno(failure)
	}
	return left, err
}
