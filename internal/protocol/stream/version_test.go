package stream

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// reading is a store that counts the reads of boxes.
type reading struct {
	kv.Store
	boxes int
}

func (s *reading) Get(key []byte) ([]byte, bool) {
	if key[0] == kv.Entries {
		s.boxes++
	}
	return s.Store.Get(key)
}

func releaseOutboxes(l *Ledger, count int, number uint64) {
	for i := range count {
		sender := quorum.PublicKey{byte(i), byte(i >> 8)}
		l.Apply(&Update{Stream: mail.Stream{Sender: sender}}, mail.Position{Number: number})
	}
}

func TestACommitReadsBackOnlyWhatDidNotFitInMemory(t *testing.T) {
	for _, count := range []int{maxNoted / 2, maxNoted + 100} {
		n, disk := network(), kv.NewMemory()
		store := &reading{Store: disk}
		l := Open(n, store)
		releaseOutboxes(l, count, 1)
		releaseOutboxes(l, 10, 2)
		want, _ := Open(n, disk.Clone()).Versions.Commit()
		store.boxes = 0
		if got, _ := l.Versions.Commit(); got != want || store.boxes > max(0, count-maxNoted+10) {
			t.Errorf("of %d changes, %d were read; the tree is right: %v", count, store.boxes, got == want)
		}
	}
}

func TestASweepReadsEveryNodeOnlyIfManyHaveBeenWritten(t *testing.T) {
	l := Open(network(), kv.NewMemory())
	releaseOutboxes(l, 500, 1)
	if l.Versions.Commit(); !l.Versions.SweptEnough(l.Versions.Sweep(nil, nil)) {
		t.Error("the nodes are read, though none is old")
	}
	for number := range uint64(4) {
		releaseOutboxes(l, 500, 2+number)
		l.Versions.Commit()
	}
	if l.Versions.SweptEnough(l.Versions.Sweep(nil, nil)) {
		t.Error("four old versions of the tree stay")
	}
}
