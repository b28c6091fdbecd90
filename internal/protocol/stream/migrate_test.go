package stream

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

func TestAnAcknowledgementThatWasVoidStaysSo(t *testing.T) {
	e := Entry{Summary: Summary{Box: mail.Inbox, Head: mail.Position{Number: 3}}}
	want := map[mail.Device]uint64{}
	for i, device := range []mail.Device{{Number: 1, Of: 2}, {Number: 3, Of: 3}, {Number: 2, Of: 2}} {
		e.Parts, want[device] = append(e.Parts, mail.Ack{Position: e.Head, Device: device}), uint64(min(i, 1)*3)
	}
	store := kv.NewMemory()
	store.Put(entryKey(e.Slot()), wire.Encode(&e))
	DropVoidParts(store)
	for device, number := range want {
		if _, got := Open(network(), store).Get(mail.Inbox, e.Stream).Acknowledged(device); got != number {
			t.Errorf("device %v has acknowledged %d, want %d", device, got, number)
		}
	}
}
