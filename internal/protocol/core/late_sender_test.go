package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// lateHour is the length of an epoch in a lateSection.
const lateHour = 20 * time.Second

// lateSection has delivered the first message of the first of three streams, and is 62 hours older.
type lateSection struct {
	*network
	saved [3][]mail.Message // two in each stream
}

func newLateSection(t *testing.T) *lateSection {
	w := &lateSection{network: newAlteredNetwork(t, 0, func(config *genesis.Config) {
		p := &config.Params
		p.Renewal, p.Lifetime, p.Grace, p.Skew = lateHour, 6*lateHour, lateHour/2, lateHour/10
	})}
	for i := range w.saved {
		s := w.writer(0)
		s.stream.Nonce = mail.Dated([8]byte{7: byte(i)}, mail.EpochAt(w.Network, w.now))
		w.saved[i] = append(s.write(1, 1), s.write(1, 1)...)
	}
	w.must("the timely message", w.sendSaved(0, 0))
	w.run(62 * lateHour)
	return w
}

func (w *lateSection) sendSaved(stream, message int) error {
	id := w.call(w.nodes[0], call.Send{Messages: w.saved[stream][message : message+1]})
	w.run(lateHour / 2)
	return w.outcome(id)
}

// beginLate ranks the second stream anew by a clock, as a client does, and has its first message sent and acknowledged.
func (w *lateSection) beginLate(clock time.Time) {
	for i := range w.saved[1] {
		w.saved[1][i].SetRank(w.Network, w.writer(0).secret, mail.RankAt(clock.Add(-mail.RankLeeway(w.Network)))|1)
	}
	w.must("the first message", w.sendSaved(1, 0))
	first := &w.saved[1][0]
	ack := mail.NewAck(w.Network, application("recipient", 3), first.Stream, first.Position(w.Network))
	for _, n := range w.nodes {
		w.call(n, call.Acknowledge{Acks: []mail.Ack{ack}})
	}
}

// runShort has every member be short of room for some kinds of box, for four hours.
func (w *lateSection) runShort(boxes ...mail.Box) {
	short := new(peer.Short)
	for _, box := range boxes {
		short.Before[box] = mail.MaxEpoch
	}
	for range 16 {
		for _, n := range w.nodes {
			for _, from := range w.nodes {
				w.tell(n, from.Key, short)
			}
		}
		w.run(lateHour / 4)
	}
}

// A section that is short of room forgets one stream. Others of the same hour have been saved, and have never left.
func TestAMessageThatNeverLeftIsTakenDaysLater(t *testing.T) {
	t.Parallel()
	w := newLateSection(t)
	w.runShort(mail.Outbox, mail.Inbox)
	w.must("the message that had never left", w.sendSaved(1, 0))
	for _, n := range w.nodes {
		stop([]*node{n})
		w.start(n)
		w.run(2 * lateHour)
	}
	if err := w.sendSaved(0, 0); !errors.Is(err, mail.ErrClosed) {
		t.Errorf("the message of the forgotten stream gets: %v", err)
	}
	w.must("another, after restarts", w.sendSaved(2, 0))
}

// A sender is interrupted between two saved messages of one stream, while its section is short of room.
func TestTheRestOfAStreamIsTakenDaysLater(t *testing.T) {
	t.Parallel()
	t.Run("BegunInTime", func(t *testing.T) {
		t.Parallel()
		w := newLateSection(t)
		w.runShort(mail.Outbox, mail.Inbox)
		err := w.sendSaved(0, 1)
		knownbug.Expect(t, "KN10", "may have closed it", err)
		if !errors.Is(err, mail.ErrClosed) {
			t.Errorf("the rest of a forgotten stream gets: %v", err)
		}
		for _, n := range w.nodes {
			if held := w.status(n).Held; held > 0 {
				t.Errorf("%s holds %d messages, though it has refused them", n.Endpoint, held)
			}
		}
		w.must("another stream", w.sendSaved(1, 0))
	})
	for name, short := range map[string]mail.Box{"BegunLate": mail.Outbox, "BegunLateForAFullRecipient": mail.Inbox} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLateSection(t)
			w.beginLate(w.now)
			w.run(28 * lateHour)
			w.runShort(short)
			w.must("the first message's receipt", w.sendSaved(1, 0))
			w.must("the second message", w.sendSaved(1, 1))
		})
	}
}

func TestALateStreamIsClosedInTheEnd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		short       mail.Box
		ahead, idle time.Duration
	}{
		"AtTheSource":          {short: mail.Outbox, idle: 49 * lateHour},
		"ForTheDestination":    {short: mail.Inbox, idle: 49 * lateHour},
		"FromAClockYearsAhead": {short: mail.Outbox, ahead: 20_000 * lateHour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLateSection(t)
			w.beginLate(w.now.Add(c.ahead))
			w.run(c.idle)
			w.runShort(c.short)
			if err := w.sendSaved(1, 0); !errors.Is(err, mail.ErrClosed) {
				t.Errorf("the stream's message gets: %v", err)
			}
		})
	}
}
