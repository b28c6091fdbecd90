package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// These tests guard the 30 s of accepted mail against whatever may use up the budgets of the members that hold it.

const (
	// A machine whose frames wait notCalm is not loaded. One whose frames wait justLoaded is, but is far from busy.
	notCalm, justLoaded = 2 * load.Calm, load.Busy / 3
	// noWait is for runStrained on machines with time to spare.
	noWait = time.Microsecond
)

// leaveAccepted has a coordinator get a message accepted on each of so many streams, and carry none.
// They are for an address that starts with two given bits.
func (w *network) leaveAccepted(coordinator *node, voters []*node, count int, bits byte) (left []*writer) {
	sender, recipient := application("alice", 0), application("bob", bits)
	for range count {
		w.calls++
		s := w.between(sender, recipient, int(w.calls))
		w.hostileAcceptance(coordinator, voters, stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, s.at)
		left = append(left, s)
	}
	return left
}

// meetsDeadline demands that some streams reach their inboxes within 30 s, while some nodes' frames wait so long.
func (w *network) meetsDeadline(streams []*writer, wait time.Duration, strained ...*node) {
	w.Helper()
	missing := func() (count int) {
		for _, s := range streams {
			if w.recordedAt(w.nodes, s) < seats-1 {
				count++
			}
		}
		return count
	}
	w.runStrained(wait, 30*time.Second, strained...)
	if late := missing(); late > 0 {
		w.runStrained(wait, 270*time.Second, strained...)
		w.Errorf("of %d accepted messages, %d are missing after 30 s, and %d after 5 minutes",
			len(streams), late, missing())
	}
}

func losingParcels(_ *node, _ quorum.PublicKey, m peer.Message) bool { return parcelIn(m) == nil }

// Every member has a turn at the mail during an outage. The liar has also left junk for a section that stays dark.
func TestAcceptedMailIsNotBuriedAfterAnOutageByJunkForADarkSection(t *testing.T) {
	t.Parallel()
	for name, junk := range map[string]int{"control": 0, "junk": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 2).warm()
			liar, honest := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}
			w.down(3)
			w.pass = losingParcels
			w.leaveAccepted(liar, honest, junk, 3)
			for _, n := range honest {
				w.hoard(n, junk)
			}
			left := w.leaveAccepted(liar, honest, 5, 2)
			w.run(20 * time.Second)
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				return from != liar || !isOffer(m)
			}
			w.meetsDeadline(left, noWait)
		})
	}
}

// The liar signs that it is loaded. So one honest machine with a short queue gives the whole section the word.
func TestAThirdAndOneLoadedMemberDoNotKeepCalmMembersFromCarryingAcceptedMail(t *testing.T) {
	t.Parallel()
	for name, signers := range map[string]int{"control": 1, "with the word": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			liar, honest, loaded := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}, w.nodes[1:1+signers]
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				return from != liar || !isOffer(m)
			}
			w.runStrained(justLoaded, 5*time.Second, loaded...)
			w.meetsDeadline(w.leaveAccepted(liar, honest, 40, 3), justLoaded, loaded...)
		})
	}
}

// Nobody is hostile. The coordinator restarts, and the clients have gone, as they may once their mail is accepted.
func TestAcceptedMailThatHasLostItsCoordinatorLeavesASlightlyLoadedSection(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	members, coordinator := w.nodes[:seats], w.nodes[0]
	w.pass = losingParcels
	left := w.sendUntilAccepted(coordinator, "bob", 40, 1)
	w.start(coordinator)
	w.runStrained(justLoaded, 2*time.Second, members...)
	w.pass = nil
	w.meetsDeadline(left, justLoaded, members...)
}

// sendUntilAccepted calls a node with a message of some size on each of so many streams to the last section.
func (w *network) sendUntilAccepted(n *node, to string, count, size int) (streams []*writer) {
	w.Helper()
	sender, recipient := application("for "+to, 0), application(to, 3)
	var ids []call.ID
	for i := range count {
		s := w.between(sender, recipient, i)
		streams, ids = append(streams, s), append(ids, w.call(n, call.Send{Messages: s.write(1, size)}))
	}
	w.run(3 * time.Second)
	for _, id := range ids {
		if !w.promised(id) {
			w.Fatalf("a message was not accepted: %v", w.outcome(id))
		}
	}
	return streams
}

// The destination's leader confirms every offer, and records none. Each run fills a round.
func TestLargeAcceptedRunsAreRecordedInTimeInAHostileLeadersPlace(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"control": noWait, "not quite calm": notCalm} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			liar, honest, destination := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}, w.nodes[seats:]
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				return (from != liar || !isOffer(m)) && (from != destination[0] || !is[*peer.Greeting](m))
			}
			var left []*writer
			for i := range 40 {
				s := w.between(application("alice", 0), application("bob", 3), i)
				w.hostileAcceptance(liar, honest, stream.Update{Stream: s.stream, Messages: s.write(9, 60<<10)}, s.at)
				left = append(left, s)
			}
			w.meetsDeadline(left, wait, destination...)
		})
	}
}
