package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestStampKeepsWhatWasWrittenToAFileMeanwhile(t *testing.T) {
	b := chaintest.New(chaintest.Config{Seats: 1, Founded: time.Now().Truncate(time.Second)})
	receiptOf := func(id byte) *client.Dossier {
		key, at := b.Genesis(), mail.Position{Number: 1, Hash: quorum.Hash{id}}
		a := mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Position: at}, Key: key.Ref}
		a.Certificate = b.Certify(key.Roster, 1, a.Digest(b.Network))
		return &client.Dossier{Network: b.Network.ID, Made: time.Now(), Receipt: &mail.Receipt{Message: at, Attestation: a}}
	}
	path, confirmed := filepath.Join(t.TempDir(), "order.json"), receiptOf(1)
	confirmed.Confirmation = &mail.Confirmation{Letter: quorum.Hash{1}, Time: time.Now()}
	for _, meanwhile := range []*client.Dossier{receiptOf(2), confirmed} {
		os.WriteFile(path, meanwhile.File(), 0o600)
		_, err := receiptFile{path: path, dossier: receiptOf(1)}.save(b.Network)
		now := writtenBefore(path, meanwhile.Receipt.Message.Hash)
		if same := meanwhile == confirmed; now == nil || same != (now.Confirmation != nil) || same != (err == nil) {
			t.Errorf("the file has %+v: %v", now, err)
		}
	}
}
