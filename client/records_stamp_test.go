package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// No node answers in these tests.

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// foundersSum returns a receipt as the founders made one before wire format 3, with a stamp from after the upgrade.
func foundersSum(t *testing.T, b *chaintest.Builder) *Dossier {
	key, position := b.Genesis(), mail.Position{Number: 1}
	a := mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Position: position}, Key: key.Ref}
	a.Certificate = b.CertifyPlainly(key.Roster, len(key.Roster), a.Digest(b.Network))
	d := &Dossier{Network: b.Network.ID, Receipt: &mail.Receipt{Message: position, Attestation: a}, Key: key.Key}
	var file struct{ Dossier []byte }
	must(t, json.Unmarshal(d.File(), &file))
	digest := b.Network.Digest("dossier", wire.Func(func(c *wire.Coder) { c.Fixed(file.Dossier) }))
	d.Stamp = &chain.Timestamp{Stamp: b.Stamp(digest).Stamp}
	return d
}

func openHeld(t *testing.T, b *chaintest.Builder) *Client {
	c, err := Open(Config{Network: b.Network, Dir: t.TempDir(), Hold: true})
	must(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func (c *Client) queueReceipts(t *testing.T, d *Dossier, keys ...string) {
	must(t, c.Records.commit(sent.Func(func(l *sent.Ledger) {
		for _, key := range keys {
			r := &sent.Record{Key: key, State: sent.Delivered}
			l.SetProof(r, d.proof())
			l.Enqueue(r, sent.ToStamp)
			l.Add(r, time.Now())
		}
	})))
}

func (c *Client) countQueued(t *testing.T, q sent.Queue) (count int) {
	must(t, c.Records.view(func(l *sent.Ledger) error { count = len(l.Queued(q, 10*stampBatch)); return nil }))
	return count
}

func over(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	t.Cleanup(cancel)
	return ctx
}

func TestAReceiptStaysQueuedUntilItsFoundersHaveAnswered(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	c, d := openHeld(t, b), foundersSum(t, b)
	if _, err := d.Verify(b.Network); !errors.Is(err, ErrUnprovenFounders) {
		t.Fatalf("the verdict is %v, so the test shows nothing", err)
	}
	c.queueReceipts(t, d, "a")
	_, _ = c.Records.keeping.stampBatch(over(t))
	_, _ = c.Records.keeping.renewBatch(over(t), fullTry)
	if c.countQueued(t, sent.ToStamp)+c.countQueued(t, sent.ToRenew) != 1 {
		t.Error("the client will not ask again")
	}
}

// It is as when the recipients' sections are down.
func TestRenewalsHoldUpNoOtherReceipt(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	c, d, keys := openHeld(t, b), foundersSum(t, b), make([]string, stampBatch+7)
	stamper := c.Records.keeping
	must(t, stamper.review(stamper.network()))
	d.Key, d.Stamp, d.Receipt.Attestation.Stream.Sender = nil, nil, quorum.PublicKey(c.Identity())
	for i := range keys {
		keys[i] = fmt.Sprint(i)
	}
	c.queueReceipts(t, d, keys...)
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	for _, want := range []int{stampBatch, 7, 0} {
		if count, err := stamper.stampBatch(ctx); count != want || err != nil {
			t.Fatalf("a batch has dealt with %d receipts, want %d: %v", count, want, err)
		}
	}
	_, _ = stamper.renewBatch(over(t), fullTry)
	if waiting := c.countQueued(t, sent.ToRenew); waiting != len(keys) {
		t.Errorf("%d receipts wait for their renewal, want %d", waiting, len(keys))
	}
}
