package model

import (
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// realBox is a box of a real ledger that has all the model's messages on its disk.
type realBox struct {
	*stream.Ledger
	box    mail.Box
	stream mail.Stream
	at     map[messages]mail.Position
}

func newRealBox(box mail.Box) *realBox {
	network, sender := chaintest.New(chaintest.Config{Seats: 1}).Network, quorum.NewSecret([32]byte{1})
	b := &realBox{stream.Open(network, kv.NewMemory()), box, mail.Stream{Sender: sender.Public()}, map[messages]mail.Position{}}
	write := func(after mail.Position, payload byte) mail.Position {
		message, at := mail.NewMessage(network, sender, b.stream, after, []byte{payload})
		whole := b.record(record{})
		whole.Head = at
		b.Stage(whole, at, []mail.Message{message})
		return at
	}
	b.at[a1], b.at[b1] = write(mail.Position{}, 1), write(mail.Position{}, 2)
	if b.at[a1].Hash.String() > b.at[b1].Hash.String() {
		b.at[a1], b.at[b1] = b.at[b1], b.at[a1]
	}
	b.at[a1|a2] = write(b.at[a1], 3)
	return b
}

func (b *realBox) record(r record) *stream.Record {
	return &stream.Record{Summary: stream.Summary{Box: b.box, Stream: b.stream, Head: b.at[r.head], Released: b.at[r.released], Forked: r.forked}}
}

func TestTheLedgerJoinsAndCoversAsTheModelDoes(t *testing.T) {
	for _, box := range []mail.Box{mail.Outbox, mail.Inbox} {
		h, ledger := &handover{inbox: box == mail.Inbox}, newRealBox(box)
		all := everyRecord(h)
		for _, r := range all {
			for _, old := range all {
				if got := ledger.Records.Covers(ledger.record(r), ledger.record(old)); got != h.covers(r, old) {
					t.Errorf("%v: whether %v covers %v is %v", box, r, old, got)
				}
				for _, third := range all {
					compareJoins(t, h, ledger, r, old, third)
				}
			}
		}
	}
}

// everyRecord includes receipts for rivals, which only a captured section signs.
func everyRecord(h *handover) (all []record) {
	for _, head := range positions[1:] {
		for _, released := range positions {
			if released.within(head) {
				all = append(all, record{head: head, released: released})
			}
			if released.within(head) && !h.inbox {
				all = append(all, record{head: head, released: released, forked: true})
			}
		}
	}
	return all
}

func compareJoins(t *testing.T, h *handover, ledger *realBox, records ...record) {
	var actual []*stream.Record
	for _, r := range records {
		actual = append(actual, ledger.record(r))
	}
	want := h.join(records...)
	if got := ledger.Records.Join(actual...); got.Summary != ledger.record(want).Summary {
		t.Errorf("%v: the join of %v is not %v", ledger.box, records, want)
	}
	for _, r := range records {
		if !h.covers(want, r) {
			t.Errorf("%v: the join of %v does not cover %v", ledger.box, records, r)
		}
	}
}
