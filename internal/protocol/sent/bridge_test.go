package sent

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Runs have four messages, and each message's content hash is its number.
func TestAReceiptIsBridgedToTheEndOfItsStream(t *testing.T) {
	const last = mail.Window + 100
	content := func(n uint64) quorum.Hash { return quorum.Hash{byte(n), byte(n >> 8)} }
	inLedger(t, func(l *Ledger) {
		var records []*Record
		for n := uint64(1); n <= last; n++ {
			at := start.Add(time.Duration(n) * time.Second)
			letter, receipt := begin(l, 1, n, "", at), &mail.Receipt{Message: mail.Position{Number: n}}
			a := &receipt.Attestation
			a.Box, a.Stream.Recipient, a.Position.Number = mail.Inbox, letter.To, (n+3)/4*4
			for later := n + 1; later <= a.Position.Number; later++ {
				receipt.Later = append(receipt.Later, content(later))
			}
			serial := l.Signed(letter.To, n).Serial
			Deliver{Letter: letter, Proof: &dossier.Dossier{Receipt: receipt, Made: at}, Content: new(content(n))}.Apply(l)
			records = append(records, l.Get(serial))
		}
		reaches := func(n uint64) bool {
			far := l.Bridge(records[n-1 : n])[0]
			for i, hash := range far.Later {
				if hash != content(n+1+uint64(i)) {
					t.Fatalf("hash %d after message %d is %v", i, n, hash)
				}
			}
			return far.Attestation.Position.Number == last && n+uint64(len(far.Later)) == last
		}
		for _, n := range []uint64{100, 101, 700, last} {
			if !reaches(n) {
				t.Errorf("message %d is not bridged", n)
			}
		}
		knownbug.Expect(t, "GS1", "too far", knownbug.If(!reaches(1), "the first message is too far from the end"))
	})
}
