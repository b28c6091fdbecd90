package main

import (
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
)

// stopSignals returns SIGINT and SIGHUP. It leaves out SIGHUP if that is ignored, since asking for it would undo nohup.
func stopSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) {
		return []os.Signal{os.Interrupt}
	}
	return []os.Signal{os.Interrupt, syscall.SIGHUP}
}

// abortOnCrash makes a panic or a fatal error end the process with SIGABRT. Go's own status is exitUsage, which tells
// a supervisor not to restart a node, and a script that nothing was sent. No core is dumped, since it would hold keys.
func abortOnCrash() {
	forbidCoreDumps()
	debug.SetTraceback("crash")
}
