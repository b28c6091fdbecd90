package main

import "golang.org/x/sys/unix"

// forbidCoreDumps also keeps debuggers out, but for root's. RLIMIT_CORE would not stop a dump that is piped to a program.
func forbidCoreDumps() {
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) // any process may
}
