package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

// reviveRemembering has some of nine release five messages on a receipt, while the rest hold only the first two, as after a cut or from
// an old disk. The network is then down until the receipt's key has expired, and its operator signs every renewal that is agreed.
func reviveRemembering(t *testing.T, remembering int) (*network, *writer) {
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
	return w, &s
}

// Seven had the receipt, and four of those have come back from older disks.
func TestASectionIsRevivedThoughAThirdOrFewerRememberAReceipt(t *testing.T) {
	t.Parallel()
	if w, _ := reviveRemembering(t, 7); w.status(w.nodes[0]).Stage != call.Member {
		t.Fatal("the section is not revived even with its own disks")
	}
	w, _ := reviveRemembering(t, 3)
	knownbug.Expect(t, "LD20", "no renewal", knownbug.If(w.status(w.nodes[0]).Stage != call.Member, "all nine are up, and agree on no renewal"))
}

func TestAStreamGoesOnThoughItsSectionHasAllButForgottenAReceipt(t *testing.T) {
	t.Parallel()
	w, s := reviveRemembering(t, 2)
	if w.status(w.nodes[0]).Stage != call.Member {
		t.Fatal("the section is not revived")
	}
	w.run(5 * time.Minute)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(time.Minute)
	knownbug.Expect(t, "LD21", "an earlier message of the stream is missing", w.outcome(id))
}
