package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
)

// The sections split, merge and grow old at random, and each key that held the address signs a receipt.
func TestEveryReceiptHasAFileWhateverBecameOfItsSection(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				dice, c := rand.New(rand.NewPCG(seed, 0)), w.open(client.Config{Secret: alice()})
				delivery := w.delivered(w.send(c, "hello"), time.Minute)
				recipient := delivery.Receipt.Attestation.Stream.Recipient
				signers := []chain.Trusted{w.chain.Genesis()}
				for range 14 {
					w.grow(func(b *chaintest.Builder) {
						var heads []chain.Trusted
						for _, head := range b.Heads() {
							if chaintest.Prefix("1").Covers(head.Prefix) {
								heads = append(heads, head)
							}
						}
						key := heads[dice.IntN(len(heads))]
						switch sibling := b.Head(key.Prefix.Sibling().First()); {
						case dice.IntN(4) == 0:
							for range dice.IntN(2 * chain.PageLinks) {
								key = b.Renew(key)
							}
						case dice.IntN(2) == 0 && key.Prefix.Len() > 1 && sibling.Prefix == key.Prefix.Sibling():
							if chain.Side(key.Prefix) == 1 {
								key, sibling = sibling, key
							}
							b.Merge(b.Accept(key), b.Ask(sibling))
						default:
							b.Split(key)
						}
						signers = append(signers, b.Head(recipient))
					})
				}
				for i, signer := range signers {
					receipt := delivery.Receipt
					receipt.Attestation = w.attest(signer, seats, receipt.Attestation.Claim)
					d := &client.Dossier{Receipt: &receipt, Key: signer.Key}
					if err := c.Complete(w.within(time.Minute), d); err != nil {
						w.Fatalf("key %d, %v: %v", i, signer.Ref, err)
					}
					for _, page := range d.Pages {
						if i > 0 && slices.ContainsFunc(page.Links, func(l chain.Link) bool { return l.Parent == signers[0].Ref.ID }) {
							w.Errorf("the file of key %d, %v, starts at the first key", i, signer.Ref)
						}
					}
				}
			})
		})
	}
}
