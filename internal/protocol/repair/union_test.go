package repair

import (
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// branches returns a ledger that holds two rival branches of three messages, and every record that can be made of them.
func branches(box mail.Box) (*stream.Ledger, []*stream.Record) {
	network, owner := chaintest.New(chaintest.Config{Seats: 1}).Network, quorum.NewSecret([32]byte{1})
	ledger := stream.Open(network, kv.NewMemory())
	empty := stream.Summary{Box: box, Stream: mail.Stream{Sender: owner.Public(), Recipient: mail.AddressOf(owner.Public())}}
	var records []*stream.Record
	for branch := range byte(2) {
		positions := []mail.Position{{}}
		for number := range 3 {
			message, head := mail.NewMessage(network, owner, empty.Stream, positions[number], []byte{branch})
			whole := &stream.Record{Summary: empty}
			whole.Head = head
			ledger.Stage(whole, head, []mail.Message{message})
			positions = append(positions, head)
			for _, released := range positions {
				r := &stream.Record{Summary: empty}
				r.Head, r.Released = head, released
				if box == mail.Inbox && released.Number > 0 {
					r.Ack = new(mail.NewAck(network, owner, r.Stream, released))
				}
				records = append(records, r)
			}
		}
	}
	return ledger, records
}

// Covering is not transitive once a captured section has attested rivals, so a report that the leader's own covers may still be needed.
func TestAUnionCoversEveryReport(t *testing.T) {
	for _, box := range []mail.Box{mail.Outbox, mail.Inbox} {
		ledger, records := branches(box)
		r, key := &States{view: &view{ledger: ledger, trees: ledger.Versions.Trees()}}, stream.KeyOf(records[0].Slot())
		trees := make([]quorum.Hash, len(records))
		for i, record := range records {
			trees[i], _ = r.trees.Update(quorum.Hash{}, []merkle.Record{{Key: key, Value: wire.Encode(record)}})
		}
		n, failures := len(records), 0
		for i := range n * n * n {
			own, first, second := i%n, i/n%n, i/n/n
			root, err := r.Union(trees[own], []quorum.Hash{trees[first], trees[second]})
			if err != nil {
				t.Fatal(err)
			}
			value, _ := r.trees.Get(root, key)
			union, _ := stream.ParseRecord(key, value)
			if !ledger.Records.Covers(union, records[own]) || !ledger.Records.Covers(union, records[first]) {
				failures++
			}
		}
		if failures > 0 {
			t.Errorf("%v: %d of %d unions leave a report uncovered", box, failures, n*n*n)
		}
	}
}
