package main

import (
	"os"
	"os/signal"
	"syscall"
)

// stopSignals returns SIGINT and SIGHUP. It leaves out SIGHUP if that is ignored, since asking for it would undo nohup.
func stopSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) {
		return []os.Signal{os.Interrupt}
	}
	return []os.Signal{os.Interrupt, syscall.SIGHUP}
}
