package stream_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// withCursors returns an inbox that has a cursor at each of some numbers, by place.
func withCursors(numbers ...uint64) *stream.Record {
	recipient := quorum.PublicKey{1}
	r := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Head: mail.Position{Number: 4}}}
	r.Stream.Recipient = mail.AddressOf(recipient)
	for place, number := range numbers {
		places := slices.Repeat([]mail.DeviceKey{{byte(place + 1)}}, mail.MaxDevices)
		cursor := stream.Cursor{Position: mail.Position{Number: number}, Recipient: recipient, Places: places}
		r.JoinCursors(&stream.Record{Cursors: stream.Cursors{cursor}})
	}
	return r
}

// A handover could not end otherwise. There are more places than fit, and some cursors lie beyond the head.
func TestAJoinCoversTheCursorsOfAllItsRecordsInAnyOrder(t *testing.T) {
	rs := &stream.Open(chaintest.New(chaintest.Config{}).Network, kv.NewMemory()).Records
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() *stream.Record {
		numbers := make([]uint64, random.IntN(2*stream.MaxCursors))
		for i := range numbers {
			numbers[i] = random.Uint64N(6)
		}
		return withCursors(numbers...)
	}
	for range 100 {
		a, b, c := draw(), draw(), draw()
		value := wire.Encode(rs.Join(rs.Join(a, b), c))
		joined, ok := stream.ParseRecord(stream.KeyOf(a.Slot()), value)
		if !ok || !bytes.Equal(value, wire.Encode(rs.Join(rs.Join(c, b), a))) {
			t.Fatalf("the join of %v, %v and %v does not decode, or depends on their order", a, b, c)
		}
		for _, r := range []*stream.Record{a, b, c} {
			if !rs.Covers(joined, r) || rs.Covers(r, joined) != bytes.Equal(value, wire.Encode(r)) {
				t.Fatalf("%v is misjudged beside the join %v", r.Cursors, joined.Cursors)
			}
		}
	}
}

func TestAnInboxWithAllItsCursorsFitsTheTree(t *testing.T) {
	r := withCursors(slices.Repeat([]uint64{math.MaxUint64}, stream.MaxCursors)...)
	r.Head.Number, r.Released.Number = math.MaxUint64, math.MaxInt64
	r.Unverified, r.Verified = true, r.Head
	r.Ack = &mail.Ack{
		Device: mail.Device{Number: 1, Of: mail.MaxDevices, List: quorum.Hash{1}},
		Others: slices.Repeat([]mail.OtherAck{{Position: r.Head}}, mail.MaxDevices-1),
	}
	value := wire.Encode(r)
	if _, ok := stream.ParseRecord(stream.KeyOf(r.Slot()), value); !ok || len(value) > merkle.MaxValue {
		t.Errorf("it has %d bytes, and decodes: %v", len(value), ok)
	}
}
