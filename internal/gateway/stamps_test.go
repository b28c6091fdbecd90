package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// foundersSum returns a receipt as the founders made one before wire format 3, with a stamp from after the upgrade.
func foundersSum(t *testing.T, b *chaintest.Builder) *client.Dossier {
	key, position := b.Genesis(), mail.Position{Number: 1}
	a := mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Position: position}, Key: key.Ref}
	a.Certificate = b.CertifyPlainly(key.Roster, len(key.Roster), a.Digest(b.Network))
	d := &client.Dossier{Network: b.Network.ID, Receipt: &mail.Receipt{Message: position, Attestation: a}, Key: key.Key}
	var file struct{ Dossier []byte }
	check(t, json.Unmarshal(d.File(), &file))
	digest := b.Network.Digest("dossier", wire.Func(func(c *wire.Coder) { c.Fixed(file.Dossier) }))
	d.Stamp = &chain.Timestamp{Stamp: b.Stamp(digest).Stamp}
	return d
}

func TestAReceiptStaysQueuedUntilItsFoundersHaveAnswered(t *testing.T) {
	g, b := open(t, offline(t)), chaintest.New(chaintest.Config{})
	d := foundersSum(t, b)
	if _, err := d.Verify(b.Network); !errors.Is(err, client.ErrUnprovenFounders) {
		t.Fatalf("the verdict is %v, so the test shows nothing", err)
	}
	check(t, g.journal.db.Update(func(tx *boltfile.Tx) error {
		r := &record{Key: "a", To: bob, State: delivered, Dossier: d.File()}
		return errors.Join(write(tx, r), awaitStamp(tx, r))
	}))
	g.stamper.stampBatch(expired(context.DeadlineExceeded))
	g.stamper.renewBatch(expired(context.DeadlineExceeded))
	isQueued := func(queue []byte) bool {
		_, receipts, err := g.journal.queued(queue)
		return err == nil && len(receipts) > 0
	}
	if !isQueued(unstampedBucket) && !isQueued(lapsedBucket) {
		t.Error("the gateway will not ask again")
	}
	check(t, g.journal.forget("a")) // or Close would ask again
}

// No node answers, as when the recipients' sections are down. A receipt that needs no node is queued last.
func TestRenewalsHoldUpNoOtherReceipt(t *testing.T) {
	g, b := open(t, offline(t)), chaintest.New(chaintest.Config{})
	g.keys.stop(client.ErrClosed)
	g.tasks.Wait()
	check(t, g.journal.review(g.stamper.network()))
	const lapsed = stampBatch + 7
	d := foundersSum(t, b)
	d.Key, d.Stamp, d.Receipt.Attestation.Stream.Sender = nil, nil, quorum.PublicKey(g.Identity())
	check(t, g.journal.db.Update(func(tx *boltfile.Tx) (err error) {
		for i := range lapsed {
			r := &record{Key: fmt.Sprint(i), To: bob, State: delivered, Dossier: d.File()}
			err = errors.Join(err, write(tx, r), awaitStamp(tx, r))
		}
		return errors.Join(err, awaitStamp(tx, &record{Key: "deleted", Dossier: d.File()}))
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	for _, want := range []int{stampBatch, lapsed + 1 - stampBatch, 0} {
		if count, err := g.stamper.stampBatch(ctx); count != want || err != nil {
			t.Fatalf("a batch has dealt with %d receipts, want %d: %v", count, want, err)
		}
	}
	_, _ = g.stamper.renewBatch(expired(context.DeadlineExceeded))
	defer g.journal.close() // or Close would ask again
	waiting := 0
	check(t, g.journal.db.View(func(tx *boltfile.Tx) error {
		return tx.Bucket(lapsedBucket).ForEach(func(_, _ []byte) error { waiting++; return nil })
	}))
	if waiting != lapsed {
		t.Errorf("%d receipts wait for their renewal, want %d", waiting, lapsed)
	}
}
