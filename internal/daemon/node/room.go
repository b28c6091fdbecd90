package node

import (
	"log/slog"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// lookEvery is how often a node looks at how full its disk is, besides whenever it has written much or run out of room.
// Each look wakes the process three times. While the disk is full, mail waits for the next.
const lookEvery, fullLookEvery = 10 * time.Second, 2 * time.Second

// watchDisk tells the protocol at each look how much room the disk has. It also has an idle store look for its files.
func watchDisk(disk *store.Store, reserve *store.Reserve, log *slog.Logger, tell func(core.Input)) (stop func()) {
	full := false
	look := func() {
		_ = disk.Check() // a store that has failed ends the driver
		was := full
		spare, spent := reserve.Look()
		switch full = spare == 0; {
		case full && !was:
			log.Error("the disk is full, so this node takes no new mail until there is room; it still serves readers")
		case was && !full:
			log.Info("the disk has room for new mail again")
		}
		tell(core.Disk{Full: full, Spent: spent, Spare: spare})
	}
	look()
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			changed, wait := reserve.Changed(), lookEvery
			if full {
				changed, wait = nil, fullLookEvery // or it would take back what a write is about to use
			}
			select {
			case <-time.After(wait):
			case <-changed:
			case <-stopping:
				return
			}
			look()
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

func saysFull(in core.Input) bool {
	disk, _ := in.(core.Disk)
	return disk.Full
}
