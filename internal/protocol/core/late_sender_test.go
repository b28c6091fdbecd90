package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// A section that is short of room forgets one stream. Others of the same hour have been saved, and have never left.
func TestAMessageThatNeverLeftIsTakenDaysLater(t *testing.T) {
	t.Parallel()
	const hour = 20 * time.Second
	w := newAlteredNetwork(t, 0, func(config *genesis.Config) {
		p := &config.Params
		p.Renewal, p.Lifetime, p.Grace, p.Skew = hour, 6*hour, hour/2, hour/10
	})
	var saved [3][]mail.Message
	for i := range saved {
		s := w.writer(0)
		s.stream.Nonce = mail.Dated([8]byte{7: byte(i)}, mail.EpochAt(w.Network, w.now))
		saved[i] = s.write(1, 1)
	}
	send := func(messages []mail.Message) error {
		id := w.call(w.nodes[0], call.Send{Messages: messages})
		w.run(hour / 2)
		return w.outcome(id)
	}
	if err := send(saved[0]); err != nil {
		t.Fatal(err)
	}
	w.run(62 * hour)
	for range 16 {
		for _, n := range w.nodes {
			for _, from := range w.nodes {
				w.tell(n, from.Key, &peer.Short{Before: [2]mail.Epoch{mail.MaxEpoch, mail.MaxEpoch}})
			}
		}
		w.run(hour / 4)
	}
	w.must("the message that had never left", send(saved[1]))
	for _, n := range w.nodes {
		stop([]*node{n})
		w.start(n)
		w.run(2 * hour)
	}
	if err := send(saved[0]); !errors.Is(err, mail.ErrClosed) {
		t.Errorf("the message of the forgotten stream gets: %v", err)
	}
	w.must("another, after restarts", send(saved[2]))
}
