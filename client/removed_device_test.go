package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

func TestRemovingTheOnlyDeviceEndsItsReading(t *testing.T) {
	inWorld(t, func(w *world) {
		w.listing = true
		phone := w.takes(w.open(client.Config{Secret: bob()}))
		w.must(w.open(client.Config{Secret: bob()}).RemoveDevice(w.within(time.Minute), phone.DeviceKey()))
		w.post("1")
		var read []string
		for letter, err := range phone.Drain(w.within(time.Minute)) {
			if err == nil {
				read = append(read, string(letter.Payload))
			}
		}
		knownbug.Expect(w, "AK5", "the removed device reads", knownbug.If(read != nil, "the removed device reads %q", read))
	})
}
