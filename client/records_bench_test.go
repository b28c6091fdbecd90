package client

import (
	"flag"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var recordCount = flag.Int("records", 1_000_000, "how many records BenchmarkRecords lists from")

// The records go to 1,000 recipients, and each 10,000th has failed.
func BenchmarkRecords(b *testing.B) {
	config := Config{Network: chaintest.New(chaintest.Config{}).Network, Dir: b.TempDir(), Hold: true, Keep: Keep{Bytes: 1 << 40}}
	c, err := Open(config)
	recipient, began := func(i int) quorum.PublicKey { return quorum.PublicKey{byte(i % 1000), byte(i % 1000 >> 8), 1} }, time.Now()
	for from := 0; from < *recordCount && err == nil; from += 1000 {
		err = c.Records.commit(sent.Func(func(l *sent.Ledger) {
			for i := from; i < from+1000; i++ {
				r := &sent.Record{Number: uint64(i + 1), State: sent.Unknown, Ended: began, Opening: &sent.Opening{Seed: new(quorum.Hash)}}
				if r.SetRecipient(recipient(i / 100)); i%10_000 != 0 {
					d := &dossier.Dossier{Receipt: new(mail.Receipt), Made: began}
					d.Receipt.Attestation.Box, d.Receipt.Attestation.Position.Number = mail.Inbox, uint64(i/100)
					r.State, r.Receipt = sent.Delivered, sent.Summarize(d, d.Receipt.Message)
					l.SetProof(r, d)
				}
				l.Add(r, began.Add(time.Duration(i-*recordCount)*time.Second))
			}
		}))
	}
	if err != nil || c.Close() != nil {
		b.Fatal(err)
	}
	b.Logf("saved in %v", time.Since(began))
	for name, q := range map[string]Query{
		"Newest": {}, "Largest": {Limit: MaxPage}, "Oldest": {Until: began.Add(time.Duration(200-*recordCount) * time.Second)},
		"Recipient": {To: Identity(recipient(7))}, "RareState": {States: []State{StateUnknown}},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if page, err := ListRecords(config.Dir, q); err != nil || len(page.Records) == 0 {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			if c, err := Open(config); err != nil || c.Close() != nil {
				b.Fatal(err)
			}
		}
	})
}
