package main

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"
)

var (
	// This spares each sync a change of metadata, by how much was not recorded. It is off because it must be sized for the run, so turn it on to
	// measure the floor, as measure.py does. It has no journal entry; journal/storage.md has a node's log, which is overwritten too.
	prefill = flag.Int("prefill", 0, "MiB of zeros written first, as in a recycled segment, so that a sync changes no metadata")
	// Alone this gained a node nothing (10.6 ms for 10.4), and with rawnet 40%. It is off because of the stall. Turn it on only with rawnet, on a
	// fast disk. See journal/transport.md.
	rawDisk = flag.Bool("rawdisk", false, "write and sync with raw system calls (see rawConn); a slow disk then stalls the whole process")
)

func openStore(dir string) (store, error) {
	f, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return nil, err
	}
	// Page-sized writes keep the page cache in small folios, which are
	// cheaper to write back after a small change.
	page := make([]byte, 4096)
	for at := 0; at < *prefill<<20; at += len(page) {
		if _, err := f.WriteAt(page, int64(at)); err != nil {
			return nil, err
		}
	}
	return func(records [][]byte) error {
		data := bytes.Join(records, nil)
		if *rawDisk {
			return rawAppend(f.Fd(), data)
		}
		if _, err := f.Write(data); err != nil {
			return err
		}
		return syscall.Fdatasync(int(f.Fd()))
	}, f.Sync()
}

func rawAppend(fd uintptr, data []byte) error {
	for len(data) > 0 {
		n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		if errno != 0 {
			return errno
		}
		data = data[n:]
	}
	if _, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, fd, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
