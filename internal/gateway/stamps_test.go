package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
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
	g.stampBatch(expired(context.DeadlineExceeded))
	if _, receipts, err := g.journal.unstamped(); err != nil || len(receipts) == 0 {
		t.Errorf("the gateway will not ask again: %v", err)
	}
	check(t, g.journal.forget("a")) // or Close would ask again
}
