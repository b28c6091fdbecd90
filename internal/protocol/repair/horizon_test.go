package repair

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Mail waits for this in a full section of the target's, which loses an hour's boxes at each handover.
func BenchmarkPrune(b *testing.B) {
	const boxes, due = 1_000_000, 32_000
	network := chaintest.New(chaintest.Config{Seats: 1}).Network
	ledger := stream.Open(network, kv.NewMemory())
	for i := range uint64(boxes) {
		var box stream.Record
		binary.BigEndian.PutUint64(box.Stream.Sender[:], i)
		box.Stream.Nonce, box.Head.Number, box.Released.Number = mail.Dated([8]byte{}, 1), 1, 1
		if i < due {
			box.Ends = stream.Due
		}
		ledger.Set(box.Slot(), &box)
	}
	state, err := ledger.Versions.Commit()
	if err != nil {
		b.Fatal(err)
	}
	r := &States{view: &view{ledger: ledger, trees: ledger.Versions.Trees()}}
	for b.Loop() {
		root, err := r.Prune(state, address.Prefix{}, network.Founded.Add(1000*time.Hour))
		if left := r.trees.Count(root); err != nil || left != boxes-due+2+512 { // with the horizon and its list
			b.Fatal(left, err)
		}
	}
}
