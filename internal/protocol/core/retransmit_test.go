package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// These tests are of how many offers a backlog causes, and of who gets them.

// Three times a whole window falls overdue at once. Then the first attempts have their receipts, and no offer has one.
func TestReceiptsThatAreOnlyLateCostAFewOffersAndEarnNone(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader := w.nodes[0]
	for range 3 {
		var late []func()
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			if is[*peer.Receipt](m) {
				late = append(late, func() { w.send(from.Key, to, m) })
			}
			return !is[*peer.Receipt](m) && !isOffer(m)
		}
		before, ids := w.status(leader).Counters.Retries, w.burst(leader, 48, 3)
		w.run(2 * timeout)
		for _, release := range late {
			release()
		}
		w.run(0)
		if offers := w.status(leader).Counters.Retries - before; offers > 20 {
			t.Fatalf("it made %d offers for %d late receipts", offers, len(ids))
		}
		if got := having[call.Delivered](w, ids); got != len(ids) {
			t.Fatalf("%d of %d calls were served", got, len(ids))
		}
	}
}

// Ten parcels for a live section are lost, while much is overdue for a dark one.
func TestMailForADarkSectionLeavesACoordinatorOffersForOtherMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	leader := w.nodes[0]
	w.down(3)
	w.burst(leader, 60, 3)
	w.run(30 * time.Second)
	before := w.status(leader).Counters.Retries
	w.run(10 * timeout)
	if offers := w.status(leader).Counters.Retries - before; offers > 13 {
		t.Errorf("the dark section had %d of the 20 probes", offers)
	}
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return parcelIn(m) == nil || isOffer(m) }
	ids := w.burst(leader, 10, 1)
	w.run(2 * timeout)
	if got := having[call.Delivered](w, ids); got != len(ids) {
		t.Errorf("%d of %d calls were served in two timeouts", got, len(ids))
	}
}

// The junk is accepted too, and gives the members no receipts by which to earn offers.
func TestAcceptedMailIsNotBuriedByJunkForADarkSection(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	liar, honest := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}
	w.down(3)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { return from != liar || !isOffer(m) }
	w.leaveAccepted(liar, honest, 100, 3)
	w.meetsDeadline(w.leaveAccepted(liar, honest, 5, 2), noWait)
}

// No offer has an answer. The one member that faces an honest one cannot know that it does, so each must offer all.
func TestEachMemberOffersAllAcceptedMailInItsFirstLap(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	liar, honest := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}
	offered, left := w.offersLost(), w.leaveAccepted(liar, honest, 40, 3)
	w.run(5*time.Second + seats*timeout/2)
	for _, n := range honest {
		if len(offered[n]) < len(left) {
			t.Errorf("a member offered %d of %d", len(offered[n]), len(left))
		}
	}
}

// After a handover each outbox also needs a certificate under the new key.
func TestATurnAtABacklogOfAcceptedMailIsOfBoundedSize(t *testing.T) {
	t.Parallel()
	for untilHandover, most := range map[time.Duration]uint64{time.Minute: 256, 2 * time.Second: 48} {
		w := newAlteredNetwork(t, 1, func(c *genesis.Config) { c.Params.Renewal = 10 * time.Minute }).warm()
		liar, member := w.nodes[1], w.nodes[2]
		w.run(w.status(member).Key.Birth.Add(w.Params.Renewal).Sub(w.now) - untilHandover)
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			return losingParcels(from, to, m) && (from == member || !is[*peer.Propose](m))
		}
		w.leaveAccepted(liar, w.nodes[2:seats], 300, 3)
		for start := w.now; w.status(member).Counters.Takeovers == 0 && w.now.Sub(start) < 30*time.Second; {
			w.run(timeout / 2)
		}
		if got := w.status(member).Counters.Takeovers; got == 0 || got > most {
			t.Errorf("in one turn it took up %d outboxes, and may take %d", got, most)
		}
	}
}

func TestAWindowOfLostParcelsCostsOneTimeout(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return parcelIn(m) == nil || isOffer(m) }
	ids := w.burst(w.nodes[0], 48, 3)
	w.run(timeout * 3 / 2)
	if got := having[call.Delivered](w, ids); got != len(ids) {
		t.Errorf("%d of %d calls were served", got, len(ids))
	}
}

// The outage may end at any moment, and the one message must then not wait for its lot to be drawn among the junk.
func TestEachTurnProbesEachDestinationOfAcceptedMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	liar, honest := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}
	w.pass = losingParcels
	w.leaveAccepted(liar, honest, 100, 3)
	w.leaveAccepted(liar, honest, 1, 1)
	w.run(20 * time.Second)
	offered := w.offersLost()
	w.run(10 * seats * timeout / 2)
	elsewhere := func(to quorum.PublicKey) bool { return !among(w.nodes[seats:2*seats], to) }
	for _, n := range honest {
		if got := len(slices.DeleteFunc(offered[n], elsewhere)); got < 10 {
			t.Errorf("a member made %d offers in ten laps", got)
		}
	}
}

// The destination's leader records nothing, and there are more messages than its members have probes.
func TestLoadedStandInsRecordOneAcceptedMessageAfterAnother(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	liar, honest, destination := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}, w.nodes[seats:]
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != destination[0] || !is[*peer.Greeting](m)
	}
	for range seats {
		w.meetsDeadline(w.leaveAccepted(liar, honest, 1, 3), justLoaded, destination...)
	}
}
