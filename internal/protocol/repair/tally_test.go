package repair

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// readInbox returns that of a stream whose two messages are acknowledged. It is due if it has a date.
func readInbox(recipient address.Address, nonce byte, epoch mail.Epoch) *stream.Record {
	box := stream.NewTally(recipient, 2)
	box.Stream.Sender[0], box.Stream.Nonce = 1, mail.Dated([8]byte{7: nonce}, epoch)
	box.Ack.Stream, box.Ends = box.Stream, stream.Due
	return box
}

func TestOnlyARecipientThatLastsGetsATally(t *testing.T) {
	network, recipient := chaintest.New(chaintest.Config{Seats: 1}).Network, address.Address{1}
	for name, c := range map[string]struct {
		due  byte
		kept *stream.Record
		want uint64
	}{
		"used once":        {3, readInbox(address.Address{2}, 0, 0), 0},
		"an undated inbox": {3, readInbox(recipient, 0, 0), 6},
		"an earlier tally": {3, stream.NewTally(recipient, 10), 16},
		"many inboxes":     {manyBoxes, readInbox(address.Address{2}, 0, 0), 2 * manyBoxes},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := stream.Open(network, kv.NewMemory())
			ledger.Set(c.kept.Slot(), c.kept)
			for nonce := range c.due {
				box := readInbox(recipient, nonce, 1)
				ledger.Set(box.Slot(), box)
			}
			state, _ := ledger.Versions.Commit()
			r := &States{view: &view{ledger: ledger, trees: ledger.Versions.Trees()}}
			root, err := r.Prune(state, address.Prefix{}, network.Founded.Add(1000*time.Hour))
			tally := r.recordIn(root, stream.SlotOf(mail.Inbox, stream.TallyOf(recipient)))
			if err != nil || tally.Released.Number != c.want {
				t.Errorf("the tally is %d, want %d: %v", tally.Released.Number, c.want, err)
			}
		})
	}
}

func TestNoUpdateWritesATally(t *testing.T) {
	ledger := stream.Open(chaintest.New(chaintest.Config{Seats: 1}).Network, kv.NewMemory())
	for _, box := range []mail.Box{mail.Outbox, mail.Inbox} {
		update := &stream.Update{Box: box, Stream: stream.TallyOf(address.Address{1})}
		if e, err := ledger.Apply(update, mail.Position{Number: 5}); !errors.Is(err, mail.ErrSignature) || !e.Empty() {
			t.Errorf("box %d is at %v: %v", box, e.Head, err)
		}
	}
}

func TestForgottenUnlocksAreNoMissedMail(t *testing.T) {
	network, recipient := chaintest.New(chaintest.Config{Seats: 1}).Network, address.Address{1}
	ledger, unlocks := stream.Open(network, kv.NewMemory()), readInbox(recipient, 2, 1)
	unlocks.Stream = unlocks.Stream.Unlocking(unlocks.Stream.Nonce)
	unlocks.Ack.Stream = unlocks.Stream
	for _, box := range []*stream.Record{stream.NewTally(recipient, 10), readInbox(recipient, 1, 1), unlocks} {
		ledger.Set(box.Slot(), box)
	}
	state, _ := ledger.Versions.Commit()
	r := &States{view: &view{ledger: ledger, trees: ledger.Versions.Trees()}}
	root, err := r.Prune(state, address.Prefix{}, network.Founded.Add(1000*time.Hour))
	if tally := r.recordIn(root, stream.SlotOf(mail.Inbox, stream.TallyOf(recipient))); err != nil || tally.Released.Number != 12 {
		t.Errorf("the tally is %d: %v", tally.Released.Number, err)
	}
}
