package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These tests are of the promise that accepted mail arrives.

// One member has a client's message accepted, gives the client the certificate, and never carries the message.
// It has stuffed as many streams of its own into the outboxes as a fifth of one of its accounts takes.
func TestAcceptedMailIsNotBuriedByItsCoordinatorsStuffing(t *testing.T) {
	t.Parallel()
	for name, stuffed := range map[string]int{"control": 0, "stuffed": 6000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			liar, honest := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}
			for _, n := range honest {
				w.hoard(n, stuffed)
			}
			awaited := map[mail.Stream]bool{}
			for i := range 20 {
				s := w.between(application("alice", 0), application("bob", 3), i)
				w.hostileRound(liar, honest, stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, s.at)
				awaited[s.stream] = true
			}
			w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
				if receipt, ok := m.(*peer.Receipt); ok {
					delete(awaited, receipt.Attestation.Stream)
				}
				return true
			}
			if w.run(30 * time.Second); len(awaited) > 0 {
				t.Errorf("after 30 s, %d of 20 accepted messages have not been delivered", len(awaited))
			}
		})
	}
}

// Nobody is hostile. One member is cut off for some minutes, and misses a message and its receipt. A second message is accepted
// without it. Then it returns, and eight others go, the coordinator among them. So the message needs the vote of the one that missed the first.
func TestAVoterThatMissedAReceiptWhoseKeyHasRetiredCatchesUpAtOnce(t *testing.T) {
	t.Parallel()
	for i := range 16 {
		retired := i >= 4 // the first four are controls
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 1, 1).warm()
			source, destination, s := w.nodes[:realSeats], w.nodes[realSeats:], w.writer(0)
			cut := func(nodes []*node) {
				w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
					return slices.Contains(nodes, from) == among(nodes, to)
				}
			}
			cut(source[24:])
			id := w.call(source[0], call.Send{Messages: s.write(1, 1)})
			if w.run(5 * time.Second); w.outcome(id) != nil {
				t.Fatal(w.outcome(id))
			}
			if retired {
				w.turn(destination[realSeats-1], core.Leave{})
			}
			w.run(time.Duration(150+7*i) * time.Second)
			recorded, apart := w.status(destination[0]).Counters.Recorded, w.pass
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				return parcelIn(m) == nil && apart(from, to, m)
			}
			id = w.call(source[0], call.Send{Messages: s.write(1, 1)})
			if w.run(timeout / 2); !has[call.Accepted](w, id) {
				t.Fatal("the second message was not accepted")
			}
			stop(source[:8])
			w.pass = nil
			took := 0
			for ; took < 600 && w.status(destination[0]).Counters.Recorded == recorded; took++ {
				w.run(time.Second)
			}
			if took > 30 {
				t.Errorf("the accepted message was delivered %d s after the heal", took)
			}
		})
	}
}

// Far more waits than some laps of turns would certify. The whole section restarts, so nobody carries any of it.
func TestABacklogLeavesWithinTheDeadlineAfterARestart(t *testing.T) {
	t.Parallel()
	const backlog = 4000
	w := newNetwork(t, 1).warm()
	recorded := w.status(w.nodes[seats]).Counters.Recorded
	for _, n := range w.nodes[:seats] {
		w.hoard(n, backlog)
	}
	for _, n := range w.nodes[:seats] {
		w.start(n)
	}
	w.run(30 * time.Second)
	if got := w.status(w.nodes[seats]).Counters.Recorded - recorded; got != backlog {
		t.Errorf("after 30 s, %d of %d messages have arrived", got, backlog)
	}
}

// A member's machine is very late for a moment, just as it comes to hold a message. No other member holds that.
func TestATurnIsNotPutOffByALagThatHasPassed(t *testing.T) {
	t.Parallel()
	for seat := 2; seat < realSeats; seat += 5 {
		w := newRealNetwork(t, 1, 1)
		holder := w.nodes[seat]
		holder.waited = time.Second
		for range 40 {
			w.send(holder.Key, holder.Key, &peer.Pong{})
		}
		w.run(0)
		w.hoard(holder, 1)
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			return from != holder || !is[*peer.Contents](m)
		}
		for holder.waited = 0; w.status(holder).Lag >= lag.Calm; w.run(10 * time.Millisecond) {
			w.send(holder.Key, holder.Key, &peer.Pong{})
		}
		if w.run(30 * time.Second); w.status(holder).Counters.Takeovers == 0 {
			t.Errorf("the member in seat %d has had no turn in 30 s", seat)
		}
	}
}
