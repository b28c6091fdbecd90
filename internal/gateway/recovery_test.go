package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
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
	g.endAs(delivered, quorum.Hash{1})
	g.hear(keylog.Contents{Entries: []keylog.Entry{claimAt("a", 0, 1)}})
	g.expect(t, http.StatusAccepted, "GET")
}
