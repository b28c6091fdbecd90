package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
)

// dossier returns a file without its stamp, which would refuse every change whatever the other checks did.
func (w *world) dossier(c *client.Client, d *client.Dossier) []byte {
	w.Helper()
	if err := c.Complete(w.within(time.Minute), d); err != nil {
		w.Fatal(err)
	}
	d.Stamp = nil
	return d.File()
}

func linksOf(d *client.Dossier) (links int) {
	for _, page := range d.Pages {
		links += len(page.Links)
	}
	return links
}

func TestADossierNeedsOnlyTheNetworkFile(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.open(client.Config{Secret: alice()})
		delivery, signer := w.delivered(w.send(c, "hello"), time.Minute), w.chain.At("11")
		rival := w.chain.Branch()
		fake := w.changeOn(rival, signer)
		w.grow(func(b *chaintest.Builder) {
			for range chain.PageLinks + 1 {
				b.Renew(b.At("11"))
			}
		})
		file := w.dossier(c, &client.Dossier{Receipt: &delivery.Receipt})
		for name, change := range map[string]func(d *client.Dossier){
			"":                    func(*client.Dossier) {},
			"for another message": func(d *client.Dossier) { d.Receipt.Message.Hash[0]++ },
			"without a checkpoint": func(d *client.Dossier) {
				for i := range d.Pages {
					d.Pages[i].Checkpoint = nil
				}
			},
			"that starts at a key of a rival branch": func(d *client.Dossier) {
				d.Receipt.Attestation, d.Key = w.attest(fake, seats, d.Receipt.Attestation.Claim), fake.Key
			},
			"that starts at a key of a rival branch, beside the whole real chain": func(d *client.Dossier) {
				d.Receipt.Attestation, d.Key, d.Pages = w.attest(fake, seats, d.Receipt.Attestation.Claim), fake.Key, nil
				other := w.chain.At("00").Ref
				proof, _ := w.prover.Prove(other, chain.Known{})
				d.Pages = []chain.Proof{{Links: proof.Links, Checkpoint: w.chain.Checkpoint(other)}}
			},
			"of a rival branch, that gives the real keys as other halves": func(d *client.Dossier) {
				d.Receipt.Attestation, d.Key = w.attest(fake, seats, d.Receipt.Attestation.Claim), fake.Key
				d.Pages[0].Bases = []chain.Base{{Key: *signer.Key}, {Key: *w.chain.At("11").Key}}
			},
			"signed by too few": func(d *client.Dossier) { d.Receipt.Attestation = w.attest(signer, 4, d.Receipt.Attestation.Claim) },
			"signed on a rival branch": func(d *client.Dossier) {
				d.Receipt.Attestation = w.attest(fake, seats, d.Receipt.Attestation.Claim)
				d.Key, d.Pages = nil, []chain.Proof{{Links: rival.Links, Checkpoint: w.chain.Checkpoint(signer.Ref)}}
			},
		} {
			d, err := client.ParseDossier(file)
			if err != nil {
				w.Fatal(err)
			}
			change(d)
			finding, err := d.Verify(w.chain.Network)
			if sound := err == nil && finding.Key.Ref == signer.Ref; sound != (name == "") || (!sound && !errors.Is(err, chain.ErrInvalid)) {
				w.Errorf("a receipt %s: %v", name, err)
			}
		}

		successor, _ := w.prover.Successor(signer.Ref.ID)
		d, _ := client.ParseDossier(w.dossier(c, &client.Dossier{Fork: &chain.Fork{Key: *signer.Key, Links: [2]chain.Link{*successor, rival.Last()}}}))
		if finding, err := d.Verify(w.chain.Network); err != nil || len(finding.Culprits) != signer.Roster.Quorum() {
			w.Errorf("a fork has %d culprits: %v", len(finding.Culprits), err)
		}
	})
}

// A member serves only so many links of another section, so a file must not need them all.
func TestAReceiptFileDoesNotGrowWithTheNetworksAge(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow(func(b *chaintest.Builder) {
			for range 3 * chain.PageLinks {
				b.Renew(b.At("11"))
			}
		})
		c := w.open(client.Config{Secret: alice()})
		delivery := w.delivered(w.send(c, "hello"), time.Minute)
		for since := range 3 {
			d, _ := client.ParseDossier(w.dossier(c, &client.Dossier{Receipt: &delivery.Receipt}))
			if _, err := d.Verify(w.chain.Network); err != nil || len(d.Pages) != 1 || len(d.Pages[0].Links) != since {
				w.Errorf("%d links after its key the file has %d pages, of which the first has %d links: %v", since, len(d.Pages), len(d.Pages[0].Links), err)
			}
			w.grow(func(b *chaintest.Builder) { b.Renew(b.At("11")) })
		}
		w.grow(func(b *chaintest.Builder) {
			b.Split(b.Merge(b.Accept(b.At("10")), b.Ask(b.At("11"))))
		})
		if d, _ := client.ParseDossier(w.dossier(c, &client.Dossier{Receipt: &delivery.Receipt})); linksOf(d) > 8 {
			w.Error("after a merge the file has links from before its key")
		}
		w.dossier(w.open(client.Config{Secret: secretIn("01")}), &client.Dossier{Receipt: &delivery.Receipt}) // which does not know the key
	})
}
