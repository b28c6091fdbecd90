package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// offersLost loses every parcel, and returns to whom each node has offered one.
func (w *network) offersLost() map[*node][]quorum.PublicKey {
	offered := map[*node][]quorum.PublicKey{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if isOffer(m) {
			offered[from] = append(offered[from], to)
		}
		return parcelIn(m) == nil
	}
	return offered
}

// Any nine members of 25 may be the only honest ones that hold an outbox, and any third of the destination may be hostile.
func TestTheTurnsOfAnyNineHoldersReachOverAThirdOfTheDestinationInOneLap(t *testing.T) {
	t.Parallel()
	for _, leavers := range []int{0, 4} {
		t.Run(fmt.Sprint(realSeats-leavers), func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 1, 1)
			source, destination := w.nodes[:realSeats], w.nodes[realSeats:]
			for _, n := range destination[realSeats-leavers:] {
				w.turn(n, core.Leave{})
			}
			w.run(30 * time.Second)
			offered, roster := w.offersLost(), w.status(destination[0]).Key.Roster
			for _, n := range source {
				w.hoard(n, 1)
			}
			w.run(5*time.Second + realSeats*timeout/2)
			// The worst nine are those whose offers add the fewest members, starting from any one.
			for _, first := range source {
				holders, reached := []*node{first}, slices.Clone(offered[first])
				news := func(n *node) []quorum.PublicKey {
					return slices.DeleteFunc(slices.Clone(offered[n]), func(key quorum.PublicKey) bool { return slices.Contains(reached, key) })
				}
				for len(holders) < 9 {
					rest := slices.DeleteFunc(slices.Clone(source), func(n *node) bool { return slices.Contains(holders, n) })
					next := slices.MinFunc(rest, func(a, b *node) int { return len(news(a)) - len(news(b)) })
					holders, reached = append(holders, next), append(reached, news(next)...)
				}
				if len(roster) != realSeats-leavers || len(reached) < roster.Witnesses() {
					t.Fatalf("nine holders offered it to only %d members of %d", len(reached), len(roster))
				}
			}
		})
	}
}

func TestACoordinatorOffersToNoMemberTwiceBeforeItHasTriedThemAll(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 1, 1)
	coordinator, waited := w.nodes[0], load.Calm+100*time.Millisecond
	w.runStrained(waited, 10*time.Second, coordinator)
	offered := w.offersLost()
	w.post(coordinator)
	for len(offered[coordinator]) < 9 {
		w.runStrained(waited, timeout, coordinator)
	}
	for i, key := range offered[coordinator] {
		if slices.Index(offered[coordinator], key) != i {
			t.Fatalf("offer %d went to a member that had had one", i+1)
		}
	}
}
