package gateway

import (
	"bytes"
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

// Letters 1 to 3 come, then 7 behind a gap, then the lost 4 and 5, and then 8.
func TestAnAcknowledgementCoversWhatCameBeforeItAcrossAGap(t *testing.T) {
	for acknowledged, want := range map[byte][]byte{3: {7, 4, 5, 8}, 7: {4, 5, 8}, 4: {7, 5, 8}, 8: nil} {
		b := newMailbox()
		for _, number := range []byte{1, 2, 3, 7, 4, 5, 8} {
			letter := &client.Letter{Position: mail.Position{Number: uint64(number), Hash: quorum.Hash{number}}}
			if number > 6 {
				letter.Message.Stream.Base.Number, letter.Position.Number = 6, uint64(number-6)
			}
			if err := b.add(t.Context(), letter); err != nil {
				t.Fatal(err)
			}
		}
		last := b.find(quorum.Hash{acknowledged}.String())
		covered := len(b.upTo(last))
		dropped := b.drop(last)
		var left []byte
		for _, l := range b.letters {
			left = append(left, l.Position.Hash[0])
		}
		if !bytes.Equal(left, want) || covered != dropped {
			t.Errorf("%d covers %d, drops %d and leaves %v, want %v", acknowledged, covered, dropped, left, want)
		}
	}
}
