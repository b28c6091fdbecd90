package main

import (
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"
)

func TestACrashDumpsNoKeys(t *testing.T) {
	defer debug.SetTraceback("single")
	defer unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0)
	abortOnCrash()
	if dumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0); dumpable != 0 || err != nil {
		t.Errorf("the kernel would hand the process's memory to the program in core_pattern: %d, %v", dumpable, err)
	}
}
