package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The liar has left junk for as many dark sections as a loaded member has probes in a turn.
func TestAcceptedMailIsNotBuriedByJunkInASlightlyLoadedSection(t *testing.T) {
	t.Parallel()
	for junk := 100; junk < 106; junk++ { // the members draw lots, so one run may be lucky
		t.Run(fmt.Sprint(junk), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 2).warm()
			liar, honest, members := w.nodes[1], []*node{w.nodes[0], w.nodes[2], w.nodes[3]}, w.nodes[:seats]
			w.down(2)
			w.down(3)
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { return from != liar || !isOffer(m) }
			w.runStrained(justLoaded, 5*time.Second, members...)
			w.leaveAccepted(liar, honest, junk, 2)
			w.leaveAccepted(liar, honest, junk, 3)
			w.runStrained(justLoaded, 30*time.Second, members...)
			w.meetsDeadline(w.leaveAccepted(liar, honest, 1, 1), justLoaded, members...)
		})
	}
}

// The nine honest holders sit in a row, and the first eight members that are offered the mail are hostile.
// The other members that could copy it offer nothing. The mail comes at several moments of the lap.
func TestAThirdAndOneLoadedMemberDoNotStretchTheLapBeyondTheDeadline(t *testing.T) {
	t.Parallel()
	const third = realSeats / 3
	for phase := time.Duration(0); phase < realSeats*time.Second; phase += 4 * time.Second {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 1, 1).warm()
			liars, holders, destination := w.nodes[:third], w.nodes[2*third:realSeats], w.nodes[realSeats:]
			var deaf []quorum.PublicKey
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if !isOffer(m) || among(destination, from.Key) {
					return true
				}
				if among(holders, from.Key) && len(deaf) < third && !slices.Contains(deaf, to) {
					deaf = append(deaf, to)
				}
				return among(holders, from.Key) && !slices.Contains(deaf, to)
			}
			loaded := w.nodes[:third+1]
			w.runStrained(justLoaded, 5*time.Second+phase, loaded...)
			w.meetsDeadline(w.leaveAccepted(liars[0], slices.Concat(liars[1:], holders), 1, 3), justLoaded, loaded...)
		})
	}
}

// Each call has been given to two leaders, and a third would serve them all at once.
func TestABusyMembersCallsGetPastTwoLeadersInARowThatGiveItNoTurn(t *testing.T) {
	t.Parallel()
	w, _, ids := behindTwoLiars(t)
	if got := having[call.Delivered](w, ids); got != len(ids) {
		t.Errorf("%d of %d calls were served in a minute", got, len(ids))
	}
}
