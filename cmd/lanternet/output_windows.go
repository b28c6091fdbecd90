package main

import (
	"context"
	"errors"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// awaitReader waits until the reader of a pipe has taken all that was written, and fails if it ends first.
func awaitReader(ctx context.Context, file *os.File, _ os.FileMode) error {
	taken, handle := make(chan error, 1), windows.Handle(file.Fd())
	go func() { taken <- windows.FlushFileBuffers(handle) }()
	select {
	case err := <-taken:
		if errors.Is(err, windows.ERROR_INVALID_PARAMETER) || errors.Is(err, windows.ERROR_INVALID_FUNCTION) {
			return nil // it is a socket, which passes for a pipe, and cannot say what it still holds
		}
		if err == nil && readerHasEnded(handle) { // and perhaps before the flush, which then found the pipe emptied
			err = windows.ERROR_BROKEN_PIPE
		}
		return os.NewSyscallError("waiting for the output's reader", err)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// readerHasEnded reads a pipe's FILE_PIPE_LOCAL_INFORMATION.
func readerHasEnded(pipe windows.Handle) bool {
	const class, state, closing = 24, 8, 4
	var info [10]uint32
	var status windows.IO_STATUS_BLOCK
	err := windows.NtQueryInformationFile(pipe, &status, (*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), class)
	return err == nil && info[state] == closing
}

// hasNoReader reports whether output goes to a pipe whose other end is closed.
func hasNoReader(output io.Writer) bool {
	file, ok := output.(*os.File)
	return ok && readerHasEnded(windows.Handle(file.Fd()))
}

// wasClosed is false, since Windows puts nothing in the place of a missing standard file. Writing to it fails.
func wasClosed(*os.File, os.FileInfo) bool { return false }
