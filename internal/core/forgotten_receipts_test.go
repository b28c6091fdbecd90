package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

// Seven of nine had five messages and their receipt, and four of those come back from older disks. The network has been down until the
// receipt's key has expired. So three have released all five, and six hold the first two.
func TestASectionIsRevivedThoughAThirdOrFewerRememberAReceipt(t *testing.T) {
	t.Parallel()
	revived := func(remembering int) bool {
		w := restoringNetwork(t, 1, 9)
		home, far, s := w.nodes[:9], w.nodes[9:], w.writer(0)
		w.run(10 * time.Second)
		stop(w.nodes)
		messages := s.write(5, 1)
		w.record(far, &s, messages)
		for i, n := range home {
			update, to := &stream.Update{Stream: s.stream, Messages: messages[:2]}, mail.Position{}
			if i < remembering {
				update, to = &stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}, s.at
			}
			if _, err := stream.Open(w.Network, n.store).Apply(update, to); err != nil {
				t.Fatal(err)
			}
		}
		w.run(7 * time.Hour)
		w.revive()
		for range 3 {
			w.run(3 * time.Minute)
			w.reviveAll()
		}
		return w.status(home[0]).Stage == call.Member
	}
	if !revived(7) {
		t.Fatal("the section is not revived even with its own disks")
	}
	knownbug.Expect(t, "LD20", "no renewal", knownbug.If(!revived(3), "all nine are up, and agree on no renewal"))
}
