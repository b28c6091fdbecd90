package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

func TestRemovingTheOnlyDeviceEndsItsReading(t *testing.T) {
	inWorld(t, func(w *world) {
		w.listing = true
		config := client.Config{Secret: bob(), Dir: w.TempDir()}
		phone := w.takes(w.open(config))
		w.must(w.open(client.Config{Secret: bob()}).RemoveDevice(w.within(time.Minute), phone.DeviceKey()))
		w.post("1")
		w.isUnlisted(phone)
		w.isUnlisted(w.reopen(phone, config))
		w.takes(w.added(client.Config{}), "1")
		w.holds(0)
	})
}

func TestTwoDevicesThatRemoveEachOtherBothStop(t *testing.T) {
	inWorld(t, func(w *world) {
		w.listing = true
		devices := [...]*client.Client{w.takes(w.open(client.Config{Secret: bob()})), w.takes(w.added(client.Config{}))}
		var group sync.WaitGroup
		var errs [len(devices)]error
		for i, c := range devices {
			group.Go(func() { errs[i] = c.RemoveDevice(w.within(time.Minute), devices[1-i].DeviceKey()) })
		}
		group.Wait()
		w.must(errors.Join(errs[:]...))
		for _, c := range devices {
			w.isUnlisted(c)
		}
	})
}
