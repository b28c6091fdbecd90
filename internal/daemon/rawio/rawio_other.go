//go:build !linux

package rawio

import "time"

// ReadCached never reads, since only Linux can promise not to wait.
func ReadCached(uintptr, []byte, int64) bool { return false }

// StatCached never looks, likewise.
func StatCached(string) (_ Stamp, ok bool) { return Stamp{}, false }

func askForStamps(uintptr) {}

func sinceReadable(uintptr) time.Duration { return 0 }

func receive(fd uintptr, p []byte) (n int, stamp time.Time, err error) {
	n, err = Read(fd, p)
	return n, stamp, err
}
