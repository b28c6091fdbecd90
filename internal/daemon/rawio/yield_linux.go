package rawio

import (
	"os"

	"golang.org/x/sys/unix"
)

// yield lets the goroutines run whose sockets have become ready. runtime.Gosched does not look at
// sockets. A sleep lasts a millisecond, and would let a smaller flood fill a listener's queue.
func yield() {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return // which costs only time
	}
	file := os.NewFile(uintptr(fd), "yield")
	defer file.Close()
	raw, err := file.SyscallConn()
	if err != nil {
		return
	}
	waited := false
	_ = raw.Read(func(fd uintptr) (done bool) {
		_, err := Write(fd, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // so the poller will report it at its next look
		done, waited = waited || err != nil, true
		return done
	})
}
