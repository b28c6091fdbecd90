package stream

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

// meter is a store that counts the bytes put in it.
type meter struct {
	*kv.Memory
	written int
}

func (m *meter) Put(key, value []byte) {
	m.written += len(key) + len(value)
	m.Memory.Put(key, value)
}

func (m *meter) loose() (keys int) {
	for _, table := range []byte{kv.Bodies, kv.Kept} {
		m.Scan(kv.Key(table), kv.Beyond(kv.Key(table)), func(_, _ []byte) bool { keys++; return true })
	}
	return keys
}

func TestAnAcknowledgementTakesLittleRoom(t *testing.T) {
	const last = 1000
	n, store := network(), &meter{Memory: kv.NewMemory()}
	h, l := write(n, 1, strings.Repeat("a", last)), Open(n, store)
	l.Apply(h.update(mail.Inbox, 0, last), h.at[last])
	l.Versions.Commit()
	mailed := store.written
	l.Apply(h.acked(h.update(mail.Inbox, last, last), h.at[last]), mail.Position{})
	if written := store.written - mailed; written > mailed/5 || l.Totals.Bytes() > 0 {
		t.Errorf("to acknowledge %d bytes, it wrote %d, and %d are left", mailed, written, l.Totals.Bytes())
	}
	l.Versions.Commit()
	if sweep(l); store.loose() > 0 {
		t.Errorf("%d keys outlast a sweep", store.loose())
	}
}

func TestASweepTakesTheBodiesOfACopyThatWasNeverFinished(t *testing.T) {
	n := network()
	h, source := write(n, 1, "abcd"), Open(n, kv.NewMemory())
	e, _ := source.Apply(h.update(mail.Inbox, 0, 4), h.at[4])
	record, run := e.Record(), slices.Clone(h.messages)
	slices.Reverse(run)
	for _, finished := range []bool{false, true} {
		store := &meter{Memory: kv.NewMemory()}
		l, want := Open(n, store), 0
		below := l.Stage(record, record.Head, run[:3])
		if finished {
			l.Stage(record, below, run[3:])
			l.Set(record.Slot(), record)
			want = 4
		}
		if sweep(l); store.loose() != want || len(l.Bodies.Page(record.Slot(), record.Head, 0, 1<<20)) != want {
			t.Errorf("finished: %v, and %d keys are left", finished, store.loose())
		}
	}
}
