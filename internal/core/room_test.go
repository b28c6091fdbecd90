package core_test

import (
	"flag"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

var openFailures = flag.Bool("open-failures", false, "also run the tests that docs/testing.md lists as failing")

// The source is captured. It certifies long runs, and shows all of each but the first message.
func TestRunsThatNeverComeWholeFillNoDisk(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	for i := range 2 * smallDisk / (1 << 20) {
		s := w.from(identity("stranger", i, 0), erin, "")
		parcel := peer.Parcel{Messages: s.write(17, mail.MaxPayload)[1:]}
		w.tell(w.nodes[seats], w.nodes[0].Key, certified(w.nodes[0].Key, uint64(i), parcel, nil, *w.attest(mail.Outbox, s))...)
		w.run(time.Minute)
	}
	w.fits()
}

// What was turned away is a debt of its source's. That keeps the flood from expiring, so there is never room for it.
func TestAFloodExpiresThoughSomeOfItWasTurnedAway(t *testing.T) {
	if !*openFailures {
		t.Skip("known to fail until mail can expire while its source has debts")
	}
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	for i := 0; w.status(w.nodes[0]).Held == 0; i++ {
		s := w.from(identity("stranger", i, 0), erin, "")
		s.stream.Closes, s.stream.Keep = mail.Seconds(w.now.Add(time.Hour)), mail.KeepFor(time.Hour)
		item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(4, mail.MaxPayload)}, Position: s.at}
		for _, voter := range w.nodes[:seats-1] {
			w.tell(voter, w.nodes[seats-1].Key, &peer.Propose{Key: w.status(voter).Ref, Items: []peer.Item{item}})
		}
		w.run(8 * time.Second)
	}
	if w.run(24 * time.Hour); w.status(w.nodes[0]).Held > 0 {
		t.Errorf("accepted mail still waits, behind %d KiB that has expired", stream.Open(w.Network, w.nodes[seats].store).Bytes()>>10)
	}
	late := w.from(application("late", 0), erin, "")
	late.stream.Closes = mail.Latest(w.Network, w.now)
	w.must("a new sender, a day later", w.try(late.write(1, 100)))
}
