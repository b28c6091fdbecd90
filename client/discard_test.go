package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// Each member answers the first acknowledgements, and crashes before they are on its disk.
func TestADiscardOutlastsACrashAfterItsAcknowledgements(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1")
		members, reader := w.members(bob()), w.connected(client.Config{Secret: bob()})
		w.do(func() {
			for _, m := range members {
				m.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					if _, ok := request.(call.Acknowledge); !ok {
						honest(request, emit)
						return
					}
					w.do(func() { m.conduct = nil })
					emit(call.Done{})
				}
			}
		})
		if err := reader.Discard(w.within(time.Minute), func(client.Identity) bool { return true }); err != nil {
			w.Fatal(err)
		}
		if box, err := reader.Mailbox(w.within(time.Minute)); err != nil || len(box.Unread) > 0 {
			w.Errorf("the discarded mail is back: %v, %v", box, err)
		}
	})
}

func TestASlowReaderDropsWhatAnotherClientDiscards(t *testing.T) {
	inWorld(t, func(w *world) {
		sender, reader := w.post("1", "2", "3"), w.open(client.Config{Secret: bob()})
		var got []string
		for letter, err := range reader.Receive(w.within(time.Hour)) {
			w.must(err)
			if got = append(got, string(letter.Payload)); len(got) > 1 {
				break
			}
			time.Sleep(time.Minute)
			w.discardAll()
			w.delivered(w.send(sender, "later"), time.Minute)
			time.Sleep(15 * time.Second)
		}
		if got[1] != "later" {
			w.Errorf("the reader yields %q", got)
		}
	})
}
