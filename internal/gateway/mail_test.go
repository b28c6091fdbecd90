package gateway

import (
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestASalvagedLetterStandsForNoAttestedOne(t *testing.T) {
	b := newMailbox()
	add := func(hash byte, proof client.Proof) *client.Letter {
		letter := &client.Letter{Proof: proof, Position: mail.Position{Number: 1, Hash: quorum.Hash{hash}}}
		if err := b.add(t.Context(), letter); err != nil {
			t.Fatal(err)
		}
		return letter
	}
	rival, _, attested := add(1, client.BySender), add(2, client.BySender), add(2, client.BySection)
	id := attested.Position.Hash.String()
	if b.find(id) != attested {
		t.Error("an acknowledgement would not reach the network")
	}
	b.drop(rival)
	if left, _ := b.after(0); len(left) != 1 || left[0].Letter != attested {
		t.Errorf("%d letters are left, want only the attested one", len(left))
	}
}
