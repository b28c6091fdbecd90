package stream

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

func TestEachGrantOfAKeyHasAPastOfItsOwn(t *testing.T) {
	n, store := network(), kv.NewMemory()
	h, l := write(n, 1, "a"), Open(n, store)
	plain, first, second := h.stream, h.stream, h.stream
	first.Grant, second.Grant = mail.NewGrant(n, h.recipient, plain.Sender, 1), mail.NewGrant(n, h.recipient, plain.Sender, 2)
	box := &Record{Summary: Summary{Stream: first, Released: h.at[1], Head: h.at[1]}}
	l.Set(box.Slot(), box)
	l.Versions.Commit()
	check := func(when string) {
		l = Open(n, store)
		if got := [3]uint64{l.Past(&plain).Count, l.Past(&first).Count, l.Past(&second).Count}; got != [3]uint64{0, 1, 0} {
			t.Errorf("%s, the key and its two grants have had %v streams", when, got)
		}
	}
	check("at first")

	store.Put(pastKey(&plain), wire.Encode(new(l.Past(&first)))) // as in disk format 8
	store.Delete(pastKey(&first))
	RebuildPasts(store)
	check("after the migration")
}
