package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// These tests guard the rule that neither a backlog nor the passing of time adds work, beyond a fixed rate of probes.

func TestABacklogForADarkSectionAddsNoOffers(t *testing.T) {
	t.Parallel()
	var offers []uint64
	for _, backlog := range []int{10, 80} {
		w := newNetwork(t, 1).warm()
		w.down(1)
		ids := w.burst(w.nodes[0], backlog, 3)
		made := func() (sum uint64) {
			for _, n := range w.nodes[:seats] {
				sum += w.status(n).Counters.Retries + w.status(n).Counters.Takeovers
			}
			return sum
		}
		w.run(30 * time.Second)
		before := made()
		w.run(time.Minute)
		offers = append(offers, made()-before)
		for _, n := range w.nodes[seats:] {
			w.start(n)
		}
		if w.run(10 * time.Second); having[call.Delivered](w, ids) != backlog {
			t.Errorf("%d of %d were delivered within 10 s of its return", having[call.Delivered](w, ids), backlog)
		}
	}
	if offers[0] == 0 || offers[0] > 180 || offers[1] != offers[0] { // one for each turn, and each timeout
		t.Errorf("offers in a minute, for 10 and for 80 messages: %v", offers)
	}
}

func TestACalmMemberOfABusySectionLeavesItsCallsToTheLeader(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	member, others := w.nodes[3], w.nodes[:3]
	w.runStrained(2*load.Busy, 2*time.Second, others...)
	w.stall(peer.Full)
	ids := w.burst(member, 10, 3)
	if w.runStrained(2*load.Busy, 15*time.Second, others...); having[call.Accepted](w, ids) > 0 {
		t.Errorf("it served %d calls itself", having[call.Accepted](w, ids))
	}
}

// The member's own frames do not wait, and too few members say that they are loaded for the section to have a word.
func TestAMemberWhoseProbeMeetsQueuesMakesNoMore(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	member, others := w.nodes[3], w.nodes[:3]
	w.stall(peer.Blocked)
	for range 60 {
		w.post(member)
		w.runStrained(2*load.Calm, timeout/2, others...)
	}
	if rounds := w.status(member).Counters.Rounds; rounds == 0 || rounds > 10 {
		t.Errorf("it ran %d rounds in 30 s", rounds)
	}
}
