package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// claimAt returns a claim whose message has one ID and follows another.
func claimAt(key string, after, id byte) keylog.Entry {
	position := mail.Position{Number: uint64(after) + 1, Hash: quorum.Hash{id}}
	return keylog.Entry{
		Key: key, To: bob, Digest: hello, Place: &keylog.Place{After: quorum.Hash{after}, Position: position},
	}
}

func TestAReceiptCoversOnlyTheClaimsThatLeadToIt(t *testing.T) {
	claims := []keylog.Entry{
		claimAt("a", 0, 1), claimAt("b", 1, 2), claimAt("rival", 1, 9), claimAt("c", 2, 3), claimAt("d", 3, 4),
	}
	delivery := client.Delivery{Receipt: mail.Receipt{Message: claims[3].Place.Position}, Key: new(chain.Key)}
	var got []string
	for _, e := range coveredBy(&delivery, claims) {
		got = append(got, fmt.Sprint(e.Key, e.Receipt.ID[0]))
	}
	if !slices.Equal(got, []string{"c3", "b2", "a1"}) {
		t.Error(got)
	}
}

// A claim leads a copy to the section's receipt, but that expires.
func TestNoDeliveryIsToldOnTheStrengthOfItsClaim(t *testing.T) {
	g := open(t, offline(t))
	g.sender.submit(posted("a", bob, []byte("hello")))
	g.journal.end([]client.Outcome{{Message: g.client.Pending()[0].Message}}, func(r *record, _ *client.Outcome) {
		r.State, r.Receipt = delivered, &keylog.Receipt{ID: quorum.Hash{1}}
	})
	g.hear(keylog.Contents{Entries: []keylog.Entry{claimAt("a", 0, 1)}})
	g.expect(t, http.StatusAccepted, "GET")
}

func TestARunsHashesLastAsLongAsAnyOfItsRecords(t *testing.T) {
	g, keys, later := open(t, offline(t)), []string{"a", "b"}, []quorum.Hash{{2}, {3}}
	for i, key := range keys {
		g.sender.submit(posted(key, bob, nil))
		g.journal.end([]client.Outcome{{Message: g.client.Pending()[i].Message}}, func(r *record, _ *client.Outcome) {
			signed := &mail.Receipt{Message: mail.Position{Number: uint64(i + 1)}, Later: later[i:]}
			signed.Attestation.Position.Number = 3
			r.State, r.Receipt, r.Run, r.later = delivered, new(keylog.Receipt), &quorum.Hash{7}, later[i:]
			r.setDossier(&client.Dossier{Made: g.config.Client.Network.Genesis().Birth, Receipt: signed})
		})
	}
	for i, key := range keys {
		r, _ := g.journal.get(key)
		if d, err := g.journal.dossier(r); err != nil || !slices.Equal(d.Receipt.Later, later[i:]) {
			t.Fatalf("%s has %+v, %v", key, d, err)
		}
		g.journal.forget(key)
		g.journal.forget(key)
	}
	g.journal.db.View(func(tx *boltfile.Tx) error {
		if left, _ := tx.Bucket(runBucket).Cursor().Seek(nil); left != nil {
			t.Error("the run is kept")
		}
		return nil
	})
}
