package stream

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

func TestABackfillWritesOnlyItsChainAndOutlastsSweeps(t *testing.T) {
	n := network()
	h, rival := write(n, 1, "abcd"), write(n, 1, "axcd")
	for _, applied := range []bool{false, true} {
		store := &meter{Memory: kv.NewMemory()}
		l, want := Open(n, store), 0
		b := l.Backfill(h.stream, h.at[4])
		for i := range slices.Backward(h.messages) {
			if b.Whole() {
				t.Fatalf("it is whole without message %d", i+1)
			}
			b.Add(&rival.messages[i])
			b.Add(&h.messages[i])
			sweep(l)
		}
		if applied {
			e, _ := l.Apply(h.update(mail.Inbox, 0, 0), h.at[4])
			marks(t, e, h.at[0], h.at[4])
			want = 4
		}
		b.Close()
		if sweep(l); !b.Whole() || store.loose() != want {
			t.Errorf("applied: %v, whole: %v, and %d keys are left", applied, b.Whole(), store.loose())
		}
	}
}
