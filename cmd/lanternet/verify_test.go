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

// After "network init" the first key's whole quorum is one person. Anyone can get a checkpoint for a later key.
func TestVerifyFailsOnAReceiptThatAnExpiredKeyCouldHaveForged(t *testing.T) {
	for name, c := range map[string]struct {
		age     time.Duration
		renewed bool
		code    int
		says    string
	}{
		"the live first key":    {time.Minute, false, 0, "The network file names the key"},
		"the expired first key": {7 * time.Hour, false, exitExpired, "The network file names the key"},
		"a live key":            {time.Minute, true, 0, "valid receipt"},
		"an expired key":        {7 * time.Hour, true, exitExpired, "unproven receipt"},
	} {
		b := chaintest.New(chaintest.Config{Seats: 1, Founded: chain.Millis(time.Now().Add(-c.age))})
		key, dossier := b.Genesis(), &client.Dossier{Network: b.Network.ID, Made: time.Now()}
		if c.renewed {
			key, b.Now = b.Renew(key), time.Now()
			newest := b.Renew(key)
			dossier.Pages = []chain.Proof{{Links: b.Links, Checkpoint: b.Checkpoint(newest.Ref)}}
		}
		at := mail.Position{Number: 1, Hash: quorum.Hash{1}}
		claim := mail.Claim{Box: mail.Inbox, Stream: mail.Stream{Sender: quorum.GenerateSecret().Public()}, Position: at}
		a := mail.Attestation{Claim: claim, Key: key.Ref}
		a.Certificate = b.Certify(key.Roster, 1, a.Digest(b.Network))
		dossier.Receipt = &mail.Receipt{Message: at, Attestation: a}

		receipt, network := filepath.Join(t.TempDir(), "receipt.json"), filepath.Join(t.TempDir(), "network.json")
		for path, data := range map[string][]byte{receipt: dossier.File(), network: b.Network.File()} {
			if err := os.WriteFile(path, data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		var out strings.Builder
		if code := run([]string{"verify", receipt, "--network", network}, nil, &out, &out); code != c.code || !strings.Contains(out.String(), c.says) {
			t.Errorf("under %s the exit code is %d, want %d and %q:\n%s", name, code, c.code, c.says, &out)
		}
	}
}

func TestVerifyNamesTheRealMistake(t *testing.T) {
	network := chaintest.New(chaintest.Config{}).Network
	to := client.Identity(quorum.GenerateSecret().Public())
	receipt := &mail.Receipt{}
	receipt.Attestation.Stream.Recipient = to.Address()
	foreign := &client.Dossier{Network: quorum.Hash{1}, Receipt: receipt, Opening: &client.Opening{}}
	for want, file := range map[string][]byte{
		"from another network": foreign.File(),
		"is neither a receipt": network.File(),
		"neither a receipt":    []byte(`{"error":"no message has this key"}`),
	} {
		if _, err := examine(network, file, claim{to: &to, payloadFile: "invoice"}, time.Now()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// After a crash the sender's count goes on, but in a new stream.
func TestSendGivesTheReceiptsNumberIfThatIsAnother(t *testing.T) {
	delivery := client.Delivery{Receipt: mail.Receipt{Message: mail.Position{Number: 14}}}
	delivery.Key = &chain.Key{Roster: quorum.Roster{{}}}
	for _, count := range []uint64{14, 15} {
		var out strings.Builder
		sent := sendResult{Number: count}
		sent.add(&delivery, time.Now())
		sent.write(&out)
		if strings.Contains(out.String(), "message 14 of its stream") != (count == 15) {
			t.Errorf("it says %q", &out)
		}
	}
}
