package stream

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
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

// The stream that has had the pair's highest rank is closed, and a later one is not.
func TestARankIsAnnouncedThoughItsOwnerIsForgotten(t *testing.T) {
	n, sender := network(), quorum.NewSecret([32]byte{1})
	l, at := Open(n, kv.NewMemory()), mail.Position{Number: 1}
	dated := func(epoch mail.Epoch) mail.Stream {
		return mail.Stream{Sender: sender.Public(), Nonce: mail.Dated([8]byte{}, epoch)}
	}
	for epoch, rank := range map[mail.Epoch]uint64{1: 20, 15: 10} {
		box := &Record{Summary: Summary{Stream: dated(epoch), Released: at, Head: at, Top: mail.Announce(n, sender, at, rank)}}
		l.Set(box.Slot(), box)
	}
	l.Set(SlotOf(mail.Outbox, dated(1)), &Record{Summary: Summary{Stream: dated(1)}})
	next, top := dated(63), mail.Announce(n, sender, at, 30)
	if l.Announce(&next, top); l.Past(&next).Top != top || l.Get(mail.Outbox, dated(15)).Top != top {
		t.Errorf("the pair has the rank %d", l.Past(&next).Top.Rank)
	}
}
