package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The anchors' keys were stolen, and were retired an hour ago with --overlap 0s. The checker has the new network file.
// The thief also has the founder's key, which expired long ago, and signs everything now.
func TestVerifyFailsOnAReceiptThatRetiredAnchorsHaveBackdated(t *testing.T) {
	retired := chain.Millis(time.Now().Add(-time.Hour))
	for name, made := range map[string]time.Time{"it says when it was made": time.Now(), "it is backdated": retired.Add(-time.Second)} {
		b := chaintest.New(chaintest.Config{Seats: 1, Founded: retired.AddDate(0, -1, 0)})
		b.Now = retired
		thief := b.Branch()
		b.Revise(b.NewAnchors)

		fake := thief.Change(thief.Genesis())
		at := mail.Position{Number: 1, Hash: quorum.Hash{1}}
		a := mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Stream: mail.Stream{Sender: quorum.GenerateSecret().Public()}, Position: at}, Key: fake.Ref}
		a.Certificate = thief.Certify(fake.Roster, 1, a.Digest(b.Network))
		dossier := &client.Dossier{
			Network: b.Network.ID, Made: made, Receipt: &mail.Receipt{Message: at, Attestation: a},
			Pages: []chain.Proof{{Links: thief.Links, Checkpoint: thief.Checkpoint(fake.Ref)}},
		}

		receipt, network := filepath.Join(t.TempDir(), "receipt.json"), filepath.Join(t.TempDir(), "network.json")
		for path, data := range map[string][]byte{receipt: dossier.File(), network: b.Network.File()} {
			if err := os.WriteFile(path, data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		var out strings.Builder
		if run([]string{"verify", receipt, "--network", network}, nil, &out, &out) == 0 {
			t.Errorf("%s, and a forged receipt passes:\n%s", name, &out)
		}
	}
}
