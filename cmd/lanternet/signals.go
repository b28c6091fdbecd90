package main

import (
	"os"
	"os/signal"
	"syscall"
)

// stopSignals leaves out SIGHUP if that is ignored, since asking for it would undo nohup.
func stopSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) {
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}
