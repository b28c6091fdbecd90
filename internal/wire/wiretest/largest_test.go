package wiretest_test

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/internal/wire/wiretest"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Package peer does the same for what nodes send each other.
func TestWhatIsStoredOrServedDecodesAtItsLargest(t *testing.T) {
	if testing.Short() {
		t.Skip("it encodes megabytes many times")
	}
	for _, v := range []wire.Value{
		new(chain.Key), new(chain.Census), new(chain.Moves), new(chain.Link), new(chain.Step), new(chain.Fork),
		new(chain.Proof), new(chain.Known), new(chain.Revision), new(chain.Timestamp), new(chain.LoggedStamp),
		new(chain.TableCertificate), new(chain.Among), new(table.Proof),
		new(mail.Message), new(mail.Ack), new(mail.Pass), new(mail.Receipt), new(mail.Envelope), new(mail.Confirmation),
		new(call.Seen), new(call.Marks), new(call.Marked), new(call.LogReport), new(call.Surveyed), new(call.Rescue),
		new(stream.Entry), new(stream.Update), new(order.Entry), new(order.Report), new(term.Standing),
		new(ticket.Account), new(ticket.Ticket), new(ticket.Rules), new(successor.Proposal),
	} {
		t.Logf("%T: %d bytes", v, len(wiretest.Grow(t, v)))
	}
}

// box returns a record with each of the parts that cannot be added one field at a time.
func box(kind mail.Box) *stream.Record {
	head, released := mail.Position{Number: math.MaxUint64}, mail.Position{Number: math.MaxInt64}
	summary := stream.Summary{Box: kind, Head: head, Released: released, Unverified: true}
	return &stream.Record{Summary: summary, Ack: new(wiretest.Ack())}
}

func TestATreeOfTheLargestRecordsCanBeReadAndSent(t *testing.T) {
	for _, v := range []wire.Value{box(mail.Inbox), box(mail.Outbox), new(chain.TableEntry)} {
		value, trees := wiretest.Grow(t, v), merkle.Open(kv.NewMemory())
		if len(value) > merkle.MaxValue {
			t.Fatalf("a %T can have %d bytes, and a tree has room for %d", v, len(value), merkle.MaxValue)
		}
		records := make([]merkle.Record, peer.MaxChanges)
		for i := range records {
			records[i] = merkle.Record{Key: merkle.Key{byte(i >> 11), byte(i >> 3), byte(i % 8)}, Value: value}
		}
		root, err := trees.Update(quorum.Hash{}, records)
		if err != nil {
			t.Fatal(err)
		}
		path, err := trees.Prove(root, records[0].Key)
		if err != nil || wire.Decode(wire.Encode(&path), new(merkle.Path)) != nil {
			t.Errorf("a full leaf of %T cannot be read or sent: %v", v, err)
		}
		changes, _ := trees.Changes(quorum.Hash{}, root, peer.MaxChanges)
		if size := len(wire.Encode(&peer.Tree{Changes: changes})); size > core.MaxFrame/2 {
			t.Errorf("the changes of a tree take %d bytes of a frame's %d", size, core.MaxFrame)
		}
	}
}

func TestTheLargestProposalFitsABallot(t *testing.T) {
	if testing.Short() {
		t.Skip("it encodes megabytes many times")
	}
	var join peer.Join
	var member peer.Ready
	wiretest.Grow(t, &join)
	wiretest.Grow(t, &member)
	reserve := member
	reserve.Silent, reserve.Recent = nil, nil
	p := new(successor.Proposal)
	wiretest.Grow(t, p)
	p.Heirs = slices.Repeat([]peer.Join{join}, successor.MaxReserves)
	p.Reports = make([]successor.Reported, quorum.MaxSeats)
	p.Readies = slices.Repeat([]peer.Ready{reserve}, chain.MaxNodes)
	copy(p.Readies, slices.Repeat([]peer.Ready{member}, quorum.MaxSeats))
	if size := len(wire.Encode(p)); size > agreement.MaxValue {
		t.Errorf("a proposal can have %d bytes, and a ballot has room for %d", size, agreement.MaxValue)
	}
}
