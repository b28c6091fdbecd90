package stream

import (
	"bytes"
	"testing"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// FuzzRecord demands that a record has one spelling, and that its marks are in order.
func FuzzRecord(f *testing.F) {
	head, released := mail.Position{Number: 3, Hash: [32]byte{3}}, mail.Position{Number: 1, Hash: [32]byte{1}}
	f.Add(wire.Encode(&Record{Summary: Summary{Forked: true}}))
	f.Add(wire.Encode(&Record{Summary: Summary{Head: head, Released: head}}))
	f.Add(wire.Encode(&Record{Summary: Summary{Box: mail.Inbox, Head: head, Released: released}, Ack: new(mail.Ack)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r Record
		if wire.Decode(data, &r) != nil {
			return
		}
		if !bytes.Equal(r.value(), data) {
			t.Error("a record has two spellings")
		}
		if r.Released.Number >= r.Head.Number && r.Released != r.Head {
			t.Errorf("the release is %v, and the head %v", r.Released, r.Head)
		}
	})
}
